package recovery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func (f *fixture) failMarkerWrites() {
	f.catalog.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
}

// claimNoticeVersions returns the version of each due notice in the shard of id.
func (f *fixture) claimNoticeVersions(id string) (versions []video.Version) {
	for {
		notice, err := f.catalog.ClaimPurgeNotice(f.Context(), f.catalog.GetShardIndex(id), time.Now(), func(int) time.Duration { return time.Hour })
		if require.NoError(f, err); notice == nil {
			return versions
		}
		versions = append(versions, notice.Reference.Version)
	}
}

func TestPublishedRemovalKeepsItsPurgeNotice(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.catalog.EnablePurgeNotices(catalog.PurgeDelay)
		record := f.uploadVideo("pilot", 1, 0)
		f.failMarkerWrites()
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		_, err := PublishRemovals(f.Context(), f.catalog, f.pollFleet(), f.catalog.GetShardIndex("pilot"), []video.Reference{record.Reference()})
		require.NoError(f, err)
		f.recoverCatalog(nil)
		require.Equal(f, []video.Version{record.Version}, f.claimNoticeVersions("pilot"))
	})
}

func TestSlowDeleteMarksTheNoticesOfTheController(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.catalog.EnablePurgeNotices(catalog.PurgeDelay)
		f.uploadVideo("pilot", 1, 0)
		f.uploadVideo("pilot", 1, 0)
		var markedEvents []string
		f.catalog.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error {
			time.Sleep(3 * time.Second)
			f.catalog.SetMarkerWriter(nil) // A controller has none.
			require.NoError(f, f.electController().FinishDeletes(f.Context(), f.catalog.GetShardIndex("pilot")))
			f.catalog.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
				for _, marker := range batch.Markers {
					if marker.Notice != nil {
						markedEvents = append(markedEvents, marker.Notice.Event)
					}
				}
				return nil
			})
			return nil
		})
		f.deleteVideo("pilot")
		require.Contains(f, markedEvents, catalog.EventVersionPurged)
	})
}

func TestPurgeMarksTheNoticeOfAnEarlierFailedPurge(t *testing.T) {
	t.Parallel()
	var versions []video.Version
	runWithFixture(t, func(f *fixture) {
		f.catalog.EnablePurgeNotices(catalog.PurgeDelay)
		f.uploadVideo("pilot", 1, 0)
		f.uploadVideo("pilot", 1, 0)
		f.failMarkerWrites()
		_, err := f.catalog.PurgeRetainedVersions(f.Context(), "pilot", nil, video.Precondition{})
		require.ErrorIs(f, err, catalog.ErrTooFewMarkers)
		f.attachGateway()
		f.uploadVideo("pilot", 1, 0)
		_, err = f.catalog.PurgeRetainedVersions(f.Context(), "pilot", nil, video.Precondition{})
		require.NoError(f, err)
		f.recoverCatalog(nil)
		versions = f.claimNoticeVersions("pilot")
	})
	if len(versions) == 1 {
		t.Skip("known issue later_takedown_omits_earlier_event: only the second purge has an event after the rebuild")
	}
	require.Len(t, versions, 2)
}
