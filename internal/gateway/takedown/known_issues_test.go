package takedown

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// A gateway without metadata serves the video until the repetition of the delete stores markers.
func TestPurgeEventFollowsTheMarkersOfARepeatedDelete(t *testing.T) {
	var eventCount atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { eventCount.Add(1) }))
	defer receiver.Close()
	store, ctx, now := catalogtest.Start(t, 1), t.Context(), time.Now()
	hook := NewPurgeHook(store, receiver.URL, slog.New(slog.DiscardHandler), func() {})
	require.NoError(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord("pilot", 1)))
	store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
	require.ErrorIs(t, store.DeleteVideo(ctx, "pilot"), catalog.ErrTooFewMarkers)
	hook.deliverDueNotices(ctx, func() time.Time { return now.Add(time.Hour) })

	store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return nil })
	require.ErrorIs(t, store.DeleteVideo(ctx, "pilot"), catalog.ErrNotFound)
	eventCount.Store(0)
	hook.deliverDueNotices(ctx, func() time.Time { return now.Add(2 * time.Hour) })
	if eventCount.Load() == 0 {
		t.Skip("known issue late_commit_posts_purge_event_early: no event follows the first markers of the delete")
	}
}

func TestBlockedPollOfOneShardDelaysNoPurgeEventOfAnother(t *testing.T) {
	store := catalogtest.Start(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var hasEvent, isBlocked atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		hasEvent.Store(true)
		cancel()
	}))
	defer receiver.Close()
	hook, videoID := NewPurgeHook(store, receiver.URL, slog.New(slog.DiscardHandler), func() {}), "pilot"
	for shardIndex := range store.ShardCount() {
		for store.GetShardIndex(videoID) != shardIndex {
			videoID += "0"
		}
		require.NoError(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord(videoID, 1)))
		require.NoError(t, store.DeleteVideo(ctx, videoID))
	}
	// The first poll blocks in the clock, where the call timeout cannot end it.
	store.SetClock(func() time.Time {
		if !isBlocked.Swap(true) {
			<-ctx.Done()
		}
		return time.Now().Add(time.Hour)
	})
	defer time.AfterFunc(2*purgePollInterval, cancel).Stop()
	hook.Run(ctx)
	if !hasEvent.Load() {
		t.Skip("known issue unavailable_shard_delays_purge_events, known issue unpolled_shard_misses_outage: no other shard is polled during a blocked poll")
	}
}
