package catalog_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestPurgeRepeatsOnlyTheRemovalsWhoseMarkersMayBeMissing(t *testing.T) {
	const purgeCount = 200
	store, isMarked, removalCount := memoryetcd.Start(t, 1).Connect(), map[video.Version]bool{}, 0
	var writeErr error
	store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		for _, marker := range batch.Markers {
			if marker.IsDeleted && writeErr == nil {
				isMarked[marker.Key.Version] = true
				removalCount++
			}
		}
		return writeErr
	})
	previous := catalogtest.NewRecord("pilot", 1)
	require.NoError(t, catalogtest.Commit(t.Context(), store, previous))
	for index := range purgeCount {
		next := catalogtest.NewRecord("pilot", 1)
		require.NoError(t, catalogtest.Commit(t.Context(), store, next))
		if index%50 < 20 {
			writeErr = catalog.ErrTooFewMarkers
		}
		err := store.RunRepeatableWrite(t.Context(), "pilot", func(ctx context.Context) error { return store.PurgeVersion(ctx, previous.Reference()) })
		if require.ErrorIs(t, err, writeErr); err == nil {
			require.Len(t, isMarked, index+1)
		}
		previous, writeErr = next, nil
	}
	require.Equal(t, purgeCount, removalCount)
}

func TestWriteWithoutEffectRepeatsLongPatternsOnlyOfTheCurrentVersion(t *testing.T) {
	const versionCount = 30
	store, patternCount := memoryetcd.Start(t, 1).Connect(), 0
	var patterns []string
	for index := range 2000 {
		patterns = append(patterns, fmt.Sprint(strings.Repeat("a", 200), index))
	}
	for range versionCount {
		require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("pilot", 1)))
		require.NoError(t, store.SetPublicPatterns(t.Context(), "pilot", video.Precondition{}, patterns))
	}
	store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		byteCount := 0
		for _, marker := range batch.Markers {
			if byteCount += marker.EstimateEncodedBytes(); marker.PatternChange != nil {
				patternCount += len(marker.PatternChange.Patterns)
			}
		}
		require.Less(t, byteCount, 8<<20)
		return nil
	})
	require.NoError(t, store.RunRepeatableWrite(t.Context(), "pilot", func(context.Context) error { return nil }))
	require.Equal(t, len(patterns), patternCount)
}

func TestWriteWithoutEffectRepeatsOnlyRecentRemovals(t *testing.T) {
	store, removalCount := memoryetcd.Start(t, 1).Connect(), 0
	for _, age := range []time.Duration{48 * time.Hour, 47 * time.Hour, time.Hour} {
		store.SetClock(func() time.Time { return time.Now().Add(-age) })
		require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("pilot", 1)))
		_, err := store.PurgeRetainedVersions(t.Context(), "pilot", nil, video.Precondition{})
		require.NoError(t, err)
	}
	store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		removalCount += len(slices.DeleteFunc(batch.Markers, func(marker video.Marker) bool { return !marker.IsDeleted }))
		return nil
	})
	store.SetClock(time.Now)
	require.NoError(t, store.RunRepeatableWrite(t.Context(), "pilot", func(context.Context) error { return nil }))
	require.Equal(t, 1, removalCount)
}

func TestRepeatedTakedownMarksItsPurgeNotice(t *testing.T) {
	for event, takeDown := range map[string]func(context.Context, *catalog.Catalog) error{
		catalog.EventVideoDeleted: func(ctx context.Context, store *catalog.Catalog) error { return store.DeleteVideo(ctx, "pilot") },
		catalog.EventVersionPurged: func(ctx context.Context, store *catalog.Catalog) error {
			_, err := store.PurgeRetainedVersions(ctx, "pilot", nil, video.Precondition{})
			return err
		},
		catalog.EventFilesChanged: func(ctx context.Context, store *catalog.Catalog) error {
			return store.SetPublicPatterns(ctx, "pilot", video.Precondition{}, nil)
		},
	} {
		t.Run(event, func(t *testing.T) {
			store := memoryetcd.Start(t, 1).Connect()
			store.EnablePurgeNotices(catalog.PurgeDelay)
			for range 2 {
				require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("pilot", 1)))
			}
			require.NoError(t, store.SetPublicPatterns(t.Context(), "pilot", video.Precondition{}, []string{"poster.jpg"}))
			var markedEvents []string
			writeErr := catalog.ErrTooFewMarkers
			store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
				for _, marker := range batch.Markers {
					if marker.Notice != nil && writeErr == nil {
						markedEvents = append(markedEvents, marker.Notice.Event)
					}
				}
				return writeErr
			})
			require.ErrorIs(t, takeDown(t.Context(), store), writeErr)
			writeErr = nil
			if err := takeDown(t.Context(), store); err != nil {
				require.ErrorIs(t, err, kv.ErrNotFound)
			}
			require.Contains(t, markedEvents, event)
		})
	}
}

// An interruption can store any prefix of the markers. A rebuild that finds the takedown must also find its notice.
func TestRepeatedTakedownMarksItsPurgeNoticeFirst(t *testing.T) {
	store := memoryetcd.Start(t, 1).Connect()
	store.EnablePurgeNotices(catalog.PurgeDelay)
	require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("pilot", 1)))
	var batches [][]video.Marker
	store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		batches = append(batches, batch.Markers)
		return catalog.ErrTooFewMarkers
	})
	for range 2 {
		batches = nil
		require.ErrorIs(t, store.DeleteVideo(t.Context(), "pilot"), catalog.ErrTooFewMarkers)
	}
	require.Len(t, batches, 1, "no other marker may precede the pending one")
	require.Len(t, batches[0], 1)
	require.NotNil(t, batches[0][0].Notice)
	require.True(t, batches[0][0].IsDeleted)
}
