package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// No gateway has registered in the new catalogs, so only the rosters have the retention.
func TestRebuildKeepsALongRetention(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		const retention = catalog.MaxTrashRetention
		_, _, err := f.catalog.RegisterNode(f.Context(), cluster.Node{Name: "upload-gateway", Role: cluster.RoleGateway, Retention: retention})
		require.NoError(f, err)
		f.attachGateway()
		f.publishMarkers()
		replaced, deleted := f.uploadVideo("replaced", 1, 0), f.uploadVideo("deleted", 1, 0)
		f.uploadVideo("replaced", 1, 0)
		minExpiry, actor := time.Now().Add(retention), video.Actor{TokenName: "editor"}
		f.replaceCatalog(nil)
		f.catalog.SetTrashRetention(retention)
		_ = f.catalog.DeleteVideo(catalog.WithActor(f.Context(), actor), "deleted") // The empty catalog reports no video.
		f.recoverCatalog(nil)
		for _, record := range []*video.Record{replaced, deleted} {
			stored, err := f.catalog.GetStoredVersion(f.Context(), record.Reference())
			require.NoError(f, err)
			require.WithinRange(f, stored.ExpiresAt, minExpiry, minExpiry.Add(time.Hour), record.ID)
			if record == deleted {
				require.Equal(f, actor, stored.Deletion.Actor)
			}
		}
	})
}

func TestDeletesDuringARebuildKeepBothDeleters(t *testing.T) {
	t.Parallel()
	for _, isLostAgain := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			f.publishMarkers()
			record := f.uploadVideo("pilot", 1, 0)
			f.replaceCatalog(nil)
			f.catalog.SetTrashRetention(time.Hour)
			for _, name := range []string{"legal", "script"} {
				_ = f.catalog.DeleteVideo(catalog.WithActor(f.Context(), video.Actor{TokenName: name}), "pilot") // The empty catalog reports no video.
				time.Sleep(time.Second)
			}
			if isLostAgain {
				f.recoverCatalog(nil)
			} else {
				f.runRebuilder()
			}
			stored, err := f.catalog.GetStoredVersion(f.Context(), record.Reference())
			require.NoError(f, err)
			require.Equal(f, []string{"legal", "script"}, []string{stored.Deletion.Actor.TokenName, stored.Deletion.OtherActor.TokenName}, "isLostAgain=%t", isLostAgain)
		})
	}
}
