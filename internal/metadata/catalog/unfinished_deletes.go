package catalog

import (
	"context"
	"errors"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// unfinishedDeleteDelay keeps the controller's purges from conflicting with those of a working gateway.
	unfinishedDeleteDelay    = 2 * time.Second
	maxConcurrentCompletions = 32
)

// finishLoggedDeletes repeats the work after each delete in the shard's change log, because its gateway may have died.
func (l *Leadership) finishLoggedDeletes(ctx context.Context, shardIndex int) error {
	if err := l.AppendNewChanges(ctx, shardIndex); err != nil {
		return err
	}
	for {
		batch, err := changelog.ConsumerDeletes.ReadBatch(ctx, l.Shards[shardIndex], changelog.BatchLimit{AppendedBefore: l.Now()}, func(entry *videostate.Change) int {
			if entry.Operation == videostate.OperationDelete && entry.Version != (video.Version{}) {
				return 1
			}
			return 0
		})
		if batch.Advance == nil {
			return err
		}
		var completions errgroup.Group
		completions.SetLimit(maxConcurrentCompletions)
		for _, entry := range batch.Changes {
			completions.Go(func() error {
				wait.Sleep(ctx, min(unfinishedDeleteDelay, unfinishedDeleteDelay-l.Now().Sub(time.UnixMicro(entry.UnixMicro))))
				return schema.SkipDecodeError(ctx, l.runConfirmed(ctx, entry.ID, func(ctx context.Context) error { return l.completeDelete(ctx, entry.ID, len(entry.Notices) > 0) }))
			})
		}
		if err := completions.Wait(); err != nil {
			return err
		}
		if err := l.ApplyFenced(ctx, shardIndex, clientv3.OpTxn(batch.Advance.Conditions, batch.Advance.Operations, nil)); err != nil {
			return err
		} else if len(batch.Changes) > 0 && l.Now().Sub(time.UnixMicro(batch.Changes[len(batch.Changes)-1].UnixMicro)) < 2*unfinishedDeleteDelay {
			return nil // It has caught up, and further deletes must not delay the purges.
		}
	}
}

// FinishDeletes completes the shard's interrupted purges and deletes, also those that v0.7.0 has queued.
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
	return errors.Join(deletesErr, purgesErr, l.finishLoggedDeletes(ctx, shardIndex), completions.Wait())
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
