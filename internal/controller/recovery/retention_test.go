package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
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

// The erasure of the last version in the trash leaves its withdrawal as an uncopied availability.
func TestDeleteDuringARebuildKeepsAnUncopiedAvailability(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		laterWrites              string
		isLostAgain, isWithdrawn bool
	}{{"", false, true}, {"", true, true}, {"upload publish", false, false}, {"upload publish trash empty", false, false}} {
		runWithFixture(t, func(f *fixture) {
			f.publishMarkers()
			records := f.runWrites("pilot", "upload withdraw trash", 1, nil)
			_, err := f.catalog.EraseTrashedVersion(f.Context(), "pilot", records[0].Version)
			require.NoError(f, err)
			f.runWrites("pilot", test.laterWrites, 1, nil)
			f.replaceCatalog(nil)
			f.catalog.SetTrashRetention(time.Hour)
			require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
			require.Nil(f, f.runRebuilder())
			if test.isLostAgain {
				f.recoverCatalog(nil)
			}
			time.Sleep(catalog.MaxTakedownLead)
			require.Equal(f, test.isWithdrawn, f.uploadVideo("pilot", 1, 0).Availability.IsWithdrawn, "%+v", test)
		})
	}
}
