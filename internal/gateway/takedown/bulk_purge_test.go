package takedown

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func TestEveryEventOfABulkDeleteIsPostedOnTime(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		const videoCount = 600
		for index := range videoCount {
			require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion(fmt.Sprint("video-", index)).ID))
		}
		require.Empty(f, f.runHook(catalog.PurgeDelay-time.Second))
		require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion("later").ID))
		isPosted := map[string]bool{}
		for _, event := range f.runHook(2 * purgePollInterval) {
			require.False(f, isPosted[event.VideoID], "%s is repeated", event.VideoID)
			isPosted[event.VideoID] = true
		}
		require.Len(f, isPosted, videoCount)
		require.NotContains(f, isPosted, "later")
		require.Len(f, f.runHook(time.Minute), 1)
	})
}

// A gateway that is cut off may serve the video until its range has the marker.
func TestEventIsRepeatedUntilTheRangeHasItsMarker(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		f.commitVersion("pilot")
		var isSpread atomic.Bool
		f.store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error {
			if isSpread.Load() {
				return nil
			}
			return catalog.ErrTooFewInRange
		})
		require.ErrorIs(f, f.store.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewInRange)
		require.GreaterOrEqual(f, len(f.runHook(time.Minute)), 3)
		isSpread.Store(true)
		require.Empty(f, f.runHook(catalog.PurgeDelay-time.Second))
		require.Len(f, f.runHook(time.Minute), 1)
	})
}
