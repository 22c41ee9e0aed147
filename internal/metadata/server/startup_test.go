package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func newReport(index uint64, isStarted bool) report {
	position := control.LogPosition{Term: min(index, 1), Index: index}
	return report{isReachable: true, ShardStatus: control.ShardStatus{Started: isStarted, Position: position}}
}

func TestDecideStart(t *testing.T) {
	stopped, started := func(index uint64) report { return newReport(index, false) }, func(index uint64) report { return newReport(index, true) }
	following, higherTerm, unreachable := started(9), stopped(2), report{}
	restored := stopped(3)
	restored.Incarnation = 1
	following.HasLeader, higherTerm.Position.Term = true, 2
	for name, testCase := range map[string]struct {
		reports  []report // member 0 decides
		isForced bool
		expected startAction
	}{
		"a leader exists":                   {[]report{stopped(9), following, unreachable}, false, actionCopy},
		"a member is unreachable":           {[]report{stopped(9), started(5), unreachable}, false, actionWait},
		"newest log":                        {[]report{stopped(9), stopped(5), stopped(9)}, false, actionUseDisk},
		"older log":                         {[]report{stopped(5), stopped(9), stopped(1)}, false, actionWait},
		"older term":                        {[]report{stopped(9), higherTerm, stopped(1)}, false, actionWait},
		"completes the majority":            {[]report{stopped(5), started(9), stopped(1)}, false, actionUseDisk},
		"a majority has started":            {[]report{stopped(9), started(9), started(9)}, false, actionWait},
		"a majority is empty":               {[]report{stopped(0), started(9), stopped(0)}, false, actionWait},
		"forced without a member":           {[]report{stopped(9), stopped(5), unreachable}, true, actionUseDisk},
		"forced, empty, data has started":   {[]report{stopped(0), started(9), stopped(0)}, true, actionStartEmpty},
		"longer log of an old incarnation":  {[]report{stopped(9), restored, restored}, false, actionWait},
		"shorter log of a new incarnation":  {[]report{restored, stopped(9), restored}, false, actionUseDisk},
		"forced, empty, data has not":       {[]report{stopped(0), stopped(0), stopped(9)}, true, actionWait},
		"forced, the data has gone offline": {[]report{stopped(0), started(0), unreachable}, true, actionWait},
	} {
		require.Equal(t, testCase.expected, decideStart(0, testCase.reports, testCase.isForced).action, name)
	}
}

// TestStartupKeepsCommitsInRandomSchedules runs decideStart in a model of one shard whose log has
// a single term. Members crash, lose contact and roll back at random, and read each other's
// reports one at a time, with arbitrary delays. One disk that holds the last commit stays intact.
func TestStartupKeepsCommitsInRandomSchedules(t *testing.T) {
	type modelMember struct {
		report
		logEnd    uint64
		isCopying bool // reported as started, but not a voter
		collected []report
	}
	commitCount := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		members := make([]modelMember, 3+2*(seed%2))
		for index := range members {
			members[index] = modelMember{report: newReport(1, false), logEnd: 1}
		}
		committed := uint64(1)
		for range 600 {
			index := random.IntN(len(members))
			member := &members[index]
			switch event := random.IntN(40); {
			case event == 0: // restart, perhaps on an old or empty disk
				isRedundant := slices.ContainsFunc(slices.Concat(members[:index], members[index+1:]), func(other modelMember) bool { return other.logEnd == committed })
				if isRedundant && random.IntN(2) == 0 {
					member.logEnd = random.Uint64N(member.logEnd + 1)
				}
				*member = modelMember{report: newReport(member.logEnd, false), logEnd: member.logEnd}
			case event < 4: // a random majority of the started members elects a leader and commits
				voters := slices.DeleteFunc(random.Perm(len(members)), func(voter int) bool { return !members[voter].Started || members[voter].isCopying })
				if len(voters) <= len(members)/2 {
					continue
				}
				voters = voters[:len(members)/2+1]
				require.True(t, slices.ContainsFunc(voters, func(voter int) bool { return members[voter].logEnd == committed }), "seed %d lost a commit", seed)
				committed++
				commitCount++
				for _, voter := range voters {
					members[voter].logEnd, members[voter].HasLeader = committed, true
				}
			case event < 8:
				member.HasLeader = false
			case member.isCopying: // succeeds only if the others have committed the probe
				holders := slices.DeleteFunc(slices.Clone(members), func(other modelMember) bool { return !other.Started || other.isCopying || other.logEnd != committed })
				if member.isCopying, member.Started = false, len(holders) > len(members)/2; member.Started {
					member.logEnd = committed
				}
			case member.Started:
			case len(member.collected) < len(members):
				next := members[len(member.collected)].report
				next.isReachable = len(member.collected) == index || random.IntN(10) > 0
				member.collected = append(member.collected, next)
			default:
				switch decideStart(index, member.collected, false).action {
				case actionUseDisk:
					member.Started = true
				case actionCopy:
					member.Started, member.isCopying = true, true
				case actionWait, actionStartEmpty:
				}
				member.collected = nil
			}
		}
	}
	require.Greater(t, commitCount, 10_000)
}

