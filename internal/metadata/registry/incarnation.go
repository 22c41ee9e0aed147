package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// controlState is what shard 0 stores about the whole catalog, at one revision.
type controlState struct {
	kv.Snapshot
	Fence   cluster.Fence
	Rebuild RebuildState
	Counter nodeCounter
	// isClosed means that shard 0 has lost commits, and that the next incarnation has not begun.
	isClosed bool
}

// ReadControlState includes otherKeys in the snapshot.
func (r *Registry) ReadControlState(ctx context.Context, otherKeys ...string) (state controlState, err error) {
	keys := append(otherKeys, schema.FenceKey, schema.RebuildKey, schema.ReconcileKey, schema.RestoreKey, schema.HistoryKey, schema.ShardCountKey, schema.NodeCounterKey, schema.NodeIDBaseKey)
	if state.Snapshot, err = r.shard.ReadKeys(ctx, keys...); err != nil {
		return state, err
	}
	state.isClosed = IsShardClosed(state.Snapshot)
	state.Counter, err = decodeNodeCounter(state.Snapshot)
	err = cmp.Or(err, state.DecodeValue(schema.FenceKey, &state.Fence), state.DecodeValue(schema.RebuildKey, &state.Rebuild))
	return state, err
}

func (s *controlState) IsIncomplete() bool { return s.isClosed || s.Rebuild.IsIncomplete }

// AwaitsRebuild reports whether a shard in shardIncarnation opens only after a rebuild that has yet to read every marker.
func (s *controlState) AwaitsRebuild(shardIncarnation uint64) bool {
	return s.Snapshot[schema.RestoreKey] != nil || s.Rebuild.IsIncomplete && s.Rebuild.AppliedPartitionCount == 0 && shardIncarnation >= s.Rebuild.Incarnation
}

func IsShardClosed(stored kv.Snapshot) bool {
	return string(stored[schema.ReconcileKey].GetValue()) == schema.EncodeValue(uint64(0))
}

// BeginIncarnation must follow any event that may have lost commits, such as a forced recovery. It
// deposes the controller, drops all intents without retiring their copies, refuses clients until a
// controller has applied the nodes' markers, and suspends deletion until it has audited their inventories.
func (r *Registry) BeginIncarnation(ctx context.Context) error {
	return r.BeginIncarnationAfter(ctx, 0)
}

// BeginIncarnationAfter is BeginIncarnation for an incarnation above KnownIncarnation.
func (r *Registry) BeginIncarnationAfter(ctx context.Context, knownIncarnation uint64) error {
	if err := r.CheckRestoreComplete(ctx); err != nil {
		return err
	}
	return r.BeginRequestedIncarnation(ctx, IncarnationRequest{KnownIncarnation: knownIncarnation})
}

// BeginIncarnationOnce is BeginIncarnationAfter, unless a recovery is in progress.
func (r *Registry) BeginIncarnationOnce(ctx context.Context, knownIncarnation uint64) error {
	return r.BeginRequestedIncarnation(ctx, IncarnationRequest{KnownIncarnation: knownIncarnation, isAutomatic: true})
}

// IncarnationRequest has the counters that a backup or a storage node knows from the lost history.
type IncarnationRequest struct {
	KnownIncarnation uint64
	KnownNodeID      video.NodeID
	BackupCreatedAt  int64 // see RebuildState
	// isAutomatic leaves a recovery in progress unchanged. Only an operator restarts one.
	isAutomatic bool
}

