package repair

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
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
