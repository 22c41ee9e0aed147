package catalog

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// An empty catalog has the history of one that was never lost, and no pending write.
func TestWriteIsNotAcknowledgedIfAnEmptyCatalogHasReplacedItsPendingKey(t *testing.T) {
	client := startEmptyCatalog(t, 1)
	client.confirmsShards = true
	client.SetMarkerWriter(func(context.Context, MarkerBatch) error { return nil })
	shard := client.shards[0]
	require.NoError(t, shard.SetValue(t.Context(), schema.ShardCountKey, schema.EncodeValue(1)))
	err := client.runConfirmed(t.Context(), "pilot", func(ctx context.Context) error {
		next := &change{markers: MarkerBatch{VideoID: "pilot", Markers: []video.Marker{videostate.NewDeletionMarker("pilot", 1, false)}}}
		require.NoError(t, shard.update(ctx, func(context.Context) (*change, error) { return next, nil }))
		_, err := shard.Txn(ctx).Then(clientv3.OpDelete(schema.FirstKey, clientv3.WithRange(schema.LastKey))).Commit()
		return err
	})
	require.ErrorIs(t, err, kv.ErrUnavailable)
}

func TestMarkersOfOneVideoAreSentInBoundedMessages(t *testing.T) {
	client, sentCount := startEmptyCatalog(t, 1), 0
	client.SetMarkerWriter(func(_ context.Context, batch MarkerBatch) error {
		sentCount += len(batch.Markers)
		require.LessOrEqual(t, len(batch.Markers), 4)
		return nil
	})
	require.NoError(t, client.writeMarkers(t.Context(), MarkerBatch{Markers: slices.Repeat([]video.Marker{{Record: make([]byte, 1<<20)}}, 30)}))
	require.Equal(t, 30, sentCount)
}

func TestUndecodablePendingWriteIsReplacedByTheStateOfItsVideo(t *testing.T) {
	client, ctx := startEmptyCatalog(t, 1), t.Context()
	var markers []video.Marker
	client.SetMarkerWriter(func(_ context.Context, batch MarkerBatch) error {
		markers = append(markers, batch.Markers...)
		return nil
	})
	_, err := client.shards[0].Txn(ctx).Then(putDeletions("pilot", schema.Deletions{ErasureOrder: 7}), clientv3.OpPut(getPendingRange("pilot").Start, "\xff")).Commit()
	require.NoError(t, err)
	for range 2 {
		_, err = client.GetVideo(ctx, "pilot")
		require.ErrorIs(t, err, kv.ErrNotFound)
		require.Equal(t, []video.Marker{videostate.NewDeletionMarker("pilot", 7, false)}, markers)
	}
}
