// Package metadata_test runs metadata members as processes and checks the catalog through faults.
package metadata_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 40 * time.Millisecond
)

// memberGroup is the metadata members of one cluster.
type memberGroup struct {
	t          testing.TB
	executable string
	directory  string
	identity   *credentials.Credentials
	client     *catalog.Catalog
	httpClient *http.Client
	processes  []*exec.Cmd
	flags      []string
	// joiners follow the members of the identity, which does not list them.
	joiners []credentials.Member
	// credentialOverrides gives a member a credentials directory of its own.
	credentialOverrides map[int]string
}

// newMemberGroup initializes the members without starting them.
func newMemberGroup(t testing.TB, memberCount, shardCount int) *memberGroup {
	g := &memberGroup{t: t, executable: *scaleExecutable, directory: t.TempDir(), processes: make([]*exec.Cmd, memberCount)}
	if g.executable == "" {
		g.executable = testcluster.BuildExecutable(t)
	}
	members := make([]credentials.Member, memberCount)
	port, portsPerMember := 0, 2*max(shardCount, 3)+1 // a test may raise the shard count to 3
	for index := range members {
		if index%(99/portsPerMember) == 0 {
			port = testcluster.ReservePorts(t)
		}
		members[index], port = credentials.Member{Name: fmt.Sprint("metadata-", index), Address: fmt.Sprint("127.0.0.1:", port)}, port+portsPerMember
	}
	var err error
	g.identity, err = credentials.Create(filepath.Join(g.directory, "credentials"), shardCount, members)
	require.NoError(t, err)
	g.client, g.httpClient = g.openCatalog(), control.NewHTTPClient(g.identity.NewTLSConfig())
	t.Cleanup(func() {
		g.kill(g.listAll()...)
		g.checkLogs()
	})
	g.initialize(g.listAll()...)
	return g
}

// openCatalog gives the client its own credentials, because it reads them at each reconnection, and tests edit g.identity.
func (g *memberGroup) openCatalog() *catalog.Catalog {
	loaded, err := credentials.Load(g.identity.Directory)
	require.NoError(g.t, err)
	return catalogtest.Open(g.t, loaded)
}

func startMemberGroup(t testing.TB, memberCount, shardCount int) *memberGroup {
	g := newMemberGroup(t, memberCount, shardCount)
	g.startAndWait(g.listAll()...)
	return g
}

func (g *memberGroup) listAll() (indexes []int) {
	for index := range g.processes {
		indexes = append(indexes, index)
	}
	return indexes
}

func (g *memberGroup) getDataDirectory(index int) string {
	return filepath.Join(g.directory, g.listMembers()[index].Name)
}

func (g *memberGroup) listMembers() []credentials.Member {
	return slices.Concat(g.identity.Members, g.joiners)
}

// runCatalogCommand runs `vodstore catalog` and returns its output.
func (g *memberGroup) runCatalogCommand(arguments ...string) (string, error) {
	arguments = slices.Concat([]string{"catalog"}, arguments, []string{"--credentials", g.identity.Directory})
	output, err := exec.CommandContext(g.t.Context(), g.executable, arguments...).CombinedOutput()
	return string(output), err
}

func (g *memberGroup) requireCatalogCommand(arguments ...string) string {
	output, err := g.runCatalogCommand(arguments...)
	require.NoError(g.t, err, output)
	return output
}

func (g *memberGroup) initialize(indexes ...int) {
	for _, index := range indexes {
		g.requireCatalogCommand("init", "--name", g.identity.Members[index].Name, "--data-dir", g.getDataDirectory(index))
	}
}

func (g *memberGroup) start(indexes ...int) {
	for _, index := range indexes {
		log, err := os.OpenFile(g.getDataDirectory(index)+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		require.NoError(g.t, err)
		credentialsDirectory, isOverridden := g.credentialOverrides[index]
		if !isOverridden {
			credentialsDirectory = g.identity.Directory
		}
		member := g.listMembers()[index]
		process := exec.Command(g.executable, append([]string{"metadata", "--name", member.Name, "--listen", member.Address,
			"--credentials", credentialsDirectory, "--data-dir", g.getDataDirectory(index)}, g.flags...)...)
		if index >= len(g.identity.Members) {
			process.Args = append(process.Args, "--join")
		}
		process.Stdout, process.Stderr = log, log
		require.NoError(g.t, process.Start())
		require.NoError(g.t, log.Close())
		g.processes[index] = process
	}
}

func (g *memberGroup) startAndWait(indexes ...int) {
	g.start(indexes...)
	g.waitUntilServing(indexes...)
}

func (g *memberGroup) sendSignal(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		if process := g.processes[index]; process != nil {
			require.NoError(g.t, process.Process.Signal(signal))
			if signal == syscall.SIGSTOP {
				require.NoError(g.t, testcluster.WaitUntilPaused(process.Process.Pid))
			}
		}
	}
}

