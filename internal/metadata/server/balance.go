package server

import (
	"context"
	"runtime/debug"
	"slices"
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
	names := []string{m.config.Name}
	var candidates []*replica
	var leaders []int // indexes of names
	for _, replica := range m.replicas {
		if status := replica.getStatus(); status.IsNonVoter || m.isLeaving(replica.shardIndex) {
			continue
		}
		name := replica.findLeader()
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
		candidates, leaders = append(candidates, replica), append(leaders, slices.Index(names, name))
	}
	if len(candidates) == 0 {
		return
	}
	index, isFound := selectShardToLead(leaders, 0)
	if server := candidates[index].server.Load(); isFound && server != nil {
		ctx, cancel := context.WithTimeout(ctx, m.config.ElectionTimeout)
		defer cancel()
		err := server.TransferLeadership(ctx, server.GetState().ReplicaID)
		candidates[index].logger.Info("take over leadership", "error", err)
	}
}

// findLeader returns the name of the member that leads the shard, or "".
func (r *replica) findLeader() string {
	if server := r.server.Load(); server != nil {
		for _, replica := range server.GetConfiguration().Replicas {
			if replica.ID == server.GetState().LeaderID {
				return replica.Name
			}
		}
	}
	return ""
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
