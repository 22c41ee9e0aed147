package catalog

import (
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

// addTakedown extends the commit of a delete so that the rebuild deletes the versions of id that it has yet to find.
func (c *Catalog) addTakedown(ctx context.Context, next *change, id string) error {
	var suspendedIn uint64
	suspensionRevision, err := c.getShard(id).readValue(ctx, reconcileKey, &suspendedIn)
	if err != nil {
		return err
	}
	if isClosed := suspensionRevision != 0 && suspendedIn == 0; !isClosed {
		if state, err := c.GetRebuildState(ctx); err != nil || !state.IsIncomplete {
			return err
		} else if suspensionRevision == 0 || suspendedIn < state.FirstIncarnation {
			return ErrRebuilding // The shard has yet to enter the incarnation, which drops its takedowns.
		}
	}
	next.conditions = append(next.conditions, hasRevision(reconcileKey, suspensionRevision))
	next.operations = append(next.operations, clientv3.OpPut(takedownPrefix+id, encodeValue(Takedown{NeedsNotices: c.needsNotices()})))
	return nil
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
