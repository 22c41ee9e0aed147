package versions

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestPublishedRemovalGetsNotFoundBeforeTheNextPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metadata := memoryetcd.Start(t, 1)
		store, other, record := metadata.Connect(), metadata.Connect(), catalogtest.NewRecord("pilot", 1)
		require.NoError(t, catalogtest.Commit(t.Context(), store, record))
		store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
		other.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return nil })
		table := NewTable(store, nil, 1, nil)
		go table.Takedowns.Run(t.Context())
		time.Sleep(1500 * time.Millisecond)
		require.ErrorIs(t, store.DeleteVideo(t.Context(), "pilot"), catalog.ErrTooFewMarkers)
		time.Sleep(time.Second)
		require.ErrorIs(t, table.Takedowns.CheckRemovals(record.Reference()), catalog.ErrTooFewMarkers)
		_, err := table.lookUpVersion(t.Context(), record.Reference())
		require.ErrorIs(t, err, catalog.ErrTooFewMarkers)

		require.NoError(t, other.PublishPendingWrites(t.Context(), "pilot"))
		_, err = table.lookUpVersion(t.Context(), record.Reference())
		require.ErrorIs(t, err, kv.ErrNotFound)
	})
}
