package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

func TestDeleteBetweenTwoLossesSurvivesAStepOfTheClustersTime(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		for _, id := range []string{"before-any-rebuild", "after-a-rebuild"} {
			f.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
			f.uploadVideo(id, 1, time.Hour)
			time.Sleep(time.Minute)
			f.replaceCatalog(nil)
			require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), id), kv.ErrNotFound)
			for range 2 {
				f.recoverWithoutNodes(0, 0)
				require.Equal(f, "absent", f.describeVideo(id))
			}
			later := f.uploadVideo(id, 1, 0)
			f.recoverWithoutNodes(0, 0)
			f.requireCurrent(later)
		}
	})
}

func TestUnreadTakedownOfAHigherIncarnationDeletesNoLaterUpload(t *testing.T) {
	t.Parallel()
	for markedCount, expected := range map[video.NodeID]error{4: catalog.ErrTooFewMarkers, 5: kv.ErrNotFound} {
		t.Run(fmt.Sprint(markedCount), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				f.setDownNodes(markedCount+1, nodeCount)
				require.NoError(f, f.catalog.BeginIncarnationAfter(f.Context(), uint64(time.Now().Add(25*time.Hour).Unix())))
				f.attachGateway()
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), expected)
				if markedCount == 4 {
					f.recoverWithoutNodes(1, markedCount)
				} else {
					f.recoverWithLostNodes(markedCount)
				}
				later := f.uploadVideo("pilot", 1, 0)
				f.recoverWithoutNodes(0, 0)
				f.requireCurrent(later)
			})
		})
	}
}

func TestAppliedTakedownDeletesNoLaterUploadAfterTheLossOfAllRosters(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.replaceCatalog(nil)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
		require.Nil(f, f.runRebuilder())
		later := f.uploadVideo("pilot", 1, 0)
		for _, node := range f.nodes {
			require.NoError(f, os.Remove(filepath.Join(node.directory, "roster")))
		}
		f.recoverWithoutNodes(0, 0)
		f.requireCurrent(later)
	})
}

// deleteDuringRebuildAfterClockStep uploads "pilot" to nodes 10 to 21, and deletes it with an order that is an hour lower.
func (f *fixture) deleteDuringRebuildAfterClockStep() {
	f.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
	f.uploadVideo("pilot", 10, time.Hour)
	f.replaceCatalog(nil)
	require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
}

func TestDeleteBetweenTwoLossesSurvivesAClockStepAndLostNodes(t *testing.T) {
	t.Parallel()
	for _, wasRebuilt := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			if f.publishMarkers(); wasRebuilt {
				f.recoverWithoutNodes(0, 0)
				time.Sleep(time.Minute)
			}
			f.deleteDuringRebuildAfterClockStep()
			f.recoverWithLostNodes(5)
			require.Equal(f, "absent", f.describeVideo("pilot"))
			later := f.uploadVideo("pilot", 1, 0)
			f.recoverWithoutNodes(0, 0)
			f.requireCurrent(later)
		})
	}
}

func TestTakedownDeletesNoUploadAfterARebuildThatOnlyLostNodesKnow(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.replaceCatalog(nil)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
		f.setDownNodes(13, nodeCount)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		require.Nil(f, f.runRebuilder())
		later := f.uploadVideo("pilot", 1, 0)
		backup := f.writeBackup()
		f.setDownNodes(1, 12)
		f.replaceCatalog(backup)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(later)
	})
}

// v0.6.0 stores no incarnation in a marker, and rewrites a roster only if the nodes have changed.
func TestTakedownDeletesNoLaterUploadOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for name, roster := range map[string]cluster.Roster{
		"RewrittenRoster":         {},
		"DowngradeDuringARebuild": {DiskCount: 1, RebuiltIncarnation: new(uint64)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				f.replaceCatalog(nil)
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
				require.Nil(f, f.runRebuilder())
				later := f.uploadVideo("pilot", 1, 0)
				synctest.Wait() // for the markers beyond the quorum
				for _, node := range f.nodes {
					log := markerlog.New(node.directory)
					var laterMarkers []video.Marker
					require.NoError(f, log.Compact(f.Context(), time.Now(), func(marker *video.Marker) bool {
						marker.HasReservedIncarnations = false // v0.7.0 has written the takedown.
						if marker.Key.Version == later.Version {
							marker.Incarnation = nil
						}
						laterMarkers = append(laterMarkers, *marker)
						return true
					}))
					_, err := log.Append(f.Context(), laterMarkers)
					require.NoError(f, err)
					require.NoError(f, log.UpdateRoster(f.Context(), func(stored cluster.Roster) cluster.Roster {
						roster.Names, roster.LastNodeID = stored.Names, stored.LastNodeID
						return roster
					}))
				}
				f.recoverWithoutNodes(0, 0)
				f.requireCurrent(later)
			})
		})
	}
}

