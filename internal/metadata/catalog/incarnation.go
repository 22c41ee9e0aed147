package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// controlState is what shard 0 stores about the whole catalog, at one revision.
type controlState struct {
	keySnapshot
	fence   cluster.Fence
	rebuild RebuildState
	counter nodeCounter
	// isClosed means that shard 0 has lost commits, and that the next incarnation has not begun.
	isClosed bool
}

// readControlState includes otherKeys in the snapshot.
func (c *Catalog) readControlState(ctx context.Context, otherKeys ...string) (state controlState, err error) {
	keys := append(otherKeys, fenceKey, rebuildKey, reconcileKey, restoreKey, historyKey, shardCountKey, nodeCounterKey, nodeIDBaseKey)
	if state.keySnapshot, err = c.shards[0].readKeys(ctx, keys...); err != nil {
		return state, err
	}
	state.isClosed = isShardClosed(state.keySnapshot)
	state.counter, err = decodeNodeCounter(state.keySnapshot)
	err = cmp.Or(err, state.decodeValue(fenceKey, &state.fence), state.decodeValue(rebuildKey, &state.rebuild))
	return state, err
}

func (s *controlState) isIncomplete() bool { return s.isClosed || s.rebuild.IsIncomplete }

func isShardClosed(stored keySnapshot) bool {
	return string(stored[reconcileKey].GetValue()) == encodeValue(uint64(0))
}

// BeginIncarnation must follow any event that may have lost commits, such as a forced recovery. It
// deposes the controller, drops all intents without retiring their copies, refuses clients until a
// controller has applied the nodes' markers, and suspends deletion until it has audited their inventories.
func (c *Catalog) BeginIncarnation(ctx context.Context) error { return c.BeginIncarnationAfter(ctx, 0) }

// BeginIncarnationAfter is BeginIncarnation for an incarnation above knownIncarnation.
func (c *Catalog) BeginIncarnationAfter(ctx context.Context, knownIncarnation uint64) error {
	if err := c.checkRestoreComplete(ctx); err != nil {
		return err
	}
	return c.beginIncarnation(ctx, incarnationRequest{knownIncarnation: knownIncarnation})
}

// incarnationRequest has the counters that a backup or a storage node knows from the lost history.
type incarnationRequest struct {
	knownIncarnation uint64
	knownNodeID      video.NodeID
	backupCreatedAt  int64 // see RebuildState
	// isAutomatic leaves a recovery in progress unchanged. Only an operator restarts one.
	isAutomatic bool
}

// beginIncarnation changes the rebuild's state, the fence and the reserved IDs in one transaction of
// shard 0. If it is interrupted after that, ResumeIncarnation does the rest.
func (c *Catalog) beginIncarnation(ctx context.Context, request incarnationRequest) error {
	incarnation, _, err := c.readCounters(ctx)
	if err != nil {
		return err
	}
	var state RebuildState
	err = c.shards[0].update(ctx, func(ctx context.Context) (*change, error) {
		stored, err := c.readControlState(ctx)
		if err != nil || state.Incarnation != 0 && stored.rebuild.Incarnation == state.Incarnation && stored.rebuild.LastNodeID >= state.LastNodeID {
			return nil, err
		} else if request.isAutomatic && stored.isIncomplete() {
			state = RebuildState{}
			return nil, nil
		}
		state = RebuildState{
			IsIncomplete: true, LastNodeID: max(stored.counter.getLastID(), request.knownNodeID) + nodeIDMargin, BackupCreatedAt: request.backupCreatedAt,
			// The clock also puts it after incarnations of which the catalog has lost every trace.
			Incarnation: max(max(incarnation, request.knownIncarnation, stored.fence.Incarnation)+1, uint64(time.Now().Unix())),
		}
		if state.FirstIncarnation = state.Incarnation; stored.rebuild.IsIncomplete {
			state.FirstIncarnation = cmp.Or(stored.rebuild.FirstIncarnation, state.Incarnation)
		}
		operations := c.shards[0].listIncarnationOperations(stored.keySnapshot, stored.fence, &state)
		return &change{
			conditions: stored.areUnchanged(fenceKey, reconcileKey, nodeCounterKey, nodeIDBaseKey, rebuildKey),
			operations: append(operations, clientv3.OpPut(rebuildKey, encodeValue(state)), stored.counter.reserveIDs(state.LastNodeID),
				clientv3.OpDelete(rosterLimitKey), clientv3.OpDelete(nodeIDPrefix, clientv3.WithPrefix()), clientv3.OpPut(registryKey, rand.Text())),
		}, nil
	})
	if err != nil || !state.IsIncomplete {
		return err
	}
	return c.propagateIncarnation(ctx, &state, true)
}

