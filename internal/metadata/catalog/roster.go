package catalog

import (
	"context"
	"crypto/rand"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// rosterLimitKey, in shard 0, holds the RosterLimit. A new incarnation has none until its rebuild is complete.
const rosterLimitKey = "c/roster-limit"

// RosterLimit is the highest ID of the storage nodes for which a rebuild is certain to wait, because enough
// of them have a roster with all the others. The zero value, before the first roster, includes every node.
type RosterLimit video.NodeID

// Includes reports whether the markers on a node count toward a write's quorum.
func (l RosterLimit) Includes(id video.NodeID) bool { return l == 0 || id <= video.NodeID(l) }

// GetRosterLimit returns the value that a NodeWatcher has last read.
func (c *Catalog) GetRosterLimit() RosterLimit { return RosterLimit(c.rosterLimit.Load()) }

// SetRosterLimit stores limit, and notifies each NodeWatcher.
func (c *Catalog) SetRosterLimit(ctx context.Context, limit RosterLimit) error {
	return c.shards[0].setValue(ctx, rosterLimitKey, encodeValue(limit), clientv3.OpPut(registryKey, rand.Text()))
}
