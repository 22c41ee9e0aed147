package metadata_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// startJoiners starts further processes on empty directories, and returns their flag for `catalog members`.
func (g *memberGroup) startJoiners(count int) string {
	port, first := testcluster.ReservePorts(g.t), len(g.processes)
	for index := range count {
		address := fmt.Sprint("127.0.0.1:", port+index*(2*g.identity.ShardCount+1))
		g.joiners, g.processes = append(g.joiners, credentials.Member{Name: fmt.Sprint("metadata-", first+index), Address: address}), append(g.processes, nil)
	}
	g.startAndWait(g.listAll()[first:]...)
	return g.formatAddFlag(g.listAll()[first:]...)
}

func (g *memberGroup) formatAddFlag(indexes ...int) string {
	var texts []string
	for _, index := range indexes {
		texts = append(texts, g.listMembers()[index].Name+"="+g.listMembers()[index].Address)
	}
	return "--add=" + strings.Join(texts, ",")
}

// requireShardCounts waits until the change is complete, and each process has the expected number of replicas on its disk.
func (g *memberGroup) requireShardCounts(expected ...int) {
	g.t.Helper()
	var members api.CatalogMembers
	g.waitUntil(waitTimeout, "no step is pending", func([]kv.MemberStatus) bool {
		output, err := g.runCatalogCommand("members", "--json")
		return err == nil && json.Unmarshal([]byte(output), &members) == nil && len(members.PendingSteps) == 0
	})
	actual := make([]int, len(g.processes))
	for _, member := range members.Members {
		require.Equal(g.t, member.PlannedShards, member.Shards)
		actual[credentials.FindMember(g.listMembers(), member.Name)] = len(member.Shards)
	}
	require.Equal(g.t, expected, actual)
	for index, count := range expected {
		g.waitUntil(waitTimeout, fmt.Sprintf("member %d has %d replicas on its disk", index, count), func([]kv.MemberStatus) bool {
			paths, _ := filepath.Glob(filepath.Join(g.getDataDirectory(index), "shard-???"))
			return g.processes[index] == nil || len(paths) == count
		})
	}
}

func TestMembersChangeWithoutAFailedCall(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	stopWorkload := g.startWorkload()
	g.requireCatalogCommand("members", g.startJoiners(2))
	g.requireShardCounts(2, 2, 2, 2, 2)

	g.kill(0, 1) // The clients' identity.json now lists one running member.
	g.requireVideos(g.commitVideos())
	g.startAndWait(0)
	g.requireCatalogCommand("members", "--remove=metadata-0,metadata-1")
	g.start(1) // Its disk has not seen the removal.
	g.requireShardCounts(0, 0, 2, 2, 2)
	g.requireCatalogCommand("status")

	g.requireCatalogCommand("members", g.formatAddFlag(0, 1), "--remove=metadata-3,metadata-4")
	g.requireShardCounts(2, 2, 2, 0, 0)
	g.kill(2, 3, 4)
	g.requireVideos(g.commitVideos())
	result := stopWorkload()
	t.Logf("%d commits; slowest read %s", len(result.acknowledged), result.slowestRead)
	require.Zero(t, result.unavailableCount)
	g.requireVideos(result.acknowledged)
}

// countSteps returns the progress of shard 0 on the member that knows the most.
func countSteps(statuses []kv.MemberStatus) (stepCount int) {
	for _, status := range statuses {
		if status.Err == nil && status.Shards[0].Configuration != nil {
			stepCount = max(stepCount, status.Shards[0].Configuration.CountSteps())
		}
	}
	return stepCount
}

