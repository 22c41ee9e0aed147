package registry

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// GetFence returns the incarnation and the epoch of the newest controller.
func (r *Registry) GetFence(ctx context.Context) (cluster.Fence, error) {
	var fence cluster.Fence
	_, err := r.shard.ReadValue(ctx, schema.FenceKey, &fence)
	return fence, err
}

// GetNode returns the registration of name, or ErrNotFound.
func (r *Registry) GetNode(ctx context.Context, name string) (cluster.Node, error) {
	node, revision, err := r.readRegistration(ctx, name)
	if err == nil && revision == 0 {
		err = fmt.Errorf("node %q: %w", name, kv.ErrNotFound)
	}
	return node, err
}

// UpdateNode applies edit to the registration of name and returns the result, or ErrNotFound, or
// the error of edit. edit may be called several times and must be idempotent.
func (r *Registry) UpdateNode(ctx context.Context, name string, edit func(*cluster.Node) error) (cluster.Node, error) {
	return r.updateNode(ctx, name, func(_ context.Context, stored *cluster.Node) error {
		if stored.Name == "" {
			return fmt.Errorf("node %q: %w", name, kv.ErrNotFound)
		}
		return edit(stored)
	})
}

// UpdateNodeInRegistry is UpdateNode for an edit that depends on all registrations. Its result is
// stored only if none of them has changed meanwhile.
func (r *Registry) UpdateNodeInRegistry(ctx context.Context, name string, edit func(node *cluster.Node, registered []cluster.Node) error) (node cluster.Node, err error) {
	err = r.videos.UpdateSettings(ctx, func(ctx context.Context) (*kv.Change, error) {
		_, revision, err := r.shard.ReadRawValue(ctx, schema.RegistryKey)
		if err != nil {
			return nil, err
		}
		registered, err := r.ListNodes(ctx)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(registered, func(other cluster.Node) bool { return other.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("node %q: %w", name, kv.ErrNotFound)
		}
		node = registered[index]
		if err := edit(&node, registered); err != nil || node == registered[index] {
			return nil, err
		}
		return prepareNodeChange(name, &node, registered[index].Revision, kv.HasRevision(schema.RegistryKey, revision)), nil
	})
	return node, err
}

// RemoveNode deletes the registration of name, if there is one and check accepts it. It retires a storage node.
func (r *Registry) RemoveNode(ctx context.Context, name string, check func(cluster.Node) error) error {
	_, err := r.updateNode(ctx, name, func(ctx context.Context, stored *cluster.Node) error {
		if stored.Name == "" {
			return nil
		}
		err := check(*stored)
		if err == nil && stored.Role == cluster.RoleStorage {
			// A rebuild may recover records that refer to the node.
			if err = r.videos.CheckComplete(ctx); errors.Is(err, ErrTooFewNodes) {
				err = nil
			}
		}
		*stored = cluster.Node{}
		return err
	})
	return err
}

// RemoveUnreadNode removes a storage node that has not registered since the last rebuild, but is still in the roster.
// It returns ErrNotFound for any other name, or the error of check.
func (r *Registry) RemoveUnreadNode(ctx context.Context, name string, check func() error) error {
	return r.videos.UpdateSettings(ctx, func(ctx context.Context) (*kv.Change, error) {
		key := schema.NodePrefix + name
		state, err := r.ReadControlState(ctx, key)
		if err != nil {
			return nil, err
		}
		for id, unreadName := range state.Rebuild.UnreadNodes {
			if unreadName != name || state.Snapshot[key] != nil {
				continue
			} else if state.IsIncomplete() {
				return nil, ErrRebuilding
			} else if err := check(); err != nil {
				return nil, err
			}
			next := &kv.Change{Conditions: state.AreUnchanged(key, schema.RebuildKey)}
			return next, r.addStorageNodeRemoval(ctx, next, cluster.Node{ID: id, Name: name, MayMissDrain: true})
		}
		return nil, fmt.Errorf("node %q: %w", name, kv.ErrNotFound)
	})
}

// updateNode stores the result of edit. The zero Node stands for an absent registration.
func (r *Registry) updateNode(ctx context.Context, name string, edit func(context.Context, *cluster.Node) error) (cluster.Node, error) {
	var node cluster.Node
	key := schema.NodePrefix + name
	err := r.videos.UpdateSettings(ctx, func(ctx context.Context) (*kv.Change, error) {
		stored, revision, err := r.readRegistration(ctx, name)
		if err != nil {
			return nil, err
		}
		node = stored
		if err := edit(ctx, &node); err != nil || node == stored {
			return nil, err
		}
		next := prepareNodeChange(name, &node, stored.Revision, kv.HasRevision(key, revision))
		if node.Name == "" && stored.ID != 0 {
			err = r.addStorageNodeRemoval(ctx, next, stored)
		}
		return next, err
	})
	return node, err
}

// addStorageNodeRemoval retires node, and drops it from the last rebuild's unread nodes, which stay in the roster.
func (r *Registry) addStorageNodeRemoval(ctx context.Context, next *kv.Change, node cluster.Node) error {
	next.Operations = append(next.Operations, clientv3.OpPut(schema.RemovedNodePrefix+node.Name, schema.EncodeValue(node.ID)))
	state, err := r.ReadControlState(ctx)
	if err != nil {
		return err
	}
	next.Conditions = append(next.Conditions, state.AreUnchanged(schema.RebuildKey)...)
	unreadCount := len(state.Rebuild.UnreadNodes)
	maps.DeleteFunc(state.Rebuild.UnreadNodes, func(id video.NodeID, name string) bool { return id == node.ID || name == node.Name })
	if len(state.Rebuild.UnreadNodes) < unreadCount {
		next.Operations = append(next.Operations, clientv3.OpPut(schema.RebuildKey, schema.EncodeValue(state.Rebuild)))
	}
	return r.addRetirement(ctx, next, &state, node, false)
}

// prepareNodeChange gives node a Revision above previousRevision and stores it. The zero Node is deleted.
func prepareNodeChange(name string, node *cluster.Node, previousRevision int64, conditions ...clientv3.Cmp) *kv.Change {
	store := clientv3.OpDelete(schema.NodePrefix + name)
	if node.Name != "" {
		// Unlike etcd's revision, this one keeps increasing across a restore.
		node.Revision = max(previousRevision+1, time.Now().UnixMicro())
		store = clientv3.OpPut(schema.NodePrefix+name, schema.EncodeValue(*node))
	}
	return &kv.Change{Conditions: conditions, Operations: []clientv3.Op{store, clientv3.OpPut(schema.RegistryKey, rand.Text())}}
}

// ListNodes returns all registrations in name order.
func (r *Registry) ListNodes(ctx context.Context) ([]cluster.Node, error) {
	response, err := r.shard.Get(ctx, schema.NodePrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	nodes := make([]cluster.Node, len(response.Kvs))
	for index, entry := range response.Kvs {
		if nodes[index], err = r.decodeRegistration(ctx, entry); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
