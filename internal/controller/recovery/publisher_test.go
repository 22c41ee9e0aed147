package recovery

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// runPublisher continues the term of publisher with the current registrations.
func (f *fixture) runPublisher(publisher *Publisher) {
	publisher.Catalog, publisher.Fleet = f.catalog, f.pollFleet()
	require.NoError(f, publisher.publish(f.Context(), publisher.Fleet.GetView()))
	f.attachGateway()
}

// setUpNodes makes exactly ids reachable.
func (f *fixture) setUpNodes(ids []video.NodeID) {
	synctest.Wait()
	for id, node := range f.nodes {
		node.isDown.Store(!slices.Contains(ids, id))
	}
}

func (f *fixture) setNodeMode(id video.NodeID, mode cluster.Mode) {
	_, err := f.catalog.UpdateNode(f.Context(), fmt.Sprint("storage-", id), func(node *cluster.Node) error {
		node.Mode = mode
		return nil
	})
	require.NoError(f, err)
}

func (f *fixture) removeNode(id video.NodeID) {
	require.NoError(f, f.catalog.RemoveNode(f.Context(), fmt.Sprint("storage-", id), func(cluster.Node) error { return nil }))
}

// restoreRemovedNodes restores a backup from before the removal of nodes 1 to 5, which stay down.
func (f *fixture) restoreRemovedNodes() (backup []byte) {
	backup = f.writeBackup()
	for id := range video.NodeID(5) {
		f.removeNode(id + 1)
	}
	f.setDownNodes(1, 5)
	f.publishMarkers()
	f.recoverCatalog(backup)
	f.runPublisher(&Publisher{})
	return backup
}

func TestRebuildAwaitsNoRemovedNodeThatABackupHasRegistered(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		backup := f.restoreRemovedNodes()
		for _, rebuildCatalog := range []func(){f.rebuildRunningCatalog, func() { f.recoverCatalog(f.writeBackup()) }, func() { f.recoverCatalog(backup) }} {
			rebuildCatalog()
			f.publishMarkers()
		}
		f.recoverCatalog(nil)
	})
}

// The delete reaches neither the homes nor the witnesses, and the drains change the range of no witness.
func TestDrainPreservesADeleteWhoseMarkersAreOnFallbackNodes(t *testing.T) {
	t.Parallel()
	for holderCount, expectedErr := range map[int]error{4: catalog.ErrTooFewMarkers, 5: nil} {
		t.Run(fmt.Sprint("holderCount=", holderCount), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				for len(f.nodes) < 32 {
					f.addNode(fmt.Sprint("storage-", len(f.nodes)+1))
				}
				publisher := &Publisher{}
				f.runPublisher(publisher)
				witnesses := markers.NewRing(f.registered).ListWitnesses("pilot")
				others := slices.DeleteFunc(slices.Clone(f.registered), func(node cluster.Node) bool { return slices.Contains(witnesses, node.ID) })
				holders := markers.NewRing(others).ListWitnesses("pilot")[:holderCount]
				record := catalogtest.NewRecord("pilot", 1)
				for index := range record.Homes {
					record.Homes[index].Node = witnesses[index]
				}
				require.NoError(f, catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(record)))
				f.setUpNodes(holders)
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), expectedErr)

				f.setUpNodes(slices.DeleteFunc(slices.Collect(maps.Keys(f.nodes)), func(id video.NodeID) bool { return slices.Contains(holders, id) }))
				for _, id := range holders {
					f.setNodeMode(id, cluster.ModeDraining)
				}
				f.runPublisher(publisher)
				for _, id := range holders {
					require.False(f, publisher.IsWitness(id))
					f.removeNode(id)
				}
				f.runPublisher(publisher)
				f.recoverCatalog(nil)
				require.Equal(f, "absent", f.describeVideo("pilot"))
				f.recoverWithoutNodes(0, 0)
				require.Equal(f, "absent", f.describeVideo("pilot"))
			})
		})
	}
}

func TestRemovedNodeThatRegistersAgainCountsTowardNoQuorum(t *testing.T) {
	t.Parallel()
	for _, hasLostCatalog := range []bool{false, true} {
		t.Run(fmt.Sprint("hasLostCatalog=", hasLostCatalog), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				record, returned := f.uploadVideo("pilot", 10, 0), []video.NodeID{1, 2, 3, 4, 5}
				for _, id := range returned {
					f.removeNode(id)
				}
				f.setDownNodes(1, 5)
				f.publishMarkers()
				if hasLostCatalog {
					f.recoverCatalog(nil)
				}
				f.setUpNodes(returned)
				f.registerNodes()
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
				_, err := PublishRemovals(f.Context(), f.catalog, f.pollFleet(), f.catalog.GetShardIndex("pilot"), []video.Reference{record.Reference()})
				require.Regexp(f, `stored on 0 storage nodes|\(0 nodes for video`, err)

				f.setDownNodes(0, 0)
				f.runPublisher(&Publisher{})
				f.setUpNodes(returned)
				require.ErrorIs(f, catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("later", 1))), catalog.ErrTooFewMarkers)
			})
		})
	}
}

// addFallbackNodes adds 5 nodes, and publishes a roster with them to the nodes that are up.
func (f *fixture) addFallbackNodes() (added []video.NodeID) {
	for index := range markers.MaxUnreadNodes + 1 {
		f.addNode(fmt.Sprint("storage-", nodeCount+1+index))
		added = append(added, f.registered[len(f.registered)-1].ID)
	}
	f.runPublisher(&Publisher{})
	return added
}