func TestStartAfterAChangeOfMembers(t *testing.T) {
	newConfiguration := func(voterCount, learnerCount int) *control.ShardConfiguration {
		configuration := &control.ShardConfiguration{}
		for index := range voterCount + learnerCount {
			configuration.Replicas = append(configuration.Replicas, control.Replica{Member: credentials.Member{Name: fmt.Sprint(index)}, ID: uint64(1 + index), IsLearner: index >= voterCount})
		}
		return configuration
	}
	stopped := func(index uint64) report { return newReport(index, false) }
	started, outdated, following, removed := newReport(9, true), newReport(9, true), newReport(9, true), stopped(9)
	outdated.Configuration, following.HasLeader, removed.ReplicaID = newConfiguration(3, 0), true, 99
	// These have held an election in term 3, after a restart at index 5.
	elected := stopped(7)
	elected.Position.Term, elected.IsUnconfirmed, elected.RestartPosition = 3, true, stopped(5).Position
	refused, waiting, written, present := elected, elected, elected, stopped(9)
	refused.HasOldDisks, waiting.Started, waiting.HasLeader, written.LastWrite, present.Position.Term = true, true, true, elected.Position, 2
	emptied := stopped(0)
	emptied.Position, emptied.IsUnconfirmed, emptied.IsEmptied, emptied.RestartPosition = control.LogPosition{Term: 1, Index: 1}, true, true, present.Position
	emptiedForLaterLog := emptied
	emptiedForLaterLog.RestartPosition = elected.Position
	runningRefused, startedPresent := refused, present
	runningRefused.Started, startedPresent.Started = true, true
	startedPresent.IsUnconfirmed, startedPresent.RestartPosition = true, present.Position
	for name, test := range map[string]struct {
		self          string
		configuration *control.ShardConfiguration
		reports       []report
		expected      startAction
	}{
		"no replica":                       {"3", newConfiguration(3, 0), []report{following, following, following}, actionIdle},
		"learner with a leader":            {"3", newConfiguration(3, 1), []report{following, {}, {}, stopped(0)}, actionCopy},
		"learner without a leader":         {"3", newConfiguration(3, 1), []report{stopped(5), stopped(5), stopped(5), stopped(9)}, actionWait},
		"learner is unreachable":           {"0", newConfiguration(3, 1), []report{stopped(5), stopped(5), stopped(5), {}}, actionUseDisk},
		"third of four voters":             {"0", newConfiguration(4, 0), []report{stopped(5), started, started, stopped(1)}, actionUseDisk},
		"a started one is outdated":        {"0", newConfiguration(4, 0), []report{stopped(5), started, outdated, stopped(1)}, actionWait},
		"present disk beside refused ones": {"0", newConfiguration(3, 0), []report{present, refused, refused}, actionUseDisk},
		"a refused one still runs":         {"0", newConfiguration(3, 0), []report{present, present, runningRefused}, actionWait},
		"refused beside a present disk":    {"0", newConfiguration(3, 0), []report{refused, startedPresent, refused}, actionStartEmpty},
		"all are refused":                  {"0", newConfiguration(3, 0), []report{refused, refused, stopped(4)}, actionUseDisk},
		"longer log beside an old leader":  {"0", newConfiguration(3, 0), []report{present, waiting, waiting}, actionWait},
		"an unconfirmed one has a write":   {"0", newConfiguration(3, 0), []report{written, present, stopped(0)}, actionUseDisk},
		"refused before an empty one":      {"2", newConfiguration(3, 0), []report{stopped(0), startedPresent, refused}, actionStartEmpty},
		"emptied before a restart":         {"0", newConfiguration(3, 0), []report{emptied, startedPresent, stopped(0)}, actionStartEmpty},
		"emptied for an absent log":        {"0", newConfiguration(3, 0), []report{emptiedForLaterLog, startedPresent, stopped(0)}, actionWait},
		"disk of a removed replica":        {"0", newConfiguration(3, 0), []report{removed, started, stopped(0)}, actionWait},
	} {
		for index := range test.reports {
			test.reports[index].Name = fmt.Sprint(index)
		}
		discardFormerHistories(test.configuration, test.reports)
		require.Equal(t, test.expected, decideReplicaStart(test.self, test.configuration, test.reports, false).action, name)
	}
}
