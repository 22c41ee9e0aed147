package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// ErrNodeConflict means that a registration contradicts the registry. Retrying helps only with ErrNodeIDInUse.
var ErrNodeConflict = errors.New("registration conflicts with the node registry")

var errHistoryLost = errors.New("a storage node has an ID that this catalog has not assigned")

// RegisterNode creates or updates the registration of node.Name and returns it with the current
// fence. The registry keeps its own ID, Mode and Injection. node.ID is the ID in the storage node's
// data directories, or 0 if they are empty. It returns ErrNodeConflict for a wrong role or ID.
// It begins a rebuild if a complete catalog has never assigned node.ID, as after a start without a backup.
func (r *Registry) RegisterNode(ctx context.Context, node cluster.Node) (cluster.Node, cluster.Fence, error) {
	registered, err := r.storeRegistration(ctx, node)
	if errors.Is(err, errHistoryLost) {
		if err = r.BeginRequestedIncarnation(ctx, IncarnationRequest{KnownNodeID: node.ID, isAutomatic: true}); err == nil {
			registered, err = r.storeRegistration(ctx, node)
		}
	}
	if err != nil {
		return cluster.Node{}, cluster.Fence{}, err
	}
	fence, err := r.GetFence(ctx)
	return registered, fence, err
}

// selectRegisteredName returns the name of node, unless it is retired and another node has that name. It then returns NAME@ID.
func (r *Registry) selectRegisteredName(ctx context.Context, node cluster.Node) (string, error) {
	if node.ID == 0 {
		return node.Name, nil
	}
	alias, retiredKey := fmt.Sprint(node.Name, "@", node.ID), formatRetiredNodeKey(node.ID)
	stored, err := r.shard.ReadKeys(ctx, schema.NodePrefix+node.Name, schema.NodePrefix+alias, retiredKey)
	holder, decodeErr := r.decodeRegistration(ctx, stored[schema.NodePrefix+node.Name])
	if err := cmp.Or(err, decodeErr); err != nil {
		return "", err
	} else if stored[schema.NodePrefix+alias] != nil || stored[retiredKey] != nil && holder.Name != "" && holder.ID != node.ID {
		return alias, nil
	}
	return node.Name, nil
}

func (r *Registry) storeRegistration(ctx context.Context, node cluster.Node) (registered cluster.Node, err error) {
	if node.Name, err = r.selectRegisteredName(ctx, node); err != nil {
		return registered, err
	}
	key, retiredKey := schema.NodePrefix+node.Name, formatRetiredNodeKey(node.ID)
	err = r.shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		state, err := r.ReadControlState(ctx, key, retiredKey, schema.RemovedNodePrefix+node.Name)
		stored, decodeErr := r.decodeRegistration(ctx, state.Snapshot[key])
		if err := cmp.Or(err, decodeErr); err != nil {
			return nil, err
		} else if state.Snapshot[schema.RestoreKey] != nil {
			return nil, errRestoreIncomplete
		}
		registered = stored
		claim := &kv.Change{}
		// IDs only increase, so a higher one was assigned to this name in the lost part of the history.
		hasLostHistory := state.isClosed || state.Snapshot[schema.RebuildKey] != nil
		if stored.Name == "" || stored.Role != node.Role && isStandInOfUnknownRole(&stored) || stored.Role == node.Role && (stored.ID < node.ID && hasLostHistory || stored.IsRetired && node.ID == 0) {
			if registered = (cluster.Node{Name: node.Name, Role: node.Role}); node.Role == cluster.RoleStorage {
				registered.ID = node.ID
				if claim, err = r.prepareStorageRegistration(ctx, &registered, &state); err != nil {
					return nil, err
				}
			}
		} else if stored.Role != node.Role || node.ID != 0 && node.ID != stored.ID {
			return nil, fmt.Errorf("%w: node %q has role %s and ID %d, but is registered with role %s and ID %d: check --name and --data-dir; after a loss of the catalog, start the node again once the rebuild runs",
				ErrNodeConflict, node.Name, node.Role, node.ID, stored.Role, stored.ID)
		}
		registered.FormatLevel, registered.Retention = cluster.FormatLevel, node.Retention
		registered.Address, registered.Zone, registered.AllowInjection = node.Address, node.Zone, node.AllowInjection
		if registered == stored {
			return nil, nil
		}
		next := prepareNodeChange(node.Name, &registered, stored.Revision, append(claim.Conditions, state.AreUnchanged(key, retiredKey, schema.RestoreKey, schema.HistoryKey)...)...)
		next.Operations = append(next.Operations, claim.Operations...)
		return next, nil
	})
	return registered, err
}

