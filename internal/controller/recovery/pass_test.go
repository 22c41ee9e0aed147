package recovery

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// applyRandomWrite uploads, rolls back, purges, deletes or sets the public files, with a skewed clock.
func (f *fixture) applyRandomWrite(random *rand.Rand) {
	ctx, id, skew := f.Context(), fmt.Sprint("video-", random.IntN(12)), time.Duration(random.IntN(120)-60)*time.Minute
	f.catalog.SetClock(func() time.Time { return time.Now().Add(skew) })
	current, retained, err := f.catalog.ListVersions(ctx, id)
	require.NoError(f, err)
	switch draw := random.IntN(12); {
	case draw == 0 && current != nil:
		f.deleteVideo(id)
	case draw <= 2 && len(retained) > 0:
		require.NoError(f, f.catalog.PurgeVersion(ctx, retained[random.IntN(len(retained))].Reference()))
	case draw <= 5 && len(retained) > 0:
		target := retained[random.IntN(len(retained))]
		_, _, err = f.catalog.RollBack(ctx, target.Reference(), video.Precondition{}, time.Hour)
		require.Equal(f, target.ExpiresAt.Before(f.catalog.Now()), err != nil, err)
	case draw <= 7 && current != nil:
		f.setPatterns(current, []string{"poster.jpg", "*.vtt"}[:random.IntN(3)]...)
	default:
		f.uploadVideo(id, video.NodeID(1+random.IntN(15)), skew)
	}
}

// listVersions maps every version to whether it is current, its homes and its public files.
func (f *fixture) listVersions() map[video.Reference]string {
	states := map[video.Reference]string{}
	for shardIndex := range f.catalog.ShardCount() {
		require.NoError(f, f.catalog.ScanPlacements(f.Context(), shardIndex, func(placement *video.Placement) error {
			states[placement.Reference()] = fmt.Sprint(placement.ExpiresAt.IsZero(), placement.Homes, f.getPatterns(&placement.Record))
			return nil
		}))
	}
	return states
}

func TestRebuildReproducesRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		runWithFixture(t, func(f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			var backup []byte // nil for the last seed
			for index := range uint64(120) {
				if index == 40*seed {
					backup = f.writeBackup()
				}
				if index == 60 {
					f.publishMarkers()
				}
				f.applyRandomWrite(random)
			}
			expected := f.listVersions()
			f.setDownNodes(10, 13)
			f.recoverCatalog(backup)
			require.Equal(f, expected, f.listVersions(), "seed %d", seed)

			f.setDownNodes(0, 0)
			require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
			require.Nil(f, f.runRebuilder())
			require.Equal(f, expected, f.listVersions(), "seed %d: a rebuild of a complete catalog must change nothing", seed)
		})
	}
}

func TestRebuildResumesAfterItsLastPartition(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		for index := range 30 {
			f.uploadVideo(fmt.Sprint("video-", index), 1, 0)
		}
		expected := f.listVersions()
		f.replaceCatalog(nil)
		rebuilder := &Rebuilder{Catalog: f.electController(), Client: f.network.NewClient(), Logger: discardLogger, Fleet: f.pollFleet()}
		rebuilder.updateSurveys(f.Context(), rebuilder.Fleet.GetView())
		rebuilder.surveys[1].markerCount = 3 * markersPerResponse // 4 partitions would each be in one of the 2 shards.
		time.Sleep(lateNodeDelay)
		failPartitions := func(first, last int) {
			f.onListing = func(request *control.ListMarkersRequest) error {
				if request.PartitionCount == 5 && first <= request.Partition && request.Partition <= last {
					return errors.New("injected failure")
				}
				return nil
			}
		}
		failPartitions(2, 4)
		state, err := f.catalog.GetRebuildState(f.Context())
		require.NoError(f, err)
		require.ErrorContains(f, rebuilder.advanceRebuild(f.Context(), &state), "injected failure")
		require.InDelta(f, 0.4, f.runRebuilder().AppliedFraction, 0)

		failPartitions(0, 1)
		require.Nil(f, f.runRebuilder())
		require.Equal(f, expected, f.listVersions())
	})
}

