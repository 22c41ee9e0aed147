package membership

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func countShards(plan *Plan) map[string]int {
	counts := map[string]int{}
	for _, member := range plan.Members {
		counts[member.Name] = 0
	}
	for _, name := range slices.Concat(plan.Shards...) {
		counts[name]++
	}
	return counts
}

func TestAssignmentIsEvenAndStable(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		plan := &Plan{Shards: make([][]string, 1+random.IntN(48))}
		for range 5 {
			plan.Members = nil
			for _, number := range random.Perm(20)[:3+random.IntN(17)] {
				plan.Members = append(plan.Members, credentials.Member{Name: fmt.Sprint(number)})
			}
			plan.ReplicaCount = min([]int{0, 3, 5}[random.IntN(3)], len(plan.Members))
			plan.assignShards()
			for _, names := range plan.Shards {
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), cmp.Or(plan.ReplicaCount, len(plan.Members)), "seed %d", seed)
			}
			counts := slices.Collect(maps.Values(countShards(plan)))
			require.Len(t, counts, len(plan.Members), "seed %d", seed)
			require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, "seed %d", seed)
			before := fmt.Sprint(plan.Shards)
			plan.assignShards()
			require.Equal(t, before, fmt.Sprint(plan.Shards), "seed %d", seed)
		}
	}
}

func TestOnlyTheNewMembersShareMoves(t *testing.T) {
	plan := &Plan{Shards: make([][]string, 48), ReplicaCount: 5}
	for number := range 20 {
		name, before := fmt.Sprint(number), make([][]string, len(plan.Shards))
		for index, names := range plan.Shards {
			before[index] = slices.Clone(names)
		}
		if plan.Members = append(plan.Members, credentials.Member{Name: name}); number < 4 {
			continue
		}
		plan.assignShards()
		for index, names := range plan.Shards {
			for _, holder := range names {
				require.True(t, number == 4 || holder == name || slices.Contains(before[index], holder), "shard %d moves to %s when %s is added", index, holder, name)
			}
		}
	}
}

func TestChangeIsPendingUntilARemovedMemberHasDeletedItsReplica(t *testing.T) {
	plan, configuration := &Plan{Shards: [][]string{{"a", "b", "c"}}}, &control.ShardConfiguration{RemovedIDs: []uint64{4}}
	survey := kv.NewSurvey(credentials.Identity{ShardCount: 1})
	for index, name := range []string{"a", "b", "c", "removed"} {
		shard := control.ShardStatus{ReplicaID: uint64(1 + index), HasLeader: index < 3, Configuration: configuration}
		survey.Statuses = append(survey.Statuses, kv.MemberStatus{MemberStatus: control.MemberStatus{Name: name, Shards: []control.ShardStatus{shard}}})
		if index < 3 {
			configuration.Replicas = append(configuration.Replicas, control.Replica{Member: credentials.Member{Name: name}, ID: shard.ReplicaID})
		}
	}
	require.Contains(t, fmt.Sprint(Describe(plan, survey).PendingSteps), "waiting for removed to delete its replica")
	survey.Statuses[3].Shards[0] = control.ShardStatus{}
	require.Empty(t, Describe(plan, survey).PendingSteps)
}
