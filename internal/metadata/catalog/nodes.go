package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// GetFence returns the incarnation and the epoch of the newest controller.
func (c *Catalog) GetFence(ctx context.Context) (cluster.Fence, error) {
	var fence cluster.Fence
	_, err := c.shards[0].readValue(ctx, fenceKey, &fence)
	return fence, err
}

// FenceKey is the key whose value DecodeFence decodes, in every shard.
const FenceKey = fenceKey

// DecodeFence is for a metadata member, which reads its own replica.
func DecodeFence(entry *mvccpb.KeyValue) (fence cluster.Fence, err error) {
	err = decodeValue(entry, &fence)
	return fence, err
}

// GetNode returns the registration of name, or ErrNotFound.
func (c *Catalog) GetNode(ctx context.Context, name string) (cluster.Node, error) {
	var node cluster.Node
	revision, err := c.shards[0].readValue(ctx, nodePrefix+name, &node)
	if err == nil && revision == 0 {
		err = fmt.Errorf("node %q: %w", name, ErrNotFound)
	}
	return node, err
}

// UpdateNode applies edit to the registration of name and returns the result, or ErrNotFound, or
// the error of edit. edit may be called several times and must be idempotent.
func (c *Catalog) UpdateNode(ctx context.Context, name string, edit func(*cluster.Node) error) (cluster.Node, error) {
	return c.updateNode(ctx, name, func(_ context.Context, stored *cluster.Node) error {
		if stored.Name == "" {
			return fmt.Errorf("node %q: %w", name, ErrNotFound)
		}
		return edit(stored)
	})
}

// UpdateNodeInRegistry is UpdateNode for an edit that depends on all registrations. Its result is
// stored only if none of them has changed meanwhile.
func (c *Catalog) UpdateNodeInRegistry(ctx context.Context, name string, edit func(node *cluster.Node, registered []cluster.Node) error) (node cluster.Node, err error) {
	err = c.updateOnce(ctx, SettingsID, &Receipt{IsComplete: true}, func(ctx context.Context) (*change, error) {
		_, revision, err := c.shards[0].readRawValue(ctx, registryKey)
		if err != nil {
			return nil, err
		}
		registered, err := c.ListNodes(ctx)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(registered, func(other cluster.Node) bool { return other.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("node %q: %w", name, ErrNotFound)
		}
		node = registered[index]
		if err := edit(&node, registered); err != nil || node == registered[index] {
			return nil, err
		}
		return prepareNodeChange(name, &node, registered[index].Revision, hasRevision(registryKey, revision)), nil
	})
	return node, err
}

// RemoveNode deletes the registration of name, if there is one and check accepts it. It retires a storage node.
func (c *Catalog) RemoveNode(ctx context.Context, name string, check func(cluster.Node) error) error {
	_, err := c.updateNode(ctx, name, func(ctx context.Context, stored *cluster.Node) error {
		if stored.Name == "" {
			return nil
		}
		err := check(*stored)
		if err == nil && stored.Role == cluster.RoleStorage {
			// A rebuild may recover records that refer to the node.
			if err = c.CheckComplete(ctx); errors.Is(err, ErrTooFewNodes) {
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
func (c *Catalog) RemoveUnreadNode(ctx context.Context, name string, check func() error) error {
	return c.updateOnce(ctx, SettingsID, &Receipt{IsComplete: true}, func(ctx context.Context) (*change, error) {
		key := nodePrefix + name
		state, err := c.readControlState(ctx, key)
		if err != nil {
			return nil, err
		}
		for id, unreadName := range state.rebuild.UnreadNodes {
			if unreadName != name || state.keySnapshot[key] != nil {
				continue
			} else if state.isIncomplete() {
				return nil, ErrRebuilding
			} else if err := check(); err != nil {
				return nil, err
			}
			next := &change{conditions: state.areUnchanged(key, rebuildKey)}
			return next, c.addStorageNodeRemoval(ctx, next, cluster.Node{ID: id, Name: name, MayMissDrain: true})
		}
		return nil, fmt.Errorf("node %q: %w", name, ErrNotFound)
	})
}

// updateNode stores the result of edit. The zero Node stands for an absent registration.
func (c *Catalog) updateNode(ctx context.Context, name string, edit func(context.Context, *cluster.Node) error) (cluster.Node, error) {
	var node cluster.Node
	key := nodePrefix + name
	err := c.updateOnce(ctx, SettingsID, &Receipt{IsComplete: true}, func(ctx context.Context) (*change, error) {
		var stored cluster.Node
		revision, err := c.shards[0].readValue(ctx, key, &stored)
		if err != nil {
			return nil, err
		}
		node = stored
		if err := edit(ctx, &node); err != nil || node == stored {
			return nil, err
		}
		next := prepareNodeChange(name, &node, stored.Revision, hasRevision(key, revision))
		if node.Name == "" && stored.ID != 0 {
			err = c.addStorageNodeRemoval(ctx, next, stored)
		}
		return next, err
	})
	return node, err
}

// addStorageNodeRemoval retires node, and drops it from the last rebuild's unread nodes, which stay in the roster.
func (c *Catalog) addStorageNodeRemoval(ctx context.Context, next *change, node cluster.Node) error {
	next.operations = append(next.operations, clientv3.OpPut(removedNodePrefix+node.Name, encodeValue(node.ID)))
	state, err := c.readControlState(ctx)
	if err != nil {
		return err
	}
	next.conditions = append(next.conditions, state.areUnchanged(rebuildKey)...)
	unreadCount := len(state.rebuild.UnreadNodes)
	maps.DeleteFunc(state.rebuild.UnreadNodes, func(id video.NodeID, name string) bool { return id == node.ID || name == node.Name })
	if len(state.rebuild.UnreadNodes) < unreadCount {
		next.operations = append(next.operations, clientv3.OpPut(rebuildKey, encodeValue(state.rebuild)))
	}
	return c.addRetirement(ctx, next, &state, node, false)
}

// prepareNodeChange gives node a Revision above previousRevision and stores it. The zero Node is deleted.
func prepareNodeChange(name string, node *cluster.Node, previousRevision int64, conditions ...clientv3.Cmp) *change {
	store := clientv3.OpDelete(nodePrefix + name)
	if node.Name != "" {
		// Unlike etcd's revision, this one keeps increasing across a restore.
		node.Revision = max(previousRevision+1, time.Now().UnixMicro())
		store = clientv3.OpPut(nodePrefix+name, encodeValue(*node))
	}
	return &change{conditions: conditions, operations: []clientv3.Op{store, clientv3.OpPut(registryKey, rand.Text())}}
}

// ListNodes returns all registrations in name order.
func (c *Catalog) ListNodes(ctx context.Context) ([]cluster.Node, error) {
	return listValues[cluster.Node](ctx, c.shards[0], nodePrefix)
}

// listValues decodes every value under a prefix that holds few keys, at one revision.
func listValues[Value any](ctx context.Context, shard *shard, prefix string) ([]Value, error) {
	response, err := shard.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	values := make([]Value, len(response.Kvs))
	for index, entry := range response.Kvs {
		if err := decodeValue(entry, &values[index]); err != nil {
			return nil, err
		}
	}
	return values, nil
}
