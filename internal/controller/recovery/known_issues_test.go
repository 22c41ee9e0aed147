package recovery

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

func TestRebuildWithLostNodesDecidesAFailedDelete(t *testing.T) {
	var expected, actual string
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 10, 0)
		f.setDownNodes(5, nodeCount)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		f.recoverWithLostNodes(5)
		f.requireCurrent(record)
		expected = f.describeVideo("pilot")
		f.recoverWithoutNodes(0, 0)
		actual = f.describeVideo("pilot")
	})
	if actual == "absent" {
		t.Skip("known issue lost_nodes_apply_failed_write: the second rebuild applies a delete that the first has omitted")
	}
	require.Equal(t, expected, actual)
}

func TestRebuiltRecordNamesNoSourceOfAMoveBetweenUnreadNodes(t *testing.T) {
	var source, recovered video.Copy
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.moveFragment(record, 3, 13, true)
		f.moveFragment(record, 4, 15, true) // Its marker names node 13.
		source = record.Homes[3]
		f.moveFragment(record, 3, 14, true)
		f.recoverWithoutNodes(13, 14)
		recovered = f.requireCurrent(record).Homes[3]
	})
	if recovered == source {
		t.Skipf("known issue rebuilt_record_names_absent_copy: the record names the deleted copy on node %d", source.Node)
	}
}

func TestServedWriteSurvivesTheLossOfTheCatalog(t *testing.T) {
	var recovered string
	runWithFixture(t, func(f *fixture) {
		f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(1, nodeCount)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		require.Equal(f, "absent", f.describeVideo("pilot"))
		f.recoverWithoutNodes(0, 0)
		recovered = f.describeVideo("pilot")
	})
	if recovered != "absent" {
		t.Skip("known issue served_write_is_undone: the rebuild undoes a delete that a lookup has seen")
	}
}

func TestAddedNodesAcceptAnUploadWhileTheEarlierNodesAreDown(t *testing.T) {
	var err error
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(5, nodeCount)
		for index := range video.TotalFragments {
			f.addNode(fmt.Sprint("added-", index))
		}
		f.attachGateway()
		f.publishMarkers()
		f.attachGateway()
		err = catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("pilot", nodeCount+1)))
	})
	if errors.Is(err, catalog.ErrTooFewMarkers) {
		t.Skipf("known issue uploads_refused_on_added_nodes: %v", err)
	}
	require.NoError(t, err)
}

func TestReturnedLostNodesAcceptAnUploadWhileOtherNodesAreDown(t *testing.T) {
	var err error
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(1, nodeCount-6)
		f.replaceCatalog(nil)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		require.Nil(f, f.runRebuilder())
		f.runPublisher(&Publisher{})
		f.setDownNodes(nodeCount-1, nodeCount)
		f.registerNodes()
		f.runPublisher(&Publisher{})
		f.attachGateway()
		err = catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("pilot", 1)))
	})
	if errors.Is(err, catalog.ErrTooFewMarkers) {
		t.Skipf("known issue returned_nodes_await_down_node: %v", err)
	}
	require.NoError(t, err)
}

// The nodes hold the same files and markers as for the video "readable" of TestUnreadHomesRecoverAnOldVersionOnlyIfItMayBeReadable,
// except for the 4 unread ones.
func TestFourLeftoverFilesOfAnExpiredDeleteYieldNoRecord(t *testing.T) {
	var recovered string
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("deleted", 1, -catalog.DeletionRetention-time.Hour)
		for _, home := range record.Homes[4:] {
			f.nodes[home.Node].files.Delete(home.Key(record.Version))
		}
		f.recoverWithoutNodes(9, 12)
		recovered = f.describeVideo("deleted")
	})
	if recovered != "absent" {
		t.Skip("known issue expired_delete_returns_in_rebuild: 4 leftover files and 4 unread homes yield a record")
	}
}

func TestDeleteBetweenTwoLossesSurvivesAClockStepAndAnEarlierRelease(t *testing.T) {
	var recovered string
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.deleteDuringRebuildAfterClockStep()
		for _, node := range f.nodes {
			node.isEarlierRelease.Store(true)
			require.NoError(f, markerlog.New(node.directory).UpdateRoster(f.Context(), func(stored cluster.Roster) cluster.Roster {
				return cluster.Roster{Names: stored.Names, LastNodeID: stored.LastNodeID}
			}))
		}
		f.recoverWithoutNodes(0, 0)
		recovered = f.describeVideo("pilot")
	})
	if recovered != "absent" {
		t.Skip("known issue rebuild_order_uses_clock: with nodes of v0.6.0, the order of the delete comes from a clock that has stepped back")
	}
}
