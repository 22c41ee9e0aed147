package repair

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// newServerWithDisks returns a node whose disks have room for 30,000 copies of 1,000 bytes each.
func newServerWithDisks(copyCounts ...int) *health.Server {
	server := &health.Server{}
	for index, count := range copyCounts {
		server.Status.Disks = append(server.Status.Disks, control.DiskStatus{
			Path: fmt.Sprint("disk-", index), State: api.DiskHealthy, CopyCount: count, StoredBytes: 1000 * int64(count), FreeBytes: 1000 * int64(30_000-count),
		})
	}
	return server
}

func TestReceivingDisks(t *testing.T) {
	var state rebalanceState
	last := location{diskPath: "disk-2"}
	require.Equal(t, []receiver{{last, 14e6}}, state.listReceivingDisks(newServerWithDisks(21_000, 21_000, 0)))
	require.Len(t, state.listReceivingDisks(newServerWithDisks(21_000, 21_000, 12_000)), 1, "a new leader continues a refill")
	require.Empty(t, state.listReceivingDisks(newServerWithDisks(20, 20, 0)), "too few copies to tell")
	require.Empty(t, state.listReceivingDisks(newServerWithDisks(0, 0, 0)), "v0.5.0 reports no usage of disks")

	almostRefilled := newServerWithDisks(21_000, 21_000, 17_000)
	require.Empty(t, state.listReceivingDisks(almostRefilled))
	state.isReceiving = map[location]bool{last: true}
	require.Len(t, state.listReceivingDisks(almostRefilled), 1)
	require.Empty(t, state.listReceivingDisks(newServerWithDisks(21_000, 21_000, 19_000)))

	smaller := newServerWithDisks(21_000, 21_000, 7000)
	smaller.Status.Disks[2].FreeBytes = 3e6
	require.Empty(t, state.listReceivingDisks(smaller), "all disks are 70% full")
	failed := newServerWithDisks(21_000, 21_000, 0)
	failed.Status.Disks[2].State = api.DiskFailed
	require.Empty(t, state.listReceivingDisks(failed))
}

func TestRandomPlacementStartsNoRefill(t *testing.T) {
	var state rebalanceState
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		copyCounts := make([]int, 12)
		for range 2000 {
			copyCounts[random.IntN(len(copyCounts))]++
		}
		require.Empty(t, state.listReceivingDisks(newServerWithDisks(copyCounts...)), copyCounts)
	}
}

func TestReturnedReceiverIsKeptIfThePlanChangesDuringPlanning(t *testing.T) {
	const nodeCount = 13
	view := &health.View{ByID: make([]health.Server, nodeCount+1)}
	for id := video.NodeID(1); id <= nodeCount; id++ {
		server, copyCount := &view.ByID[id], 80
		if id == nodeCount {
			copyCount = 30 // between startFraction and stopFraction of its share
		}
		server.Node, server.Level = cluster.Node{ID: id, Name: fmt.Sprint("storage-", id), Mode: cluster.ModeActive}, health.Up
		server.Status = control.StorageStatus{CopyCount: copyCount, StoredBytes: int64(copyCount), FreeBytes: int64(1000 - copyCount)}
		view.Registered = append(view.Registered, server)
	}
	// The first plan that includes the last node is published after oldPlanReadCount reads of a weight.
	for oldPlanReadCount := range 3 * nodeCount {
		readCount := 0
		repairer := New(Config{Rebalance: true, GetUploadWeight: func(id video.NodeID) float64 {
			if readCount++; id == nodeCount && readCount <= oldPlanReadCount {
				return 0
			}
			return 1
		}})
		repairer.rebalance.isReceiving = map[location]bool{{node: nodeCount}: true}
		repairer.PlanRebalancing(view)
		require.Contains(t, repairer.rebalance.isReceiving, location{node: nodeCount}, "oldPlanReadCount is %d", oldPlanReadCount)
	}
}

func TestNewNodeThatHasOnlyReplicasIsFilled(t *testing.T) {
	const nodeCount = 13
	view := &health.View{ByID: make([]health.Server, nodeCount+1)}
	for id := video.NodeID(1); id <= nodeCount; id++ {
		server := &view.ByID[id]
		server.Node, server.Level = cluster.Node{ID: id, Name: fmt.Sprint("storage-", id), Mode: cluster.ModeActive}, health.Up
		if server.Status = (control.StorageStatus{CopyCount: 200, StoredBytes: 200, FreeBytes: 800}); id == nodeCount {
			server.Status = control.StorageStatus{CopyCount: 100, ReplicaCount: 100, FreeBytes: 1000}
		}
		view.Registered = append(view.Registered, server)
	}
	require.NotNil(t, New(Config{Rebalance: true, GetUploadWeight: func(video.NodeID) float64 { return 1 }}).PlanRebalancing(view))
}
