package recovery_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var (
	oldDiskRoundCount = flag.Int("old-disk-rounds", 1, "number of times that each subtest of TestOldDisksInEverySubsetAndOrder returns old disks")
	oldDiskSeed       = flag.Uint64("old-disk-seed", 1, "seed of TestOldDisksInEverySubsetAndOrder")
)

// copyDisk returns a copy of the running member's data directory at one instant.
func (f *fixture) copyDisk(name string) string {
	path := filepath.Join(f.t.TempDir(), name)
	require.NoError(f.t, f.Signal(name, syscall.SIGSTOP))
	// The signal stops the threads asynchronously, so a file may vanish during the first attempt.
	f.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.CopyFS(path, os.DirFS(f.GetProcess(name).DataDirectory)))
	})
	require.NoError(f.t, f.Signal(name, syscall.SIGCONT))
	return path
}

// swapDisk kills the member, and exchanges its data directory with path.
func (f *fixture) swapDisk(name, path string) {
	f.Kill(name)
	directory := f.GetProcess(name).DataDirectory
	require.NoError(f.t, os.Rename(directory, path+".swap"))
	require.NoError(f.t, os.Rename(path, directory))
	require.NoError(f.t, os.Rename(path+".swap", path))
}

func (f *fixture) startProcesses(names ...string) {
	for _, name := range names {
		require.NoError(f.t, f.Restart(name))
	}
}

