package server

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// balanceInterval separates two transfers of leadership. Each delays one shard's calls briefly.
const balanceInterval = 2 * time.Second

// balanceLeaders makes this member lead its share of the shards, until ctx ends. Leaders take part
// in every call, and only the shards that a member leads wait for an election when it fails.
func (m *member) balanceLeaders(ctx context.Context) {
	for !m.getStatus().IsServing() {
		if !wait.Sleep(ctx, balanceInterval) {
			return
		}
	}
	// Loading leaves garbage, and a count of live bytes that would delay the next collection.
	debug.FreeOSMemory()
	wait.Repeat(ctx, balanceInterval, func() { m.takeOverShard(ctx) })
}

func (m *member) takeOverShard(ctx context.Context) {
	leaders := make([]int, len(m.replicas))
	for index, replica := range m.replicas {
		leaders[index] = replica.findLeader()
	}
	shardIndex, isFound := selectShardToLead(leaders, m.index)
	if !isFound {
		return
	}
	replica := m.replicas[shardIndex]
	if server := replica.server.Load(); server != nil {
		ctx, cancel := context.WithTimeout(ctx, m.config.ElectionTimeout)
		defer cancel()
		err := server.RequestLeadership(ctx)
		replica.logger.Info("take over leadership", "error", err)
	}
}

// findLeader returns the index of the member that leads the shard, or -1.
func (r *replica) findLeader() int {
	if server := r.server.Load(); server != nil {
		return server.GetState().LeaderIndex
	}
	return -1
}

// selectShardToLead takes the leader of each shard, and returns a shard of the member that leads
// the most, if that is at least 2 more than self leads and every shard has a leader.
func selectShardToLead(leaders []int, self int) (shardIndex int, isFound bool) {
	counts := map[int]int{}
	for index, leader := range leaders {
		if counts[leader]++; counts[leader] > counts[leaders[shardIndex]] {
			shardIndex = index
		}
	}
	return shardIndex, counts[-1] == 0 && counts[leaders[shardIndex]] >= counts[self]+2
}
