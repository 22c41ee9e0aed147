package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
)

const writesPerShard = 4

var errRestoreIncomplete = fmt.Errorf("%w: the restore of a backup is incomplete: repeat vodstore catalog restore, or initialize empty data directories for the metadata members", ErrUnavailable)

// ErrBackupTooOld means that the markers of deletions since the backup may have expired.
var ErrBackupTooOld = errors.New("the backup may list videos whose deletion the storage nodes have forgotten")

// RestoreBackup loads a backup into an empty catalog of any shard count and begins a new
// incarnation. After a failure it can be called again with the same backup. It may return ErrBackupTooOld.
func (c *Catalog) RestoreBackup(ctx context.Context, clusterID string, input io.Reader) (BackupSummary, error) {
	return c.restoreBackup(ctx, clusterID, input, c.Now().Add(-DeletionRetention))
}

// RestoreBackupOfAnyAge is RestoreBackup for an operator who accepts that deleted videos may be listed again.
func (c *Catalog) RestoreBackupOfAnyAge(ctx context.Context, clusterID string, input io.Reader) (BackupSummary, error) {
	return c.restoreBackup(ctx, clusterID, input, time.Time{})
}

func (c *Catalog) restoreBackup(ctx context.Context, clusterID string, input io.Reader, oldest time.Time) (BackupSummary, error) {
	reader, err := newBackupReader(input)
	if err != nil {
		return BackupSummary{}, err
	}
	summary := BackupSummary{CreatedAt: reader.CreatedAt}
	if reader.ClusterID != clusterID {
		return summary, fmt.Errorf("backup is of cluster %q, expected %q", reader.ClusterID, clusterID)
	}
	if reader.CreatedAt.Before(oldest) {
		return summary, fmt.Errorf("%w: it is from %s, expected %s or later", ErrBackupTooOld, reader.CreatedAt.Format(time.DateOnly), oldest.Format(time.DateOnly))
	}
	// The command may have failed, or been interrupted, after the last write of the restore.
	if isRestored, err := c.isRebuildingFromBackup(ctx, reader.CreatedAt); err != nil {
		return summary, err
	} else if isRestored {
		err := reader.readBatches(func(batch backupBatch) error {
			summary.count(batch.Entries)
			return nil
		})
		return summary, err
	}
	marker := encodeValue(reader.CreatedAt.Format(time.RFC3339Nano))
	if err := c.beginRestore(ctx, marker); err != nil {
		return summary, err
	}
	// The condition rejects a write that is delayed beyond the end of the restore.
	loader := c.newLoader(ctx, clientv3.Compare(clientv3.Value(restoreKey), "=", marker))
	err = loader.finish(reader.readBatches(func(batch backupBatch) error {
		summary.count(batch.Entries)
		for _, entry := range batch.Entries {
			// A restore by v0.6.0 leaves outdated copies of these keys in other shards.
			if batch.ShardIndex != 0 && (strings.HasPrefix(entry.Key, removedNodePrefix) || strings.HasPrefix(entry.Key, directoriesPrefix)) {
				continue
			}
			if err := loader.add(c.routeKey(entry.Key, batch.ShardIndex), entry); err != nil {
				return err
			}
		}
		return nil
	}))
	if err != nil {
		return summary, err
	}
	if err := c.beginIncarnation(ctx, incarnationRequest{knownIncarnation: reader.Incarnation, knownNodeID: reader.LastNodeID, backupCreatedAt: reader.CreatedAt.UnixNano()}); err != nil {
		return summary, err
	}
	// Shard 0 is last, because its marker keeps nodes from registering.
	for index := len(c.shards) - 1; index >= 0 && err == nil; index-- {
		err = c.shards[index].setValue(ctx, restoreKey, "")
	}
	return summary, err
}

// isRebuildingFromBackup reports whether the backup of createdAt is restored completely, and its rebuild has not ended.
func (c *Catalog) isRebuildingFromBackup(ctx context.Context, createdAt time.Time) (bool, error) {
	state, err := c.readControlState(ctx)
	if err != nil || !state.rebuild.IsIncomplete || state.rebuild.BackupCreatedAt != createdAt.UnixNano() || state.keySnapshot[restoreKey] != nil {
		return false, err
	}
	for _, shard := range c.shards {
		var suspendedIn uint64
		if _, err := shard.readValue(ctx, reconcileKey, &suspendedIn); err != nil || suspendedIn < state.rebuild.Incarnation {
			return false, err // The shard has been closed or emptied since.
		}
	}
	return true, nil
}

func (c *Catalog) checkRestoreComplete(ctx context.Context) error {
	revision, err := c.shards[0].readValue(ctx, restoreKey, new(string))
	if err == nil && revision != 0 {
		return errRestoreIncomplete
	}
	return err
}

