package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// retiredNodePrefix + <ID>, in shard 0, holds a cluster.RetiredNode. It is below removedNodePrefix, so that
// the backups of v0.7.0 include it. No name begins with a slash.
const retiredNodePrefix = removedNodePrefix + "/"

func formatRetiredNodeKey(id video.NodeID) string { return fmt.Sprint(retiredNodePrefix, id) }

// ListRetiredNodes returns the storage nodes that were removed or declared lost. During a rebuild, the rosters may know of more.
func (c *Catalog) ListRetiredNodes(ctx context.Context) (cluster.RetiredNodes, error) {
	retired := cluster.RetiredNodes{}
	return retired, scanValues(ctx, c.shards[0], retiredNodePrefix, func(entry *mvccpb.KeyValue, node cluster.RetiredNode) error {
		id, err := strconv.ParseUint(strings.TrimPrefix(string(entry.Key), retiredNodePrefix), 10, 32)
		if err != nil {
			return newDecodeError(entry.Key, "catalog key %q: %w", err)
		}
		retired[video.NodeID(id)] = node
		return nil
	})
}

// addRetirement extends next to retire node in the incarnation of state, unless it is retired already.
func (c *Catalog) addRetirement(ctx context.Context, next *change, state *controlState, node cluster.Node, isLost bool) error {
	key := formatRetiredNodeKey(node.ID)
	_, revision, err := c.shards[0].readRawValue(ctx, key)
	if next.conditions = append(next.conditions, hasRevision(key, revision)); revision == 0 {
		retired := cluster.RetiredNode{Name: node.Name, Incarnation: state.fence.Incarnation, RetiredAt: c.Now().Unix(), IsLost: isLost, MayAnswer: node.MayMissDrain}
		next.operations = append(next.operations, clientv3.OpPut(key, encodeValue(retired)))
	}
	return err
}

// SetRetiredNodes makes retired the catalog's set, during a rebuild. It deletes the registrations
// of those nodes, which a backup may have, unless isRunning is true for them.
func (l *Leadership) SetRetiredNodes(ctx context.Context, retired cluster.RetiredNodes, isRunning func(video.NodeID) bool) error {
	stored, err := l.ListRetiredNodes(ctx)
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
			operations = append(operations, clientv3.OpPut(formatRetiredNodeKey(id), encodeValue(node)))
		}
	}
	for batch := range slices.Chunk(operations, entriesPerBatch-1) {
		if err := l.applyFenced(ctx, 0, append(batch, clientv3.OpPut(registryKey, rand.Text()))...); err != nil {
			return err
		}
	}
	nodes, err := l.ListNodes(ctx)
	for _, node := range nodes {
		if err == nil && node.Role == cluster.RoleStorage && node.IsRetired != retired.Contains(node.ID) {
			err = l.applyRetirement(ctx, node, !node.IsRetired, isRunning(node.ID))
		}
	}
	return err
}

func (l *Leadership) applyRetirement(ctx context.Context, node cluster.Node, isRetired, isRunning bool) error {
	return l.updateFenced(ctx, l.shards[0], func(ctx context.Context) (*change, error) {
		var stored cluster.Node
		revision, err := l.shards[0].readValue(ctx, nodePrefix+node.Name, &stored)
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
		return prepareNodeChange(node.Name, &stored, previousRevision, hasRevision(nodePrefix+node.Name, revision)), nil
	})
}
