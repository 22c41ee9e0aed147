package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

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
		f.catalog.SetMarkerWriter(nil) // A failed delete of v0.7.0 leaves neither markers nor a pending write.
		f.deleteVideo("pilot")
		_, err := PublishRemovals(f.Context(), f.catalog, f.pollFleet(), f.catalog.GetShardIndex("pilot"), []video.Reference{record.Reference()})
		require.NoError(f, err)
		f.recoverCatalog(nil)
		require.Equal(f, []video.Version{record.Version}, f.claimNoticeVersions("pilot"))
	})
}