// BeginRequestedIncarnation changes the rebuild's state, the fence and the reserved IDs in one transaction of
// shard 0. If it is interrupted after that, ResumeIncarnation does the rest.
func (r *Registry) BeginRequestedIncarnation(ctx context.Context, request IncarnationRequest) error {
	incarnation, _, err := r.ReadCounters(ctx)
	if err != nil {
		return err
	}
	var state RebuildState
	err = r.shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		stored, err := r.ReadControlState(ctx)
		if err != nil || state.Incarnation != 0 && stored.Rebuild.Incarnation == state.Incarnation && stored.Rebuild.LastNodeID >= state.LastNodeID {
			return nil, err
		} else if request.isAutomatic && stored.IsIncomplete() {
			state = RebuildState{}
			return nil, nil
		}
		state = RebuildState{
			IsIncomplete: true, LastNodeID: max(stored.Counter.GetLastID(), request.KnownNodeID) + nodeIDMargin, BackupCreatedAt: request.BackupCreatedAt,
			// The clock also puts it after incarnations of which the catalog has lost every trace.
			Incarnation: max(max(incarnation, request.KnownIncarnation, stored.Fence.Incarnation)+1, uint64(time.Now().Unix())),
		}
		if state.FirstIncarnation = state.Incarnation; stored.Rebuild.IsIncomplete {
			state.FirstIncarnation = cmp.Or(stored.Rebuild.FirstIncarnation, state.Incarnation)
		}
		operations := r.listIncarnationOperations(stored.Snapshot, stored.Fence, &state)
		return &kv.Change{
			Conditions: stored.AreUnchanged(schema.FenceKey, schema.ReconcileKey, schema.NodeCounterKey, schema.NodeIDBaseKey, schema.RebuildKey),
			Operations: append(operations, clientv3.OpPut(schema.RebuildKey, schema.EncodeValue(state)), stored.Counter.reserveIDs(state.LastNodeID),
				clientv3.OpDelete(schema.RosterLimitKey), clientv3.OpDelete(schema.NodeIDPrefix, clientv3.WithPrefix()), clientv3.OpPut(schema.RegistryKey, rand.Text())),
		}, nil
	})
	if err != nil || !state.IsIncomplete {
		return err
	}
	return r.propagateIncarnation(ctx, &state, true)
}

// ConfirmIncarnation returns an error unless this catalog has reached a controller's incarnation. A backup
// that was restored elsewhere has the addresses of all nodes, and a later incarnation than their own catalog.
func (r *Registry) ConfirmIncarnation(ctx context.Context, incarnation uint64) error {
	fence, err := r.GetFence(ctx)
	if err == nil && fence.Incarnation < incarnation {
		return fmt.Errorf("the controller uses another catalog: it has incarnation %d, expected at most %d", incarnation, fence.Incarnation)
	}
	return err
}

// ResumeIncarnation must succeed before the rebuild of state lists any marker.
func (r *Registry) ResumeIncarnation(ctx context.Context, state *RebuildState) error {
	return r.propagateIncarnation(ctx, state, false)
}

// propagateIncarnation takes the remaining steps of BeginRequestedIncarnation. Only the command that has written
// state may include closed shards: one that was closed later may have lost what the rebuild had applied.
func (r *Registry) propagateIncarnation(ctx context.Context, state *RebuildState, includesClosedShards bool) error {
	err := r.store.ForEachShard(ctx, func(ctx context.Context, shard *kv.Shard) error {
		return shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
			var fence cluster.Fence
			var suspendedIn uint64
			stored, err := shard.ReadKeys(ctx, schema.FenceKey, schema.ReconcileKey)
			if err := cmp.Or(err, stored.DecodeValue(schema.FenceKey, &fence), stored.DecodeValue(schema.ReconcileKey, &suspendedIn)); err != nil {
				return nil, err
			} else if IsShardClosed(stored) && !includesClosedShards {
				return nil, NewShardClosedError(shard.Index)
			} else if suspendedIn >= state.Incarnation {
				return nil, nil
			}
			if current, err := r.GetRebuildState(ctx); err != nil || !current.IsIncomplete {
				return nil, err
			}
			return &kv.Change{Conditions: stored.AreUnchanged(schema.FenceKey, schema.ReconcileKey), Operations: r.listIncarnationOperations(stored, fence, state)}, nil
		})
	})
	if err != nil {
		return err
	}
	if err := r.quarantineRegistrations(ctx); err != nil {
		return err
	}
	return r.RestartDrains(ctx, func(video.NodeID) bool { return true })
}

// NewShardClosedError names the shard in an ErrShardClosed.
func NewShardClosedError(shardIndex int) error {
	return fmt.Errorf("%w (shard %d)", ErrShardClosed, shardIndex)
}

