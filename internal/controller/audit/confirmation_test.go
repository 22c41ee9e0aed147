package audit

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestTombstoneOfOneMemberFailsTheScan(t *testing.T) {
	var lackingCount atomic.Int32
	ctx, store, record := t.Context(), memoryetcd.Start(t, 1).ConnectDiverged("tombstone/", &lackingCount), catalogtest.NewRecord("deleted", 1)
	require.NoError(t, store.RetireUnknownVersion(ctx, record.Reference(), record.Homes[:], 0))
	leadership, err := store.Campaign(ctx, cluster.Node{Name: "controller-0"})
	require.NoError(t, err)
	require.NoError(t, store.ScanRetirements(ctx, 0, func(retirement catalog.StoredRetirement) error {
		return leadership.CompleteRetirements(ctx, 0, []catalog.StoredRetirement{retirement}, map[video.Version]bool{record.Version: true})
	}))
	files := []video.CopyKey{record.Homes[0].Key(record.Version)}
	view := &health.View{ByID: []health.Server{1: {Liveness: health.Liveness{Level: health.Up}}}}
	for count, isConfirmed := range map[int32]bool{1: true, 2: false} {
		lackingCount.Store(count)
		state := &auditState{}
		state.restart(1)
		compared, err := newComparison(view, map[video.NodeID]*auditState{1: state}, maxInventoryKeys, func(_ video.NodeID, request *control.InventoryRequest) (*control.Inventory, error) {
			return request.BuildInventory(0, files, nil), nil
		})
		require.NoError(t, err)
		scan := &catalogScan{catalog: store, isFull: true, comparison: compared, deletedCopies: map[video.NodeID][]video.CopyKey{}}
		err = scan.run(ctx)
		require.Equal(t, isConfirmed, err == nil, "%d members lack the tombstone, and the scan returned %v", count, err)
		require.Equal(t, files, scan.deletedCopies[1])
	}
}
