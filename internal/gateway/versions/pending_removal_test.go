package versions

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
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

func TestDeleteDuringARebuildEndsWithAnUndelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, record := t.Context(), memoryetcd.Start(t, 1).Connect(), catalogtest.NewRecord("pilot", 1)
		store.SetFormatLevel(cluster.FormatLevel)
		store.SetTrashRetention(time.Hour)
		require.NoError(t, catalogtest.Commit(ctx, store, record))
		table := NewTable(store, nil, 1, nil)
		version := &Version{table: table}
		version.placement.Store(&video.Placement{Record: *record})
		table.versions.Set(record.Version, version)
		require.NoError(t, store.BeginIncarnation(ctx))
		require.NoError(t, store.DeleteVideo(ctx, "pilot"))
		go table.Takedowns.Run(ctx)
		time.Sleep(1500 * time.Millisecond)
		_, err := table.OpenReference(ctx, record.Reference(), time.Now())
		require.ErrorIs(t, err, kv.ErrNotFound)

		leadership, err := store.Campaign(ctx, cluster.Node{Name: "controller"})
		require.NoError(t, err)
		require.NoError(t, leadership.CompleteRebuild(ctx, nil, 0))
		_, err = store.UndeleteVideo(ctx, "pilot", nil)
		require.NoError(t, err)
		_, err = table.lookUpVersion(ctx, record.Reference())
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.NoError(t, table.Takedowns.CheckRemovals(record.Reference()))
	})
}
