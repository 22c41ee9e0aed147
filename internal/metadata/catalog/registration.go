package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// removedNodePrefix + <name>, in shard 0, holds the ID of the last storage node of that name that was removed.
// It is the only trace of a removal by v0.7.0.
const removedNodePrefix = "removed-node/"

// ErrNodeConflict means that a registration contradicts the registry. Retrying helps only with ErrNodeIDInUse.
var ErrNodeConflict = errors.New("registration conflicts with the node registry")

var errHistoryLost = errors.New("a storage node has an ID that this catalog has not assigned")

// RegisterNode creates or updates the registration of node.Name and returns it with the current
// fence. The registry keeps its own ID, Mode and Injection. node.ID is the ID in the storage node's
// data directories, or 0 if they are empty. It returns ErrNodeConflict for a wrong role or ID.
// It begins a rebuild if a complete catalog has never assigned node.ID, as after a start without a backup.
func (c *Catalog) RegisterNode(ctx context.Context, node cluster.Node) (cluster.Node, cluster.Fence, error) {
	registered, err := c.storeRegistration(ctx, node)
	if errors.Is(err, errHistoryLost) {
		if err = c.beginIncarnation(ctx, incarnationRequest{knownNodeID: node.ID, isAutomatic: true}); err == nil {
			registered, err = c.storeRegistration(ctx, node)
		}
	}
	if err != nil {
		return cluster.Node{}, cluster.Fence{}, err
	}
	fence, err := c.GetFence(ctx)
	return registered, fence, err
}

// selectRegisteredName returns the name of node, unless it is retired and another node has that name. It then returns NAME@ID.
func (c *Catalog) selectRegisteredName(ctx context.Context, node cluster.Node) (string, error) {
	if node.ID == 0 {
		return node.Name, nil
	}
	var holder cluster.Node
	alias, retiredKey := fmt.Sprint(node.Name, "@", node.ID), formatRetiredNodeKey(node.ID)
	stored, err := c.shards[0].readKeys(ctx, nodePrefix+node.Name, nodePrefix+alias, retiredKey)
	if err := cmp.Or(err, stored.decodeValue(nodePrefix+node.Name, &holder)); err != nil {
		return "", err
	} else if stored[nodePrefix+alias] != nil || stored[retiredKey] != nil && holder.Name != "" && holder.ID != node.ID {
		return alias, nil
	}
	return node.Name, nil
}

func (c *Catalog) storeRegistration(ctx context.Context, node cluster.Node) (registered cluster.Node, err error) {
	if node.Name, err = c.selectRegisteredName(ctx, node); err != nil {
		return registered, err
	}
	key, retiredKey := nodePrefix+node.Name, formatRetiredNodeKey(node.ID)
	err = c.shards[0].update(ctx, func(ctx context.Context) (*change, error) {
		var stored cluster.Node
		state, err := c.readControlState(ctx, key, retiredKey, removedNodePrefix+node.Name)
		if err := cmp.Or(err, state.decodeValue(key, &stored)); err != nil {
			return nil, err
		} else if state.keySnapshot[restoreKey] != nil {
			return nil, errRestoreIncomplete
		}
		registered = stored
		claim := &change{}
		// IDs only increase, so a higher one was assigned to this name in the lost part of the history.
		hasLostHistory := state.isClosed || state.keySnapshot[rebuildKey] != nil
		if stored.Name == "" || stored.Role == node.Role && (stored.ID < node.ID && hasLostHistory || stored.IsRetired && node.ID == 0) {
			if registered = (cluster.Node{Name: node.Name, Role: node.Role}); node.Role == cluster.RoleStorage {
				registered.ID = node.ID
				if claim, err = c.prepareStorageRegistration(ctx, &registered, &state); err != nil {
					return nil, err
				}
			}
		} else if stored.Role != node.Role || node.ID != 0 && node.ID != stored.ID {
			return nil, fmt.Errorf("%w: node %q has role %s and ID %d, but is registered with role %s and ID %d: check --name and --data-dir; after a loss of the catalog, start the node again once the rebuild runs",
				ErrNodeConflict, node.Name, node.Role, node.ID, stored.Role, stored.ID)
		}
		registered.FormatLevel = cluster.FormatLevel
		registered.Address, registered.Zone, registered.AllowInjection = node.Address, node.Zone, node.AllowInjection
		if registered == stored {
			return nil, nil
		}
		next := prepareNodeChange(node.Name, &registered, stored.Revision, append(claim.conditions, state.areUnchanged(key, retiredKey, restoreKey, historyKey)...)...)
		next.operations = append(next.operations, claim.operations...)
		return next, nil
	})
	return registered, err
}

