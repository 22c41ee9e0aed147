package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

var errHistoryChanged = fmt.Errorf("%w: the catalog was recovered during the write, which it may lack: repeat the request", kv.ErrUnavailable)

// history identifies a part of a shard's life in which it lost no commit.
type history struct {
	id          string // the value of HistoryKey, or "" before the first loss
	incarnation uint64
	// requiresRange is set by a takedown, which is acknowledged only once every removal of its video has reached its range.
	requiresRange bool
	// requiresHideRange is the same for the hides of the video alone.
	requiresHideRange bool
	// hasPendingWrite is set by the commit of a change with markers.
	hasPendingWrite atomic.Bool
	// hasSentChange is set before any transaction is sent.
	hasSentChange atomic.Bool
}

type historyContextKey struct{}

// getHistory returns nil outside of runConfirmed.
func getHistory(ctx context.Context) *history {
	current, _ := ctx.Value(historyContextKey{}).(*history)
	return current
}

// withHistory returns a context with the present history of the shard, which it reads with read.
func withHistory(ctx context.Context, read func(context.Context, ...clientv3.Op) ([][]*mvccpb.KeyValue, int64, error)) (context.Context, error) {
	results, _, err := read(ctx, clientv3.OpGet(schema.HistoryKey), clientv3.OpGet(schema.FenceKey))
	if err != nil {
		return nil, err
	}
	var fence cluster.Fence
	_, err = schema.DecodeOptionalValue(results[1], &fence)
	current := &history{incarnation: fence.Incarnation}
	if len(results[0]) > 0 {
		current.id = string(results[0][0].Value)
	}
	return context.WithValue(ctx, historyContextKey{}, current), err
}

func (h *history) isUnchanged() clientv3.Cmp {
	if h.id == "" {
		return kv.HasRevision(schema.HistoryKey, 0)
	}
	return clientv3.Compare(clientv3.Value(schema.HistoryKey), "=", h.id)
}

func (s *shard) checkHistory(ctx context.Context, expected *history) error {
	id, _, err := s.ReadRawValue(ctx, schema.HistoryKey)
	if err == nil && id != expected.id {
		return errHistoryChanged
	}
	return err
}

// runConfirmed runs write, which may read unpublished writes of id and commit further ones, and then publishes them all. It
// returns the result of write only if no rebuild has begun meanwhile, so every later rebuild reads their markers. Once
// one has begun, the shard rejects the remaining transactions of write, and the storage nodes reject its markers.
func (c *Catalog) runConfirmed(ctx context.Context, id string, write func(context.Context) error) error {
	shard := c.getShard(id)
	ctx, err := withHistory(ctx, shard.ReadWithRevision)
	if err != nil {
		return err
	}
	if err = write(ctx); errors.Is(err, ErrTooFewMarkers) {
		return cmp.Or(shard.checkHistory(ctx, getHistory(ctx)), err)
	} else if getHistory(ctx).hasPendingWrite.Load() {
		ctx = context.WithoutCancel(ctx)
	} else if errors.Is(err, kv.ErrUnavailable) {
		return err
	}
	if err == nil || errors.Is(err, kv.ErrNotFound) { // The delete of an absent video is acknowledged too.
		err = cmp.Or(c.writeRequestMarker(ctx, id), err)
	}
	return cmp.Or(shard.publishWrites(ctx, id), err)
}

// RunRepeatableWrite is runConfirmed for a write that may find nothing to change. It then repeats the markers of id,
// because the request may repeat one that v0.7.0 has committed without markers and without a pending write.
func (c *Catalog) RunRepeatableWrite(ctx context.Context, id string, write func(context.Context) error) error {
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		if err := write(ctx); err != nil || getHistory(ctx).hasPendingWrite.Load() {
			return err
		}
		return c.rewriteMarkers(ctx, id)
	})
}
