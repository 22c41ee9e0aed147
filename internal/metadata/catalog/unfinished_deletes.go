package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// unfinishedDeletePrefix + <id> holds the time of a delete that may not have purged all retained versions.
	unfinishedDeletePrefix = "deleting/"
	// needsNoticesSuffix follows that key if the gateway has a purge hook. No video ID matches it.
	needsNoticesSuffix = "/+notices"
	// unfinishedDeleteDelay keeps the controller's purges from conflicting with those of a working gateway.
	unfinishedDeleteDelay = 2 * time.Second
)

// recordUnfinishedDelete returns the operation that writes the key if id has a retained version.
func recordUnfinishedDelete(id string, now time.Time, needsNotices bool) clientv3.Op {
	key := unfinishedDeletePrefix + id
	if needsNotices {
		key += needsNoticesSuffix
	}
	hasNone := hasRevision(replacedPrefix+id+"/", 0).WithPrefix()
	return clientv3.OpTxn([]clientv3.Cmp{hasNone}, nil, []clientv3.Op{clientv3.OpPut(key, encodeValue(now))})
}

// FinishDeletes purges the retained versions that the shard's interrupted deletes have left.
func (l *Leadership) FinishDeletes(ctx context.Context, shardIndex int) error {
	return scanValues(ctx, l.shards[shardIndex], unfinishedDeletePrefix, func(entry *mvccpb.KeyValue, deletedAt time.Time) error {
		if l.Now().Sub(deletedAt) < unfinishedDeleteDelay {
			return nil
		}
		key := string(entry.Key)
		if err := l.purgeDeletedVersions(ctx, parseVideoID(entry.Key), strings.HasSuffix(key, needsNoticesSuffix)); err != nil {
			return err
		}
		return l.applyFenced(ctx, shardIndex, clientv3.OpTxn([]clientv3.Cmp{hasRevision(key, entry.ModRevision)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
	})
}

// purgeDeletedVersions keeps the versions that were uploaded after the delete.
func (c *Catalog) purgeDeletedVersions(ctx context.Context, id string, needsNotices bool) error {
	current, retained, err := c.getShard(id).readVersions(ctx, id)
	if err != nil {
		return err
	}
	deleted := slices.DeleteFunc(retained, func(record video.Record) bool { return !current.isDeleted(&record) })
	_, err = c.purgeBatches(ctx, id, nil, divideIntoPurgeBatches(deleted), needsNotices)
	return err
}
