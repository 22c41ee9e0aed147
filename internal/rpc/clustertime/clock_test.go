package clustertime_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/clustertime"
	"github.com/sovira/vodstore/internal/testutil/memorynet"
)

const day = 24 * time.Hour

type skewsByAddress map[string]time.Duration

// startClock returns the clock of the node at own:1, and the skew of its wall clock in nanoseconds.
func startClock(t *testing.T, ownSkew time.Duration, others skewsByAddress) (*clustertime.Clock, *atomic.Int64) {
	time.Sleep(300 * time.Millisecond) // The Date header rounds this off.
	var network memorynet.Network
	for address, skew := range others {
		network.Serve(t.Context(), address, http.NotFoundHandler(), func() time.Time { return time.Now().Add(skew) })
	}
	var skew atomic.Int64
	skew.Store(int64(ownSkew))
	clock := clustertime.New(clustertime.Config{
		Client: network.NewClient(), Address: "own:1",
		ListAddresses: func(context.Context) []string { return append(slices.Collect(maps.Keys(others)), "own:1", "own:9999") },
		ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(skew.Load())) },
	})
	go clock.Run(t.Context())
	return clock, &skew
}

func TestOneWrongClockDoesNotMoveTheTime(t *testing.T) {
	crowdedHost := skewsByAddress{"b:1": 0}
	for port := range 50 {
		crowdedHost[fmt.Sprintf("a:%d", port)] = day
	}
	for name, test := range map[string]struct {
		ownSkew, maxError time.Duration
		others            skewsByAddress
	}{
		"two that agree":               {others: skewsByAddress{"a:1": 0}},
		"own ahead":                    {ownSkew: day, maxError: time.Second, others: skewsByAddress{"a:1": 0, "b:1": 0}},
		"own behind":                   {ownSkew: -day, maxError: time.Second, others: skewsByAddress{"a:1": 0, "b:1": 0, "c:1": 0}},
		"own ahead on a single host":   {ownSkew: day, maxError: time.Second, others: skewsByAddress{"own:2": 0, "own:3": 0}},
		"another ahead":                {others: skewsByAddress{"a:1": day, "b:1": 0, "c:1": 0}},
		"another behind":               {others: skewsByAddress{"a:1": -day, "b:1": 0}},
		"a host with many nodes wrong": {others: crowdedHost},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock, _ := startClock(t, test.ownSkew, test.others)
				require.True(t, clock.WaitUntilSynchronized(t.Context()))
				require.WithinDuration(t, time.Now(), clock.Now(), test.maxError)
			})
		})
	}
}

func TestTwoClocksThatDisagreeDecideNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock, _ := startClock(t, day, skewsByAddress{"a:1": 0})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.False(t, clock.WaitUntilSynchronized(ctx))
	})
}

func TestStepOfTheWallClockDoesNotMoveTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock, skew := startClock(t, 0, skewsByAddress{"a:1": 0, "b:1": 0})
		require.True(t, clock.WaitUntilSynchronized(t.Context()))
		skew.Store(int64(day))
		for range 30 {
			require.WithinDuration(t, time.Now(), clock.Now(), time.Second)
			time.Sleep(time.Second)
		}
	})
}
