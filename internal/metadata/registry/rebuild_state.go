package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

var errNoRebuild = errors.New("no rebuild of the catalog is in progress")

// RebuildState is the progress of applying the storage nodes' markers to a catalog that has lost commits.
type RebuildState struct {
	// IsIncomplete means that the catalog refuses clients with ErrRebuilding.
	IsIncomplete bool
	// Incarnation is that of the rebuild, and FirstIncarnation the one since which the catalog has been
	// incomplete. They differ after a repeated command.
	Incarnation, FirstIncarnation uint64
	// CompletedAt is the cluster's time at which the catalog was opened, or zero.
	CompletedAt time.Time
	// BackupCreatedAt, in Unix nanoseconds, identifies the backup whose restore has begun the rebuild, or is 0.
	BackupCreatedAt int64 `cbor:",omitempty"`
	// LastNodeID bounds the IDs of the nodes that existed before the loss.
	LastNodeID video.NodeID
	// UnreadNodes names the nodes whose markers could not be read in full.
	UnreadNodes map[video.NodeID]string
	// LostNodes are those for which the operator has ended the wait.
	LostNodes []video.NodeID
	// RetiringNodes are the LostNodes without which the pass has begun. It retires them at its end, even if they have returned.
	RetiringNodes []video.NodeID `cbor:",omitempty"`
	// IsRunning means that enough nodes are readable to apply markers.
	IsRunning bool
	// The markers of the first AppliedPartitionCount of PartitionCount partitions have been applied.
	PartitionCount, AppliedPartitionCount int
	// AppliedNodes, which is sorted, are those that the complete rebuild has expected.
	AppliedNodes []video.NodeID
	// DiscardedLogs are those of earlier rebuilds and of the applied partitions. Every roster has them once the rebuild is complete.
	DiscardedLogs cluster.DiscardedLogs `cbor:",omitempty"`
}

// ListAwaitedNodes returns the sorted names of the unread nodes that have not been declared lost.
func (s *RebuildState) ListAwaitedNodes() (names []string) {
	for id, name := range s.UnreadNodes {
		if !slices.Contains(s.LostNodes, id) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// HasPendingPartitions reports whether a rebuild has yet to apply markers.
func (s *RebuildState) HasPendingPartitions() bool {
	return s.IsIncomplete && s.AppliedPartitionCount < max(1, s.PartitionCount)
}

// GetRebuildState returns the zero value if the catalog has never lost commits. It returns ErrShardClosed
// instead of a complete state that precedes such a loss, because the registry may then lack nodes.
func (r *Registry) GetRebuildState(ctx context.Context) (state RebuildState, err error) {
	stored, err := r.shard.ReadKeys(ctx, schema.RebuildKey, schema.ReconcileKey)
	if err = cmp.Or(err, stored.DecodeValue(schema.RebuildKey, &state)); err == nil && !state.IsIncomplete && IsShardClosed(stored) {
		err = NewShardClosedError(0)
	}
	return state, err
}

// prepareRebuildEdit returns the argument of Shard.Update that applies edit to a rebuild in progress.
func (r *Registry) prepareRebuildEdit(edit func(*RebuildState) error) func(context.Context) (*kv.Change, error) {
	return func(ctx context.Context) (*kv.Change, error) {
		var state RebuildState
		revision, err := r.shard.ReadValue(ctx, schema.RebuildKey, &state)
		if err != nil || !state.IsIncomplete {
			return nil, err
		}
		err = edit(&state)
		return &kv.Change{Conditions: []clientv3.Cmp{kv.HasRevision(schema.RebuildKey, revision)}, Operations: []clientv3.Op{clientv3.OpPut(schema.RebuildKey, schema.EncodeValue(state))}}, err
	}
}

// UpdateRebuildState applies the idempotent edit, unless the rebuild is complete.
func (l *Leader) UpdateRebuildState(ctx context.Context, edit func(*RebuildState)) error {
	return l.UpdateFenced(ctx, l.registry.shard, l.registry.prepareRebuildEdit(func(state *RebuildState) error {
		edit(state)
		return nil
	}))
}

// DeclareNodesLost ends the rebuild's wait for the named nodes. It retires those that do not answer. Writes whose markers only they hold are left to a salvage.
func (r *Registry) DeclareNodesLost(ctx context.Context, names []string) error {
	result := errNoRebuild
	err := r.shard.Update(ctx, r.prepareRebuildEdit(func(state *RebuildState) error {
		result = nil
		unread := slices.Collect(maps.Values(state.UnreadNodes))
		if index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(unread, name) }); index >= 0 {
			return fmt.Errorf("the rebuild does not wait for node %q, but for [%s]", names[index], strings.Join(state.ListAwaitedNodes(), " "))
		}
		for id, name := range state.UnreadNodes {
			if slices.Contains(names, name) && !slices.Contains(state.LostNodes, id) {
				state.LostNodes = append(state.LostNodes, id)
			}
		}
		return nil
	}))
	if err != nil {
		return err
	}
	return result
}

// CompleteRebuild opens the catalog to clients. nodeIDs are all storage nodes that the rebuild knows
// of. No ID up to theirs or lastID is assigned again.
func (l *Leader) CompleteRebuild(ctx context.Context, nodeIDs []video.NodeID, lastID video.NodeID) error {
	// The new revision rejects every delayed transaction of a VideoWriter.
	for shardIndex := range l.registry.store.Shards {
		if _, err := l.RenewSuspension(ctx, shardIndex); err != nil {
			return err
		}
	}
	lastID = slices.Max(append(slices.Clip(nodeIDs), lastID))
	if err := l.registry.reserveNodeIDs(ctx, lastID); err != nil {
		return err
	}
	return l.UpdateRebuildState(ctx, func(state *RebuildState) {
		state.IsIncomplete, state.LastNodeID, state.AppliedNodes = false, max(state.LastNodeID, lastID), slices.Sorted(slices.Values(nodeIDs))
		state.CompletedAt = l.registry.store.Now()
	})
}

// RenewSuspension writes ReconcileKey and returns its revision. It refuses a shard whose incarnation has not begun.
func (l *Leader) RenewSuspension(ctx context.Context, shardIndex int) (revision int64, err error) {
	shard := l.registry.store.Shards[shardIndex]
	err = l.UpdateFenced(ctx, shard, func(ctx context.Context) (*kv.Change, error) {
		incarnation := max(1, l.Fence.Incarnation)
		revision, err := shard.ReadValue(ctx, schema.ReconcileKey, &incarnation)
		if err == nil && incarnation == 0 {
			err = NewShardClosedError(shard.Index)
		}
		return &kv.Change{Conditions: []clientv3.Cmp{kv.HasRevision(schema.ReconcileKey, revision)}, Operations: []clientv3.Op{clientv3.OpPut(schema.ReconcileKey, schema.EncodeValue(incarnation))}}, err
	})
	if err == nil {
		_, revision, err = shard.ReadRawValue(ctx, schema.ReconcileKey)
	}
	return revision, err
}
