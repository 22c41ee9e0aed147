package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestEditWaitsOnlyForARenewedEntryOfItsVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := memoryetcd.Start(t, 1)
		holder, store := members.Connect(), members.Connect()
		startedAt := time.Now()
		holder.SetClock(func() time.Time { return startedAt.Add(min(time.Since(startedAt), time.Minute)) }) // Later renewals have no effect.
		first, second := holder.NewEditTicket("film"), store.NewEditTicket("film")
		defer first.Release()
		defer second.Release()
		first.Enqueue()
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		require.NoError(t, first.WaitForPredecessors(ctx))
		require.NoError(t, store.NewEditTicket("fil").WaitForPredecessors(ctx))
		require.Zero(t, time.Since(startedAt))
		time.Sleep(time.Millisecond) // Simultaneous arrivals have a random order.
		require.NoError(t, second.WaitForPredecessors(ctx))
		require.Greater(t, time.Since(startedAt), time.Minute)
	})
}
