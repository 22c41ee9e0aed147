package catalog

import (
	"context"
	"errors"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// unfinishedDeleteDelay keeps the controller's purges from conflicting with those of a working gateway.
	unfinishedDeleteDelay    = 2 * time.Second
	maxConcurrentCompletions = 32
)

func recordUnfinishedDelete(id string, now time.Time, needsNotices bool) clientv3.Op {
	key := schema.UnfinishedDeletePrefix + id
	if needsNotices {
		key += schema.NeedsNoticesSuffix
	}
	return clientv3.OpPut(key, schema.EncodeValue(now))
}

// FinishDeletes completes the shard's interrupted deletes and purges.
func (l *Leadership) FinishDeletes(ctx context.Context, shardIndex int) error {
	var completions errgroup.Group
	completions.SetLimit(maxConcurrentCompletions)
	startCompletion := func(entry *mvccpb.KeyValue, committedAt time.Time, completeWrite func(ctx context.Context, id string) error) {
		if l.Now().Sub(committedAt) < unfinishedDeleteDelay {
			return
		}
		completions.Go(func() error {
			id := schema.ParseVideoID(entry.Key)
			if err := l.runConfirmed(ctx, id, func(ctx context.Context) error { return completeWrite(ctx, id) }); err != nil {
				return schema.SkipDecodeError(ctx, err)
			}
			key := string(entry.Key)
			return l.ApplyFenced(ctx, shardIndex, clientv3.OpTxn([]clientv3.Cmp{kv.HasRevision(key, entry.ModRevision)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		})
	}
	deletesErr := kv.ScanValues(ctx, l.Shards[shardIndex], schema.UnfinishedDeletePrefix, func(entry *mvccpb.KeyValue, deletedAt time.Time) error {
		startCompletion(entry, deletedAt, func(ctx context.Context, id string) error {
			return l.completeDelete(ctx, id, strings.HasSuffix(string(entry.Key), schema.NeedsNoticesSuffix))
		})
		return nil
	})
	purgesErr := kv.ScanValues(ctx, l.Shards[shardIndex], schema.UnfinishedPurgePrefix, func(entry *mvccpb.KeyValue, unfinished unfinishedPurge) error {
		startCompletion(entry, unfinished.CommittedAt, func(ctx context.Context, id string) error {
			return l.resumePurge(ctx, id, &unfinished.Purge, unfinished.NeedsNotices)
		})
		return nil
	})
	return errors.Join(deletesErr, purgesErr, completions.Wait())
}

// purgeDeletedVersions keeps the trash, and the versions that were uploaded after the delete.
func (c *Catalog) purgeDeletedVersions(ctx context.Context, id string, needsNotices bool) error {
	state, err := c.getShard(id).readAllVersions(ctx, id)
	if err != nil {
		return err
	}
	_, err = c.purgeBatches(ctx, id, nil, divideIntoPurgeBatches(state.selectRetained(state.IsErased)), removal{videostate.OperationErase, needsNotices})
	return err
}
