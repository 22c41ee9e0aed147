package metadata_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// diskFaults return, for a stopped member, the function that later damages its disk.
var diskFaults = map[string]func(g *memberGroup, index int) func(){
	"intact": func(*memberGroup, int) func() { return func() {} },
	"old":    (*memberGroup).saveDisk,
	"empty":  func(g *memberGroup, index int) func() { return func() { g.emptyDisk(index) } },
	"initialized again": func(g *memberGroup, index int) func() {
		return func() { g.emptyDisk(index); g.initialize(index) }
	},
	"corrupt log": func(g *memberGroup, index int) func() {
		return func() {
			paths, err := filepath.Glob(filepath.Join(g.getDataDirectory(index), "shard-*", "member", "wal", "*.wal"))
			require.NoError(g.t, err)
			require.NotEmpty(g.t, paths)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(g.t, err)
				content[40] ^= 0xff
				require.NoError(g.t, os.WriteFile(path, content, 0o600))
			}
		}
	},
}

// TestBadDiskLosesNoCommit takes each disk fault of member B through three situations. In the last
// two, unmodified etcd loses a commit that is on A and B only.
func TestBadDiskLosesNoCommit(t *testing.T) {
	const a, b, c = 0, 1, 2
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startMemberGroup(t, 3, 2)
			g.kill(b)
			damageDisk := prepareFault(g, b)
			g.startAndWait(b)

			t.Log("the others are up, and B must have caught up once it serves")
			records := g.commitVideos()
			g.kill(b)
			damageDisk()
			g.startAndWait(b)
			g.kill(c)
			records = append(records, g.commitVideos()...)
			g.requireVideos(records)

			t.Log("A is down: B and C must wait for it")
			g.kill(a, b)
			damageDisk()
			g.start(b, c)
			g.requireUnavailable()
			g.start(a)
			g.waitUntilServing(a, b, c)
			g.requireVideos(records)

			t.Log("C runs with an old log while A is down: B must not complete a majority")
			g.sendSignal(syscall.SIGSTOP, c)
			records = append(records, g.commitVideos()...)
			g.kill(a, b)
			g.sendSignal(syscall.SIGCONT, c)
			damageDisk()
			g.start(b)
			g.requireUnavailable()
			g.start(a)
			g.waitUntilServing(a, b, c)
			g.requireVideos(records)
		})
	}
}

func TestFiveMembersCommitOnlyWithThree(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 5, 1)
	g.kill(0, 1)
	records := g.commitVideos()
	g.emptyDisk(0, 1)
	g.startAndWait(0) // while member 1 is down
	g.kill(2, 3)
	g.emptyDisk(2)
	// Members 0 and 4 run; 1 and 2 are rejoining and must not lower the majority.
	g.start(1, 2)
	g.requireUnavailable()
	g.start(3)
	g.waitUntilServing(g.listAll()...)
	g.requireVideos(records)
}

func TestOneFailedMemberFailsNoCall(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	stop := g.startWorkload()
	for _, offset := range []int{0, 1} { // the leader, then a follower
		victim := (g.findLeader() + offset) % 3
		g.sendSignal(syscall.SIGSTOP, victim)
		time.Sleep(2 * time.Second)
		g.commitVideos()
		g.sendSignal(syscall.SIGCONT, victim)
		g.waitUntilServing(g.listAll()...)

		victim = (g.findLeader() + offset) % 3
		g.kill(victim)
		g.commitVideos()
		g.startAndWait(victim)
	}
	leader := g.findLeader()
	g.sendSignal(syscall.SIGTERM, leader)
	require.NoError(t, g.processes[leader].Wait())
	g.startAndWait(leader)
	result := stop()
	t.Logf("%d commits; the slowest read took %s", len(result.acknowledged), result.slowestRead)
	require.Zero(t, result.unavailableCount)
	g.requireVideos(result.acknowledged)
}

// TestCrashesDuringStartup kills members under load at random times, also while they copy a shard
// or wait for each other. One member of each round loses its disk, once.
func TestCrashesDuringStartup(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(memberCount), 0))
			g := startMemberGroup(t, memberCount, 2)
			stop := g.startWorkload()
			for round := range 5 {
				victim := random.IntN(memberCount)
				g.kill(victim)
				damageDisk := diskFaults[[]string{"old", "empty"}[round%2]](g, victim)
				g.startAndWait(victim)
				g.commitVideos()
				for step := range 6 {
					killed := random.Perm(memberCount)[:1+random.IntN(memberCount)]
					if step == 0 && !slices.Contains(killed, victim) {
						killed = append(killed, victim)
					}
					g.kill(killed...)
					if step == 0 {
						damageDisk()
					}
					g.start(killed...)
					time.Sleep(time.Duration(random.ExpFloat64() * float64(250*time.Millisecond)))
				}
				g.waitUntilServing(g.listAll()...)
			}
			g.requireVideos(stop().acknowledged)
		})
	}
}
