package metadata

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/control"
)

// balanceInterval separates two transfers of leadership. Each delays one shard's calls briefly.
const balanceInterval = 2 * time.Second

// balanceLeaders hands one shard to another member if this one leads more than its share. Leaders
// answer most lookups, and only the shards that a member leads wait for an election when it fails.
func (m *member) balanceLeaders(ctx context.Context) {
	identity := m.node.Credentials.Identity
	led := listLedShards(m.getStatus())
	if share := (identity.ShardCount-1)/len(identity.Members) + 1; len(led) <= share {
		return
	}
	target, isFound := selectTransferTarget(GetStatuses(ctx, m.node.Client, identity), len(led))
	replica := m.replicas[led[0]]
	if server := replica.server.Load(); isFound && server != nil {
		ctx, cancel := context.WithTimeout(ctx, m.config.ElectionTimeout)
		defer cancel()
		err := server.MoveLeader(ctx, uint64(server.MemberID()), uint64(replica.files.members[target].ID))
		replica.logger.Info("transfer leadership", "to", identity.Members[target].Name, "error", err)
	}
}

// selectTransferTarget returns the member that leads the fewest shards, if that is at least 2 fewer
// than ledCount. It must serve every shard: loading one takes all its processors.
func selectTransferTarget(statuses []Status, ledCount int) (target int, isFound bool) {
	limit := ledCount - 1
	for index, status := range statuses {
		if count := len(listLedShards(&status.MemberStatus)); status.Err == nil && status.IsServing() && count < limit {
			target, isFound, limit = index, true, count
		}
	}
	return target, isFound
}

func listLedShards(status *control.MemberStatus) (indexes []int) {
	for index, shard := range status.Shards {
		if shard.IsLeader {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
