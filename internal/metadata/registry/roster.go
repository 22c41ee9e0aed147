package registry

import (
	"context"
	"crypto/rand"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// RosterLimit is the highest ID of the storage nodes for which a rebuild is certain to wait, because enough
// of them have a roster with all the others. The zero value, before the first roster, includes every node.
type RosterLimit video.NodeID

// Includes reports whether the markers on a node count toward a write's quorum.
func (l RosterLimit) Includes(id video.NodeID) bool { return l == 0 || id <= video.NodeID(l) }

// GetRosterLimit returns the value that a NodeWatcher has last read.
func (r *Registry) GetRosterLimit() RosterLimit { return RosterLimit(r.rosterLimit.Load()) }

// SetRosterLimit stores limit, and notifies each NodeWatcher.
func (r *Registry) SetRosterLimit(ctx context.Context, limit RosterLimit) error {
	return r.shard.SetValue(ctx, schema.RosterLimitKey, schema.EncodeValue(limit), clientv3.OpPut(schema.RegistryKey, rand.Text()))
}