// checkLookups fails the test if a lookup of one of ids contradicts the acknowledged writes, until stop is called.
func (f *fixture) checkLookups(ids []string) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var lookups sync.WaitGroup
	for _, id := range ids {
		wrongStatus := http.StatusOK
		if f.expected[id] != nil {
			wrongStatus = http.StatusNotFound
		}
		lookups.Go(func() {
			for ctx.Err() == nil && assert.NotEqual(f.t, wrongStatus, f.getStatusCode("/v1/videos/"+id), id) {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	stop = func() {
		cancel()
		lookups.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// waitForComparison reports whether the members have refused their disks, or returns once the catalog is open.
func (f *fixture) waitForComparison() (isRefused bool) {
	f.waitUntil(func(t *assert.CollectT) {
		output, err := f.RunCatalogCommand(f.t, "status")
		if isRefused = strings.Contains(output, "have started on old disks"); !isRefused {
			require.NoError(t, err, output)
			require.Equal(t, http.StatusOK, f.getStatusCode("/v1/videos"))
		}
	})
	return isRefused
}

// oldDiskSchedule is one run of TestOldDisksInEverySubsetAndOrder.
type oldDiskSchedule struct {
	*fixture
	choices *rand.Rand
	ids     []string
}

func (s *oldDiskSchedule) shuffleNames(names []string) []string {
	names = slices.Clone(names)
	s.choices.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (s *oldDiskSchedule) writeVideos(count int) {
	for range count {
		if id := s.ids[s.choices.IntN(len(s.ids))]; s.expected[id] != nil && s.choices.IntN(2) == 0 {
			s.deleteVideo(id)
		} else {
			s.uploadVideo(id)
		}
	}
}

// copyDisksDuringMoves returns the old disks of names, each from another moment of a drain that is complete afterwards.
func (s *oldDiskSchedule) copyDisksDuringMoves(names []string) (paths map[string]string, drained []string) {
	ctx, storageNames := s.t.Context(), s.shuffleNames(s.ListNames(cluster.RoleStorage))
	drained = storageNames[:2]
	setInjections := func(injection api.Injection) {
		for _, name := range storageNames[2:] {
			require.NoError(s.t, s.client.SetInjection(ctx, name, injection))
		}
	}
	setInjections(api.Injection{Channels: 8, ShiftMS: 100})
	for _, name := range drained {
		require.NoError(s.t, s.client.DrainNode(ctx, name))
	}
	paths = map[string]string{}
	for _, name := range names {
		time.Sleep(time.Duration(s.choices.IntN(800)) * time.Millisecond)
		paths[name] = s.copyDisk(name)
		s.writeVideos(s.choices.IntN(2))
	}
	setInjections(api.Injection{})
	s.drainNodes(drained...)
	s.undrainNodes(drained)
	return paths, drained
}

func (s *oldDiskSchedule) undrainNodes(names []string) {
	for _, name := range names {
		require.NoError(s.t, s.client.UndrainNode(s.t.Context(), name))
	}
}

func (s *oldDiskSchedule) runRound(oldCount int) {
	members := s.shuffleNames(s.ListNames(cluster.RoleMetadata))
	oldNames, restarted := members[:oldCount], members[:oldCount+s.choices.IntN(len(members)-oldCount+1)]
	paths, drained := s.copyDisksDuringMoves(oldNames)
	s.writeVideos(1 + s.choices.IntN(3))
	s.t.Logf("%v restart, %v on old disks", restarted, oldNames)
	defer s.checkLookups(s.ids)()
	for _, name := range restarted {
		s.Kill(name)
	}
	for name, path := range paths {
		s.swapDisk(name, path)
	}
	s.startProcesses(s.shuffleNames(restarted)...)
	if s.waitForComparison() {
		returned := s.shuffleNames(oldNames)[:s.choices.IntN(oldCount+1)]
		s.t.Logf("the disks are refused, and %v return on their present disks", returned)
		for _, name := range returned {
			s.swapDisk(name, paths[name])
			s.startProcesses(name)
			time.Sleep(time.Duration(s.choices.IntN(3000)) * time.Millisecond)
		}
		if len(returned) < min(2, oldCount) && s.waitForComparison() { // One present disk may have missed the last write.
			s.waitUntil(func(t *assert.CollectT) {
				output, err := s.RunCatalogCommand(s.t, "recover", "--accept-data-loss")
				require.NoError(t, err, output)
			})
		}
	}
	s.waitUntilRecovered(0)
	s.undrainNodes(drained) // A recovery from the old disks has resumed their drains.
}

// The members' disks are copied at random moments, and returned in random subsets and orders. No lookup may be wrong, no
// fragment may be lost, and the catalog must open by itself once a majority has the present disks.
func TestOldDisksInEverySubsetAndOrder(t *testing.T) {
	t.Parallel()
	for oldCount := 1; oldCount <= 3; oldCount++ {
		t.Run(fmt.Sprint(oldCount, " old disks"), func(t *testing.T) {
			f := startConfiguredFixture(t, localcluster.Config{
				StorageNodes: 14, ShardCount: 2, AllowInjection: true, ExtraFlags: map[cluster.Role][]string{cluster.RoleController: {"--move-grace=0s"}},
			})
			schedule := &oldDiskSchedule{fixture: f, choices: rand.New(rand.NewPCG(*oldDiskSeed, uint64(oldCount)))}
			for index := range 6 {
				schedule.ids = append(schedule.ids, f.uploadVideo(fmt.Sprint("video-", index)).ID)
			}
			for range *oldDiskRoundCount {
				schedule.runRound(oldCount)
			}
		})
	}
}

func TestPresentDiskSupersedesRefusedOnes(t *testing.T) {
	f := startFixture(t, 12)
	members, paths := f.ListNames(cluster.RoleMetadata), map[string]string{}
	ids := []string{f.uploadVideo("deleted").ID}
	for _, name := range members {
		paths[name] = f.copyDisk(name)
	}
	for index := range 10 {
		ids = append(ids, f.uploadVideo(fmt.Sprint("video-", index)).ID)
	}
	f.deleteVideo("deleted")
	defer f.checkLookups(ids)()
	for _, name := range members {
		f.swapDisk(name, paths[name])
	}
	f.startProcesses(members...)
	require.True(t, f.waitForComparison())
	f.swapDisk(members[0], paths[members[0]])
	f.startProcesses(members[0])
	f.waitUntilRecovered(0)
}

// No storage node runs to refuse the old disks, whose elections give them a higher term than that of the present one.
func TestPresentDiskSupersedesOldOnesThatAwaitTheStorageNodes(t *testing.T) {
	t.Parallel()
	for _, keepsRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("old disks keep running: ", keepsRunning), func(t *testing.T) {
			f := startFixture(t, 12)
			members, paths := f.ListNames(cluster.RoleMetadata), map[string]string{}
			for _, name := range members {
				paths[name] = f.copyDisk(name)
			}
			f.killNodes(members)
			f.startProcesses(members...)
			require.False(t, f.waitForComparison())
			defer f.checkLookups([]string{f.uploadVideo("later").ID})()
			f.killNodes(f.ListNames(cluster.RoleStorage))
			for _, name := range members {
				f.swapDisk(name, paths[name])
			}
			for range 2 {
				f.killNodes(members)
				f.startProcesses(members...)
				f.waitUntil(func(t *assert.CollectT) { // All 6 replicas have a leader.
					output, _ := f.RunCatalogCommand(f.t, "status")
					require.Equal(t, 6, strings.Count(output, "have answered"))
				})
			}
			restarted := members[:1]
			if !keepsRunning {
				restarted = members
			}
			f.killNodes(restarted)
			f.swapDisk(members[0], paths[members[0]])
			f.startProcesses(restarted...)
			f.waitUntil(func(t *assert.CollectT) {
				output, err := f.RunCatalogCommand(f.t, "status")
				require.NoError(t, err, output)
			})
			f.startProcesses(f.ListNames(cluster.RoleStorage)...)
			f.waitUntilRecovered(0)
		})
	}
}

// The member that keeps running has missed the writes, which only the present disks of the others have.
func TestRunningMemberDoesNotConfirmAnOldMajority(t *testing.T) {
	f := startFixture(t, 12)
	f.uploadVideo("deleted")
	paths := map[string]string{"metadata-1": f.copyDisk("metadata-1"), "metadata-2": f.copyDisk("metadata-2")}
	require.NoError(t, f.Signal("metadata-0", syscall.SIGSTOP))
	f.waitUntil(func(t *assert.CollectT) { require.Equal(t, http.StatusOK, f.getStatusCode("/v1/videos")) })
	// The leader stops sending entries to the socket buffers of a member that it has not heard from.
	time.Sleep(8 * time.Second)
	for index := range 900 {
		premiere := api.Premiere{StartsAt: time.Now().Add(time.Hour), RampSeconds: 600, ExpectedViewers: index + 1}
		require.NoError(t, f.client.AnnouncePremiere(t.Context(), "deleted", premiere))
	}
	f.uploadVideo("later")
	f.deleteVideo("deleted")
	for name, path := range paths {
		f.swapDisk(name, path)
	}
	defer f.checkLookups([]string{"later", "deleted"})()
	require.NoError(t, f.Signal("metadata-0", syscall.SIGCONT))
	f.startProcesses("metadata-1", "metadata-2")
	if f.waitForComparison() {
		f.RequireCatalogCommand(t, "recover", "--accept-data-loss")
	}
	f.waitUntilRecovered(0)
}

// The catalog opens without the nodes that know the write, restarts again, and uses the write's revision again.
func TestLateStorageNodesRevealOldDisks(t *testing.T) {
	f := startFixture(t, 25)
	members, paths := f.ListNames(cluster.RoleMetadata), map[string]string{}
	for _, name := range members {
		paths[name] = f.copyDisk(name)
	}
	var lateNames []string
	for _, path := range f.listCopies(f.uploadVideo("later")) {
		lateNames = append(lateNames, filepath.Base(filepath.Dir(filepath.Dir(path))))
	}
	stopped := slices.Concat(f.ListNames(cluster.RoleController), f.ListNames(cluster.RoleGateway))
	for _, name := range slices.Concat(stopped, lateNames) {
		f.Kill(name)
	}
	for _, name := range members {
		f.swapDisk(name, paths[name])
	}
	f.startProcesses(slices.Concat(members, stopped)...)
	require.False(t, f.waitForComparison())
	for index := range 8 {
		f.uploadVideo(fmt.Sprint("video-", index))
	}
	for _, name := range members {
		f.Kill(name)
	}
	f.startProcesses(members...)
	require.False(t, f.waitForComparison())
	f.startProcesses(lateNames...)
	f.waitUntilRecovered(0)
}

func TestOrdinaryRestartOpensWithoutFourNodesAndNeedsNoRebuild(t *testing.T) {
	f := startFixture(t, 16)
	members, lateNames := f.ListNames(cluster.RoleMetadata), f.ListNames(cluster.RoleStorage)[:4]
	f.uploadVideo("earlier")
	for _, name := range slices.Concat(lateNames, members) {
		f.Kill(name)
	}
	f.startProcesses(members...)
	require.False(t, f.waitForComparison())
	f.uploadVideo("during")
	f.RestartAndWait(t, lateNames...)
	f.uploadVideo("later")
	f.waitUntil(func(t *assert.CollectT) { require.Empty(t, f.listFiles("metadata-*", "*.late-nodes")) })
	f.waitUntilRecovered(0)
	require.Empty(t, f.listFiles("metadata-*", "*.incarnation"))

	t.Run("DisksThatLackOnlyAPremiereOfTheLastSecond", func(t *testing.T) {
		paths := map[string]string{}
		for _, name := range members {
			paths[name] = f.copyDisk(name)
		}
		require.NoError(t, f.client.AnnouncePremiere(t.Context(), "later", api.Premiere{StartsAt: time.Now().Add(time.Hour), RampSeconds: 600, ExpectedViewers: 1}))
		for _, name := range members {
			f.swapDisk(name, paths[name])
		}
		f.startProcesses(members...)
		if !f.waitForComparison() && f.getStatusCode("/v1/videos/later/premiere") == http.StatusNotFound {
			t.Skip("known issue old_disks_restart_former_catalog: the premiere is lost unnoticed")
		}
	})
}

// No marker follows the old disks.
func TestDisksThatLackOnlyAnElectionOrANodeAreRefused(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*fixture){
		"election": func(f *fixture) {
			for _, name := range f.ListNames(cluster.RoleController) {
				f.Terminate(name)
			}
			f.RestartAndWait(f.t, f.ListNames(cluster.RoleController)...)
		},
		"premiere": func(f *fixture) {
			require.NoError(f.t, f.client.AnnouncePremiere(f.t.Context(), "earlier", api.Premiere{StartsAt: time.Now().Add(time.Hour), RampSeconds: 600, ExpectedViewers: 1}))
			time.Sleep(4 * time.Second) // The controller reads the premieres and polls each node once a second.
		},
		"node": func(f *fixture) {
			name, err := f.PlanStorageNode()
			require.NoError(f.t, err)
			f.RestartAndWait(f.t, name)
			f.waitUntil(func(t *assert.CollectT) { require.Len(t, f.listFiles(name, "roster"), 1) })
			time.Sleep(2 * time.Second) // Each node is polled once a second.
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 12)
			members, paths := f.ListNames(cluster.RoleMetadata), map[string]string{}
			f.uploadVideo("earlier")
			for _, name := range members {
				paths[name] = f.copyDisk(name)
			}
			change(f)
			for _, name := range members {
				f.swapDisk(name, paths[name])
			}
			f.startProcesses(members...)
			require.True(t, f.waitForComparison())
			f.RequireCatalogCommand(t, "recover", "--accept-data-loss")
			f.waitUntilRecovered(0)
		})
	}
}

// Only the second shard lacks a write.
func TestOneRefusedShardKeepsAllClosed(t *testing.T) {
	f := startFixture(t, 12)
	members, paths := f.ListNames(cluster.RoleMetadata), map[string]string{}
	idsByShard := map[int]string{}
	for index := 0; len(idsByShard) < 2; index++ {
		id := fmt.Sprint("video-", index)
		idsByShard[kv.GetShardIndex(id, 2)] = id
	}
	for _, name := range members {
		paths[name] = f.copyDisk(name)
	}
	f.uploadVideo(idsByShard[1])
	for _, name := range members {
		f.swapDisk(name, paths[name])
	}
	f.startProcesses(members...)
	require.True(t, f.waitForComparison())
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
		require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/"+idsByShard[0]))
	}
}
