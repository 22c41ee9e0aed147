// Package membership changes the metadata members and their shards while the catalog serves. An operator's
// change only stores a Plan. Each shard's leader then takes the steps towards it, one Raft entry at a time.
package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Plan is the value of schema.MemberPlanKey.
type Plan struct {
	Members []credentials.Member
	// ReplicaCount is the number of members for each shard, or 0 for all.
	ReplicaCount int
	Shards       [][]string // the names of each shard's voters
	// RemovedNames let a removal be repeated.
	RemovedNames []string
	// LastRemoved are the members of the last removal, whose deletion of their replicas is the last step.
	LastRemoved []credentials.Member `cbor:",omitempty"`
	// IsUnrecorded defers the steps until the storage nodes have stored the plan's revision.
	IsUnrecorded bool `cbor:",omitempty"`
}

// ReadPlan returns nil if the members have not been changed.
func ReadPlan(ctx context.Context, store *kv.Store) (plan *Plan, revision int64, err error) {
	plan = &Plan{}
	if revision, err = store.Shards[0].ReadValue(ctx, schema.MemberPlanKey, plan); err != nil || revision == 0 {
		return nil, 0, err
	} else if len(plan.Shards) != store.ShardCount() {
		return nil, 0, fmt.Errorf("%s has %d shards, expected %d", schema.MemberPlanKey, len(plan.Shards), store.ShardCount())
	}
	return plan, revision, nil
}

// ReadPlanOrLayout is ReadPlan, but returns the present layout in place of nil.
func ReadPlanOrLayout(ctx context.Context, store *kv.Store, survey *kv.Survey) (*Plan, int64, error) {
	plan, revision, err := ReadPlan(ctx, store)
	if err != nil || plan != nil {
		return plan, revision, err
	}
	layout := survey.GetLayout()
	plan = &Plan{Members: layout.Members}
	for _, shard := range layout.Shards {
		if plan.Shards = append(plan.Shards, shard.VoterNames); len(shard.VoterNames) < len(plan.Members) {
			plan.ReplicaCount = max(plan.ReplicaCount, len(shard.VoterNames))
		}
	}
	return plan, 0, nil
}

// IsReached reports whether configuration has exactly the planned voters of the shard.
func (p *Plan) IsReached(shardIndex int, configuration *control.ShardConfiguration) bool {
	names := p.Shards[shardIndex]
	return len(configuration.Replicas) == len(names) && !slices.ContainsFunc(names, func(name string) bool { return !configuration.HasVoter(name) })
}

// assignShards gives each shard its number of members, and each member the same number of shards within 1. It keeps what it can.
func (p *Plan) assignShards() {
	counts := map[string]int{}
	var names []string
	for _, member := range p.Members {
		names = append(names, member.Name)
	}
	for index := range p.Shards {
		p.Shards[index] = slices.DeleteFunc(p.Shards[index], func(name string) bool { return !slices.Contains(names, name) })
		for _, name := range p.Shards[index] {
			counts[name]++
		}
	}
	compareCounts := func(a, b string) int { return counts[a] - counts[b] }
	replicaCount := cmp.Or(p.ReplicaCount, len(names))
	for index, holders := range p.Shards {
		slices.SortStableFunc(holders, compareCounts)
		for ; len(holders) > replicaCount; holders = holders[:len(holders)-1] {
			counts[holders[len(holders)-1]]--
		}
		for len(holders) < replicaCount {
			idlest := slices.MinFunc(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(holders, name) }), compareCounts)
			holders = append(holders, idlest)
			counts[idlest]++
		}
		p.Shards[index] = holders
	}
	for {
		busiest, idlest := slices.MaxFunc(names, compareCounts), slices.MinFunc(names, compareCounts)
		if compareCounts(busiest, idlest) < 2 {
			break
		}
		holders := p.Shards[slices.IndexFunc(p.Shards, func(holders []string) bool {
			return slices.Contains(holders, busiest) && !slices.Contains(holders, idlest)
		})]
		holders[slices.Index(holders, busiest)] = idlest
		counts[busiest]--
		counts[idlest]++
	}
	for _, holders := range p.Shards {
		slices.Sort(holders)
	}
}
