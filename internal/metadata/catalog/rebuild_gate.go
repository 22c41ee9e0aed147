package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// ErrCatalogReplaced is the ErrTooFewNodes of a catalog that may replace a lost one, so that further storage nodes do not open it.
var ErrCatalogReplaced = fmt.Errorf("%w and closed: run vodstore catalog restore or rebuild, or vodstore catalog create if the cluster has never had a video", registry.ErrTooFewNodes)

// ErrShardLost means that a shard which has been in use is empty, although another is not.
var ErrShardLost = fmt.Errorf("%w: a catalog shard has lost its keys: run vodstore catalog rebuild", kv.ErrUnavailable)

// suspension identifies one value of ReconcileKey. The zero value stands for its absence.
type suspension struct {
	incarnation uint64
	revision    int64
}

type rebuildBypassKey struct{}

// bypassRebuildGate returns a context whose reads answer from an incomplete catalog.
func bypassRebuildGate(ctx context.Context) context.Context {
	return context.WithValue(ctx, rebuildBypassKey{}, true)
}

// readComplete is read for the keys of videos. Its results are from a revision at which the catalog
// was complete, or it returns ErrRebuilding, ErrTooFewNodes or ErrShardLost.
func (s *shard) readComplete(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, error) {
	return s.readPublished(ctx, operations...)
}

func (s *shard) readCompleteWithRevision(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, int64, error) {
	for isConfirmed := false; ; {
		results, revision, err := s.ReadWithRevision(ctx, append(slices.Clip(operations), clientv3.OpGet(schema.ReconcileKey), clientv3.OpGet(schema.ShardCountKey))...)
		if err != nil {
			return nil, 0, err
		}
		var current suspension
		if current.revision, err = schema.DecodeOptionalValue(results[len(operations)], &current.incarnation); err != nil {
			return nil, 0, err
		}
		if shardCount := results[len(operations)+1]; len(shardCount) > 0 {
			s.catalog.recordOpenedShard(ctx, s, shardCount[0].ModRevision)
		} else if current.revision == 0 && !isConfirmed && s.catalog.confirmsShards {
			if err := s.catalog.confirmShard(ctx, s); err != nil {
				return nil, 0, err
			}
			isConfirmed = true
			continue
		}
		if current.revision == 0 || current == s.rebuiltSuspension.Load() || ctx.Value(rebuildBypassKey{}) != nil {
			return results[:len(operations)], revision, nil
		}
		if current.incarnation == 0 {
			return nil, 0, registry.NewShardClosedError(s.Index)
		}
		if state, err := s.catalog.GetRebuildState(ctx); err != nil {
			return nil, 0, err
		} else if state.IsIncomplete {
			return nil, 0, registry.ErrRebuilding
		} else if err := s.catalog.LoadRetiredNodes(ctx); err != nil { // No write may precede the news of the nodes that the rebuild has retired.
			return nil, 0, err
		}
		// results may precede the end of the rebuild, so they are read again.
		s.rebuiltSuspension.Store(current)
	}
}

// AssumeNewCluster makes a catalog without storage nodes answer as a complete one. It is for tests, and must precede any read.
func (c *Catalog) AssumeNewCluster() { c.confirmsShards = false }

// confirmShard returns nil if a shard without ShardCountKey and ReconcileKey is complete, and then writes ShardCountKey.
func (c *Catalog) confirmShard(ctx context.Context, shard *shard) error {
	openedKey := formatOpenedShardKey(shard.Index)
	state, err := c.ReadControlState(ctx, openedKey)
	if err != nil {
		return err
	}
	switch nodeCount := int(state.Counter.GetLastID()); {
	case state.IsIncomplete():
		return registry.ErrRebuilding
	case nodeCount < video.TotalFragments: // They may have lost their disks together with the catalog, and a new cluster needs more for a video.
		if records, err := shard.Get(ctx, schema.CurrentPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1)); err != nil {
			return err
		} else if len(records.Kvs) == 0 {
			return cmp.Or(c.CheckNotReplaced(ctx), fmt.Errorf("%w: %d storage nodes have registered, expected at least %d", registry.ErrTooFewNodes, nodeCount, video.TotalFragments))
		}
	case state.Snapshot[openedKey] != nil || state.Fence.Incarnation == 0 && shard.shardCountRevision.Load() != 0:
		// A concurrent call may have written the key since the caller's read.
		if _, revision, err := shard.ReadRawValue(ctx, schema.ShardCountKey); err != nil || revision != 0 {
			return err
		} else if state.Snapshot[openedKey] != nil {
			return fmt.Errorf("%w (shard %d is empty)", ErrShardLost, shard.Index)
		}
		return fmt.Errorf("%w (it was replaced while this process ran)", ErrCatalogReplaced)
	}
	if err := c.CheckNotReplaced(ctx); err != nil {
		return err
	}
	// CheckNotReplaced accepts an incarnation that has just begun in shard 0, but not yet in this one.
	if state, err = c.ReadControlState(ctx); err != nil {
		return err
	} else if state.IsIncomplete() {
		return registry.ErrRebuilding
	}
	ctx, cancel := context.WithTimeout(ctx, kv.FirstWriteTimeout)
	defer cancel()
	// After a failure, as in a full shard, the next read repeats the check.
	_, _ = shard.Txn(ctx).If(kv.HasRevision(schema.ShardCountKey, 0)).Then(registry.MarkOpened(c.ShardCount())).Commit()
	return nil
}

func formatOpenedShardKey(shardIndex int) string {
	return fmt.Sprint(schema.OpenedShardPrefix, shardIndex)
}

// recordOpenedShard makes one attempt for each revision of ShardCountKey, so that an outage of shard 0 delays
// no further read. Every other process makes its own.
func (c *Catalog) recordOpenedShard(ctx context.Context, shard *shard, revision int64) {
	if shard.shardCountRevision.Load() == revision || shard.shardCountRevision.Swap(revision) == revision || shard.Index == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), kv.FirstWriteTimeout)
	defer cancel()
	_, _ = c.shards[0].Txn(ctx).Then(clientv3.OpPut(formatOpenedShardKey(shard.Index), schema.EncodeValue(true))).Commit()
}

// readForEach is readComplete for the keys of many items, each of which has the same number of keys. It
// visits each item with its results, which are from one revision.
func readForEach[Item any](ctx context.Context, s *shard, items []Item, listKeys func(Item) []string, visit func(Item, [][]*mvccpb.KeyValue) error) error {
	if len(items) == 0 {
		return nil
	}
	keyCount := len(listKeys(items[0]))
	for batch := range slices.Chunk(items, kv.EntriesPerBatch/keyCount) {
		reads := make([]clientv3.Op, 0, keyCount*len(batch))
		for _, item := range batch {
			for _, key := range listKeys(item) {
				reads = append(reads, clientv3.OpGet(key))
			}
		}
		results, err := s.readComplete(ctx, reads...)
		for index := 0; index < len(batch) && err == nil; index++ {
			err = visit(batch[index], results[index*keyCount:][:keyCount])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckComplete returns ErrRebuilding if any shard may lack acknowledged writes.
func (c *Catalog) CheckComplete(ctx context.Context) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		_, err := shard.readComplete(ctx)
		return err
	})
}
