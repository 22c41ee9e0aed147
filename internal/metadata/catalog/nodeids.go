package catalog

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// assignNodeID returns a new ID, or confirms claimedID for a node that was removed from the
// registry or that joined after the restored backup was taken.
func (c *Catalog) assignNodeID(ctx context.Context, claimedID video.NodeID) (video.NodeID, error) {
	if claimedID != 0 {
		nodes, err := c.ListNodes(ctx)
		if index := slices.IndexFunc(nodes, func(other cluster.Node) bool { return other.ID == claimedID }); index >= 0 {
			return 0, fmt.Errorf("%w: ID %d belongs to node %q", ErrNodeConflict, claimedID, nodes[index].Name)
		}
		if err != nil {
			return 0, err
		}
		return claimedID, c.detectLostHistory(ctx, claimedID)
	}
	// An unconditional write increments the key's version, so concurrent registrations never conflict.
	counter, err := c.readNodeCounter(ctx, clientv3.OpPut(nodeCounterKey, ""))
	return counter.base + counter.count, err
}

// detectLostHistory requests a rebuild if this catalog never assigned claimedID, as after a start without a backup.
func (c *Catalog) detectLostHistory(ctx context.Context, claimedID video.NodeID) error {
	counter, err := c.readNodeCounter(ctx)
	if err != nil || claimedID <= counter.base+counter.count {
		return err
	}
	return c.beginIncarnation(ctx, 0, claimedID)
}

// nodeCounter is the state of ID assignment. The newest ID is base + count.
type nodeCounter struct {
	base, count  video.NodeID
	baseRevision int64
}

// readNodeCounter reads the counter after the operations, in their transaction.
func (c *Catalog) readNodeCounter(ctx context.Context, operations ...clientv3.Op) (counter nodeCounter, err error) {
	results, err := c.shards[0].read(ctx, append(operations, clientv3.OpGet(nodeCounterKey), clientv3.OpGet(nodeIDBaseKey))...)
	for _, entry := range slices.Concat(results...) {
		if string(entry.Key) == nodeCounterKey {
			counter.count = video.NodeID(entry.Version)
		} else {
			counter.baseRevision, err = entry.ModRevision, decodeValue(entry, &counter.base)
		}
	}
	return counter, err
}

// reserveNodeIDs makes every later assignment greater than lastID.
func (c *Catalog) reserveNodeIDs(ctx context.Context, lastID video.NodeID) error {
	return c.shards[0].update(ctx, func(ctx context.Context) (*change, error) {
		counter, err := c.readNodeCounter(ctx)
		if err != nil || counter.base+counter.count >= lastID {
			return nil, err
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(nodeIDBaseKey, counter.baseRevision)}, operations: []clientv3.Op{clientv3.OpPut(nodeIDBaseKey, encodeValue(lastID-counter.count))}},

			nil
	})
}
