package catalog

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// unfinishedDeletePrefix + <id> holds the time of a delete that may not have purged all retained versions.
	unfinishedDeletePrefix = "deleting/"
	// unfinishedDeleteDelay keeps the controller's purges from conflicting with those of a working gateway.
	unfinishedDeleteDelay = 2 * time.Second
)

// recordUnfinishedDelete returns the operation that writes the key if id has a retained version.
func recordUnfinishedDelete(id string, now time.Time) clientv3.Op {
	hasNone := hasRevision(replacedPrefix+id+"/", 0).WithPrefix()
	return clientv3.OpTxn([]clientv3.Cmp{hasNone}, nil, []clientv3.Op{clientv3.OpPut(unfinishedDeletePrefix+id, encodeValue(now))})
}

// FinishDeletes purges the retained versions that the shard's interrupted deletes have left.
func (l *Leadership) FinishDeletes(ctx context.Context, shardIndex int) error {
	return scanValues(ctx, l.shards[shardIndex], unfinishedDeletePrefix, func(entry *mvccpb.KeyValue, deletedAt time.Time) error {
		if l.Now().Sub(deletedAt) < unfinishedDeleteDelay {
			return nil
		}
		if err := l.purgeDeletedVersions(ctx, parseVideoID(entry.Key)); err != nil {
			return err
		}
		key := string(entry.Key)
		return l.applyFenced(ctx, shardIndex, clientv3.OpTxn([]clientv3.Cmp{hasRevision(key, entry.ModRevision)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
	})
}

// purgeDeletedVersions keeps the versions that were uploaded after the delete.
func (c *Catalog) purgeDeletedVersions(ctx context.Context, id string) error {
	results, err := c.getShard(id).readComplete(ctx,
		clientv3.OpGet(currentPrefix+id), clientv3.OpGet(deletionPrefix+id), clientv3.OpGet(replacedPrefix+id+"/", clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	current, err := decodeCurrent(results[0], results[1])
	if err != nil {
		return err
	}
	var deleted []video.Record
	for _, entry := range results[2] {
		var record video.Record
		if err := decodeRecord(entry, &record); err != nil {
			return err
		} else if current.isDeleted(&record) {
			deleted = append(deleted, record)
		}
	}
	return c.PurgeVersions(ctx, deleted...)
}