func (f *fixture) listOtherNodes(excluded []video.NodeID) []video.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.nodes)), func(id video.NodeID) bool { return slices.Contains(excluded, id) })
}

// storeFilesOnWitnesses returns an uncommitted record of "pilot" whose homes are its witnesses.
func (f *fixture) storeFilesOnWitnesses() (record *video.Record, witnesses []video.NodeID) {
	record, witnesses = catalogtest.NewRecord("pilot", 1), markers.NewRing(f.registered).ListWitnesses("pilot")
	for index := range record.Homes {
		record.Homes[index].Node = witnesses[index]
	}
	return f.storeFiles(record), witnesses
}

// loseCatalogAfterRemoval drains and removes ids while downNodes are unreachable. All nodes except ids then register in an empty catalog.
func (f *fixture) loseCatalogAfterRemoval(ids, downNodes []video.NodeID) {
	f.setUpNodes(f.listOtherNodes(downNodes))
	for _, id := range ids {
		f.setNodeMode(id, cluster.ModeDraining)
	}
	publisher := &Publisher{}
	f.runPublisher(publisher)
	for _, id := range ids {
		require.False(f, publisher.IsWitness(id))
		f.removeNode(id)
	}
	f.runPublisher(publisher)
	f.setUpNodes(f.listOtherNodes(ids))
	f.replaceCatalog(nil)
}

// The fallback nodes join while the witnesses are down, so no remaining roster lists them.
func TestDrainPreservesAHideWhileItsWitnessesAreDown(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record, witnesses := f.storeFilesOnWitnesses()
		require.NoError(f, catalogtest.Commit(f.Context(), f.catalog, record))
		f.setPatterns(record, "poster.jpg")
		f.setUpNodes(f.listOtherNodes(witnesses))
		fallbacks := f.addFallbackNodes()
		f.setUpNodes(fallbacks)
		f.setPatterns(record)
		f.loseCatalogAfterRemoval(fallbacks, witnesses)
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(record)
		require.Empty(f, f.getPatterns(record))
	})
}

func TestDrainEndsOnceOtherNodesReplaceUnwritableWitnesses(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		publisher := &Publisher{}
		f.runPublisher(publisher)
		record, witnesses := f.storeFilesOnWitnesses()
		require.NoError(f, catalogtest.Commit(f.Context(), f.catalog, record))
		f.setPatterns(record, "poster.jpg")
		fallbacks := f.listOtherNodes(witnesses)[:markers.MaxUnreadNodes+1]
		f.setUpNodes(fallbacks)
		f.setPatterns(record)
		f.setDownNodes(0, 0)
		for _, id := range witnesses {
			f.nodes[id].hasFailedDisk.Store(true)
		}
		for _, id := range fallbacks {
			f.setNodeMode(id, cluster.ModeDraining)
		}
		publisher.Fleet = f.pollFleet()
		require.Error(f, publisher.publish(f.Context(), publisher.Fleet.GetView()))
		require.True(f, publisher.IsWitness(fallbacks[0]))

		f.runPublisher(publisher)
		for _, id := range fallbacks {
			require.False(f, publisher.IsWitness(id))
		}
		holderCount := 0
		for _, id := range f.listOtherNodes(slices.Concat(witnesses, fallbacks)) {
			list, err := f.nodes[id].ListMarkers(f.Context(), &control.ListMarkersRequest{SnapshotID: 1})
			require.NoError(f, err)
			holderCount += min(1, list.TotalCount)
		}
		require.Greater(f, holderCount, markers.MaxUnreadNodes)
	})
}

func TestDrainAwaitsTheMarkersOfANodeThatJoinedDuringAnOutage(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		publisher := &Publisher{}
		f.runPublisher(publisher)
		f.addNode(fmt.Sprint("storage-", nodeCount+1))
		f.setDownNodes(1, 20)
		f.runPublisher(publisher)
		f.setNodeMode(nodeCount+1, cluster.ModeDraining)
		f.runPublisher(publisher)
		require.True(f, publisher.IsWitness(nodeCount+1))
		f.setDownNodes(0, 0)
		f.runPublisher(publisher)
		require.False(f, publisher.IsWitness(nodeCount+1))
	})
}

func TestDrainPreservesAFirstUploadWhoseMarkersAreOnFallbackNodes(t *testing.T) {
	t.Parallel()
	for _, isRetried := range []bool{false, true} {
		t.Run(fmt.Sprint("isRetried=", isRetried), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				record, _ := f.storeFilesOnWitnesses()
				fallbacks := f.addFallbackNodes()
				if isRetried {
					f.setUpNodes(nil)
					require.ErrorIs(f, catalogtest.Commit(f.newAttemptContext("key", time.Time{}), f.catalog, record), catalog.ErrTooFewMarkers)
					f.setUpNodes(fallbacks)
					_, err := f.catalog.ResumeWrite(f.newAttemptContext("key", time.Now()), "pilot")
					require.NoError(f, err)
				} else {
					f.setUpNodes(fallbacks)
					require.NoError(f, catalogtest.Commit(f.Context(), f.catalog, record))
				}
				f.loseCatalogAfterRemoval(fallbacks, nil)
				require.Nil(f, f.runRebuilder())
				f.requireCurrent(record)
				require.Empty(f, f.getPatterns(record))
			})
		})
	}
}
