package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func (f *fixture) purgeAmbiguousVersion(record *video.Record) error {
	return PurgeAmbiguousVersions(f.Context(), f.catalog, f.network.NewClient(), []*AmbiguousVersion{{Reference: record.Reference(), Copies: record.Homes[:]}})
}

func TestPurgeOfALaterAmbiguousVersionKeepsTheCurrentOne(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		first := f.uploadVideo("pilot", 1, 0)
		backup := f.writeBackup()
		second := f.uploadVideo("pilot", 9, 0)
		for _, home := range second.Homes[video.ParityFragments:] {
			f.nodes[home.Node].files.Delete(home.Key(second.Version))
		}
		f.recoverCatalog(backup)
		require.NoError(f, f.purgeAmbiguousVersion(second))
		for range 2 {
			require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
			require.Nil(f, f.runRebuilder())
			f.requireCurrent(first)
		}
	})
}

func TestCurrentVersionSurvivesWhatAPurgeOfAnEarlierReleaseHasLeft(t *testing.T) {
	t.Parallel()
	first, second := catalogtest.NewRecord("pilot", 1), catalogtest.NewRecord("pilot", 1)
	first.FirstCreatedAt, second.CreatedAt = first.CreatedAt, first.CreatedAt.Add(time.Hour)
	planner := videoPlanner{
		retiredCopies: map[video.Version][]video.Copy{second.Version: nil},
		checkPresence: func(video.Version, video.Copy) copyPresence { return copyPresent },
	}
	evidence := evidenceSet{}
	evidence.addMarker(1, new(catalog.NewRecordMarker(second)), false)
	for _, deletionOrder := range []uint64{0, second.GetCommitOrder()} {
		state := &catalog.VideoState{ID: "pilot", Deletions: schema.Deletions{ErasureOrder: deletionOrder}, Versions: []*catalog.VersionState{{Placement: video.Placement{Record: *first}}}}
		recovery := planner.planVideo(state, evidence["pilot"])
		require.Empty(t, recovery.Removed)
		require.LessOrEqual(t, recovery.Deletions.ErasureOrder, deletionOrder)
	}
}

func TestVersionWithMarkersOnReturnedNodesIsNotPurged(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(1, 12)
		f.replaceCatalog(nil)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		require.Nil(f, f.runRebuilder())
		f.setDownNodes(0, 0)
		f.registerNodes()
		require.ErrorContains(f, f.purgeAmbiguousVersion(record), "run vodstore catalog salvage")
		f.salvageAll()
		f.requireCurrent(record)
	})
}

func TestAdoptedVersionStaysRetainedAfterARebuild(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		adopted := f.storeFiles(catalogtest.NewRecord("pilot", 1))
		adopted.CreatedAt = adopted.CreatedAt.Add(-time.Hour)
		current := f.uploadVideo("pilot", 1, 0)
		require.NoError(f, f.catalog.AdoptVersion(f.Context(), *adopted))
		f.recoverCatalog(nil)
		f.requireCurrent(current)
		require.Contains(f, f.listVersions(), adopted.Reference())
	})
}

func TestPurgedVersionIsNotAdopted(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.storeFiles(catalogtest.NewRecord("pilot", 1))
		require.NoError(f, f.purgeAmbiguousVersion(record))
		require.ErrorContains(f, f.catalog.AdoptVersion(f.Context(), *record), "has been purged")
	})
}

func TestAdoptionRestartsTheDrainsOfItsHomes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		expectedModes := map[string]cluster.Mode{"storage-1": cluster.ModeDraining, "storage-13": cluster.ModeDrained}
		for name := range expectedModes {
			_, err := f.catalog.UpdateNode(f.Context(), name, func(stored *cluster.Node) error {
				stored.Mode = cluster.ModeDrained
				return nil
			})
			require.NoError(f, err)
		}
		require.NoError(f, f.catalog.AdoptVersion(f.Context(), *catalogtest.NewRecord("pilot", 1)))
		for name, expected := range expectedModes {
			stored, err := f.catalog.GetNode(f.Context(), name)
			require.NoError(f, err)
			require.Equal(f, expected, stored.Mode)
		}
	})
}

func TestAdoptionAfterARollbackStaysRetainedAfterARebuild(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		first, second := f.storeFiles(catalogtest.NewRecord("pilot", 1)), f.storeFiles(catalogtest.NewRecord("pilot", 1))
		first.CreatedAt, second.CreatedAt = first.CreatedAt.Add(-2*time.Hour), second.CreatedAt.Add(-time.Hour)
		f.uploadVideo("pilot", 1, 0)
		require.NoError(f, f.catalog.AdoptVersion(f.Context(), *second))
		restored, _, err := f.catalog.RollBack(f.Context(), second.Reference(), video.Precondition{}, time.Hour)
		require.NoError(f, err)
		require.NoError(f, f.catalog.AdoptVersion(f.Context(), *first))
		f.recoverCatalog(nil)
		f.requireCurrent(&restored.Record)
		require.Contains(f, f.listVersions(), first.Reference())
	})
}

func TestVersionThatPrecedesADeleteIsAdoptedIntoTheTrash(t *testing.T) {
	t.Parallel()
	for _, later := range []string{"withdraw trash", "erase", "trash upload", "erase upload"} {
		t.Run(later, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(f *fixture) {
				records := f.runWrites("pilot", "upload", 1, nil)
				time.Sleep(time.Second)
				failed := f.storeFiles(catalogtest.NewRecord("pilot", 1))
				records = f.runWrites("pilot", later, 1, records)
				require.NoError(f, f.catalog.AdoptVersion(f.Context(), *failed))
				for _, recoverCatalog := range []func(){func() {}, func() { f.recoverCatalog(nil) }} {
					recoverCatalog()
					f.requireRevoked(failed)
					stored, err := f.catalog.GetStoredVersion(f.Context(), failed.Reference())
					require.NoError(f, err)
					require.NotZero(f, stored.Deletion)
					_, err = f.catalog.GetVersion(f.Context(), failed.Reference())
					require.ErrorIs(f, err, catalog.ErrVersionNotFound)
					if len(records) > 1 {
						f.requireCurrent(records[1])
					}
				}
				if later == "withdraw trash" {
					require.Equal(f, records[0].Version, f.undeleteVideo("pilot").Version)
				}
			})
		})
	}
}

func TestStandbyAdoptsNothing(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		_, err := f.catalog.EditSite(f.Context(), func(state *catalog.SiteState) error {
			state.IsStandby = true
			return nil
		})
		require.NoError(f, err)
		_, err = NewAdopter(f.Context(), f.catalog, nil, nil)
		require.ErrorContains(f, err, "standby")
	})
}
