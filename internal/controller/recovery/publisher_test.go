package recovery

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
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
	runWithFixture(t, func(f *fixture) {
		backup := f.restoreRemovedNodes()
		for _, rebuildCatalog := range []func(){f.rebuildRunningCatalog, func() { f.recoverCatalog(f.writeBackup()) }, func() { f.recoverCatalog(backup) }} {
			rebuildCatalog()
			f.publishMarkers()
		}
		f.recoverCatalog(nil)
	})
}

func TestReturnedNodeCountsTowardAQuorumOnlyOnceRebuildsAwaitIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.restoreRemovedNodes()
		outdatedBackup, returned := f.writeBackup(), []video.NodeID{1, 2, 3, 4, 5}
		f.setUpNodes(returned)
		f.registerNodes()
		require.ErrorIs(f, catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("early", 1))), catalog.ErrTooFewMarkers)
		f.runPublisher(&Publisher{}) // No node that a rebuild awaits receives this roster.
		require.ErrorIs(f, catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("second", 1))), catalog.ErrTooFewMarkers)

		f.setDownNodes(0, 0)
		f.runPublisher(&Publisher{})
		f.setUpNodes(returned)
		record := f.uploadVideo("pilot", 1, 0)
		requireAwaited := func(backup []byte) {
			f.setDownNodes(1, 5)
			f.publishMarkers()
			f.replaceCatalog(backup)
			status := f.runRebuilder()
			require.NotNil(f, status)
			require.Len(f, status.AwaitedNodes, len(returned))
			f.setDownNodes(0, 0)
			require.Nil(f, f.runRebuilder())
			f.requireCurrent(record)
		}
		requireAwaited(outdatedBackup)
		requireAwaited(nil)
	})
}

// The delete reaches neither the homes nor the witnesses, and the drains change the range of no witness.
func TestDrainPreservesADeleteWhoseMarkersAreOnFallbackNodes(t *testing.T) {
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
