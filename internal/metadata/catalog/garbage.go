package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// retirementsPerWrite keeps a transaction within etcd's 128 operations.
const retirementsPerWrite = 60

// StoredRetirement is a Retirement with its key and encoded value.
type StoredRetirement struct {
	Retirement
	key, value string
}

// ScanRetirements visits the retirements of a shard in order of NotBefore.
func (c *Catalog) ScanRetirements(ctx context.Context, shardIndex int, visit func(StoredRetirement) error) error {
	return c.shards[shardIndex].scanRetirements(ctx, kv.GetPrefixRange(schema.RetirementPrefix), visit)
}

// ScanDueRetirements is ScanRetirements for those whose NotBefore precedes now. It reads no others.
func (c *Catalog) ScanDueRetirements(ctx context.Context, shardIndex int, now time.Time, visit func(StoredRetirement) error) error {
	return c.shards[shardIndex].scanRetirements(ctx, kv.Range{Start: schema.RetirementPrefix, End: formatRetirementPrefix(now)}, visit)
}

func formatRetirementPrefix(notBefore time.Time) string {
	return fmt.Sprintf("%s%016x/", schema.RetirementPrefix, notBefore.UnixMilli())
}

func (s *shard) scanRetirements(ctx context.Context, keys kv.Range, visit func(StoredRetirement) error) error {
	return s.ScanRange(ctx, keys, func(entry *mvccpb.KeyValue) error {
		retirement := StoredRetirement{key: string(entry.Key), value: string(entry.Value)}
		if err := schema.DecodeValue(entry, &retirement.Retirement); err != nil {
			return err
		}
		return visit(retirement)
	})
}

// CompleteRetirements removes retirements of one shard, and leaves a tombstone for each of their versions in isRemoved.
// A retirement is written only when an upload has ended, so a version that has no record cannot get one later.
func (l *Leadership) CompleteRetirements(ctx context.Context, shardIndex int, retirements []StoredRetirement, isRemoved map[video.Version]bool) error {
	hasTombstone := map[video.Version]bool{}
	for batch := range slices.Chunk(retirements, retirementsPerWrite) {
		var operations []clientv3.Op
		for _, retirement := range batch {
			operations = append(operations, clientv3.OpDelete(retirement.key))
			if version := retirement.Reference.Version; isRemoved[version] && !hasTombstone[version] {
				operations, hasTombstone[version] = append(operations, putTombstone(version, l.Now())), true
			}
		}
		if err := l.ApplyFenced(ctx, shardIndex, operations...); err != nil {
			return err
		}
	}
	return nil
}

func putTombstone(version video.Version, now time.Time) clientv3.Op {
	return clientv3.OpPut(schema.TombstonePrefix+version.String(), schema.EncodeValue(now))
}

// ScanTombstones visits the collected versions of a shard with the time of their collection.
func (c *Catalog) ScanTombstones(ctx context.Context, shardIndex int, visit func(video.Version, time.Time) error) error {
	return kv.ScanValues(ctx, c.Shards[shardIndex], schema.TombstonePrefix, func(entry *mvccpb.KeyValue, collectedAt time.Time) error {
		version, err := video.ParseVersion(string(entry.Key[len(schema.TombstonePrefix):]))
		if err != nil {
			return schema.NewDecodeError(entry.Key, "catalog key %q: %w", err)
		}
		return visit(version, collectedAt)
	})
}

// RemoveTombstone forgets a collected version. Files of it that reappear later are kept.
func (l *Leadership) RemoveTombstone(ctx context.Context, shardIndex int, version video.Version) error {
	return l.ApplyFenced(ctx, shardIndex, clientv3.OpDelete(schema.TombstonePrefix+version.String()))
}

// ScanUploads visits the pending and the recently finished uploads of a shard.
func (c *Catalog) ScanUploads(ctx context.Context, shardIndex int, visit func(video.Reference, UploadIntent) error) error {
	return kv.ScanValues(ctx, c.Shards[shardIndex], schema.UploadPrefix, func(entry *mvccpb.KeyValue, intent UploadIntent) error {
		reference, err := schema.ParseVersionKey(entry.Key)
		if err != nil {
			return err
		}
		return visit(reference, intent)
	})
}

// ScanReplaced visits the records of a shard's replaced and deleted versions. Those of one ID are adjacent.
func (c *Catalog) ScanReplaced(ctx context.Context, shardIndex int, visit func(record *video.Record, isTrashed bool) error) error {
	var group []*video.Record
	visitGroup := func() (err error) {
		isDeleted := map[int64]bool{}
		for _, record := range group {
			if !record.Deletion.IsZero() {
				isDeleted[record.FirstCreatedAt.UnixNano()] = true
			}
		}
		for ; len(group) > 0 && err == nil; group = group[1:] {
			err = visit(group[0], isDeleted[group[0].FirstCreatedAt.UnixNano()])
		}
		return err
	}
	keys := kv.GetPrefixRange(schema.ReplacedPrefix)
	keys.Start += video.StagingEnd // The versions of a staging ID never expire.
	err := c.shards[shardIndex].ScanRange(ctx, keys, func(entry *mvccpb.KeyValue) (err error) {
		record := &video.Record{}
		if err := schema.DecodeRecord(entry, record); err != nil {
			return err
		} else if len(group) > 0 && group[0].ID != record.ID {
			if err := visitGroup(); err != nil {
				return err
			}
		}
		group = append(group, record)
		return nil
	})
	if err != nil {
		return err
	}
	return visitGroup()
}

// ScanPublishedReplaced is ScanReplaced for an answer to a client, which may be sent only if it returns nil.
func (c *Catalog) ScanPublishedReplaced(ctx context.Context, shardIndex int, visit func(record *video.Record, isTrashed bool) error) error {
	return c.shards[shardIndex].runPublishedRead(ctx, func(ctx context.Context) ([]kv.Range, error) {
		return []kv.Range{kv.GetPrefixRange(schema.PendingPrefix)}, c.ScanReplaced(ctx, shardIndex, visit)
	})
}

// IsDeletionSuspended reports whether the shard was restored and has not been reconciled since.
func (c *Catalog) IsDeletionSuspended(ctx context.Context, shardIndex int) (bool, error) {
	_, revision, err := c.shards[shardIndex].ReadRawValue(ctx, schema.ReconcileKey)
	return err != nil || revision != 0, err
}

// ResumeDeletion records that the shard has been reconciled with the nodes' inventories.
func (l *Leadership) ResumeDeletion(ctx context.Context, shardIndex int) error {
	shard := l.shards[shardIndex]
	return l.updateFenced(ctx, shard, func(ctx context.Context) (*change, error) {
		results, err := shard.readComplete(ctx, clientv3.OpGet(schema.ReconcileKey))
		if err != nil || len(results[0]) == 0 {
			return nil, err
		}
		return &change{
			conditions: []clientv3.Cmp{kv.HasRevision(schema.ReconcileKey, results[0][0].ModRevision)},
			operations: []clientv3.Op{clientv3.OpDelete(schema.ReconcileKey), clientv3.OpDelete(schema.TakedownPrefix, clientv3.WithPrefix())},
		}, nil
	})
}
