package backup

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
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const writesPerShard = 4

// ErrTooOld means that the markers of deletions since the backup may have expired.
var ErrTooOld = errors.New("the backup may list videos whose deletion the storage nodes have forgotten")

// Restore loads a backup into an empty catalog of any shard count and begins a new
// incarnation. After a failure it can be called again with the same backup. It may return ErrTooOld.
func Restore(ctx context.Context, client *catalog.Catalog, clusterID string, input io.Reader) (Summary, error) {
	return restoreBackup(ctx, client, clusterID, input, client.Now().Add(-catalog.DeletionRetention))
}

// RestoreAnyAge is Restore for an operator who accepts that deleted videos may be listed again.
func RestoreAnyAge(ctx context.Context, client *catalog.Catalog, clusterID string, input io.Reader) (Summary, error) {
	return restoreBackup(ctx, client, clusterID, input, time.Time{})
}

func restoreBackup(ctx context.Context, client *catalog.Catalog, clusterID string, input io.Reader, oldest time.Time) (Summary, error) {
	reader, err := newBackupReader(input)
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{CreatedAt: reader.CreatedAt}
	if reader.ClusterID != clusterID {
		return summary, fmt.Errorf("backup is of cluster %q, expected %q", reader.ClusterID, clusterID)
	}
	if reader.CreatedAt.Before(oldest) {
		return summary, fmt.Errorf("%w: it is from %s, expected %s or later", ErrTooOld, reader.CreatedAt.Format(time.DateOnly), oldest.Format(time.DateOnly))
	}
	// The command may have failed, or been interrupted, after the last write of the restore.
	if isRestored, err := isRebuildingFromBackup(ctx, client, reader.CreatedAt); err != nil {
		return summary, err
	} else if isRestored {
		err := reader.readBatches(func(batch backupBatch) error {
			summary.count(batch.Entries)
			return nil
		})
		return summary, err
	}
	marker := schema.EncodeValue(reader.CreatedAt.Format(time.RFC3339Nano))
	if err := beginRestore(ctx, client, marker); err != nil {
		return summary, err
	}
	// The condition rejects a write that is delayed beyond the end of the restore.
	loader := newLoader(ctx, client, clientv3.Compare(clientv3.Value(schema.RestoreKey), "=", marker))
	err = loader.finish(reader.readBatches(func(batch backupBatch) error {
		summary.count(batch.Entries)
		for _, entry := range batch.Entries {
			// A restore by v0.6.0 leaves outdated copies of these keys in other shards.
			if batch.ShardIndex != 0 && (strings.HasPrefix(entry.Key, schema.RemovedNodePrefix) || strings.HasPrefix(entry.Key, schema.DirectoriesPrefix)) {
				continue
			}
			if err := loader.add(routeKey(client, entry.Key, batch.ShardIndex), resetFormatLevel(entry)); err != nil {
				return err
			}
		}
		return nil
	}))
	if err != nil {
		return summary, err
	}
	if err := client.BeginRequestedIncarnation(ctx, registry.IncarnationRequest{KnownIncarnation: reader.Incarnation, KnownNodeID: reader.LastNodeID, BackupCreatedAt: reader.CreatedAt.UnixNano()}); err != nil {
		return summary, err
	}
	// Shard 0 is last, because its marker keeps nodes from registering.
	for index := len(client.Shards) - 1; index >= 0 && err == nil; index-- {
		err = client.Shards[index].SetValue(ctx, schema.RestoreKey, "")
	}
	return summary, err
}

// isRebuildingFromBackup reports whether the backup of createdAt is restored completely, and its rebuild has not ended.
func isRebuildingFromBackup(ctx context.Context, client *catalog.Catalog, createdAt time.Time) (bool, error) {
	state, err := client.ReadControlState(ctx)
	if err != nil || !state.Rebuild.IsIncomplete || state.Rebuild.BackupCreatedAt != createdAt.UnixNano() || state.Snapshot[schema.RestoreKey] != nil {
		return false, err
	}
	for _, shard := range client.Shards {
		var suspendedIn uint64
		if _, err := shard.ReadValue(ctx, schema.ReconcileKey, &suspendedIn); err != nil || suspendedIn < state.Rebuild.Incarnation {
			return false, err // The shard has been closed or emptied since.
		}
	}
	return true, nil
}

