package deadline

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharedStreamCountsItsClientsAndQueuesThem(t *testing.T) {
	table := NewTable()
	// 600 clients request 150 segments per second.
	for index := range 150 * 20 {
		table.Advance(1, Request{Start: time.Duration(index*37%150) * 4 * time.Second, Duration: 4 * time.Second}, getTime(float64(index)/150))
		table.EndRequest(1)
	}
	require.InDelta(t, 600, table.CountViewers(getTime(20)), 15)

	for range maxExcessRequests {
		_, err := table.AcquireExcessSlot(t.Context(), 1)
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := table.AcquireExcessSlot(ctx, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = table.AcquireExcessSlot(t.Context(), 2)
	require.NoError(t, err, "another stream is delayed")
}

func TestStreamsOfALostGatewayCountAtMostOnce(t *testing.T) {
	const streamCount = 1000
	for _, gatewayCount := range []int{1, 3, 11} {
		tables, random := make([]*Table, gatewayCount), rand.New(rand.NewPCG(1, 1))
		for index := range tables {
			tables[index] = NewTable()
		}
		for streamID := range uint64(streamCount) {
			for index := range 16 { // Video and audio alternate.
				start := time.Duration(100+index/2) * 4 * time.Second
				table := tables[random.IntN(gatewayCount)]
				table.Advance(streamID, Request{Start: start, Duration: 4 * time.Second, Rendition: index % 2}, getTime(start.Seconds()))
				table.EndRequest(streamID)
			}
		}
		viewerCount := 0
		for _, table := range tables {
			viewerCount += table.CountViewers(getTime(430))
		}
		require.LessOrEqual(t, viewerCount, streamCount, "gateway_count=%d", gatewayCount)
		if gatewayCount == 1 {
			require.Equal(t, streamCount, viewerCount)
		}
	}
}