// prepareStorageRegistration completes a new registration, and returns the rest of its transaction.
func (c *Catalog) prepareStorageRegistration(ctx context.Context, node *cluster.Node, state *controlState) (*change, error) {
	var removedID video.NodeID
	if err := state.decodeValue(removedNodePrefix+node.Name, &removedID); err != nil {
		return nil, err
	}
	_, isUnread := state.rebuild.UnreadNodes[node.ID]
	isRemoved, isLost := node.ID != 0 && node.ID <= removedID, slices.Contains(state.rebuild.LostNodes, node.ID)
	// v0.7.0 retired no node. Only a complete catalog proves that one which it had removed or lost has not returned before.
	if state.keySnapshot[formatRetiredNodeKey(node.ID)] != nil || !state.isIncomplete() && (isUnread && isLost || !isUnread && isRemoved) {
		next := &change{}
		node.Retire()
		return next, c.addRetirement(ctx, next, state, *node, isLost)
	}
	// The rosters may omit a node that the last rebuild did not know. A running rebuild lists those that it reads.
	node.Mode, node.IsUnlisted = cluster.ModeActive, node.ID != 0 && !state.isIncomplete() && !isUnread
	if isRemoved {
		node.Mode = cluster.ModeDraining // The operator may erase it at any time.
	}
	return c.prepareNodeIDClaim(ctx, node, state)
}

// prepareNodeIDClaim returns the part of a new registration that makes node.ID unique. It replaces an ID of 0 by that
// of selectNodeID. Any other is that of a node whose registration was lost.
func (c *Catalog) prepareNodeIDClaim(ctx context.Context, node *cluster.Node, state *controlState) (claim *change, err error) {
	claim = &change{}
	switch {
	case node.ID == 0 && state.isIncomplete():
		err = fmt.Errorf("assign a node ID, which a node that has not returned may have: %w", ErrRebuilding)
	case node.ID == 0:
		node.ID, err = c.selectNodeID(ctx, node.Name, &state.rebuild)
	case node.ID <= state.counter.getLastID():
		err = c.checkRegisteredIDs(ctx, *node)
	case !state.isIncomplete():
		err = errHistoryLost
	default:
		state.rebuild.LastNodeID = node.ID + nodeIDMargin
		claim.conditions, claim.operations = state.areUnchanged(nodeIDBaseKey, rebuildKey), []clientv3.Op{state.counter.reserveIDs(state.rebuild.LastNodeID)}
		if state.rebuild.IsIncomplete {
			claim.operations = append(claim.operations, clientv3.OpPut(rebuildKey, encodeValue(state.rebuild)))
		}
	}
	if err != nil {
		return nil, err
	}
	condition, err := c.checkNodeIDKey(ctx, *node)
	claim.conditions = append(claim.conditions, condition)
	claim.operations = append(claim.operations, clientv3.OpPut(formatNodeIDKey(node.ID), encodeValue(node.Name)))
	return claim, err
}

// selectNodeID returns a new ID, unless the last rebuild knows name from a roster, and it is not lost. That node may only lack its mounts.
func (c *Catalog) selectNodeID(ctx context.Context, name string, rebuild *RebuildState) (video.NodeID, error) {
	known := cluster.Node{Name: name}
	for id, unreadName := range rebuild.UnreadNodes {
		if isPlaceholder := unreadName == fmt.Sprint("node-", id); unreadName == name && !isPlaceholder && !slices.Contains(rebuild.LostNodes, id) {
			known.ID = max(known.ID, id)
		}
	}
	if known.ID != 0 {
		if err := cmp.Or(c.checkRegisteredIDs(ctx, known), c.CheckNodeID(ctx, known)); !errors.Is(err, ErrNodeIDInUse) {
			return known.ID, err
		}
	}
	return c.allocateNodeID(ctx)
}

func (c *Catalog) checkRegisteredIDs(ctx context.Context, node cluster.Node) error {
	nodes, err := c.ListNodes(ctx)
	for _, other := range nodes {
		if other.ID == node.ID {
			err = cmp.Or(err, checkNodeIDOwner(node, other.Name))
		}
	}
	return err
}
