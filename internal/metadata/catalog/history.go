package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// historyKey gets a new random value whenever a shard may have lost commits, before a rebuild reads
// any marker. Unlike the incarnation, it cannot repeat when the operator's clock is wrong.
const historyKey = "c/history"

var errHistoryChanged = fmt.Errorf("%w: the catalog was recovered during the write, which it may lack: repeat the request", ErrUnavailable)

func beginHistory() clientv3.Op { return clientv3.OpPut(historyKey, rand.Text()) }

// history identifies a part of a shard's life in which it lost no commit.
type history struct {
	id          string // the value of historyKey, or "" before the first loss
	incarnation uint64
	// requiresRange is set by a takedown, which is acknowledged only once every removal of its video has reached its range.
	requiresRange bool
	// hasPendingWrite is set by the commit of a change with markers.
	hasPendingWrite atomic.Bool
}

type historyContextKey struct{}

// getHistory returns nil outside of runConfirmed.
func getHistory(ctx context.Context) *history {
	current, _ := ctx.Value(historyContextKey{}).(*history)
	return current
}

// withHistory returns a context with the present history of the shard, which it reads with read.
func withHistory(ctx context.Context, read func(context.Context, ...clientv3.Op) ([][]*mvccpb.KeyValue, int64, error)) (context.Context, error) {
	results, _, err := read(ctx, clientv3.OpGet(historyKey), clientv3.OpGet(fenceKey))
	if err != nil {
		return nil, err
	}
	var fence cluster.Fence
	_, err = decodeOptionalValue(results[1], &fence)
	current := &history{incarnation: fence.Incarnation}
	if len(results[0]) > 0 {
		current.id = string(results[0][0].Value)
	}
	return context.WithValue(ctx, historyContextKey{}, current), err
}

func (h *history) isUnchanged() clientv3.Cmp {
	if h.id == "" {
		return hasRevision(historyKey, 0)
	}
	return clientv3.Compare(clientv3.Value(historyKey), "=", h.id)
}

func (s *shard) checkHistory(ctx context.Context, expected *history) error {
	id, _, err := s.readRawValue(ctx, historyKey)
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
	ctx, err := withHistory(ctx, shard.readWithRevision)
	if err != nil {
		return err
	}
	if err = write(ctx); errors.Is(err, ErrTooFewMarkers) {
		return cmp.Or(shard.checkHistory(ctx, getHistory(ctx)), err)
	} else if getHistory(ctx).hasPendingWrite.Load() {
		ctx = context.WithoutCancel(ctx)
	} else if errors.Is(err, ErrUnavailable) {
		return err
	}
	if err == nil || errors.Is(err, ErrNotFound) { // The delete of an absent video is acknowledged too.
		err = cmp.Or(c.writeRequestMarker(ctx, id), err)
	}
	return cmp.Or(shard.publishWrites(ctx, id), err)
}

// RunRepeatableWrite is runConfirmed for a write that may find nothing to change. It then repeats the markers of id,
// because the request may repeat one that v0.7.0 has committed without markers and without a pending write.
func (c *Catalog) RunRepeatableWrite(ctx context.Context, id string, write func(context.Context) error) error {
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		getHistory(ctx).requiresRange = true
		if err := write(ctx); err != nil || getHistory(ctx).hasPendingWrite.Load() {
			return err
		}
		return c.rewriteMarkers(ctx, id)
	})
}