// prepareStorageRegistration completes a new registration, and returns the rest of its transaction.
func (r *Registry) prepareStorageRegistration(ctx context.Context, node *cluster.Node, state *controlState) (*kv.Change, error) {
	var removedID video.NodeID
	if err := state.DecodeValue(schema.RemovedNodePrefix+node.Name, &removedID); err != nil {
		return nil, err
	}
	_, isUnread := state.Rebuild.UnreadNodes[node.ID]
	isRemoved, isLost := node.ID != 0 && node.ID <= removedID, slices.Contains(state.Rebuild.LostNodes, node.ID)
	// v0.7.0 retired no node. Only a complete catalog proves that one which it had removed or lost has not returned before.
	if state.Snapshot[formatRetiredNodeKey(node.ID)] != nil || !state.IsIncomplete() && (isUnread && isLost || !isUnread && isRemoved) {
		next := &kv.Change{}
		node.Retire()
		return next, r.addRetirement(ctx, next, state, *node, isLost)
	}
	// The rosters may omit a node that the last rebuild did not know. A running rebuild lists those that it reads.
	node.Mode, node.IsUnlisted = cluster.ModeActive, node.ID != 0 && !state.IsIncomplete() && !isUnread
	if isRemoved {
		node.Mode = cluster.ModeDraining // The operator may erase it at any time.
	}
	return r.prepareNodeIDClaim(ctx, node, state)
}

// prepareNodeIDClaim returns the part of a new registration that makes node.ID unique. It replaces an ID of 0 by that
// of selectNodeID. Any other is that of a node whose registration was lost.
func (r *Registry) prepareNodeIDClaim(ctx context.Context, node *cluster.Node, state *controlState) (claim *kv.Change, err error) {
	claim = &kv.Change{}
	switch {
	case node.ID == 0 && state.IsIncomplete():
		err = fmt.Errorf("assign a node ID, which a node that has not returned may have: %w", ErrRebuilding)
	case node.ID == 0:
		node.ID, err = r.selectNodeID(ctx, node.Name, &state.Rebuild)
	case node.ID <= state.Counter.GetLastID():
		err = r.checkRegisteredIDs(ctx, *node)
	case !state.IsIncomplete():
		err = errHistoryLost
	default:
		state.Rebuild.LastNodeID = node.ID + nodeIDMargin
		claim.Conditions, claim.Operations = state.AreUnchanged(schema.NodeIDBaseKey, schema.RebuildKey), []clientv3.Op{state.Counter.reserveIDs(state.Rebuild.LastNodeID)}
		if state.Rebuild.IsIncomplete {
			claim.Operations = append(claim.Operations, clientv3.OpPut(schema.RebuildKey, schema.EncodeValue(state.Rebuild)))
		}
	}
	if err != nil {
		return nil, err
	}
	condition, err := r.checkNodeIDKey(ctx, *node)
	claim.Conditions = append(claim.Conditions, condition)
	claim.Operations = append(claim.Operations, clientv3.OpPut(formatNodeIDKey(node.ID), schema.EncodeValue(node.Name)))
	return claim, err
}

// selectNodeID returns a new ID, unless the last rebuild knows name from a roster, and it is not lost. That node may only lack its mounts.
func (r *Registry) selectNodeID(ctx context.Context, name string, rebuild *RebuildState) (video.NodeID, error) {
	known := cluster.Node{Name: name}
	for id, unreadName := range rebuild.UnreadNodes {
		if isPlaceholder := unreadName == fmt.Sprint("node-", id); unreadName == name && !isPlaceholder && !slices.Contains(rebuild.LostNodes, id) {
			known.ID = max(known.ID, id)
		}
	}
	if known.ID != 0 {
		if err := cmp.Or(r.checkRegisteredIDs(ctx, known), r.CheckNodeID(ctx, known)); !errors.Is(err, ErrNodeIDInUse) {
			return known.ID, err
		}
	}
	return r.allocateNodeID(ctx)
}

func (r *Registry) checkRegisteredIDs(ctx context.Context, node cluster.Node) error {
	nodes, err := r.ListNodes(ctx)
	for _, other := range nodes {
		if other.ID == node.ID {
			err = cmp.Or(err, checkNodeIDOwner(node, other.Name))
		}
	}
	return err
}

// quarantineRegistrations moves the undecodable registrations below QuarantinePrefix, unless the rebuild is complete.
// As after a loss of the catalog, the rosters still list their nodes, which register again in the new incarnation.
func (r *Registry) quarantineRegistrations(ctx context.Context) error {
	response, err := r.shard.Get(ctx, schema.NodePrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for _, entry := range response.Kvs {
		if schema.DecodeValue(entry, new(cluster.Node)) == nil {
			continue
		}
		key := string(entry.Key)
		err := r.shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
			state, err := r.ReadControlState(ctx, key)
			if err != nil || !state.Rebuild.IsIncomplete || state.DecodeValue(key, new(cluster.Node)) == nil {
				return nil, err
			}
			return &kv.Change{Conditions: state.AreUnchanged(key, schema.RebuildKey), Operations: []clientv3.Op{
				clientv3.OpPut(schema.QuarantinePrefix+key, string(state.Snapshot[key].Value)), clientv3.OpDelete(key), clientv3.OpPut(schema.RegistryKey, rand.Text()),
			}}, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
