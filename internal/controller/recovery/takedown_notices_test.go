package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestEventOfADeleteDuringARebuildSurvivesAnUploadAndASecondLoss(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		deleted := f.uploadVideo("pilot", 1, 0)
		f.replaceCatalog(nil)
		f.attachGateway()
		f.catalog.EnablePurgeNotices(catalog.PurgeDelay)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
		require.Nil(f, f.runRebuilder())
		later := f.uploadVideo("pilot", 1, 0)
		f.recoverCatalog(nil)
		f.requireCurrent(later)
		require.Equal(f, []video.Version{deleted.Version}, f.claimNoticeVersions("pilot"))
	})
}
