package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func formatRetiredNodeKey(id video.NodeID) string { return fmt.Sprint(schema.RetiredNodePrefix, id) }

func parseRetiredNodeKey(key []byte) (video.NodeID, error) {
	id, err := strconv.ParseUint(strings.TrimPrefix(string(key), schema.RetiredNodePrefix), 10, 32)
	if err != nil {
		return 0, schema.NewDecodeError(key, "catalog key %q: %w", err)
	}
	return video.NodeID(id), nil
}

// ListRetiredNodes returns the storage nodes that were removed or declared lost. During a rebuild, the rosters may know of more.
func (r *Registry) ListRetiredNodes(ctx context.Context) (cluster.RetiredNodes, error) {
	retired := cluster.RetiredNodes{}
	return retired, kv.ScanValues(ctx, r.shard, schema.RetiredNodePrefix, func(entry *mvccpb.KeyValue, node cluster.RetiredNode) error {
		id, err := parseRetiredNodeKey(entry.Key)
		if err == nil {
			retired[id] = node
		}
		return err
	})
}

// GetKnownRetiredNodes returns all that LoadRetiredNodes has found. The caller must not modify them.
func (r *Registry) GetKnownRetiredNodes() cluster.RetiredNodes {
	return *cmp.Or(r.retiredNodes.Load(), &cluster.RetiredNodes{})
}

// LoadRetiredNodes adds to GetKnownRetiredNodes, so a delayed call undoes no later one. A node whose key is undecodable counts as just retired.
func (r *Registry) LoadRetiredNodes(ctx context.Context) error {
	stored, err := r.shard.Get(ctx, schema.RetiredNodePrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for {
		known, merged := r.retiredNodes.Load(), cluster.RetiredNodes{}
		if known != nil {
			maps.Copy(merged, *known)
		}
		for _, entry := range stored.Kvs {
			var node cluster.RetiredNode
			id, err := parseRetiredNodeKey(entry.Key)
			if err != nil || schema.DecodeValue(entry, &node) != nil {
				node = cluster.RetiredNode{RetiredAt: r.store.Now().Unix(), MayAnswer: true}
			}
			if node.RetiredAt >= merged[id].RetiredAt {
				merged[id] = node
			}
		}
		if r.retiredNodes.CompareAndSwap(known, &merged) {
			return nil
		}
	}
}

// addRetirement extends next to retire node in the incarnation of state, unless it is retired already.
func (r *Registry) addRetirement(ctx context.Context, next *kv.Change, state *controlState, node cluster.Node, isLost bool) error {
	key := formatRetiredNodeKey(node.ID)
	_, revision, err := r.shard.ReadRawValue(ctx, key)
	if next.Conditions = append(next.Conditions, kv.HasRevision(key, revision)); err != nil || revision != 0 {
		return err
	}
	retired := cluster.RetiredNode{Name: node.Name, Incarnation: state.Fence.Incarnation, RetiredAt: r.store.Now().Unix(), IsLost: isLost, MayAnswer: node.MayMissDrain}
	retired.LastNodeID = state.Counter.GetLastID()
	_, err = r.shard.ReadValue(ctx, schema.RosterLimitKey, &retired.RosterLimit)
	next.Operations = append(next.Operations, clientv3.OpPut(key, schema.EncodeValue(retired)))
	return err
}

// SetRetiredNodes makes retired the catalog's set, during a rebuild. It deletes the registrations
// of those nodes, which a backup may have, unless isRunning is true for them.
func (l *Leader) SetRetiredNodes(ctx context.Context, retired cluster.RetiredNodes, isRunning func(video.NodeID) bool) error {
	stored, err := l.registry.ListRetiredNodes(ctx)
	if err != nil {
		return err
	}
	var operations []clientv3.Op
	for id := range stored {
		if !retired.Contains(id) {
			operations = append(operations, clientv3.OpDelete(formatRetiredNodeKey(id)))
		}
	}
	for id, node := range retired {
		if !stored.Contains(id) {
			operations = append(operations, clientv3.OpPut(formatRetiredNodeKey(id), schema.EncodeValue(node)))
		}
	}
	for batch := range slices.Chunk(operations, kv.EntriesPerBatch-1) {
		if err := l.ApplyFenced(ctx, 0, append(batch, clientv3.OpPut(schema.RegistryKey, rand.Text()))...); err != nil {
			return err
		}
	}
	nodes, err := l.registry.ListNodes(ctx)
	for _, node := range nodes {
		if err == nil && node.Role == cluster.RoleStorage && node.IsRetired != retired.Contains(node.ID) {
			err = l.applyRetirement(ctx, node, !node.IsRetired, isRunning(node.ID))
		}
	}
	return err
}

func (l *Leader) applyRetirement(ctx context.Context, node cluster.Node, isRetired, isRunning bool) error {
	return l.UpdateFenced(ctx, l.registry.shard, func(ctx context.Context) (*kv.Change, error) {
		var stored cluster.Node
		revision, err := l.registry.shard.ReadValue(ctx, schema.NodePrefix+node.Name, &stored)
		previousRevision := stored.Revision
		switch {
		case err != nil || stored.ID != node.ID:
			return nil, err
		case !isRetired:
			stored.Mode, stored.IsRetired = cluster.ModeActive, false
		case isRunning:
			stored.Retire()
		default:
			stored = cluster.Node{}
		}
		return prepareNodeChange(node.Name, &stored, previousRevision, kv.HasRevision(schema.NodePrefix+node.Name, revision)), nil
	})
}
