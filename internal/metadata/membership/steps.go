package membership

import (
	"fmt"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Action is the kind of a Step.
type Action int

const (
	ActionNone Action = iota // The shard has its planned voters, and all of them know it.
	ActionWait
	ActionAdd // as a learner
	ActionPromote
	ActionRemove
)

// Step is the next change of one shard.
type Step struct {
	Action  Action
	Replica control.Replica // without an ID for ActionAdd
	Detail  string          // for the operator
}

// FindStep adds before it removes. It changes the voters only while all that stay serve with configuration, so that
// no step lowers the number of tolerated failures below the plan's, and every voter knows each possible leader.
func (p *Plan) FindStep(shardIndex int, configuration *control.ShardConfiguration, survey *kv.Survey) Step {
	if p.IsUnrecorded {
		return Step{Action: ActionWait, Detail: "waiting for a majority of the storage nodes to record the plan"}
	}
	names := p.Shards[shardIndex]
	isCurrent := func(replica control.Replica) bool {
		return AreCurrent([]control.Replica{replica}, shardIndex, configuration, survey)
	}
	newStep := func(action Action, format string, replica control.Replica) Step {
		return Step{action, replica, fmt.Sprintf(format, replica.Name)}
	}
	var leaving, learners []control.Replica
	for _, replica := range configuration.Replicas {
		if isPlanned := slices.Contains(names, replica.Name); !isPlanned && replica.IsLearner {
			return newStep(ActionRemove, "removing %s", replica)
		} else if !isPlanned {
			leaving = append(leaving, replica)
		} else if replica.IsLearner {
			learners = append(learners, replica)
		}
	}
	for _, voter := range configuration.ListVoters() {
		if slices.Contains(names, voter.Name) && !isCurrent(voter) {
			return newStep(ActionWait, "waiting for %s to serve", voter)
		}
	}
	if len(learners) > 0 && isCurrent(learners[0]) {
		return newStep(ActionPromote, "promoting %s", learners[0])
	} else if len(learners) > 0 {
		return newStep(ActionWait, "waiting for %s to copy the shard", learners[0])
	}
	for _, name := range names {
		if configuration.FindReplica(name) == nil {
			return newStep(ActionAdd, "adding %s", control.Replica{Member: p.Members[credentials.FindMember(p.Members, name)]})
		}
	}
	if len(leaving) > 0 { // One that is down goes first.
		return newStep(ActionRemove, "removing %s", leaving[max(0, slices.IndexFunc(leaving, func(replica control.Replica) bool { return !isCurrent(replica) }))])
	}
	return Step{}
}

// AreCurrent reports whether all replicas serve, and have applied configuration.
func AreCurrent(replicas []control.Replica, shardIndex int, configuration *control.ShardConfiguration, survey *kv.Survey) bool {
	return !slices.ContainsFunc(replicas, func(replica control.Replica) bool {
		status := survey.GetStatus(replica.Name)
		if status.Err != nil {
			return true
		}
		shard := status.Shards[shardIndex]
		return !shard.HasLeader || shard.IsUnconfirmed || shard.Configuration == nil || shard.Configuration.CountSteps() != configuration.CountSteps()
	})
}

// Describe returns the plan and its progress. A planned voter that is down leaves no step pending.
func Describe(plan *Plan, survey *kv.Survey) *api.CatalogMembers {
	description := &api.CatalogMembers{ReplicasPerShard: plan.ReplicaCount, PendingSteps: []string{}}
	for _, member := range credentials.MergeMembers(plan.Members, survey.ListMembers()) {
		described := api.CatalogMember{Name: member.Name, Address: survey.ResolveMember(member).Address, Shards: []int{}, PlannedShards: []int{}}
		for shardIndex, names := range plan.Shards {
			if slices.ContainsFunc(survey.ListVoters(shardIndex), func(voter kv.MemberStatus) bool { return voter.Name == member.Name }) {
				described.Shards = append(described.Shards, shardIndex)
			}
			if slices.Contains(names, member.Name) {
				described.PlannedShards = append(described.PlannedShards, shardIndex)
			}
		}
		description.Members = append(description.Members, described)
	}
	for shardIndex := range plan.Shards {
		if configuration := survey.FindConfiguration(shardIndex); configuration != nil && !plan.IsReached(shardIndex, configuration) {
			description.PendingSteps = append(description.PendingSteps, fmt.Sprintf("shard %d: %s", shardIndex, plan.FindStep(shardIndex, configuration, survey).Detail))
		} else if servingCount, voterCount := survey.CountServingVoters(shardIndex); servingCount <= voterCount/2 {
			description.PendingSteps = append(description.PendingSteps, fmt.Sprintf("shard %d: waiting for a majority to serve", shardIndex))
		} else if name := findRemovedReplica(shardIndex, configuration, survey); name != "" {
			description.PendingSteps = append(description.PendingSteps, fmt.Sprintf("shard %d: waiting for %s to delete its replica, which it does once all voters serve", shardIndex, name))
		}
	}
	return description
}

// findRemovedReplica returns a reachable member that still has the files of a removed replica, or "". configuration may be nil.
func findRemovedReplica(shardIndex int, configuration *control.ShardConfiguration, survey *kv.Survey) string {
	for _, status := range survey.Statuses {
		if status.Err == nil && configuration != nil && configuration.FindReplica(status.Name) == nil && slices.Contains(configuration.RemovedIDs, status.Shards[shardIndex].ReplicaID) {
			return status.Name
		}
	}
	return ""
}
