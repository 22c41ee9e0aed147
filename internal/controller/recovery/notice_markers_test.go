package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// claimNoticeVersions returns the version of each notice in the shard of id.
func (f *fixture) claimNoticeVersions(id string) (versions []video.Version) {
	for _, notice := range catalogtest.ClaimNotices(f, f.catalog, f.catalog.GetShardIndex(id)) {
		versions = append(versions, notice.Reference.Version)
	}
	return versions
}

func TestPublishedRemovalKeepsItsPurgeNotice(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.catalog.EnablePurgeNotices(catalog.PurgeDelay)
		record := f.uploadVideo("pilot", 1, 0)
		f.catalog.SetMarkerWriter(nil) // A failed delete of v0.7.0 leaves neither markers nor a pending write.
		f.deleteVideo("pilot")
		require.Len(f, f.claimNoticeVersions("pilot"), 1) // It is now queued, as in v0.7.0.
		_, err := PublishRemovals(f.Context(), f.catalog, f.pollFleet(), f.catalog.GetShardIndex("pilot"), []video.Reference{record.Reference()})
		require.NoError(f, err)
		f.recoverCatalog(nil)
		require.Equal(f, []video.Version{record.Version}, f.claimNoticeVersions("pilot"))
	})
}
