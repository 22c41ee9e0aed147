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
		var suspendedIn uint64
		suspensionRevision, err := shard.readValue(ctx, reconcileKey, &suspendedIn)
		if err := cmp.Or(deletionErr, err); err != nil {
			return nil, err
		}
		if isClosed := suspensionRevision != 0 && suspendedIn == 0; !isClosed {
			if state, err := c.GetRebuildState(ctx); err != nil || !state.IsIncomplete {
				return nil, err
			} else if suspensionRevision == 0 || suspendedIn < state.FirstIncarnation {
				return nil, ErrRebuilding // The shard has yet to enter the incarnation, which drops its takedowns.
			}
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
