package catalog

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// DeletionRetention is how long the catalog and the storage nodes remember a deletion.
const DeletionRetention = 90 * 24 * time.Hour

func putDeletionOrder(id string, order uint64) clientv3.Op {
	return clientv3.OpPut(schema.DeletionPrefix+id, schema.EncodeValue(schema.DecodeTime(order)))
}

func putRemovedVersion(reference video.Reference, order uint64) clientv3.Op {
	return clientv3.OpPut(schema.FormatVersionKey(schema.DeletionPrefix, reference), schema.EncodeValue(schema.DecodeTime(order)))
}

func getRemovalOrder(record *video.Record, now time.Time) uint64 {
	return max(record.GetCommitOrder(), schema.EncodeTime(now))
}

// GetVideoSince is GetVideo for a caller who knows the video by a version that was created at
// createdAt. It follows overwrites, but returns ErrNotFound if the ID has been deleted since.
func (c *Catalog) GetVideoSince(ctx context.Context, id string, createdAt time.Time) (*video.Placement, error) {
	placement, results, err := c.readCurrentVersion(ctx, id, clientv3.OpGet(schema.DeletionPrefix+id))
	if err != nil || createdAt.Equal(placement.CreatedAt) {
		return placement, err
	}
	var deletedAt time.Time
	if _, err := schema.DecodeOptionalValue(results[0], &deletedAt); err != nil {
		return nil, err
	}
	if !createdAt.After(deletedAt) || createdAt.Before(placement.FirstCreatedAt) {
		return nil, fmt.Errorf("video %q: %w", id, kv.ErrNotFound)
	}
	return placement, nil
}

// ExpireDeletions forgets the shard's deletions that are older than DeletionRetention, and returns the
// number of keys that it scanned. Record.FirstCreatedAt keeps the paths of these videos revoked.
func (l *Leadership) ExpireDeletions(ctx context.Context, shardIndex int, now time.Time) (keyCount int, err error) {
	shard := l.shards[shardIndex]
	err = kv.ScanValues(ctx, shard.Shard, schema.DeletionPrefix, func(entry *mvccpb.KeyValue, deletedAt time.Time) error {
		if keyCount++; now.Sub(deletedAt) <= DeletionRetention {
			return nil
		}
		key, id, isOfVersion := string(entry.Key), schema.ParseVideoID(entry.Key), bytes.Count(entry.Key, []byte("/")) > 1
		attempt := &change{}
		return l.updateFenced(ctx, shard, func(ctx context.Context) (*change, error) {
			current, err := shard.readCurrent(ctx, id)
			if isNeeded := !isOfVersion && current.record != nil && !current.record.FirstCreatedAt.After(deletedAt); err != nil || isNeeded || attempt.wasRejected {
				return nil, err
			}
			conditions := []clientv3.Cmp{kv.HasRevision(key, entry.ModRevision), kv.HasRevision(schema.CurrentPrefix+id, current.revision)}
			attempt = &change{conditions: conditions, operations: []clientv3.Op{clientv3.OpDelete(key)}}
			return attempt, nil
		})
	})
	return keyCount, err
}

// WasDeleted reports whether the catalog remembers a deletion of id.
func (c *Catalog) WasDeleted(ctx context.Context, id string) (bool, error) {
	results, err := c.getShard(id).readComplete(ctx, clientv3.OpGet(schema.DeletionPrefix+id))
	return err == nil && len(results[0]) > 0, err
}
