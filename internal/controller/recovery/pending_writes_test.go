package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func (f *fixture) refuseMarkers() {
	f.catalog.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
}

func TestServedWriteSurvivesTheLossOfTheCatalog(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(1, nodeCount)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		_, err := f.catalog.GetVideo(f.Context(), "pilot")
		require.ErrorIs(f, err, catalog.ErrTooFewMarkers)
		f.setDownNodes(0, 0)
		require.Equal(f, "absent", f.describeVideo("pilot"))
		f.recoverWithoutNodes(0, 0)
		require.Equal(f, "absent", f.describeVideo("pilot"))
	})
}

func TestPurgeMarksTheNoticeOfAnEarlierFailedPurge(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.catalog.EnablePurgeNotices(catalog.PurgeDelay)
		f.uploadVideo("pilot", 1, 0)
		f.uploadVideo("pilot", 1, 0)
		f.refuseMarkers()
		_, err := f.catalog.PurgeRetainedVersions(f.Context(), "pilot", nil, video.Precondition{})
		require.ErrorIs(f, err, catalog.ErrTooFewMarkers)
		f.attachGateway()
		f.uploadVideo("pilot", 1, 0)
		_, err = f.catalog.PurgeRetainedVersions(f.Context(), "pilot", nil, video.Precondition{})
		require.NoError(f, err)
		f.recoverCatalog(nil)
		require.Len(f, f.claimNoticeVersions("pilot"), 2)
	})
}