// ConfirmIncarnation returns an error unless this catalog has reached a controller's incarnation. A backup
// that was restored elsewhere has the addresses of all nodes, and a later incarnation than their own catalog.
func (c *Catalog) ConfirmIncarnation(ctx context.Context, incarnation uint64) error {
	fence, err := c.GetFence(ctx)
	if err == nil && fence.Incarnation < incarnation {
		return fmt.Errorf("the controller uses another catalog: it has incarnation %d, expected at most %d", incarnation, fence.Incarnation)
	}
	return err
}

// ResumeIncarnation must succeed before the rebuild of state lists any marker.
func (c *Catalog) ResumeIncarnation(ctx context.Context, state *RebuildState) error {
	return c.propagateIncarnation(ctx, state, false)
}

// propagateIncarnation takes the remaining steps of beginIncarnation. Only the command that has written
// state may include closed shards: one that was closed later may have lost what the rebuild had applied.
func (c *Catalog) propagateIncarnation(ctx context.Context, state *RebuildState, includesClosedShards bool) error {
	err := c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		return shard.update(ctx, func(ctx context.Context) (*change, error) {
			var fence cluster.Fence
			var suspendedIn uint64
			stored, err := shard.readKeys(ctx, fenceKey, reconcileKey)
			if err := cmp.Or(err, stored.decodeValue(fenceKey, &fence), stored.decodeValue(reconcileKey, &suspendedIn)); err != nil {
				return nil, err
			} else if isShardClosed(stored) && !includesClosedShards {
				return nil, shard.newInterruptedCommandError()
			} else if suspendedIn >= state.Incarnation {
				return nil, nil
			}
			if current, err := c.GetRebuildState(ctx); err != nil || !current.IsIncomplete {
				return nil, err
			}
			return &change{conditions: stored.areUnchanged(fenceKey, reconcileKey), operations: shard.listIncarnationOperations(stored, fence, state)}, nil
		})
	})
	if err != nil {
		return err
	}
	if err := c.quarantineRegistrations(ctx); err != nil {
		return err
	}
	return c.restartDrains(ctx, func(video.NodeID) bool { return true })
}

func (s *shard) newInterruptedCommandError() error {
	return fmt.Errorf("%w (shard %d)", ErrShardClosed, s.index)
}

// listIncarnationOperations makes a shard, whose reconcileKey is in stored, enter the incarnation of state.
func (s *shard) listIncarnationOperations(stored keySnapshot, fence cluster.Fence, state *RebuildState) []clientv3.Op {
	// A controller may already have installed its fence of this incarnation.
	if next := (cluster.Fence{Incarnation: state.Incarnation}); fence.Precedes(next) {
		fence = next
	}
	operations := []clientv3.Op{
		clientv3.OpPut(fenceKey, encodeValue(fence)),
		clientv3.OpPut(reconcileKey, encodeValue(state.Incarnation)),
		s.markOpened(),
		beginHistory(),
		clientv3.OpDelete(hidingPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(uploadPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(copyIntentPrefix, clientv3.WithPrefix()),
	}
	// Uploads may have followed the takedowns of a rebuild that was completed.
	var suspendedIn uint64
	if err := stored.decodeValue(reconcileKey, &suspendedIn); err != nil || !isShardClosed(stored) && suspendedIn < state.FirstIncarnation {
		operations = append(operations, clientv3.OpDelete(takedownPrefix, clientv3.WithPrefix()))
	}
	return operations
}

// restartDrains turns the selected drained nodes into draining ones, because recovered records may refer to them.
func (c *Catalog) restartDrains(ctx context.Context, isSelected func(video.NodeID) bool) error {
	nodes, err := c.ListNodes(ctx)
	for _, node := range nodes {
		if node.Mode != cluster.ModeDrained || !isSelected(node.ID) {
			continue
		}
		_, err := c.UpdateNode(ctx, node.Name, func(stored *cluster.Node) error {
			if stored.Mode == cluster.ModeDrained {
				stored.Mode = cluster.ModeDraining
			}
			return nil
		})
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return err
}