// Two additions, two promotions and two removals each end with a kill, as soon as one member has applied them.
func TestChangeOfMembersSurvivesAKillAtEachStep(t *testing.T) {
	t.Parallel()
	for name, selectVictims := range map[string]func([]kv.MemberStatus) []int{
		"leader": func(statuses []kv.MemberStatus) []int {
			return []int{max(0, slices.IndexFunc(statuses, func(status kv.MemberStatus) bool { return status.Err == nil && status.Shards[0].IsLeader }))}
		},
		"new members": func([]kv.MemberStatus) []int { return []int{3, 4} },
		"all":         func([]kv.MemberStatus) []int { return []int{0, 1, 2, 3, 4} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startMemberGroup(t, 3, 1)
			addFlag, stopWorkload, first := g.startJoiners(2), g.startWorkload(), countSteps(g.getStatuses())
			g.requireCatalogCommand("members", addFlag, "--remove=metadata-0,metadata-1", "--no-wait")
			var killedAfter []int
			for stepCount, deadline := 0, time.Now().Add(2*waitTimeout); stepCount < 6; time.Sleep(5 * time.Millisecond) {
				statuses := g.getStatuses()
				require.True(t, time.Now().Before(deadline), "step %d is not followed by another: %+v", stepCount, statuses)
				if next := countSteps(statuses) - first; next > stepCount {
					victims := selectVictims(statuses)
					g.kill(victims...)
					g.start(victims...)
					stepCount, killedAfter = next, append(killedAfter, next)
				}
			}
			g.requireShardCounts(0, 0, 1, 1, 1)
			g.kill(0, 1)
			g.waitUntilServing(2, 3, 4)
			result := stopWorkload()
			t.Logf("killed after steps %v; %d commits, %d unavailable", killedAfter, len(result.acknowledged), result.unavailableCount)
			g.requireVideos(result.acknowledged)
		})
	}
}

// In the configuration on their old disks, members 0 and 1 are a majority.
func TestDisksFromBeforeAChangeOfMembersLoseNoCommit(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	g.commitVideos()
	g.kill(g.listAll()...)
	rollBackFirst, rollBackSecond := g.saveDisk(0), g.saveDisk(1)
	g.startAndWait(g.listAll()...)
	g.requireCatalogCommand("members", g.startJoiners(2))
	g.kill(0, 1)
	records := g.commitVideos()
	g.kill(g.listAll()...)
	rollBackFirst()
	rollBackSecond()
	g.start(0, 1, 2)
	g.requireUnavailable()
	g.start(3, 4)
	g.waitUntilServing(g.listAll()...)
	g.requireVideos(records)
	g.requireShardCounts(1, 1, 1, 1, 1)
}

// Member 2 is the only one that identity.json lists and that remains. Its empty disk knows no other.
func TestMemberWithEmptyDiskFindsTheUnlistedMembers(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string][]int{"alone": {2}, "beside the old disks of a former majority": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startMemberGroup(t, 3, 1)
			g.commitVideos()
			g.kill(g.listAll()...)
			rollBackFirst, rollBackSecond := g.saveDisk(0), g.saveDisk(1)
			g.startAndWait(g.listAll()...)
			g.requireCatalogCommand("members", g.startJoiners(2), "--remove=metadata-0,metadata-1")
			records := g.commitVideos()
			g.kill(0, 1, 2)
			rollBackFirst()
			rollBackSecond()
			g.emptyDisk(2)
			g.start(restarted...)
			g.client = g.openCatalog()
			g.waitUntilServing(restarted...)
			g.requireVideos(records)
			g.requireShardCounts(0, 0, 1, 1, 1)
		})
	}
}

func TestOldDisksWaitForTheMembersThatTheIdentityLists(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	g.commitVideos()
	g.kill(g.listAll()...)
	rollBacks := []func(){g.saveDisk(0), g.saveDisk(1), g.saveDisk(2)}
	g.startAndWait(g.listAll()...)
	g.requireCatalogCommand("members", g.startJoiners(2), "--remove=metadata-0,metadata-1")
	records := g.commitVideos()
	g.kill(g.listAll()...)
	g.identity.Members, g.joiners = g.listMembers(), nil
	g.saveIdentity()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	g.start(0, 1, 2)
	g.requireUnavailable()
	g.startAndWait(3, 4)
	g.requireVideos(records)
}

