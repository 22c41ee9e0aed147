package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// tombstonePrefix + <version> holds the time at which a version that will never be referenced
	// again was collected. It is the evidence for deleting its files if they reappear.
	tombstonePrefix = "tombstone/"
	// retirementsPerWrite keeps a transaction within etcd's 128 operations.
	retirementsPerWrite = 60
)

// StoredRetirement is a Retirement with its key and encoded value.
type StoredRetirement struct {
	Retirement
	key, value string
}

// ScanRetirements visits the retirements of a shard in order of NotBefore.
func (c *Catalog) ScanRetirements(ctx context.Context, shardIndex int, visit func(StoredRetirement) error) error {
	return c.shards[shardIndex].scanRetirements(ctx, getPrefixRange(retirementPrefix), visit)
}

// ScanDueRetirements is ScanRetirements for those whose NotBefore precedes now. It reads no others.
func (c *Catalog) ScanDueRetirements(ctx context.Context, shardIndex int, now time.Time, visit func(StoredRetirement) error) error {
	return c.shards[shardIndex].scanRetirements(ctx, keyRange{retirementPrefix, formatRetirementPrefix(now)}, visit)
}

func formatRetirementPrefix(notBefore time.Time) string {
	return fmt.Sprintf("%s%016x/", retirementPrefix, notBefore.UnixMilli())
}

func (s *shard) scanRetirements(ctx context.Context, keys keyRange, visit func(StoredRetirement) error) error {
	return s.scanRange(ctx, keys, func(entry *mvccpb.KeyValue) error {
		retirement := StoredRetirement{key: string(entry.Key), value: string(entry.Value)}
		if err := decodeValue(entry, &retirement.Retirement); err != nil {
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
		if err := l.applyFenced(ctx, shardIndex, operations...); err != nil {
			return err
		}
	}
	return nil
}

func putTombstone(version video.Version, now time.Time) clientv3.Op {
	return clientv3.OpPut(tombstonePrefix+version.String(), encodeValue(now))
}

// applyFenced applies idempotent operations.
func (l *Leadership) applyFenced(ctx context.Context, shardIndex int, operations ...clientv3.Op) error {
	return l.updateFenced(ctx, l.shards[shardIndex], func(context.Context) (*change, error) { return &change{operations: operations}, nil })
}

// ScanTombstones visits the collected versions of a shard with the time of their collection.
func (c *Catalog) ScanTombstones(ctx context.Context, shardIndex int, visit func(video.Version, time.Time) error) error {
	return scanValues(ctx, c.shards[shardIndex], tombstonePrefix, func(entry *mvccpb.KeyValue, collectedAt time.Time) error {
		version, err := video.ParseVersion(string(entry.Key[len(tombstonePrefix):]))
		if err != nil {
			return newDecodeError(entry.Key, "catalog key %q: %w", err)
		}
		return visit(version, collectedAt)
	})
}

// RemoveTombstone forgets a collected version. Files of it that reappear later are kept.
func (l *Leadership) RemoveTombstone(ctx context.Context, shardIndex int, version video.Version) error {
	return l.applyFenced(ctx, shardIndex, clientv3.OpDelete(tombstonePrefix+version.String()))
}

// ScanUploads visits the pending and the recently finished uploads of a shard.
func (c *Catalog) ScanUploads(ctx context.Context, shardIndex int, visit func(video.Reference, UploadIntent) error) error {
	return scanValues(ctx, c.shards[shardIndex], uploadPrefix, func(entry *mvccpb.KeyValue, intent UploadIntent) error {
		reference, err := parseVersionKey(entry.Key)
		if err != nil {
			return err
		}
		return visit(reference, intent)
	})
}

// ScanReplaced visits the records of a shard's replaced versions. The argument is reused.
func (c *Catalog) ScanReplaced(ctx context.Context, shardIndex int, visit func(*video.Record) error) error {
	var record video.Record
	return c.shards[shardIndex].scan(ctx, replacedPrefix, func(entry *mvccpb.KeyValue) error {
		if err := decodeRecord(entry, &record); err != nil {
			return err
		}
		return visit(&record)
	})
}

// ScanPublishedReplaced is ScanReplaced for an answer to a client, which may be sent only if it returns nil.
func (c *Catalog) ScanPublishedReplaced(ctx context.Context, shardIndex int, visit func(*video.Record) error) error {
	return c.shards[shardIndex].runPublishedRead(ctx, func(ctx context.Context) ([]keyRange, error) {
		return []keyRange{getPrefixRange(pendingPrefix)}, c.ScanReplaced(ctx, shardIndex, visit)
	})
}

// IsDeletionSuspended reports whether the shard was restored and has not been reconciled since.
func (c *Catalog) IsDeletionSuspended(ctx context.Context, shardIndex int) (bool, error) {
	_, revision, err := c.shards[shardIndex].readRawValue(ctx, reconcileKey)
	return err != nil || revision != 0, err
}

// ResumeDeletion records that the shard has been reconciled with the nodes' inventories.
func (l *Leadership) ResumeDeletion(ctx context.Context, shardIndex int) error {
	shard := l.shards[shardIndex]
	return l.updateFenced(ctx, shard, func(ctx context.Context) (*change, error) {
		results, err := shard.readComplete(ctx, clientv3.OpGet(reconcileKey))
		if err != nil || len(results[0]) == 0 {
			return nil, err
		}
		return &change{
			conditions: []clientv3.Cmp{hasRevision(reconcileKey, results[0][0].ModRevision)},
			operations: []clientv3.Op{clientv3.OpDelete(reconcileKey), clientv3.OpDelete(takedownPrefix, clientv3.WithPrefix())},
		}, nil
	})
}
