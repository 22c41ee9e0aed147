package recovery

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// startEmptyCatalog is replaceCatalog before the operator's command.
func (f *fixture) startEmptyCatalog() *memoryetcd.Store {
	synctest.Wait()
	store := memoryetcd.Start(f.T, 2)
	f.catalog = store.Connect()
	return store
}

func TestHidingBeforeTheIncarnationOfAForcedRecoveryIsApplied(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "poster.jpg")
		store := f.startEmptyCatalog()
		for _, node := range f.registered { // The surviving member has only the registrations.
			node.ID = 0
			_, _, err := f.catalog.RegisterNode(f.Context(), node)
			require.NoError(f, err)
		}
		f.attachGateway()
		store.CloseShards()
		require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", []string{"poster.jpg"}))
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		require.Nil(f, f.runRebuilder())
		require.False(f, f.isServed(record, "poster.jpg"))
	})
}

// requireRebuildAfterOutdatedRegistry calls runController with a catalog that lacks the homes of an upload, and then rebuilds it.
func (f *fixture) requireRebuildAfterOutdatedRegistry(runController func(*memoryetcd.Store)) {
	const earlierNodeCount = 12
	f.publishMarkers()
	record := f.uploadVideo("pilot", earlierNodeCount+1, 0)
	store := f.startEmptyCatalog()
	for _, node := range f.registered[:earlierNodeCount] {
		node.ID = 0
		_, _, err := f.catalog.RegisterNode(f.Context(), node)
		require.NoError(f, err)
	}
	runController(store)

	require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
	f.setDownNodes(earlierNodeCount+1, nodeCount)
	require.NotNil(f, f.runRebuilder(), "the rebuild has ended without the homes of an acknowledged upload")
	f.setDownNodes(0, 0)
	require.Nil(f, f.runRebuilder())
	f.requireCurrent(record)
}

func TestRebuildAwaitsTheNodesThatAnInterruptedForcedRecoveryLacks(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		var publishErr, readErr error
		f.requireRebuildAfterOutdatedRegistry(func(store *memoryetcd.Store) {
			store.CloseShards()
			publisher := &Publisher{Catalog: f.catalog, Fleet: f.pollFleet()}
			publishErr, readErr = publisher.publish(f.Context(), publisher.Fleet.GetView()), f.catalog.CheckComplete(f.Context())
		})
		require.ErrorIs(f, publishErr, registry.ErrRebuilding)
		require.ErrorContains(f, readErr, "repeat vodstore catalog restore or recover")
	})
}

func TestRebuildAwaitsTheNodesThatARestoredSnapshotLacks(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.requireRebuildAfterOutdatedRegistry(func(*memoryetcd.Store) { f.publishMarkers() })

		const firstRemovedNode = nodeCount - 4 // The rosters must still drop the highest IDs after their removal.
		for id := video.NodeID(firstRemovedNode); id <= nodeCount; id++ {
			f.removeNode(id)
		}
		f.setDownNodes(firstRemovedNode, nodeCount)
		f.publishMarkers()
		f.recoverCatalog(nil)
	})
}

func TestControllerFinishesAnInterruptedRebuildCommand(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		store, ids := f.startEmptyCatalog(), []string{"a", "b", "c", "d", "e", "f"}
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		f.registerNodes()
		for _, id := range ids {
			require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), id), kv.ErrNotFound)
		}
		require.Nil(f, f.runRebuilder())
		for _, id := range ids {
			defer f.requireCurrent(f.uploadVideo(id, 1, 0))
		}
		ctx, cancel := context.WithCancel(f.Context())
		store.LosesNextResponse.Store(new(func(context.Context) bool {
			cancel()
			return true
		}))
		require.Error(f, f.catalog.BeginIncarnation(ctx))
		require.Nil(f, f.runRebuilder())
	})
}

func TestIntactNodeRegainsItsIDFromAnEmptyNode(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.startEmptyCatalog()
		var emptyNodes []cluster.Node
		for index := range 3 {
			node, _, err := f.catalog.RegisterNode(f.Context(), cluster.Node{Name: fmt.Sprint("empty-", index), Role: cluster.RoleStorage})
			require.NoError(f, err)
			emptyNodes = append(emptyNodes, node)
		}
		f.setDownNodes(1, 3)
		require.NotNil(f, f.runRebuilder())
		for _, node := range emptyNodes {
			_, _, err := f.catalog.RegisterNode(f.Context(), node)
			require.ErrorContains(f, err, "restart it on empty data directories")
		}
		f.setDownNodes(0, 0)
		require.Nil(f, f.runRebuilder())
		require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
	})
}

func TestPublisherLeavesAReplacedCatalogEmpty(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		archive, publisher := f.writeBackup(), &Publisher{Fleet: f.pollFleet(), Logger: discardLogger}
		view := publisher.Fleet.GetView()
		f.startEmptyCatalog()
		publisher.Catalog = f.catalog
		require.NoError(f, publisher.updateRoster(f.Context(), view))
		_, err := backup.Restore(f.Context(), f.catalog, "cluster", bytes.NewReader(archive))
		require.NoError(f, err)
	})
}
