package recovery

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestRebuildAwaitsTheNodesThatReturnedAfterARestoredSnapshot(t *testing.T) {
	const firstReturnedNode video.NodeID = 13
	removeNodes := func(f *fixture) {
		for id := firstReturnedNode; id <= nodeCount; id++ {
			f.removeNode(id)
		}
		f.setDownNodes(firstReturnedNode, nodeCount)
	}
	publishRemoval := func(f *fixture) {
		removeNodes(f)
		f.publishMarkers()
	}
	declareNodesLost := func(f *fixture) {
		f.setDownNodes(firstReturnedNode, nodeCount)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		require.Nil(f, f.runRebuilder())
		f.publishMarkers()
	}
	returnNodes := func(f *fixture) {
		time.Sleep(time.Second)
		f.setDownNodes(0, 0)
		f.registerNodes()
		for id := firstReturnedNode; id <= nodeCount; id++ {
			f.setNodeMode(id, cluster.ModeActive)
		}
		f.runPublisher(&Publisher{})
	}
	registerEmptyNodes := func(f *fixture) {
		for _, node := range f.registered[firstReturnedNode-1:] {
			node.ID = 0
			_, _, err := f.catalog.RegisterNode(f.Context(), node)
			require.NoError(f, err)
		}
	}
	completeRebuild := func(f *fixture) {
		require.Nil(f, f.runRebuilder())
		f.publishMarkers()
	}
	type steps []func(*fixture)
	for name, test := range map[string]struct{ beforeSnapshot, afterSnapshot steps }{
		"Removed":            {steps{completeRebuild, publishRemoval}, steps{returnNodes}},
		"RemovedTwice":       {steps{completeRebuild, publishRemoval, returnNodes, publishRemoval}, steps{returnNodes}},
		"UnpublishedRemoval": {steps{completeRebuild, removeNodes}, steps{returnNodes}},
		"Lost":               {steps{declareNodesLost}, steps{returnNodes}},
		"LostAndEmptied":     {steps{declareNodesLost}, steps{registerEmptyNodes, returnNodes}},
		"LostAndRebuilt":     {steps{declareNodesLost}, steps{returnNodes, (*fixture).rebuildRunningCatalog}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				store := f.startEmptyCatalog()
				require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
				runSteps := func(all steps) memoryetcd.History {
					for _, step := range all {
						step(f)
					}
					return store.GetHistory()
				}
				snapshot := runSteps(test.beforeSnapshot)
				runSteps(test.afterSnapshot)
				record := f.uploadVideo("pilot", firstReturnedNode, 0)
				synctest.Wait()
				store.Reset(snapshot)
				f.catalog = store.Connect()
				f.publishMarkers()

				require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
				f.setDownNodes(firstReturnedNode, nodeCount)
				require.NotNil(f, f.runRebuilder(), "the rebuild has ended without the homes of an acknowledged upload")
				f.setDownNodes(0, 0)
				completeRebuild(f)
				f.requireCurrent(record)

				// The rosters must still drop a node that is removed after its return.
				runSteps(steps{publishRemoval, returnNodes, publishRemoval})
				f.recoverCatalog(nil)
			})
		})
	}
}

// A controller of v0.6.0 has recorded no return.
func TestRebuildAwaitsTheNodesThatReturnedBeforeTheUpgrade(t *testing.T) {
	const firstReturnedNode = 13
	var isWaiting bool
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", firstReturnedNode, 0)
		f.startEmptyCatalog()
		for _, node := range f.registered { // The snapshot has assigned every ID, and precedes the return of the removed nodes.
			node.ID = 0
			registered, _, err := f.catalog.RegisterNode(f.Context(), node)
			require.NoError(f, err)
			if registered.ID >= firstReturnedNode {
				f.removeNode(registered.ID)
			}
		}
		f.publishMarkers()
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		f.setDownNodes(firstReturnedNode, nodeCount)
		isWaiting = f.runRebuilder() != nil
	})
	require.True(t, isWaiting, "the rebuild has ended without the homes of an acknowledged upload")
}

func TestPublisherLeavesAReplacedCatalogEmpty(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		backup, publisher := f.writeBackup(), &Publisher{Fleet: f.pollFleet(), Logger: discardLogger}
		view := publisher.Fleet.GetView()
		f.startEmptyCatalog()
		publisher.Catalog = f.catalog
		require.NoError(f, publisher.updateRoster(f.Context(), view))
		_, err := f.catalog.RestoreBackup(f.Context(), "cluster", bytes.NewReader(backup))
		require.NoError(f, err)
	})
}
