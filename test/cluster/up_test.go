package cluster_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestUpPlaysDemoAndStopsEveryProcess(t *testing.T) {
	t.Parallel()
	directory, executable := t.TempDir(), testcluster.BuildExecutable(t)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	up := exec.CommandContext(t.Context(), executable, "up", "--demo", "--dir", directory)
	up.Env = append(os.Environ(), "VODSTORE_STORAGE_NODES=12", "VODSTORE_MEMORY_BYTES=400MB", "VODSTORE_FLASH_BYTES=64MB",
		"VODSTORE_SPOOL_DIR="+t.TempDir(), "VODSTORE_BASE_PORT="+strconv.Itoa(testcluster.ReservePorts(t)))
	up.Stdout, up.Stderr = output, output
	require.NoError(t, up.Start())

	var playbackPath string
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		printed, _ := os.ReadFile(output.Name())
		match := regexp.MustCompile(`/watch#(\S+)\n`).FindSubmatch(printed)
		require.NotNil(t, match, "%s", printed)
		require.Contains(t, string(printed), "VODSTORE_SPOOL_DIR does not apply")
		playbackPath = string(match[1])
	}, waitTimeout, pollInterval)
	description, err := os.Stat(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, description.Mode().Perm())
	loaded, err := localcluster.Load(directory)
	require.NoError(t, err)
	require.Len(t, loaded.Processes, 3+2+1+12)
	require.Contains(t, strings.Join(loaded.GetProcess("gateway-0").Arguments, " "), "--cache-bytes 200000000 --memory-bytes 400000000")
	require.Contains(t, strings.Join(loaded.GetProcess("storage-0").Arguments, " "), "--flash-bytes 64000000")

	second, err := exec.Command(executable, "up", "--dir", directory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(second), "another cluster is running")

	require.NoError(t, syscall.Kill(loaded.GetProcess("storage-3").PID, syscall.SIGKILL))
	require.NoError(t, syscall.Kill(loaded.GetProcess("storage-4").PID, syscall.SIGSTOP))
	h := harness{gateway: loaded.Gateways[0]}
	h.get(t, "/watch").requireStatus(t, http.StatusOK)
	require.Contains(t, string(h.readSegments(t, h.listURIs(t, h.listURIs(t, playbackPath)[0]))), "moof")

	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	require.NoError(t, up.Wait())
	for _, process := range loaded.Processes {
		require.ErrorIs(t, syscall.Kill(process.PID, 0), syscall.ESRCH, process.Name)
	}
}

func TestUpRefusesVariablesThatItsNodesCannotUse(t *testing.T) {
	t.Parallel()
	for variable, expected := range map[string]string{
		"VODSTORE_FLASH_DIR=" + t.TempDir(): "VODSTORE_FLASH_DIR is set",
		"VODSTORE_MEMORY_BYTES=1MB":         "--memory-bytes is 1000000, expected at least",
	} {
		up := exec.CommandContext(t.Context(), testcluster.BuildExecutable(t), "up", "--dir", t.TempDir(), "--base-port", strconv.Itoa(testcluster.ReservePorts(t)))
		up.Env = append(os.Environ(), variable)
		output, err := up.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
}

func TestSecondRunUsesItsOwnPortsAndNodeCounts(t *testing.T) {
	t.Parallel()
	first := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	content := generateContent(1, 3*segmentBytes)
	record := first.upload(t, "pilot", content)
	first.Stop()

	config := first.Config
	config.StorageNodes, config.Gateways, config.BasePort = 13, 1, testcluster.ReservePorts(t)
	for _, address := range []string{first.GetProcess("metadata-0").Address, first.GetProcess("metadata-1").Address, fmt.Sprint("127.0.0.1:", config.BasePort+2)} {
		occupied, err := net.Listen("tcp", address)
		require.NoError(t, err)
		defer occupied.Close()
	}
	second := startHarness(t, config)
	require.Empty(t, second.DescribeExits())
	second.requireContent(t, record, content)
	require.Len(t, second.listNodeStates(t), 3+2+1+13)
}