// listIncarnationOperations makes a shard, whose ReconcileKey is in stored, enter the incarnation of state.
func (r *Registry) listIncarnationOperations(stored kv.Snapshot, fence cluster.Fence, state *RebuildState) []clientv3.Op {
	// A controller may already have installed its fence of this incarnation.
	if next := (cluster.Fence{Incarnation: state.Incarnation}); fence.Precedes(next) {
		fence = next
	}
	operations := []clientv3.Op{
		clientv3.OpPut(schema.FenceKey, schema.EncodeValue(fence)),
		clientv3.OpPut(schema.ReconcileKey, schema.EncodeValue(state.Incarnation)),
		MarkOpened(r.store.ShardCount()),
		BeginHistory(),
		clientv3.OpDelete(schema.HidingPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(schema.UploadPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(schema.CopyIntentPrefix, clientv3.WithPrefix()),
	}
	// Uploads may have followed the takedowns of a rebuild that was completed.
	var suspendedIn uint64
	if err := stored.DecodeValue(schema.ReconcileKey, &suspendedIn); err != nil || !IsShardClosed(stored) && suspendedIn < state.FirstIncarnation {
		operations = append(operations, clientv3.OpDelete(schema.TakedownPrefix, clientv3.WithPrefix()))
	}
	return operations
}

// RestartDrains turns the selected drained nodes into draining ones, because recovered records may refer to them.
func (r *Registry) RestartDrains(ctx context.Context, isSelected func(video.NodeID) bool) error {
	nodes, err := r.ListNodes(ctx)
	for _, node := range nodes {
		if node.Mode != cluster.ModeDrained || !isSelected(node.ID) {
			continue
		}
		_, err := r.UpdateNode(ctx, node.Name, func(stored *cluster.Node) error {
			if stored.Mode == cluster.ModeDrained {
				stored.Mode = cluster.ModeDraining
			}
			return nil
		})
		if err != nil && !errors.Is(err, kv.ErrNotFound) {
			return err
		}
	}
	return err
}

// ReadCounters returns the highest incarnation of any shard and the newest node ID.
func (r *Registry) ReadCounters(ctx context.Context) (incarnation uint64, lastNodeID video.NodeID, err error) {
	for _, shard := range r.store.Shards {
		var fence cluster.Fence
		if _, err := shard.ReadValue(ctx, schema.FenceKey, &fence); err != nil {
			return 0, 0, err
		}
		incarnation = max(incarnation, fence.Incarnation)
	}
	counter, err := r.ReadNodeCounter(ctx)
	return incarnation, counter.base + counter.count, err
}

func (r *Registry) CheckRestoreComplete(ctx context.Context) error {
	revision, err := r.shard.ReadValue(ctx, schema.RestoreKey, new(string))
	if err == nil && revision != 0 {
		return errRestoreIncomplete
	}
	return err
}

// MarkOpened writes ShardCountKey, and the first time also InstallationKey.
func MarkOpened(shardCount int) clientv3.Op {
	put := clientv3.OpPut(schema.ShardCountKey, schema.EncodeValue(shardCount))
	return clientv3.OpTxn([]clientv3.Cmp{kv.HasRevision(schema.ShardCountKey, 0)}, []clientv3.Op{put, clientv3.OpPut(schema.InstallationKey, rand.Text())}, []clientv3.Op{put})
}

var errRestoreIncomplete = fmt.Errorf("%w: the restore of a backup is incomplete: repeat vodstore catalog restore, or initialize empty data directories for the metadata members", kv.ErrUnavailable)

func BeginHistory() clientv3.Op { return clientv3.OpPut(schema.HistoryKey, rand.Text()) }

// ErrRebuilding is the result of every read and write of a video while the catalog may lack
// acknowledged writes. Only an unconditional delete and HideDuringRebuild are exempt.
var ErrRebuilding = fmt.Errorf("%w: the catalog is being rebuilt from the storage nodes: see vodstore status", kv.ErrUnavailable)

// ErrShardClosed is the ErrRebuilding of a shard that has lost commits, until an operator's command begins the next incarnation.
var ErrShardClosed = fmt.Errorf("%w, and repeat vodstore catalog restore or recover if it was interrupted", ErrRebuilding)

// ErrTooFewNodes means that an empty catalog does not answer yet. A new one opens once it has the storage nodes for a video.
var ErrTooFewNodes = fmt.Errorf("%w: the catalog is empty", kv.ErrUnavailable)
