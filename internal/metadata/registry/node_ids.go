package registry

import (
	"cmp"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// nodeIDMargin skips the IDs that may have been assigned in the lost part of the history.
const nodeIDMargin = 1000

// ErrNodeIDInUse means that two histories of the catalog have assigned one ID. A rebuild decides between the nodes.
var ErrNodeIDInUse = fmt.Errorf("%w: the node ID is in use", ErrNodeConflict)

func formatNodeIDKey(id video.NodeID) string { return fmt.Sprint(schema.NodeIDPrefix, id) }

// checkNodeIDOwner returns ErrNodeIDInUse if ownerName is neither empty nor that of node.
func checkNodeIDOwner(node cluster.Node, ownerName string) error {
	if ownerName == "" || ownerName == node.Name {
		return nil
	}
	return fmt.Errorf("%w: ID %d belongs to node %q: if %q stores no fragments, restart it on empty data directories; otherwise run vodstore catalog rebuild, unless a rebuild is in progress",
		ErrNodeIDInUse, node.ID, ownerName, node.Name)
}

// CheckNodeID returns ErrNodeIDInUse if another name has obtained the ID of node in this incarnation.
func (r *Registry) CheckNodeID(ctx context.Context, node cluster.Node) error {
	_, err := r.checkNodeIDKey(ctx, node)
	return err
}

// checkNodeIDKey is CheckNodeID, and returns the condition that its result still holds.
func (r *Registry) checkNodeIDKey(ctx context.Context, node cluster.Node) (clientv3.Cmp, error) {
	var ownerName string
	key := formatNodeIDKey(node.ID)
	revision, err := r.shard.ReadValue(ctx, key, &ownerName)
	return kv.HasRevision(key, revision), cmp.Or(err, checkNodeIDOwner(node, ownerName))
}

// ReassignNodeID deletes the registration of holder, and reserves its ID for ownerName.
func (l *Leader) ReassignNodeID(ctx context.Context, holder cluster.Node, ownerName string) error {
	return l.UpdateFenced(ctx, l.registry.shard, func(ctx context.Context) (*kv.Change, error) {
		var stored cluster.Node
		revision, err := l.registry.shard.ReadValue(ctx, schema.NodePrefix+holder.Name, &stored)
		if err != nil || stored.ID != holder.ID {
			return nil, err
		}
		next := prepareNodeChange(holder.Name, &cluster.Node{}, 0, kv.HasRevision(schema.NodePrefix+holder.Name, revision))
		next.Operations = append(next.Operations, clientv3.OpPut(formatNodeIDKey(holder.ID), schema.EncodeValue(ownerName)))
		return next, nil
	})
}

// nodeCounter is the state of ID assignment.
type nodeCounter struct {
	base, count video.NodeID
}

func decodeNodeCounter(stored kv.Snapshot) (nodeCounter, error) {
	counter := nodeCounter{count: video.NodeID(stored[schema.NodeCounterKey].GetVersion())}
	err := stored.DecodeValue(schema.NodeIDBaseKey, &counter.base)
	return counter, err
}

func (c nodeCounter) GetLastID() video.NodeID { return c.base + c.count }

// reserveIDs makes every later assignment greater than lastID, which must be at least GetLastID.
// Its transaction must require that NodeIDBaseKey is unchanged.
func (c nodeCounter) reserveIDs(lastID video.NodeID) clientv3.Op {
	return clientv3.OpPut(schema.NodeIDBaseKey, schema.EncodeValue(lastID-c.count))
}

// ReadNodeCounter reads the counter after the operations, in their transaction.
func (r *Registry) ReadNodeCounter(ctx context.Context, operations ...clientv3.Op) (nodeCounter, error) {
	stored, err := r.shard.ReadSnapshot(ctx, append(operations, clientv3.OpGet(schema.NodeCounterKey), clientv3.OpGet(schema.NodeIDBaseKey))...)
	if err != nil {
		return nodeCounter{}, err
	}
	return decodeNodeCounter(stored)
}

// GetLastNodeID returns the highest ID that the catalog has assigned or reserved. It returns ErrRebuilding
// during a rebuild, which reserves the IDs of nodes that have yet to register.
func (r *Registry) GetLastNodeID(ctx context.Context) (video.NodeID, error) {
	state, err := r.ReadControlState(ctx)
	if err == nil && state.IsIncomplete() {
		return 0, ErrRebuilding
	}
	return state.Counter.GetLastID(), err
}

// allocateNodeID increments the key's version with an unconditional write, so concurrent calls never conflict.
func (r *Registry) allocateNodeID(ctx context.Context) (video.NodeID, error) {
	counter, err := r.ReadNodeCounter(ctx, clientv3.OpPut(schema.NodeCounterKey, ""))
	return counter.GetLastID(), err
}

// reserveNodeIDs makes every later assignment greater than lastID.
func (r *Registry) reserveNodeIDs(ctx context.Context, lastID video.NodeID) error {
	return r.shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		stored, err := r.ReadControlState(ctx)
		if err != nil || stored.Counter.GetLastID() >= lastID {
			return nil, err
		}
		return &kv.Change{Conditions: stored.AreUnchanged(schema.NodeIDBaseKey), Operations: []clientv3.Op{stored.Counter.reserveIDs(lastID)}}, nil
	})
}