func (g *memberGroup) kill(indexes ...int) {
	g.sendSignal(syscall.SIGKILL, indexes...)
	for _, index := range indexes {
		if process := g.processes[index]; process != nil {
			require.ErrorContains(g.t, process.Wait(), "signal: killed", "member %d had exited by itself", index)
			g.processes[index] = nil
		}
	}
}

func (g *memberGroup) checkLogs() {
	for index := range g.processes {
		log, _ := os.ReadFile(g.getDataDirectory(index) + ".log")
		if start := bytes.Index(log, []byte("WARNING: DATA RACE")); start >= 0 {
			g.t.Errorf("member %d: %.4000s", index, log[start:])
		}
		if g.t.Failed() {
			g.t.Logf("end of the log of member %d:\n%s", index, log[max(0, len(log)-4000):])
		}
	}
}

func (g *memberGroup) getStatuses() []kv.MemberStatus {
	return kv.GetMemberStatuses(g.t.Context(), g.httpClient, credentials.Identity{ShardCount: g.identity.ShardCount, Members: g.listMembers()})
}

func (g *memberGroup) waitUntil(timeout time.Duration, description string, condition func([]kv.MemberStatus) bool) {
	g.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		statuses := g.getStatuses()
		if condition(statuses) {
			return
		}
		require.True(g.t, time.Now().Before(deadline), "timeout of %s until %s: %+v", timeout, description, statuses)
	}
}

func areServing(indexes ...int) func([]kv.MemberStatus) bool {
	return func(statuses []kv.MemberStatus) bool {
		return !slices.ContainsFunc(indexes, func(index int) bool { return statuses[index].Err != nil || !statuses[index].IsServing() })
	}
}

func (g *memberGroup) waitUntilServing(indexes ...int) {
	g.t.Helper()
	g.waitUntil(waitTimeout, fmt.Sprint("members ", indexes, " serve"), areServing(indexes...))
}

// findLeader returns the member that leads shard 0.
func (g *memberGroup) findLeader() (leader int) {
	g.waitUntil(waitTimeout, "shard 0 has a leader", func(statuses []kv.MemberStatus) bool {
		leader = slices.IndexFunc(statuses, func(status kv.MemberStatus) bool { return status.Err == nil && status.Shards[0].IsLeader })
		return leader >= 0
	})
	return leader
}

// connectToShard returns a connection to etcd itself on one member.
func (g *memberGroup) connectToShard(index, shardIndex int) *grpc.ClientConn {
	addresses, err := kv.GetShardAddresses(g.identity.Members[index].Address, shardIndex)
	require.NoError(g.t, err)
	connection, err := grpc.NewClient(addresses.Client, grpc.WithTransportCredentials(grpccredentials.NewTLS(g.identity.NewTLSConfig())))
	require.NoError(g.t, err)
	g.t.Cleanup(func() { connection.Close() })
	return connection
}

// requireUnavailable checks that the catalog answers no read for longer than several elections.
func (g *memberGroup) requireUnavailable() {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), 3*time.Second)
	defer cancel()
	_, err := g.client.GetVideo(ctx, "any")
	require.ErrorIs(g.t, err, kv.ErrUnavailable)
}

// saveDisk copies a stopped member's data directory and returns a function that puts the copy back.
func (g *memberGroup) saveDisk(index int) (rollBack func()) {
	saved := g.t.TempDir()
	require.NoError(g.t, os.CopyFS(saved, os.DirFS(g.getDataDirectory(index))))
	return func() {
		g.emptyDisk(index)
		require.NoError(g.t, os.CopyFS(g.getDataDirectory(index), os.DirFS(saved)))
	}
}

func (g *memberGroup) emptyDisk(indexes ...int) {
	for _, index := range indexes {
		require.NoError(g.t, os.RemoveAll(g.getDataDirectory(index)))
	}
}

// saveIdentity stores the edited g.identity, as an operator does, and reconnects the client.
func (g *memberGroup) saveIdentity() {
	writeIdentity(g.t, g.identity.Directory, g.identity.Identity)
	g.client = g.openCatalog()
}

func writeIdentity(t testing.TB, directory string, identity credentials.Identity) {
	text, err := json.Marshal(identity)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, credentials.IdentityFile), text, 0o600))
}
