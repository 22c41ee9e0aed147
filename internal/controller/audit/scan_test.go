package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestAuditIsIncompleteUntilGarbageIsDeleted(t *testing.T) {
	ctx, store := t.Context(), catalogtest.Open(t, catalogtest.StartCredentials(t, 1))
	record, state := catalogtest.NewRecord("deleted", 1), &auditState{}
	files := []video.CopyKey{record.Homes[0].Key(record.Version)}
	view := &health.View{ByID: []health.Server{1: {Liveness: health.Liveness{Level: health.Up}}}}
	runScan := func() (deletedKeys []video.CopyKey) {
		compared, err := newComparison(view, map[video.NodeID]*auditState{1: state}, maxInventoryKeys, func(_ video.NodeID, request *control.InventoryRequest) (*control.Inventory, error) {
			return request.BuildInventory(0, files, nil), nil
		})
		require.NoError(t, err)
		scan := &catalogScan{catalog: store, nodes: []video.NodeID{1}, isFull: state.needsFullScan, comparison: compared, deletedCopies: map[video.NodeID][]video.CopyKey{}}
		require.NoError(t, scan.run(ctx))
		compared.finish(scan.isFull)
		return scan.deletedCopies[1]
	}

	require.NoError(t, store.RetireUnknownVersion(ctx, record.Reference(), record.Homes[:], 0))
	state.restart(1)
	runScan()
	require.Equal(t, 1, state.countBuckets(), "the collector may have skipped the node while it was down")

	leadership, err := store.Campaign(ctx, cluster.Node{Name: "controller-0"})
	require.NoError(t, err)
	require.NoError(t, store.ScanRetirements(ctx, 0, func(retirement catalog.StoredRetirement) error {
		return leadership.CompleteRetirements(ctx, 0, []catalog.StoredRetirement{retirement}, map[video.Version]bool{record.Version: true})
	}))
	// The file remains, as after a failed deletion. Each partial scan must request a full one.
	for attempt := range 3 {
		require.Empty(t, runScan())
		require.Equal(t, files, runScan(), "attempt %d", attempt)
	}
	files = nil
	runScan()
	require.Zero(t, state.countBuckets())
}
