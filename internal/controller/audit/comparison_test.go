package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// auditedFleet is 12 nodes that hold 30 videos.
type auditedFleet struct {
	view              health.View
	states            map[video.NodeID]*auditState
	placements        []*video.Placement
	files, unreadable map[video.NodeID][]video.CopyKey
}

func newAuditedFleet() *auditedFleet {
	f := &auditedFleet{states: map[video.NodeID]*auditState{}, files: map[video.NodeID][]video.CopyKey{}, unreadable: map[video.NodeID][]video.CopyKey{}}
	f.view.ByID = slices.Repeat([]health.Server{{Liveness: health.Liveness{Level: health.Up}, Status: control.StorageStatus{CopyCount: 30}}}, 13)
	for index := range 30 {
		record := catalogtest.NewRecord(fmt.Sprint("video-", index), 1)
		f.placements = append(f.placements, &video.Placement{Record: *record})
		for _, home := range record.Homes {
			f.files[home.Node], f.states[home.Node] = append(f.files[home.Node], home.Key(record.Version)), &auditState{}
			f.states[home.Node].restart(1)
		}
	}
	return f
}

func (f *auditedFleet) runComparison(t *testing.T, keyBudget int, isFull bool) (listedCount int, allAbsent []video.Copy) {
	compared, err := newComparison(&f.view, f.states, keyBudget, func(id video.NodeID, request *control.InventoryRequest) (*control.Inventory, error) {
		return request.BuildInventory(0, f.files[id], f.unreadable[id]), nil
	})
	require.NoError(t, err)
	for _, placement := range f.placements {
		absent, _ := compared.comparePlacement(placement)
		allAbsent = append(allAbsent, absent...)
	}
	compared.finish(isFull)
	return len(compared.entries), allAbsent
}

func TestAuditOverItsKeyBudgetNarrowsToTheDifferingBuckets(t *testing.T) {
	f := newAuditedFleet()
	damaged := f.placements[7]
	f.unreadable[5], f.unreadable[6] = []video.CopyKey{f.files[5][7]}, []video.CopyKey{{Version: damaged.Version, ID: video.NewCopyID()}}
	for _, id := range []video.NodeID{3, 4, 5} {
		f.files[id] = slices.Delete(f.files[id], 7, 8)
	}
	listedCount, _ := f.runComparison(t, 0, true)
	require.Zero(t, listedCount, "no node lists its keys")
	for id, state := range f.states {
		expected := control.BucketSet{}
		if 3 <= id && id <= 6 {
			expected.Add(control.GetInventoryBucket(damaged.Version))
		}
		require.Equal(t, expected, state.buckets, "node %d", id)
	}
	for _, id := range []video.NodeID{4, 5, 6} {
		f.states[id].buckets = control.BucketSet{}
	}
	_, absent := f.runComparison(t, 0, true)
	require.Equal(t, []video.Copy{damaged.Homes[2]}, absent)
}

func TestOnlyNewUnknownFilesCallForAFullScan(t *testing.T) {
	f := newAuditedFleet()
	f.files[1] = append(f.files[1], video.CopyKey{Version: video.NewVersion()})
	for _, step := range []struct{ isFull, needsFullScan bool }{{false, true}, {false, true}, {true, false}, {false, false}} {
		f.states[1].restart(1)
		f.runComparison(t, maxInventoryKeys, step.isFull)
		require.Equal(t, step.needsFullScan, f.states[1].needsFullScan)
		require.Equal(t, !step.needsFullScan, f.states[1].isReconciled)
		require.True(t, f.states[2].isReconciled)
	}
}
