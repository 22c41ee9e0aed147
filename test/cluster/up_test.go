package cluster_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/localcluster"
	"github.com/sovira/vodstore/internal/testcluster"
)

func TestUpPlaysDemoAndStopsEveryProcess(t *testing.T) {
	directory, executable := t.TempDir(), testcluster.BuildExecutable(t)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	up := exec.CommandContext(t.Context(), executable, "up", "--demo", "--dir", directory)
	up.Env = append(os.Environ(), "VODSTORE_STORAGE_NODES=12", "VODSTORE_BASE_PORT="+strconv.Itoa(testcluster.ReservePorts(t)))
	up.Stdout, up.Stderr = output, output
	require.NoError(t, up.Start())

	var playbackPath string
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		printed, _ := os.ReadFile(output.Name())
		match := regexp.MustCompile(`/watch#(\S+)\n`).FindSubmatch(printed)
		require.NotNil(t, match, "%s", printed)
		playbackPath = string(match[1])
	}, waitTimeout, pollInterval)
	description, err := os.Stat(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, description.Mode().Perm())
	loaded, err := localcluster.Load(directory)
	require.NoError(t, err)
	require.Len(t, loaded.Processes, 3+2+1+12)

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