// beginRestore marks every shard, unless the catalog holds anything but part of the same backup.
func (c *Catalog) beginRestore(ctx context.Context, marker string) error {
	storedMarker, _, err := c.shards[0].readRawValue(ctx, restoreKey)
	if err != nil {
		return err
	}
	if storedMarker != marker {
		err = c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
			return shard.scanRange(ctx, keyRange{start: firstKey, end: lastKey}, func(entry *mvccpb.KeyValue) error {
				// A gateway that kept running stores receipts there, which the new incarnation drops, or names a shard that it had read.
				if key := string(entry.Key); strings.HasPrefix(key, uploadPrefix) || strings.HasPrefix(key, usedRequestPrefix) || strings.HasPrefix(key, openedShardPrefix) {
					return nil
				}
				return shard.newNotEmptyError(entry)
			})
		})
	}
	for index := 0; index < len(c.shards) && err == nil; index++ {
		err = c.shards[index].markRestore(ctx, marker)
	}
	return err
}

// markRestore closes the shard, unless a node has registered since beginRestore found it empty.
func (s *shard) markRestore(ctx context.Context, marker string) error {
	return s.update(ctx, func(ctx context.Context) (*change, error) {
		stored, err := s.readKeys(ctx, restoreKey, registryKey)
		if err != nil || string(stored[restoreKey].GetValue()) == marker {
			return nil, err
		} else if stored[registryKey] != nil {
			return nil, s.newNotEmptyError(stored[registryKey])
		}
		return &change{
			conditions: stored.areUnchanged(restoreKey, registryKey),
			operations: []clientv3.Op{clientv3.OpPut(restoreKey, marker), clientv3.OpPut(reconcileKey, encodeValue(uint64(0))), beginHistory()},
		}, nil
	})
}

func (s *shard) newNotEmptyError(entry *mvccpb.KeyValue) error {
	return fmt.Errorf("shard %d has key %q, expected an empty catalog: stop all other nodes and initialize empty data directories", s.index, entry.Key)
}

// routeKey returns the shard for a backed-up key that was in shard oldIndex.
func (c *Catalog) routeKey(key string, oldIndex int) int {
	switch {
	case strings.HasPrefix(key, nodePrefix), strings.HasPrefix(key, removedNodePrefix), strings.HasPrefix(key, directoriesPrefix), strings.HasPrefix(key, premierePrefix):
		return 0
	case strings.HasPrefix(key, tombstonePrefix):
		return oldIndex % len(c.shards)
	case strings.HasPrefix(key, retirementPrefix):
		return c.GetShardIndex(path.Base(key))
	default:
		return c.GetShardIndex(parseVideoID([]byte(key)))
	}
}

// LoadRecords writes records in bulk, without intents, as a restore does. It is for benchmarks.
func (c *Catalog) LoadRecords(ctx context.Context, records iter.Seq[*video.Record]) error {
	loader := c.newLoader(ctx)
	for record := range records {
		if err := loader.add(c.GetShardIndex(record.ID), backupEntry{Key: formatRecordKey(record), Value: []byte(encodeRecord(record))}); err != nil {
			return loader.finish(err)
		}
	}
	return loader.finish(nil)
}

// loader writes entries to all shards in concurrent, full transactions.
type loader struct {
	catalog    *Catalog
	ctx        context.Context
	group      *errgroup.Group
	conditions []clientv3.Cmp
	batches    []entryBatch
}

func (c *Catalog) newLoader(ctx context.Context, conditions ...clientv3.Cmp) *loader {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writesPerShard * len(c.shards))
	return &loader{catalog: c, ctx: ctx, group: group, conditions: conditions, batches: make([]entryBatch, len(c.shards))}
}

func (l *loader) add(shardIndex int, entry backupEntry) error {
	if !l.batches[shardIndex].add(entry) {
		return nil
	}
	l.flush(shardIndex)
	return context.Cause(l.ctx)
}

func (l *loader) flush(shardIndex int) {
	entries := l.batches[shardIndex].take()
	l.group.Go(func() error {
		next := &change{conditions: l.conditions}
		for _, entry := range entries {
			next.operations = append(next.operations, clientv3.OpPut(entry.Key, string(entry.Value)))
		}
		return l.catalog.shards[shardIndex].update(l.ctx, func(context.Context) (*change, error) { return next, nil })
	})
}

// finish writes the remaining entries, unless cause is an error, and waits for all writes.
func (l *loader) finish(cause error) error {
	for index := 0; index < len(l.batches) && cause == nil; index++ {
		l.flush(index)
	}
	if err := l.group.Wait(); cause == nil {
		return err
	}
	return cause
}