// beginRestore marks every shard, unless the catalog holds anything but part of the same backup.
func beginRestore(ctx context.Context, client *catalog.Catalog, marker string) error {
	storedMarker, _, err := client.Shards[0].ReadRawValue(ctx, schema.RestoreKey)
	if err != nil {
		return err
	}
	if storedMarker != marker {
		err = client.ForEachShard(ctx, func(ctx context.Context, shard *kv.Shard) error {
			return shard.ScanRange(ctx, kv.Range{Start: schema.FirstKey, End: schema.LastKey}, func(entry *mvccpb.KeyValue) error {
				// A gateway that kept running stores receipts there, which the new incarnation drops, or names a shard that it had read.
				if key := string(entry.Key); strings.HasPrefix(key, schema.UploadPrefix) || strings.HasPrefix(key, schema.UsedRequestPrefix) || strings.HasPrefix(key, schema.OpenedShardPrefix) ||
					key == schema.MemberPlanKey { // The shards may be spread over more members first.
					return nil
				}
				return newNotEmptyError(shard, entry)
			})
		})
	}
	for index := 0; index < len(client.Shards) && err == nil; index++ {
		err = markRestore(ctx, client.Shards[index], marker)
	}
	return err
}

// markRestore closes the shard, unless a node has registered since beginRestore found it empty.
func markRestore(ctx context.Context, shard *kv.Shard, marker string) error {
	return shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		stored, err := shard.ReadKeys(ctx, schema.RestoreKey, schema.RegistryKey)
		if err != nil || string(stored[schema.RestoreKey].GetValue()) == marker {
			return nil, err
		} else if stored[schema.RegistryKey] != nil {
			return nil, newNotEmptyError(shard, stored[schema.RegistryKey])
		}
		return &kv.Change{
			Conditions: stored.AreUnchanged(schema.RestoreKey, schema.RegistryKey),
			Operations: []clientv3.Op{clientv3.OpPut(schema.RestoreKey, marker), clientv3.OpPut(schema.ReconcileKey, schema.EncodeValue(uint64(0))), registry.BeginHistory()},
		}, nil
	})
}

func newNotEmptyError(shard *kv.Shard, entry *mvccpb.KeyValue) error {
	return fmt.Errorf("shard %d has key %q, expected an empty catalog: stop all other nodes and initialize empty data directories", shard.Index, entry.Key)
}

// resetFormatLevel keeps a registration from before an upgrade from disabling the trash. A node that runs registers its own level again.
func resetFormatLevel(entry backupEntry) backupEntry {
	var node cluster.Node
	if strings.HasPrefix(entry.Key, schema.NodePrefix) && schema.DecodeValue(&mvccpb.KeyValue{Value: entry.Value}, &node) == nil && node.FormatLevel < cluster.FormatLevel {
		node.FormatLevel = cluster.FormatLevel
		entry.Value = []byte(schema.EncodeValue(node))
	}
	return entry
}

// routeKey returns the shard for a backed-up key that was in shard oldIndex.
func routeKey(client *catalog.Catalog, key string, oldIndex int) int {
	switch {
	case strings.HasPrefix(key, schema.NodePrefix), strings.HasPrefix(key, schema.RemovedNodePrefix), strings.HasPrefix(key, schema.DirectoriesPrefix), strings.HasPrefix(key, schema.PremierePrefix):
		return 0
	case strings.HasPrefix(key, schema.TombstonePrefix):
		return oldIndex % len(client.Shards)
	case strings.HasPrefix(key, schema.RetirementPrefix):
		return client.GetShardIndex(path.Base(key))
	default:
		return client.GetShardIndex(schema.ParseVideoID([]byte(key)))
	}
}

// LoadRecords writes records in bulk, without intents, as a restore does. It is for benchmarks.
func LoadRecords(ctx context.Context, client *catalog.Catalog, records iter.Seq[*video.Record]) error {
	loader := newLoader(ctx, client)
	for record := range records {
		if err := loader.add(client.GetShardIndex(record.ID), backupEntry{Key: schema.FormatRecordKey(record), Value: []byte(schema.EncodeRecord(record))}); err != nil {
			return loader.finish(err)
		}
	}
	return loader.finish(nil)
}

// loader writes entries to all shards in concurrent, full transactions.
type loader struct {
	store      *kv.Store
	ctx        context.Context
	group      *errgroup.Group
	conditions []clientv3.Cmp
	batches    []entryBatch
}

func newLoader(ctx context.Context, client *catalog.Catalog, conditions ...clientv3.Cmp) *loader {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writesPerShard * len(client.Shards))
	return &loader{store: client.Store, ctx: ctx, group: group, conditions: conditions, batches: make([]entryBatch, len(client.Shards))}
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
		next := &kv.Change{Conditions: l.conditions}
		for _, entry := range entries {
			next.Operations = append(next.Operations, clientv3.OpPut(entry.Key, string(entry.Value)))
		}
		return l.store.Shards[shardIndex].Update(l.ctx, func(context.Context) (*kv.Change, error) { return next, nil })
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
