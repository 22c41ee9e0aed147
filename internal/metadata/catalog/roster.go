package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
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

// formatNodeReturnsKey returns the key, in shard 0, of the cluster.Roster.Returns of incarnation.
func formatNodeReturnsKey(incarnation uint64) string {
	return fmt.Sprint("c/node-returns/", incarnation)
}

// ListNodeReturns returns the entries that AddNodeReturns has stored for incarnation.
func (c *Catalog) ListNodeReturns(ctx context.Context, incarnation uint64) (returns []cluster.NodeReturn, err error) {
	_, err = c.shards[0].readValue(ctx, formatNodeReturnsKey(incarnation), &returns)
	return returns, err
}

// AddNodeReturns is idempotent. It must succeed before a roster with added is sent.
func (c *Catalog) AddNodeReturns(ctx context.Context, incarnation uint64, added []cluster.NodeReturn) error {
	key := formatNodeReturnsKey(incarnation)
	return c.shards[0].update(ctx, func(ctx context.Context) (*change, error) {
		var stored []cluster.NodeReturn
		revision, err := c.shards[0].readValue(ctx, key, &stored)
		missing := slices.DeleteFunc(slices.Clone(added), func(entry cluster.NodeReturn) bool { return slices.Contains(stored, entry) })
		if err != nil || len(missing) == 0 {
			return nil, err
		}
		_, registryRevision, err := c.shards[0].readRawValue(ctx, registryKey)
		if err != nil || registryRevision == 0 { // A restore refuses a replaced catalog that has key.
			return nil, cmp.Or(err, ErrTooFewNodes)
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(key, revision), clientv3.Compare(clientv3.ModRevision(registryKey), ">", 0)}, operations: []clientv3.Op{clientv3.OpPut(key, encodeValue(append(stored, missing...)))}}, nil
	})
}
