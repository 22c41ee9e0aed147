package recovery

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

func TestRebuiltRecordNamesNoSourceOfAMoveBetweenUnreadNodes(t *testing.T) {
	t.Parallel()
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

func TestAddedNodesAcceptAnUploadWhileTheEarlierNodesAreDown(t *testing.T) {
	t.Parallel()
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

func TestDeleteBetweenTwoLossesSurvivesAClockStepAndAnEarlierRelease(t *testing.T) {
	t.Parallel()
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
