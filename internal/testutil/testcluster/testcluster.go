// Package testcluster starts multi-process clusters for tests.
package testcluster

import (
	"context"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// Tests reserve ports in blocks below the kernel's ephemeral range.
const (
	firstPort      = 12000
	portsPerBlock  = 100
	portBlockCount = 200
)

// Cluster is a running cluster that stops when its test ends.
type Cluster struct {
	*localcluster.Cluster
	Config localcluster.Config
}

// Start starts a cluster. It fills in config's Executable, Directory and BasePort where unset.
func Start(t testing.TB, config localcluster.Config) *Cluster {
	t.Helper()
	if config.Executable == "" {
		config.Executable = BuildExecutable(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.BasePort == 0 {
		config.BasePort = ReservePorts(t)
	}
	started, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		started.Stop()
		checkLogs(t, started)
	})
	return &Cluster{Cluster: started, Config: config}
}

// checkLogs fails the test if a process panicked or raced, and prints the last warnings of a
// failed test.
func checkLogs(t testing.TB, stopped *localcluster.Cluster) {
	for _, process := range stopped.Processes {
		content, _ := os.ReadFile(stopped.GetLogPath(process.Name))
		log := "\n" + string(content)
		for _, marker := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
			if index := strings.Index(log, marker); index >= 0 {
				t.Errorf("%s crashed:%.4000s", process.Name, log[index:])
			}
		}
		if !t.Failed() {
			continue
		}
		var warnings []string
		for line := range strings.Lines(log) {
			if strings.Contains(line, `"level":"WARN"`) || strings.Contains(line, `"level":"ERROR"`) {
				warnings = append(warnings, fmt.Sprintf("%.400s", strings.TrimSpace(line)))
			}
		}
		if len(warnings) > 0 {
			t.Log(strings.Join(warnings[max(0, len(warnings)-5):], "\n"))
		}
	}
}

// RestartAndWait restarts the named processes and waits until every running node is ready.
func (c *Cluster) RestartAndWait(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		require.NoError(t, c.Restart(name))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(t, c.WaitUntilReady(ctx))
}

// AssignZones restarts the storage nodes in the zones "zone-0" and so on, and returns each zone's nodes.
func (c *Cluster) AssignZones(t testing.TB, zoneCount int) [][]string {
	zones, names := make([][]string, zoneCount), c.ListNames(cluster.RoleStorage)
	// A controller that sees most nodes restart would wait 10 s before any repair.
	for _, name := range c.ListNames(cluster.RoleController) {
		c.Terminate(name)
	}
	for index, name := range names {
		process := c.GetProcess(name)
		process.Arguments = append(process.Arguments, "--zone", fmt.Sprint("zone-", index%zoneCount))
		zones[index%zoneCount] = append(zones[index%zoneCount], name)
	}
	c.RestartAndWait(t, slices.Concat(names, c.ListNames(cluster.RoleGateway), c.ListNames(cluster.RoleController))...)
	return zones
}

// GetModuleDirectory returns the root of the source tree.
func GetModuleDirectory() string { return findModuleDirectory() }

var findModuleDirectory = sync.OnceValue(func() string {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		panic(fmt.Errorf("go list -m: %w", err))
	}
	return strings.TrimSpace(string(output))
})

// BuildExecutable returns the path of the vodstore binary, built from the source tree once for
// each test process. GOFLAGS=-race applies the race detector to the nodes as well.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	SkipInShortMode(t)
	executable, err := buildExecutable()
	require.NoError(t, err)
	return executable
}

var buildExecutable = sync.OnceValues(func() (string, error) {
	// Test processes with other build flags may run at the same time.
	executable := filepath.Join(GetModuleDirectory(), "bin", "test", fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(os.Getenv("GOFLAGS")))), "vodstore")
	if err := os.MkdirAll(filepath.Dir(executable), 0o700); err != nil {
		return "", err
	}
	lock := flock.New(executable + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	command := exec.Command("go", "build", "-o", executable, "./cmd/vodstore")
	command.Dir = GetModuleDirectory()
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build vodstore: %w\n%s", err, output)
	}
	return executable, nil
})

// ReservePorts returns the first of 99 ports that no other test uses until t ends. A listener on
// the block's remaining port is the lock. Without -parallel, a test's first call waits until fewer blocks than cores are reserved.
func ReservePorts(t testing.TB) int {
	t.Helper()
	getDefaultLimiter().admitTest(t)
	for block := range portBlockCount {
		port := firstPort + block*portsPerBlock
		lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			continue
		}
		t.Cleanup(func() { lock.Close() })
		if !hasListener(port+1, port+portsPerBlock) { // A process of an earlier test may still be exiting.
			return port + 1
		}
	}
	t.Fatalf("all %d port blocks from port %d are in use", portBlockCount, firstPort)
	return 0
}

// countReservedBlocks includes those of other test processes.
func countReservedBlocks() (blockCount int) {
	for block := range portBlockCount {
		if lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", firstPort+block*portsPerBlock)); err != nil {
			blockCount++
		} else {
			lock.Close()
		}
	}
	return blockCount
}

// hasListener connects instead of binding, because a concurrent fork would keep a bound port until its exec.
func hasListener(startPort, endPort int) bool {
	for port := startPort; port < endPort; port++ {
		if connection, err := net.DialTimeout("tcp", fmt.Sprintf("127.0.0.1:%d", port), time.Second); err == nil {
			connection.Close()
			return true
		}
	}
	return false
}

// RequireProgram returns the path of an external program. Where it is missing the test is
// skipped, or fails under CI=true.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	SkipInShortMode(t)
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed", name)
	}
	require.NoError(t, err)
	return path
}

// SkipInShortMode skips a test that starts other processes if -short is set.
func SkipInShortMode(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits tests that start other processes")
	}
}
