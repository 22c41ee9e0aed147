package metadata_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestReplacedMemberThatReturnsCompletesNoMajority(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	records := g.commitVideos()
	g.kill(2)
	old := &memberGroup{t: t, executable: g.executable, directory: t.TempDir(), httpClient: g.httpClient, processes: make([]*exec.Cmd, 3)}
	oldCredentials := filepath.Join(old.directory, "credentials")
	require.NoError(t, os.CopyFS(oldCredentials, os.DirFS(g.identity.Directory)))
	var err error
	old.identity, err = credentials.Load(oldCredentials)
	require.NoError(t, err)
	require.NoError(t, os.Rename(g.getDataDirectory(2), old.getDataDirectory(2)))
	old.startAndWait(2)
	defer old.kill(2)
	old.sendSignal(syscall.SIGSTOP, 2)
	g.identity.Members[2].Address = fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	g.saveIdentity()
	g.startAndWait(2)
	g.kill(0) // Member 0 restarts with the new address. Member 1 still runs with the old one.
	g.startAndWait(0)

	g.sendSignal(syscall.SIGSTOP, 2)
	// An election resets the leader's match index. With that of the replacement, the old process would panic instead of voting.
	for _, paused := range []int{0, 1} {
		g.sendSignal(syscall.SIGSTOP, paused)
		g.waitUntil(waitTimeout, "the other member has no leader", func(statuses []kv.MemberStatus) bool {
			return statuses[1-paused].Err == nil && statuses[1-paused].Shards[0].Detail == "no leader"
		})
		g.sendSignal(syscall.SIGCONT, paused)
		g.requireVideos(records)
	}
	old.sendSignal(syscall.SIGCONT, 2)
	old.waitUntil(waitTimeout, "the old process runs on a copy", func(statuses []kv.MemberStatus) bool {
		return statuses[2].Err == nil && statuses[2].Shards[0].DatabaseBytes > 0
	})
	for _, paused := range []int{0, 1} {
		g.sendSignal(syscall.SIGSTOP, paused)
		g.waitUntil(waitTimeout, "the member is paused", func(statuses []kv.MemberStatus) bool { return statuses[paused].Err != nil })
		g.requireUnavailable()
		g.sendSignal(syscall.SIGCONT, paused)
		g.requireVideos(records)
	}

	// With copies, a majority of replaced members would elect a leader of its own.
	g.sendSignal(syscall.SIGCONT, 2)
	old.kill(2)
	old.start(2)
	old.waitUntil(waitTimeout, "the restarted old process gets no copy", func(statuses []kv.MemberStatus) bool {
		return statuses[2].Err == nil && strings.Contains(statuses[2].Shards[0].Detail, "replaced")
	})
}

func TestInitializedReplacementsCompleteNoMajority(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	g.kill(0) // Member 2 then holds these commits.
	g.commitVideos()
	g.kill(1, 2)
	g.emptyDisk(0, 1)
	g.initialize(0, 1)
	g.start(g.listAll()...)
	g.waitUntil(waitTimeout, "member 2 has started", func(statuses []kv.MemberStatus) bool {
		return statuses[2].Err == nil && statuses[2].Shards[0].Started
	})
	g.requireUnavailable()
	g.requireCatalogCommand("recover", "--accept-data-loss")
}

// Member 0 starts empty in the first recovery, and is the survivor of the second.
func TestForcedRecoveryFromMemberThatStartedEmpty(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	for _, lost := range [][]int{{0, 1}, {1, 2}} {
		g.kill(lost...)
		g.emptyDisk(lost...)
		g.start(lost[0])
		g.waitUntil(waitTimeout, "the replacement answers, and no member has a leader", func(statuses []kv.MemberStatus) bool {
			survivor := statuses[3-lost[0]-lost[1]]
			return statuses[lost[0]].Err == nil && survivor.Err == nil && !survivor.IsServing()
		})
		g.requireCatalogCommand("recover", "--accept-data-loss")
	}
}

func TestMajorityHasStoredIncarnationWhenRestoreReturns(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	backupPath := filepath.Join(t.TempDir(), "backup")
	g.commitVideos()
	g.requireCatalogCommand("backup", backupPath)
	g.kill(g.listAll()...)
	g.emptyDisk(g.listAll()...)
	g.initialize(g.listAll()...)
	g.startAndWait(g.listAll()...)
	g.requireCatalogCommand("restore", backupPath)
	g.kill(g.listAll()...)
	for shardIndex := range 2 {
		paths, err := filepath.Glob(filepath.Join(g.directory, "*", fmt.Sprintf("shard-%03d.incarnation", shardIndex)))
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(paths), 2)
	}
	g.startAndWait(g.listAll()...)
}

func TestMemberRewritesDamagedIncarnationFile(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	path := filepath.Join(g.getDataDirectory(0), "shard-000.incarnation")
	for _, content := range []string{"q\n", "8\n"} {
		g.kill(0)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		g.startAndWait(0)
		g.waitUntil(waitTimeout, "the file is rewritten", func([]kv.MemberStatus) bool {
			actual, err := os.ReadFile(path)
			return err == nil && string(actual) == "0\n"
		})
	}
}