func TestPausedMemberIsReplacedAndLearnsOfIt(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	addFlag, records, paused := g.startJoiners(1), g.commitVideos(), g.findLeader()
	g.sendSignal(syscall.SIGSTOP, paused)
	g.requireVideos(records)
	g.requireCatalogCommand("members", addFlag, fmt.Sprint("--remove=metadata-", paused))
	records = append(records, g.commitVideos()...)
	g.sendSignal(syscall.SIGCONT, paused)
	g.requireVideos(records)
	expected := []int{1, 1, 1, 1}
	expected[paused] = 0
	g.requireShardCounts(expected...)
}

func TestShardsSpreadOverMoreMembers(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	stopWorkload := g.startWorkload()
	addFlag := g.startJoiners(3)
	g.requireCatalogCommand("members", addFlag, "--replicas-per-shard=3")
	g.requireShardCounts(1, 1, 1, 1, 1, 1)
	result := stopWorkload()
	require.Zero(t, result.unavailableCount)

	g.kill(g.listAll()...)
	output, err := g.runCatalogCommand("init", "--name", "metadata-0", "--data-dir", g.getDataDirectory(0))
	require.Error(t, err, "it would create an empty replica of the shard that has moved")
	require.Contains(t, output, "whose members have been changed")
	g.startAndWait(g.listAll()...)
	g.client = g.openCatalog()
	g.requireVideos(result.acknowledged)
	backupPath := filepath.Join(t.TempDir(), "backup")
	g.requireCatalogCommand("backup", backupPath)

	// A forced recovery needs a majority of the shard's own voters.
	holders := slices.DeleteFunc(g.listAll(), func(index int) bool { return g.getStatuses()[index].Shards[1].IsNonVoter })
	g.kill(holders[:2]...)
	g.emptyDisk(holders[:2]...)
	g.start(holders[:2]...)
	g.waitUntil(waitTimeout, "the replacements answer, and the survivor has no leader", func(statuses []kv.MemberStatus) bool {
		return statuses[holders[0]].Err == nil && statuses[holders[1]].Err == nil && !statuses[holders[2]].IsServing()
	})
	g.requireCatalogCommand("recover", "--accept-data-loss")
	g.requireShardCounts(1, 1, 1, 1, 1, 1)

	// The empty catalog is spread first, because the backup may exceed one member's capacity.
	g.kill(g.listAll()...)
	g.emptyDisk(g.listAll()...)
	g.initialize(0, 1, 2)
	g.startAndWait(g.listAll()...)
	g.requireCatalogCommand("members", addFlag, "--replicas-per-shard=3")
	require.Contains(t, g.requireCatalogCommand("restore", backupPath), fmt.Sprintf("Restored %d videos", len(result.acknowledged)))
	g.requireShardCounts(1, 1, 1, 1, 1, 1)
}

func TestInvalidChangesOfMembersAreRefused(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	addFlag, unusedAddress := g.startJoiners(3), fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	for expected, arguments := range map[string][]string{
		"leaves 2 metadata members":     {"--remove=metadata-0"},
		`"absent" is no metadata`:       {"--remove=absent"},
		"start absent with --join":      {"--add=absent=" + unusedAddress},
		`is member "metadata-3"`:        {"--add=other=" + g.joiners[0].Address},
		"would both listen":             {"--add=other=" + g.identity.Members[0].Address},
		"choose another name":           {"--add=metadata-0=" + unusedAddress},
		"both added and removed":        {g.formatAddFlag(0), "--remove=metadata-0"},
		"replicas_per_shard is 2":       {"--replicas-per-shard=2"},
		"replicas_per_shard is 4":       {"--replicas-per-shard=4"},
		"none of the members in identi": {addFlag, "--remove=metadata-0,metadata-1,metadata-2"},
	} {
		output, err := g.runCatalogCommand(append([]string{"members"}, arguments...)...)
		require.Error(t, err, arguments)
		require.Contains(t, output, expected)
	}
	g.requireShardCounts(1, 1, 1, 0, 0, 0)
}
