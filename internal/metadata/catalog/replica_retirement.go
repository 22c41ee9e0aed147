package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// RetireReplica removes a read replica from its record, for the node that stores it. After nil no record
// will reference the file again. It returns ErrEditConflict while the replica's creation may still commit,
// and unless isUrgent also if no record references it, because its grace period may not have ended.
func (c *Catalog) RetireReplica(ctx context.Context, reference video.Reference, replica video.Copy, isUrgent bool) error {
	if !replica.IsReplica() {
		return fmt.Errorf("%w: copy %+v is no read replica", ErrEditConflict, replica)
	}
	shard := c.getShard(reference.ID)
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		// The intent is read first: a copy in neither read is then never referenced again.
		if intents, err := shard.Get(ctx, CopyIntent{reference, replica}.formatKey(), clientv3.WithKeysOnly()); err != nil {
			return nil, err
		} else if len(intents.Kvs) > 0 {
			return nil, fmt.Errorf("%w: replica %s has an open intent", ErrEditConflict, replica.Key(reference.Version))
		}
		stored, err := shard.readVersion(ctx, reference)
		if err != nil && !errors.Is(err, kv.ErrNotFound) { // A rebuild or a salvage recovers a record without its replicas.
			return nil, err
		}
		if isReferenced := err == nil && slices.ContainsFunc(stored.Extras, replica.IsSameFile); !isReferenced && isUrgent {
			return nil, nil
		} else if !isReferenced {
			return nil, fmt.Errorf("%w: no record references replica %s", ErrEditConflict, replica.Key(reference.Version))
		}
		editor := &placementEditor{storedVersion: stored}
		if err := editor.apply(Edit{Kind: RemoveExtra, Copy: replica}); err != nil {
			return nil, err
		}
		return editor.buildChange(c.Now()), nil
	})
}
