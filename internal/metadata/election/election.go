// Package election chooses the leading controller, and fences its writes.
package election

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// A standby takes over after takeoverPollCount consecutive reads without a heartbeat. Counting
	// answered reads excludes the time in which the store, or the standby itself, was stopped.
	standbyPollInterval = 250 * time.Millisecond
	takeoverPollCount   = 16
	// From probePollCount such reads, it also takes over from a leader whose process has stopped.
	probePollCount    = 4
	shardFenceTimeout = time.Second
)

// ErrDeposed means that a newer controller was elected.
var ErrDeposed = errors.New("a newer controller was elected")

type leaderValue struct {
	Node  cluster.Node
	Token string // identifies one call of Campaign
}

// Term is one term of a controller. Each of its updates compares the fence in the shard that
// it changes, so none takes effect after a successor has changed that shard.
type Term struct {
	store     *kv.Store
	Fence     cluster.Fence
	value     leaderValue
	installed []atomic.Bool // by shard: the fence was written
	// heartbeatFailureCount is the number of consecutive heartbeats that have failed.
	heartbeatFailureCount atomic.Int32
}

// Campaign returns once node leads. It returns an error only when ctx ends. A wrong result of isStopped costs only an election.
func Campaign(ctx context.Context, store *kv.Store, node cluster.Node, isStopped func(context.Context, cluster.Node) bool) (*Term, error) {
	term := &Term{store: store, value: leaderValue{node, rand.Text()}, installed: make([]atomic.Bool, len(store.Shards))}
	var lastRevision int64
	for unchangedCount := 0; ; {
		var leader leaderValue
		revision, err := store.Shards[0].ReadValue(ctx, schema.LeaderKey, &leader)
		if unchangedCount++; err != nil || revision != lastRevision {
			unchangedCount, lastRevision = 0, revision
		}
		isEarlierRun := leader.Node.Name == node.Name && leader.Node.Address == node.Address
		if err == nil && (revision == 0 || isEarlierRun || unchangedCount >= takeoverPollCount || unchangedCount >= probePollCount && isStopped(ctx, leader.Node)) {
			if term.takeOver(ctx, revision) == nil {
				return term, nil
			}
		}
		if !wait.Sleep(ctx, standbyPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// takeOver replaces the leader's value of leaderRevision and raises the epoch in shard 0. It fails
// while a restore is incomplete.
func (t *Term) takeOver(ctx context.Context, leaderRevision int64) error {
	shard := t.store.Shards[0]
	return shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		// The fence is read first. A later read could return that of a delayed attempt of this call, and raise t.Fence above it.
		var fence cluster.Fence
		fenceRevision, err := shard.ReadValue(ctx, schema.FenceKey, &fence)
		if err != nil {
			return nil, err
		}
		var leader leaderValue
		revision, err := shard.ReadValue(ctx, schema.LeaderKey, &leader)
		if err != nil || leader.Token == t.value.Token {
			return nil, err
		}
		if revision != leaderRevision {
			return nil, ErrDeposed
		}
		t.Fence = t.findNewestFence(ctx, fence)
		t.Fence.Epoch++
		return &kv.Change{
			Conditions: []clientv3.Cmp{kv.HasRevision(schema.LeaderKey, revision), kv.HasRevision(schema.FenceKey, fenceRevision), kv.HasRevision(schema.RestoreKey, 0)},
			Operations: []clientv3.Op{clientv3.OpPut(schema.LeaderKey, schema.EncodeValue(t.value)), clientv3.OpPut(schema.FenceKey, schema.EncodeValue(t.Fence))},
		}, nil
	})
}

// findNewestFence includes the shards after 0 that answer, since one may have been restored alone.
func (t *Term) findNewestFence(ctx context.Context, newest cluster.Fence) cluster.Fence {
	ctx, cancel := context.WithTimeout(ctx, shardFenceTimeout)
	defer cancel()
	fences := make([]cluster.Fence, len(t.store.Shards))
	var group sync.WaitGroup
	for _, shard := range t.store.Shards[1:] {
		// A shard that does not answer now and has a newer fence causes another election later.
		group.Go(func() { _, _ = shard.ReadValue(ctx, schema.FenceKey, &fences[shard.Index]) })
	}
	group.Wait()
	for _, fence := range fences {
		if newest.Precedes(fence) {
			newest = fence
		}
	}
	return newest
}

// Maintain writes the fence to every shard and sends heartbeats, until ctx ends or it returns
// ErrDeposed. An unavailable store does not end the term: no successor can act unnoticed by the
// fence, and gateways keep receiving plans.
func (t *Term) Maintain(ctx context.Context) error {
	return t.store.ForEachShard(ctx, func(ctx context.Context, shard *kv.Shard) error {
		for {
			var err error
			if shard.Index == 0 {
				err = t.UpdateFenced(ctx, shard, func(context.Context) (*kv.Change, error) {
					return &kv.Change{Operations: []clientv3.Op{clientv3.OpPut(schema.LeaderKey, schema.EncodeValue(t.value))}}, nil
				})
				if err == nil {
					t.heartbeatFailureCount.Store(0)
				} else {
					t.heartbeatFailureCount.Add(1)
				}
			} else {
				err = t.installFence(ctx, shard)
			}
			if errors.Is(err, ErrDeposed) {
				return err
			}
			if !wait.Sleep(ctx, heartbeatInterval) {
				return ctx.Err()
			}
		}
	})
}

// IsDisconnected reports whether the last two heartbeats of Maintain have failed.
func (t *Term) IsDisconnected() bool { return t.heartbeatFailureCount.Load() >= 2 }

// GetLeaderAddress returns the address of the node that was passed to Campaign.
func (t *Term) GetLeaderAddress() string { return t.value.Node.Address }

// Resign lets a standby take over at once. Call it after Maintain has returned.
func (t *Term) Resign(ctx context.Context) error {
	return t.UpdateFenced(ctx, t.store.Shards[0], func(context.Context) (*kv.Change, error) {
		return &kv.Change{Operations: []clientv3.Op{clientv3.OpDelete(schema.LeaderKey)}}, nil
	})
}

// installFence makes the shard's fence equal to the term's, or returns ErrDeposed.
func (t *Term) installFence(ctx context.Context, shard *kv.Shard) error {
	err := shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		var stored cluster.Fence
		revision, err := shard.ReadValue(ctx, schema.FenceKey, &stored)
		if err != nil || stored == t.Fence {
			return nil, err
		}
		// Only an election changes the fence of shard 0.
		if t.Fence.Precedes(stored) || shard.Index == 0 {
			return nil, fmt.Errorf("%w: shard %d has fence %+v, expected %+v", ErrDeposed, shard.Index, stored, t.Fence)
		}
		return &kv.Change{Conditions: []clientv3.Cmp{kv.HasRevision(schema.FenceKey, revision)}, Operations: []clientv3.Op{clientv3.OpPut(schema.FenceKey, schema.EncodeValue(t.Fence))}}, nil
	})
	t.installed[shard.Index].Store(err == nil)
	return err
}

// UpdateFenced is kv.Shard.Update with the condition that the term is current.
func (t *Term) UpdateFenced(ctx context.Context, shard *kv.Shard, prepare func(context.Context) (*kv.Change, error)) error {
	isRetry := false
	return shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		if isRetry || !t.installed[shard.Index].Load() {
			if err := t.installFence(ctx, shard); err != nil {
				return nil, err
			}
		}
		isRetry = true
		next, err := prepare(ctx)
		if next != nil {
			next.Conditions = append(next.Conditions, clientv3.Compare(clientv3.Value(schema.FenceKey), "=", schema.EncodeValue(t.Fence)))
		}
		return next, err
	})
}

// ApplyFenced applies operations without any other condition than that of UpdateFenced.
func (t *Term) ApplyFenced(ctx context.Context, shardIndex int, operations ...clientv3.Op) error {
	return t.UpdateFenced(ctx, t.store.Shards[shardIndex], func(context.Context) (*kv.Change, error) { return &kv.Change{Operations: operations}, nil })
}
