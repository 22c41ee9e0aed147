package fallback

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

const gatewayCount = 132

// recorder accepts every proof, and keeps the reads that its Reader has prepared.
type recorder struct {
	*Reader
	reads    []kv.FallbackRead
	videoID  string
	position kv.Position
	isAbsent bool
}

func (r *recorder) CanProve() bool { return true }

func (r *recorder) CountGateways() int { return gatewayCount }

func (r *recorder) CheckUnchanged(_ context.Context, videoID string, position kv.Position, isAbsent bool) error {
	r.videoID, r.position, r.isAbsent = videoID, position, isAbsent
	return nil
}

func (r *recorder) PrepareRead(shard *kv.Shard, operations []clientv3.Op) kv.FallbackRead {
	if read := r.Reader.PrepareRead(shard, operations); read != nil {
		r.reads = append(r.reads, read)
	}
	return nil
}

func TestFallbackCoversTheReadsOfPlaybackExceptAPendingWrite(t *testing.T) {
	store, record, markers := memoryetcd.Start(t, 1).Connect(), catalogtest.NewRecord("pilot", 1), &recorder{}
	markers.Reader = NewReader(Config{Markers: markers, GetIncarnation: func() uint64 { return 0 }, CacheBytes: 1 << 20})
	require.NoError(t, catalogtest.Commit(t.Context(), store, record))
	ctx := kv.WithFallback(t.Context(), markers)
	_, err := store.ListVideos(ctx, "", "", 10)
	require.NoError(t, err)
	require.NoError(t, store.CheckComplete(ctx))
	require.Empty(t, markers.reads)

	for name, read := range map[string]func(){
		"start":  func() { _, _ = store.GetVideoSince(ctx, "pilot", record.CreatedAt) },
		"stream": func() { _, _ = store.GetVersion(ctx, record.Reference()) },
		"file":   func() { _, _ = store.GetServedFiles(ctx, record.Reference()) },
		"absent": func() { _, _ = store.GetVideo(ctx, "other") },
	} {
		previousCount := len(markers.reads)
		read()
		require.Greater(t, len(markers.reads), previousCount, name)
		result, err := markers.reads[previousCount].Read(t.Context())
		require.NoError(t, err, name)
		require.Equal(t, []any{result.Revision, name == "absent", name == "absent"}, []any{markers.position.Revision, markers.isAbsent, markers.videoID == "other"}, name)
		require.True(t, markers.position.CurrentAt.Before(time.Now()))
	}

	store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
	require.ErrorIs(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("pilot", 1)), catalog.ErrTooFewMarkers)
	for _, read := range markers.reads {
		if read.(*videoRead).videoID == "pilot" {
			_, err := read.Read(t.Context())
			require.ErrorIs(t, err, errPendingWrite)
		}
	}
}