func TestRebuildRecoversLongPatternsAndPendingNotices(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		claimNotices := func() (ids []string) {
			time.Sleep(time.Minute)
			for shardIndex := range f.catalog.ShardCount() {
				for _, notice := range catalogtest.ClaimNotices(f, f.catalog, shardIndex) {
					require.NoError(f, f.catalog.CompletePurgeNotice(f.Context(), notice))
					ids = append(ids, notice.Reference.ID)
				}
			}
			return ids
		}
		f.catalog.EnablePurgeNotices(time.Second)
		var thumbnails []string
		for index := range 5000 {
			thumbnails = append(thumbnails, fmt.Sprintf("thumbnails/%05d.jpg", index))
		}
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, thumbnails...)
		backup := f.writeBackup()
		f.deleteVideo(f.uploadVideo("delivered", 1, 0).ID)
		require.Equal(f, []string{"delivered"}, claimNotices())
		f.setPatterns(record, thumbnails[1:]...)

		f.recoverCatalog(backup)
		require.Equal(f, thumbnails[1:], f.getPatterns(record))
		require.Equal(f, []string{"pilot"}, append(claimNotices(), claimNotices()...))
	})
}

func TestWrongClocksOrderNothing(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		backup, early := f.writeBackup(), f.uploadVideo("pilot", 1, 5*time.Second)
		f.uploadVideo("pilot", 1, 0)
		f.deleteVideo("pilot")
		first, second := f.uploadVideo("pilot", 1, -time.Hour), f.uploadVideo("pilot", 1, -2*time.Hour)
		for _, restored := range [][]byte{backup, nil, backup} {
			f.requireRevoked(early)
			f.requireCurrent(&video.Record{ID: "pilot", Version: second.Version, CreatedAt: first.CreatedAt})
			f.recoverCatalog(restored)
		}
	})
}

func TestExpiredDeletionRevivesNoPath(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		deleted, leadership := f.uploadVideo("pilot", 1, 0), f.electController()
		f.deleteVideo("pilot")
		for _, expectedKeyCount := range []int{2, 2, 0} {
			time.Sleep(catalog.DeletionRetention * 2 / 3)
			keyCount, err := leadership.ExpireDeletions(f.Context(), 0, time.Now())
			require.NoError(f, err)
			require.Equal(f, expectedKeyCount, keyCount)
		}
		first, second := f.uploadVideo("pilot", 1, 0), f.uploadVideo("pilot", 1, 0)
		f.requireRevoked(deleted)
		f.requireCurrent(&video.Record{ID: "pilot", Version: second.Version, CreatedAt: first.CreatedAt})
	})
}

// v0.5.0 gave an upload after a deletion a lower order if the deleted version's gateway had a fast clock.
func TestUnprovenDeletionKeepsTheFilesOfALowerOrder(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		deleted, later := catalogtest.NewRecord("pilot", 1), f.storeFiles(catalogtest.NewRecord("pilot", 1))
		for _, home := range later.Homes {
			commit := catalog.NewRecordMarker(later)
			commit.Key = home.Key(later.Version)
			deletion := video.Marker{VideoID: "pilot", Key: home.Key(deleted.Version), IsDeleted: true, CommitOrder: commit.CommitOrder + uint64(time.Second)}
			_, err := f.nodes[home.Node].WriteMarkers(f.Context(), &control.WriteMarkersRequest{Markers: []video.Marker{deletion, commit}})
			require.NoError(f, err)
		}
		for range 2 {
			f.recoverCatalog(nil)
			f.publishMarkers()
			isAmbiguous, err := f.catalog.SelectUnknownVersions(f.Context(), []video.Reference{later.Reference()})
			require.NoError(f, err)
			require.True(f, isAmbiguous[later.Version])
		}
	})
}

func TestCommitOrderIncreasesUnderASlowClock(t *testing.T) {
	t.Parallel()
	now := time.Now()
	replaced, successor := &video.Record{CreatedAt: now, Generation: 5}, &video.Record{CreatedAt: now.Add(-time.Hour), Generation: 1}
	successor.OrderAfter(replaced, successor.CreatedAt)
	order := successor.GetCommitOrder()
	require.Greater(t, order, replaced.GetCommitOrder())
	successor.OrderAfter(replaced, now.Add(time.Hour))
	require.Equal(t, order, successor.GetCommitOrder(), "a retried commit must keep its order")
}
