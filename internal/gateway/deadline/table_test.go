package deadline

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharedStreamCountsItsClientsAndQueuesThem(t *testing.T) {
	table := NewTable()
	// 600 clients request 150 segments per second.
	for index := range 150 * 20 {
		table.Advance(1, Request{Start: time.Duration(index*37%150) * 4 * time.Second, Duration: 4 * time.Second}, getTime(float64(index)/150))
	}
	require.InDelta(t, 600, table.CountViewers(1, getTime(20)), 15)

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
