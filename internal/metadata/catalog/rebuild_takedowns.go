package catalog

import (
	"cmp"
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// takedownPrefix + <id> exists if a client deleted the ID during the present rebuild. Nothing is
// committed meanwhile, so the deletion follows every version that the rebuild can find.
const takedownPrefix = "takedown/"

const (
	// maxClusterTimeError bounds the difference between two nodes' values of the cluster's time.
	maxClusterTimeError = 4 * time.Second
	// takedownOrderMargin matters only if the catalog is lost again before the rebuild has applied a takedown.
	// The order in its marker must then exceed orders that were unknown, which maxCreationLead bounds.
	takedownOrderMargin = maxCreationLead + maxClusterTimeError
	// MaxTakedownLead is the time after a takedown from which every new commit has a higher order.
	MaxTakedownLead = takedownOrderMargin + maxClusterTimeError
)

// recordTakedown makes the rebuild delete the versions of id. The caller deletes those that the catalog has.
func (c *Catalog) recordTakedown(ctx context.Context, id string) error {
	shard := c.getShard(id)
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		var deletedAt time.Time
		deletionRevision, deletionErr := shard.readValue(ctx, deletionPrefix+id, &deletedAt)
		_, suspensionRevision, err := shard.readRawValue(ctx, reconcileKey)
		if err := cmp.Or(deletionErr, err); err != nil || suspensionRevision == 0 {
			return nil, err
		}
		return &change{
			conditions: []clientv3.Cmp{hasRevision(reconcileKey, suspensionRevision), hasRevision(deletionPrefix+id, deletionRevision)},
			operations: []clientv3.Op{
				clientv3.OpPut(takedownPrefix+id, encodeValue(Takedown{NeedsNotices: c.needsNotices()})),
				putDeletionOrder(id, max(encodeTime(deletedAt), encodeTime(c.Now().Add(takedownOrderMargin)))),
			},
		}, nil
	})
}

// Takedown is a client's delete during a rebuild.
type Takedown struct {
	// NeedsNotices means that the gateway has a purge hook.
	NeedsNotices bool
}

// ListTakedowns returns the IDs of a shard that clients have deleted during the present rebuild.
func (c *Catalog) ListTakedowns(ctx context.Context, shardIndex int) (map[string]bool, error) {
	return c.shards[shardIndex].findVideoIDs(ctx, takedownPrefix)
}
