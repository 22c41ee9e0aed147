package takedown

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestMonitorClosesExactlyTheRemovedVersions(t *testing.T) {
	for name, revisionOffset := range map[string]int64{"from the log": 0, "after a gap in the log": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			store, ctx := catalogtest.Start(t, 1), t.Context()
			var open, closed []video.Reference
			for index := range 110 {
				record := catalogtest.NewRecord(fmt.Sprint("clip-", index), 1)
				require.NoError(t, catalogtest.Commit(ctx, store, record))
				open = append(open, record.Reference())
			}
			monitor := NewMonitor(store, slices.Values(open), func(reference video.Reference) { closed = append(closed, reference) })
			cancelled, cancel := context.WithCancel(ctx)
			cancel()
			monitor.shards[0].polledAt.Store(new(time.Now().Add(-time.Minute)))
			monitor.pollShard(cancelled, 0, catalog.RemovalCursor{})
			require.False(t, monitor.IsCurrent("clip-0", time.Minute))
			cursor := monitor.pollShard(ctx, 0, catalog.RemovalCursor{})
			require.True(t, monitor.IsCurrent("clip-0", time.Minute))
			require.NoError(t, monitor.CheckRemovals(open[0]))

			deleted := open[:100] // more than the log has keys
			for _, reference := range deleted {
				require.NoError(t, store.DeleteVideo(ctx, reference.ID))
			}
			cursor.Revision += revisionOffset
			cursor = monitor.pollShard(ctx, 0, cursor)
			monitor.pollShard(ctx, 0, cursor)
			require.ElementsMatch(t, deleted, closed)
			require.ErrorIs(t, monitor.CheckRemovals(open[0]), kv.ErrNotFound)
			require.NoError(t, monitor.CheckRemovals(open[100]))
		})
	}
}

func TestRemovalWhileAVersionOpensIsApplied(t *testing.T) {
	store, ctx := catalogtest.Start(t, 1), t.Context()
	for _, hasGap := range []bool{false, true} {
		var closed []video.Reference
		monitor := NewMonitor(store, slices.Values([]video.Reference{}), func(reference video.Reference) { closed = append(closed, reference) })
		deleted, kept := catalogtest.NewRecord("deleted", 1), catalogtest.NewRecord("kept", 1)
		require.NoError(t, errors.Join(catalogtest.Commit(ctx, store, deleted), catalogtest.Commit(ctx, store, kept)))
		var cursor catalog.RemovalCursor
		if !hasGap {
			cursor = monitor.pollShard(ctx, 0, catalog.RemovalCursor{})
		}
		lookupStartedAt := time.Now()
		require.NoError(t, store.DeleteVideo(ctx, deleted.ID))
		cursor = monitor.pollShard(ctx, 0, cursor)
		closed = nil

		require.Equal(t, hasGap, monitor.Track(deleted.Reference(), lookupStartedAt) == nil)
		require.NoError(t, monitor.Track(kept.Reference(), lookupStartedAt))
		monitor.pollShard(ctx, 0, cursor)
		require.Equal(t, []video.Reference{deleted.Reference()}, closed)
		require.Empty(t, monitor.shards[0].listUnconfirmed())
	}
}

func TestOnlyTakedownsCloseVersionsDuringARebuild(t *testing.T) {
	store, ctx := catalogtest.Start(t, 1), t.Context()
	// The catalog has lost both versions.
	open := []video.Reference{{ID: "lost", Version: video.NewVersion()}, {ID: "deleted", Version: video.NewVersion()}}
	var closed []video.Reference
	monitor := NewMonitor(store, slices.Values(open), func(reference video.Reference) { closed = append(closed, reference) })
	require.NoError(t, store.BeginIncarnation(ctx))
	require.ErrorIs(t, store.DeleteVideo(ctx, "deleted"), kv.ErrNotFound)
	monitor.pollIncarnation(ctx)
	monitor.pollShard(ctx, 0, catalog.RemovalCursor{})
	require.Equal(t, open[1:], closed)
	require.NoError(t, monitor.CheckRemovals(open[0]))

	catalogtest.CompleteRebuild(t, store)
	monitor.pollIncarnation(ctx)
	require.Equal(t, open, closed[1:], "every placement must be read again")
}

func TestAppliedTakedownNeedsNoFurtherLookup(t *testing.T) {
	store, deleted := catalogtest.Start(t, 1), video.Reference{ID: "deleted", Version: video.NewVersion()}
	monitor := NewMonitor(store, slices.Values([]video.Reference{deleted}), func(video.Reference) {})
	monitor.pollShard(t.Context(), 0, catalog.RemovalCursor{})
	store.Close()
	require.ErrorIs(t, monitor.CheckRemovals(deleted), kv.ErrNotFound)
}
