package catalog

import (
	"bytes"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// DeletionRetention is how long the catalog and the storage nodes remember a deletion.
const DeletionRetention = 90 * 24 * time.Hour

func putDeletions(id string, deletions schema.Deletions) clientv3.Op {
	return clientv3.OpPut(schema.DeletionPrefix+id, schema.EncodeValue(deletions))
}

func putRemovedVersion(reference video.Reference, order uint64) clientv3.Op {
	return putRemoval(reference, videostate.Removal{Order: order})
}

// putRemoval stores an expiry as the TrashOrder of a schema.Deletions, and any other removal as its ErasureOrder, which is a time.
func putRemoval(reference video.Reference, removal videostate.Removal) clientv3.Op {
	value := schema.Deletions{ErasureOrder: removal.Order}
	if removal.IsExpiry {
		value = schema.Deletions{TrashOrder: removal.Order}
	}
	return clientv3.OpPut(schema.FormatVersionKey(schema.DeletionPrefix, reference), schema.EncodeValue(value))
}

// GetVideoSince is GetVideo for a caller who knows the video by a version that was created at
// createdAt. It follows overwrites, but returns ErrNotFound if that video is deleted.
func (c *Catalog) GetVideoSince(ctx context.Context, id string, createdAt time.Time) (*video.Placement, error) {
	placement, results, err := c.readVersionAndDeletions(ctx, id)
	if err != nil || createdAt.Equal(placement.CreatedAt) {
		return placement, err
	}
	state := videostate.State{Current: &placement.Record}
	if _, err := schema.DecodeOptionalValue(results[0], &state.Deletions); err != nil {
		return nil, err
	} else if !state.AcceptsLink(createdAt) {
		return nil, newVideoNotFoundError(id)
	}
	return placement, nil
}

// ExpireDeletions forgets the shard's deletions that are older than DeletionRetention, and returns the
// number of keys that it scanned. Record.FirstCreatedAt keeps the paths of these videos revoked.
func (l *Leadership) ExpireDeletions(ctx context.Context, shardIndex int, now time.Time) (keyCount int, err error) {
	shard := l.shards[shardIndex]
	err = kv.ScanValues(ctx, shard.Shard, schema.DeletionPrefix, func(entry *mvccpb.KeyValue, deletions schema.Deletions) error {
		deletedAt := schema.DecodeTime(deletions.GetLastOrder())
		if keyCount++; now.Sub(deletedAt) <= DeletionRetention {
			return nil
		}
		key, id, isOfVersion := string(entry.Key), schema.ParseVideoID(entry.Key), bytes.Count(entry.Key, []byte("/")) > 1
		attempt := &change{}
		return l.updateFenced(ctx, shard, func(ctx context.Context) (*change, error) {
			state, err := shard.readState(ctx, id)
			if deletions.TrashOrder > 0 && err == nil {
				state, err = shard.readAllVersions(ctx, id)
			}
			if err != nil || attempt.wasRejected {
				return nil, err
			} else if !isOfVersion && (state.Current != nil && !state.Current.FirstCreatedAt.After(deletedAt) || slices.ContainsFunc(state.Retained, state.IsTrashed)) {
				return nil, nil
			}
			conditions := []clientv3.Cmp{kv.HasRevision(key, entry.ModRevision), kv.HasRevision(schema.CurrentPrefix+id, state.currentRevision)}
			attempt = &change{conditions: conditions, operations: []clientv3.Op{clientv3.OpDelete(key)}}
			if !isOfVersion && state.Current == nil {
				attempt.operations = append(attempt.operations, clientv3.OpDelete(schema.MirroredOrdersPrefix+id))
			}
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
