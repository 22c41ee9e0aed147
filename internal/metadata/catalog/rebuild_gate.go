package catalog

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ErrRebuilding is the result of every read and write of a video while the catalog may lack
// acknowledged writes. Only an unconditional delete is exempt.
var ErrRebuilding = fmt.Errorf("%w: the catalog is being rebuilt from the storage nodes: see vodstore status", ErrUnavailable)

// suspension identifies one value of reconcileKey. The zero value stands for its absence.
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
// was complete, or it returns ErrRebuilding.
func (s *shard) readComplete(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, error) {
	for {
		results, err := s.read(ctx, append(slices.Clip(operations), clientv3.OpGet(reconcileKey))...)
		if err != nil {
			return nil, err
		}
		var current suspension
		if current.revision, err = decodeOptionalValue(results[len(operations)], &current.incarnation); err != nil {
			return nil, err
		}
		if current.revision == 0 || current == s.rebuiltSuspension.Load() || ctx.Value(rebuildBypassKey{}) != nil {
			return results[:len(operations)], nil
		}
		if state, err := s.getRebuildState(ctx); err != nil {
			return nil, err
		} else if state.IsIncomplete || current.incarnation == 0 {
			return nil, ErrRebuilding
		}
		// results may precede the end of the rebuild, so they are read again.
		s.rebuiltSuspension.Store(current)
	}
}

// CheckComplete returns ErrRebuilding if any shard may lack acknowledged writes.
func (c *Catalog) CheckComplete(ctx context.Context) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		_, err := shard.readComplete(ctx)
		return err
	})
}
