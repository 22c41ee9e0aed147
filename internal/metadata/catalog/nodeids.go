package catalog

import (
	"cmp"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	// nodeIDPrefix + <ID>, in shard 0, holds the name that has obtained the ID in this incarnation.
	// It makes concurrent registrations with one ID conflict.
	nodeIDPrefix = "c/node-id/"
	// nodeIDMargin skips the IDs that may have been assigned in the lost part of the history.
	nodeIDMargin = 1000
)

// ErrNodeIDInUse means that two histories of the catalog have assigned one ID. A rebuild decides between the nodes.
var ErrNodeIDInUse = fmt.Errorf("%w: the node ID is in use", ErrNodeConflict)

func formatNodeIDKey(id video.NodeID) string { return fmt.Sprint(nodeIDPrefix, id) }

// checkNodeIDOwner returns ErrNodeIDInUse if ownerName is neither empty nor that of node.
func checkNodeIDOwner(node cluster.Node, ownerName string) error {
	if ownerName == "" || ownerName == node.Name {
		return nil
	}
	return fmt.Errorf("%w: ID %d belongs to node %q: if %q stores no fragments, restart it on empty data directories; otherwise run vodstore catalog rebuild, unless a rebuild is in progress",
		ErrNodeIDInUse, node.ID, ownerName, node.Name)
}

// CheckNodeID returns ErrNodeIDInUse if another name has obtained the ID of node in this incarnation.
func (c *Catalog) CheckNodeID(ctx context.Context, node cluster.Node) error {
	_, err := c.checkNodeIDKey(ctx, node)
	return err
}

// checkNodeIDKey is CheckNodeID, and returns the condition that its result still holds.
func (c *Catalog) checkNodeIDKey(ctx context.Context, node cluster.Node) (clientv3.Cmp, error) {
	var ownerName string
	key := formatNodeIDKey(node.ID)
	revision, err := c.shards[0].readValue(ctx, key, &ownerName)
	return hasRevision(key, revision), cmp.Or(err, checkNodeIDOwner(node, ownerName))
}

// ReassignNodeID deletes the registration of holder, and reserves its ID for ownerName.
func (l *Leadership) ReassignNodeID(ctx context.Context, holder cluster.Node, ownerName string) error {
	return l.updateFenced(ctx, l.shards[0], func(ctx context.Context) (*change, error) {
		var stored cluster.Node
		revision, err := l.shards[0].readValue(ctx, nodePrefix+holder.Name, &stored)
		if err != nil || stored.ID != holder.ID {
			return nil, err
		}
		next := prepareNodeChange(holder.Name, &cluster.Node{}, 0, hasRevision(nodePrefix+holder.Name, revision))
		next.operations = append(next.operations, clientv3.OpPut(formatNodeIDKey(holder.ID), encodeValue(ownerName)))
		return next, nil
	})
}

// nodeCounter is the state of ID assignment.
type nodeCounter struct {
	base, count video.NodeID
}

func decodeNodeCounter(stored keySnapshot) (nodeCounter, error) {
	counter := nodeCounter{count: video.NodeID(stored[nodeCounterKey].GetVersion())}
	err := stored.decodeValue(nodeIDBaseKey, &counter.base)
	return counter, err
}

func (c nodeCounter) getLastID() video.NodeID { return c.base + c.count }

// reserveIDs makes every later assignment greater than lastID, which must be at least getLastID.
// Its transaction must require that nodeIDBaseKey is unchanged.
func (c nodeCounter) reserveIDs(lastID video.NodeID) clientv3.Op {
	return clientv3.OpPut(nodeIDBaseKey, encodeValue(lastID-c.count))
}

// readNodeCounter reads the counter after the operations, in their transaction.
func (c *Catalog) readNodeCounter(ctx context.Context, operations ...clientv3.Op) (nodeCounter, error) {
	stored, err := c.shards[0].readSnapshot(ctx, append(operations, clientv3.OpGet(nodeCounterKey), clientv3.OpGet(nodeIDBaseKey))...)
	if err != nil {
		return nodeCounter{}, err
	}
	return decodeNodeCounter(stored)
}

// GetLastNodeID returns the highest ID that the catalog has assigned or reserved. It returns ErrRebuilding
// during a rebuild, which reserves the IDs of nodes that have yet to register.
func (c *Catalog) GetLastNodeID(ctx context.Context) (video.NodeID, error) {
	state, err := c.readControlState(ctx)
	if err == nil && state.isIncomplete() {
		return 0, ErrRebuilding
	}
	return state.counter.getLastID(), err
}

// allocateNodeID increments the key's version with an unconditional write, so concurrent calls never conflict.
func (c *Catalog) allocateNodeID(ctx context.Context) (video.NodeID, error) {
	counter, err := c.readNodeCounter(ctx, clientv3.OpPut(nodeCounterKey, ""))
	return counter.getLastID(), err
}

// reserveNodeIDs makes every later assignment greater than lastID.
func (c *Catalog) reserveNodeIDs(ctx context.Context, lastID video.NodeID) error {
	return c.shards[0].update(ctx, func(ctx context.Context) (*change, error) {
		stored, err := c.readControlState(ctx)
		if err != nil || stored.counter.getLastID() >= lastID {
			return nil, err
		}
		return &change{conditions: stored.areUnchanged(nodeIDBaseKey), operations: []clientv3.Op{stored.counter.reserveIDs(lastID)}}, nil
	})
}
