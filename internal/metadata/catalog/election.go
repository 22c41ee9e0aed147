package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// leaderKey, in shard 0, holds a leaderValue that the leader rewrites every heartbeatInterval.
	leaderKey         = "controller/leader"
	heartbeatInterval = 500 * time.Millisecond
	// A standby takes over after takeoverPollCount consecutive reads without a heartbeat. Counting
	// answered reads excludes the time in which the store, or the standby itself, was stopped.
	standbyPollInterval = 250 * time.Millisecond
	takeoverPollCount   = 16
	shardFenceTimeout   = time.Second
)

// ErrDeposed means that a newer controller was elected.
var ErrDeposed = errors.New("a newer controller was elected")

type leaderValue struct {
	Node  cluster.Node
	Token string // identifies one call of Campaign
}

// Leadership is one term of a controller. Each of its updates compares the fence in the shard that
// it changes, so none takes effect after a successor has changed that shard.
type Leadership struct {
	*Catalog
	Fence     cluster.Fence
	value     leaderValue
	installed []atomic.Bool // by shard: the fence was written
	// heartbeatFailureCount is the number of consecutive heartbeats that have failed.
	heartbeatFailureCount atomic.Int32
}

// Campaign returns once node leads. It returns an error only when ctx ends.
func (c *Catalog) Campaign(ctx context.Context, node cluster.Node) (*Leadership, error) {
	leadership := &Leadership{Catalog: c, value: leaderValue{node, rand.Text()}, installed: make([]atomic.Bool, len(c.shards))}
	var lastRevision int64
	for unchangedCount := 0; ; {
		var leader leaderValue
		revision, err := c.shards[0].readValue(ctx, leaderKey, &leader)
		if unchangedCount++; err != nil || revision != lastRevision {
			unchangedCount, lastRevision = 0, revision
		}
		isEarlierRun := leader.Node.Name == node.Name && leader.Node.Address == node.Address
		if err == nil && (revision == 0 || isEarlierRun || unchangedCount >= takeoverPollCount) {
			if leadership.takeOver(ctx, revision) == nil {
				return leadership, nil
			}
		}
		if !wait.Sleep(ctx, standbyPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// takeOver replaces the leader's value of leaderRevision and raises the epoch in shard 0. It fails
// while a restore is incomplete.
func (l *Leadership) takeOver(ctx context.Context, leaderRevision int64) error {
	shard := l.shards[0]
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		// The fence is read first. A later read could return that of a delayed attempt of this call, and raise l.Fence above it.
		var fence cluster.Fence
		fenceRevision, err := shard.readValue(ctx, fenceKey, &fence)
		if err != nil {
			return nil, err
		}
		var leader leaderValue
		revision, err := shard.readValue(ctx, leaderKey, &leader)
		if err != nil || leader.Token == l.value.Token {
			return nil, err
		}
		if revision != leaderRevision {
			return nil, ErrDeposed
		}
		l.Fence = l.findNewestFence(ctx, fence)
		l.Fence.Epoch++
		return &change{conditions: []clientv3.Cmp{hasRevision(leaderKey, revision), hasRevision(fenceKey, fenceRevision), hasRevision(restoreKey, 0)}, operations: []clientv3.Op{clientv3.OpPut(leaderKey, encodeValue(l.value)), clientv3.OpPut(fenceKey, encodeValue(l.Fence))}},

			nil
	})
}

// findNewestFence includes the shards after 0 that answer, since one may have been restored alone.
func (c *Catalog) findNewestFence(ctx context.Context, newest cluster.Fence) cluster.Fence {
	ctx, cancel := context.WithTimeout(ctx, shardFenceTimeout)
	defer cancel()
	fences := make([]cluster.Fence, len(c.shards))
	var group sync.WaitGroup
	for _, shard := range c.shards[1:] {
		// A shard that does not answer now and has a newer fence causes another election later.
		group.Go(func() { _, _ = shard.readValue(ctx, fenceKey, &fences[shard.index]) })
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
func (l *Leadership) Maintain(ctx context.Context) error {
	return l.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		for {
			var err error
			if shard.index == 0 {
				err = l.updateFenced(ctx, shard, func(context.Context) (*change, error) {
					return &change{operations: []clientv3.Op{clientv3.OpPut(leaderKey, encodeValue(l.value))}}, nil
				})
				if err == nil {
					l.heartbeatFailureCount.Store(0)
				} else {
					l.heartbeatFailureCount.Add(1)
				}
			} else {
				err = l.installFence(ctx, shard)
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
func (l *Leadership) IsDisconnected() bool { return l.heartbeatFailureCount.Load() >= 2 }

// GetLeaderAddress returns the address of the node that was passed to Campaign.
func (l *Leadership) GetLeaderAddress() string { return l.value.Node.Address }

// Resign lets a standby take over at once. Call it after Maintain has returned.
func (l *Leadership) Resign(ctx context.Context) error {
	return l.updateFenced(ctx, l.shards[0], func(context.Context) (*change, error) {
		return &change{operations: []clientv3.Op{clientv3.OpDelete(leaderKey)}}, nil
	})
}

// installFence makes the shard's fence equal to the term's, or returns ErrDeposed.
func (l *Leadership) installFence(ctx context.Context, shard *shard) error {
	err := shard.update(ctx, func(ctx context.Context) (*change, error) {
		var stored cluster.Fence
		revision, err := shard.readValue(ctx, fenceKey, &stored)
		if err != nil || stored == l.Fence {
			return nil, err
		}
		// Only an election changes the fence of shard 0.
		if l.Fence.Precedes(stored) || shard.index == 0 {
			return nil, fmt.Errorf("%w: shard %d has fence %+v, expected %+v", ErrDeposed, shard.index, stored, l.Fence)
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(fenceKey, revision)}, operations: []clientv3.Op{clientv3.OpPut(fenceKey, encodeValue(l.Fence))}}, nil
	})
	l.installed[shard.index].Store(err == nil)
	return err
}

// updateFenced is shard.update with the condition that the term is current.
func (l *Leadership) updateFenced(ctx context.Context, shard *shard, prepare func(context.Context) (*change, error)) error {
	isRetry := false
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		if isRetry || !l.installed[shard.index].Load() {
			if err := l.installFence(ctx, shard); err != nil {
				return nil, err
			}
		}
		isRetry = true
		next, err := prepare(ctx)
		if next != nil {
			next.conditions = append(next.conditions, clientv3.Compare(clientv3.Value(fenceKey), "=", encodeValue(l.Fence)))
		}
		return next, err
	})
}