func TestDeleteBetweenTwoLossesSurvivesAClockStepAndMarkersFromBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		for _, node := range f.nodes {
			_, err := markerlog.New(node.directory).Append(f.Context(), []video.Marker{{VideoID: "other", IsDeleted: true, CommitOrder: 1}})
			require.NoError(f, err)
		}
		f.publishMarkers()
		f.deleteDuringRebuildAfterClockStep()
		f.recoverWithLostNodes(5)
		require.Equal(f, "absent", f.describeVideo("pilot"))
	})
}

func TestDeleteBetweenTwoLossesSurvivesAClockStep(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*fixture){
		"NoRoster": func(*fixture) {},
		"RostersAndMarkersOfAnEarlierRelease": func(f *fixture) {
			f.publishMarkers()
			for _, node := range f.nodes {
				log := markerlog.New(node.directory)
				_, err := log.Append(f.Context(), []video.Marker{{VideoID: "other", IsDeleted: true, CommitOrder: 1}})
				require.NoError(f, err)
				require.NoError(f, log.UpdateRoster(f.Context(), func(stored cluster.Roster) cluster.Roster {
					return cluster.Roster{Names: stored.Names, LastNodeID: stored.LastNodeID}
				}))
			}
		},
		"IncarnationFromAClockThatWasAhead": func(f *fixture) {
			f.publishMarkers()
			require.NoError(f, f.catalog.BeginIncarnationAfter(f.Context(), uint64(time.Now().Add(time.Hour).Unix())))
			require.Nil(f, f.runRebuilder())
		},
		"WitnessesThatMissedTheLastRebuild": func(f *fixture) {
			f.publishMarkers()
			f.setUpNodes(f.listOtherNodes(markers.NewRing(f.registered).ListWitnesses("pilot")[:markers.MaxUnreadNodes]))
			f.recoverCatalog(nil)
			time.Sleep(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				prepare(f)
				f.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
				f.uploadVideo("pilot", 10, time.Hour)
				if name == "NoRoster" { // A write needs the roster limit of one holder.
					for _, node := range f.nodes {
						_, err := node.WriteRoster(f.Context(), &cluster.Roster{Limit: nodeCount})
						require.NoError(f, err)
					}
				}
				f.setDownNodes(0, 0)
				f.replaceCatalog(nil)
				f.setUpNodes(markers.NewRing(f.registered).ListWitnesses("pilot")[:markers.MaxUnreadNodes+1])
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
				f.recoverWithoutNodes(0, 0)
				require.Equal(f, "absent", f.describeVideo("pilot"))
				later := f.uploadVideo("pilot", 1, 0)
				f.recoverWithoutNodes(0, 0)
				f.requireCurrent(later)
			})
		})
	}
}

// The end of the first rebuild reaches only nodes 1 to 4, which the second one does not read.
func TestTakedownAfterAPartlyPublishedRebuildDeletesNoLaterUpload(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.onRoster = func(id video.NodeID, roster *cluster.Roster) error {
			if id > markers.MaxUnreadNodes && roster.GetRebuiltIncarnation() > 0 {
				return errors.New("the controller has stopped")
			}
			return nil
		}
		require.NoError(f, f.catalog.BeginIncarnationAfter(f.Context(), uint64(time.Now().Add(25*time.Hour).Unix())))
		f.runRebuilder()
		f.onRoster = nil
		f.setDownNodes(5, nodeCount)
		f.replaceCatalog(nil)
		for _, node := range f.registered[:markers.MaxUnreadNodes] { // The delete's first round has reached a fifth node.
			after := markerlog.New(f.nodes[node.ID].directory).ReadRoster().RebuiltIncarnation
			marker := video.Marker{VideoID: "pilot", IsDeleted: true, CommitOrder: 1, TakedownAfter: after, HasReservedIncarnations: true}
			_, err := f.nodes[node.ID].WriteMarkers(f.Context(), &control.WriteMarkersRequest{Markers: []video.Marker{marker}, Incarnation: after})
			require.NoError(f, err)
		}
		f.recoverWithoutNodes(1, 4)
		later := f.uploadVideo("pilot", 5, 0)
		f.recoverWithoutNodes(0, 0)
		f.requireCurrent(later)
	})
}
