package recovery

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func (f *fixture) listLostWrites() (salvage *Salvage, descriptions []string) {
	salvage, err := ListLostWrites(f.Context(), f.catalog, f.network.NewClient())
	require.NoError(f, err)
	for _, write := range salvage.Writes {
		descriptions = append(descriptions, fmt.Sprint(write.ID, " ", write.Kind))
	}
	return salvage, descriptions
}

func (f *fixture) salvageAll() {
	salvage, _ := f.listLostWrites()
	for _, write := range salvage.Writes {
		_, err := salvage.ApplyWrites(f.Context(), write.ID, func(*LostWrite) bool { return true })
		require.NoError(f, err)
	}
	_, remaining := f.listLostWrites()
	require.Empty(f, remaining)
}

func (f *fixture) rollBack(record *video.Record) {
	_, _, err := f.catalog.RollBack(f.Context(), record.Reference(), video.Precondition{}, time.Hour)
	require.NoError(f, err)
}

// loseWrites runs write while only nodes 1 to 12 are up. They are then declared lost, and return.
func (f *fixture) loseWrites(write func()) {
	f.setDownNodes(13, nodeCount)
	time.Sleep(time.Second)
	write()
	f.recoverWithLostNodes(12)
}

func TestSalvageAppliesEachKindOfLostWrite(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		first, second := map[string]*video.Record{}, map[string]*video.Record{}
		for _, id := range []string{"deleted", "purged", "recreated", "replaced", "rolled-back", "unchanged", "withdrawn"} {
			first[id], second[id] = f.uploadVideo(id, 13, 0), f.uploadVideo(id, 13, 0)
		}
		var expected map[video.Reference]string
		f.loseWrites(func() {
			f.uploadVideo("created", 1, 0)
			f.deleteVideo("deleted")
			require.NoError(f, f.catalog.RunRepeatableWrite(f.Context(), "purged", func(ctx context.Context) error { return f.catalog.PurgeVersion(ctx, first["purged"].Reference()) }))
			f.deleteVideo("recreated")
			f.uploadVideo("recreated", 1, 0)
			f.uploadVideo("replaced", 1, 0)
			f.uploadVideo("replaced", 1, 0)
			f.rollBack(first["rolled-back"])
			f.uploadVideo("temporary", 1, 0)
			f.deleteVideo("temporary")
			f.uploadVideo("withdrawn", 1, 0)
			f.rollBack(first["withdrawn"])
			require.NoError(f, f.catalog.RunRepeatableWrite(f.Context(), "withdrawn", func(ctx context.Context) error { return f.catalog.PurgeVersion(ctx, second["withdrawn"].Reference()) }))
			expected = f.listRoles()
		})
		rebuilt := f.listRoles()
		f.rebuildRunningCatalog()
		require.Equal(f, rebuilt, f.listRoles(), "a rebuild has read the logs of retired nodes")

		_, listed := f.listLostWrites()
		require.Equal(f, []string{
			"created upload", "deleted delete", "purged purge", "recreated delete", "recreated upload", "replaced upload", "replaced upload",
			"rolled-back rollback", "withdrawn rollback", "withdrawn upload", "withdrawn purge",
		}, listed)
		f.salvageAll()
		require.Equal(f, expected, f.listRoles())
		f.requireRevoked(second["recreated"])
		for _, lastUnread := range []video.NodeID{0, 16} {
			f.recoverWithoutNodes(1, lastUnread)
			require.Equal(f, expected, f.listRoles())
		}
	})
}

// listRoles returns "current" or "retained" for each version.
func (f *fixture) listRoles() map[video.Reference]string {
	roles := map[video.Reference]string{}
	for shardIndex := range f.catalog.ShardCount() {
		require.NoError(f, f.catalog.ScanPlacements(f.Context(), shardIndex, func(placement *video.Placement) error {
			if roles[placement.Reference()] = "retained"; placement.ExpiresAt.IsZero() {
				roles[placement.Reference()] = "current"
			}
			return nil
		}))
	}
	return roles
}

func TestSalvageUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("uploaded-later", 13, 0)
		f.loseWrites(func() {
			f.uploadVideo("deleted-later", 1, 0)
			f.deleteVideo("uploaded-later")
		})
		salvage, listed := f.listLostWrites()
		require.Equal(f, []string{"deleted-later upload", "uploaded-later delete"}, listed)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "deleted-later"), kv.ErrNotFound)
		later := f.uploadVideo("uploaded-later", 13, 0)
		for _, write := range salvage.Writes {
			_, err := salvage.ApplyWrites(f.Context(), write.ID, func(*LostWrite) bool { return true })
			require.NoError(f, err)
		}
		require.Equal(f, map[video.Reference]string{later.Reference(): "current"}, f.listRoles())
	})
}

func TestSalvagedVersionHasNoPublicFiles(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		var lost *video.Record
		f.loseWrites(func() {
			lost = f.uploadVideo("pilot", 1, 0)
			f.setPatterns(lost, "poster.jpg")
		})
		salvage, _ := f.listLostWrites()
		require.Equal(f, []string{"poster.jpg"}, salvage.Writes[0].Patterns)
		for _, recoverVersion := range []func(){f.salvageAll, func() { f.recoverWithoutNodes(0, 0) }} {
			recoverVersion()
			f.requireCurrent(lost)
			require.Empty(f, f.getPatterns(lost))
		}
	})
}

func TestSalvageRefusesAnUploadWithTooFewFragments(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.loseWrites(func() {
			record := f.uploadVideo("pilot", 1, 0)
			f.deleteFiles(record, record.Homes[:5])
		})
		salvage, _ := f.listLostWrites()
		_, err := salvage.ApplyWrites(f.Context(), "pilot", func(*LostWrite) bool { return true })
		require.ErrorContains(f, err, "7 fragments are available")
	})
}

func TestSalvageHidesFilesAndPublishesNone(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		hidden, restricted := f.uploadVideo("hidden", 13, 0), f.uploadVideo("restricted", 13, 0)
		f.setPatterns(hidden, "*.jpg")
		f.setPatterns(restricted, "poster.jpg", "still.jpg")
		f.loseWrites(func() {
			require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "hidden", []string{"poster.jpg"}))
			f.setPatterns(restricted, "still.jpg", "added.jpg")
		})
		require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "hidden", []string{"later.jpg"}))
		require.True(f, f.isServed(hidden, "poster.jpg") && f.isServed(restricted, "poster.jpg"))
		_, listed := f.listLostWrites()
		require.Equal(f, []string{"hidden hide", "restricted restriction"}, listed)
		for _, recoverFiles := range []func(){f.salvageAll, func() { f.recoverWithoutNodes(0, 0) }} {
			recoverFiles()
			for _, record := range []*video.Record{hidden, restricted} {
				require.Equal(f, []bool{false, true, false}, []bool{f.isServed(record, "poster.jpg"), f.isServed(record, "still.jpg"), f.isServed(record, "later.jpg")})
			}
			require.False(f, f.isServed(restricted, "added.jpg"))
		}
	})
}

func TestSalvagedDeleteKeepsALaterLostUploadListed(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		deleted := f.uploadVideo("pilot", 13, 0)
		var later *video.Record
		f.loseWrites(func() {
			f.deleteVideo("pilot")
			later = f.uploadVideo("pilot", 1, 0)
		})
		salvage, _ := f.listLostWrites()
		_, err := salvage.ApplyWrites(f.Context(), "pilot", (*LostWrite).IsTakedown)
		require.NoError(f, err)
		f.recoverWithoutNodes(0, 0)
		require.Equal(f, "absent", f.describeVideo("pilot"))
		for _, recoverVersion := range []func(){f.salvageAll, func() { f.recoverWithoutNodes(0, 0) }} {
			recoverVersion()
			f.requireCurrent(later)
			f.requireRevoked(deleted)
		}
	})
}
