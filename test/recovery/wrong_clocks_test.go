package recovery_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var runsWrongClocks = flag.Bool("wrong-clocks", false, "run TestWrongClockReordersAndDeletesNothing, which compiles every package again")

// buildWithClockOffset returns an executable whose time.Now is ahead by $CLOCK_OFFSET. A time
// namespace cannot shift the wall clock, and Go programs bypass libfaketime.
func buildWithClockOffset(t *testing.T) string {
	timeDirectory, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time").Output()
	require.NoError(t, err)
	sourcePath, directory := filepath.Join(strings.TrimSpace(string(timeDirectory)), "time.go"), t.TempDir()
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	const reading = "sec, nsec, mono := runtimeNow()\n"
	require.Equal(t, 1, strings.Count(string(source), reading))
	patched := strings.NewReplacer(reading, reading+"sec += clockOffset\n", "\npackage time\n", "\npackage time\nimport \"syscall\"\n").Replace(string(source)) +
		`var clockOffset = func() int64 { text, _ := syscall.Getenv("CLOCK_OFFSET"); offset, _ := ParseDuration(text); return int64(offset / Second) }()`
	patchedPath, overlayPath, executable := filepath.Join(directory, "time.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "vodstore")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(patchedPath, []byte(patched), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", executable, "../../cmd/vodstore").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

func TestWrongClockReordersAndDeletesNothing(t *testing.T) {
	if !*runsWrongClocks {
		t.Skip("-wrong-clocks is not set")
	}
	executable := buildWithClockOffset(t)
	f, ctx := startConfiguredFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 2}), t.Context()
	// runWithOffset runs check once health has named the node. Its next start has the right time again.
	runWithOffset := func(name string, offset time.Duration, check func()) {
		process := f.GetProcess(name)
		arguments := process.Arguments
		f.Kill(name)
		process.Arguments = slices.Concat([]string{"env", fmt.Sprint("CLOCK_OFFSET=", offset), executable}, arguments[1:])
		f.RestartAndWait(t, name)
		process.Arguments = arguments
		f.waitUntil(func(t *assert.CollectT) {
			status, err := f.client.GetStatus(ctx)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(status.Health.Conditions, func(condition api.Condition) bool {
				return strings.Contains(condition.Message, "clock") && slices.Equal(condition.Nodes, []string{name})
			}), "%+v", status.Health)
		})
		check()
	}
	useGateway := func(index int) {
		var err error
		f.client, err = client.New(client.Config{Gateways: f.Gateways[index : index+1], Token: f.Token})
		require.NoError(t, err)
	}

	runWithOffset("gateway-1", 5*time.Second, func() {
		useGateway(1)
		revoked := []*api.Video{f.uploadVideo("overwritten"), f.uploadVideo("deleted")}
		useGateway(0)
		f.uploadVideo("overwritten")
		for _, record := range revoked {
			f.deleteVideo(record.ID)
			f.uploadVideo(record.ID)
			require.Equal(t, http.StatusNotFound, f.getStatusCode(record.PlaybackPath), record.ID)
		}
		f.restoreBackup("")
		for _, record := range revoked {
			require.Equal(t, http.StatusNotFound, f.getStatusCode(record.PlaybackPath), record.ID)
			require.Equal(t, http.StatusOK, f.getStatusCode(f.expected[record.ID].PlaybackPath), record.ID)
		}
		f.waitUntilRecovered(0)
	})

	f.Kill("controller-1")
	for _, offset := range []time.Duration{time.Minute, 25 * time.Hour} {
		runWithOffset("controller-0", offset, func() {
			retained := f.uploadVideo("retained")
			// The uploads overlap two passes of the expiry, and the grace period of what the first would retire.
			for start := time.Now(); time.Since(start) < 12*time.Second; {
				f.uploadVideo("retained")
			}
			require.Len(t, f.listCopies(retained), video.TotalFragments)
		})
	}
	log, err := os.ReadFile(f.GetLogPath("controller-0"))
	require.NoError(t, err)
	require.NotContains(t, string(log), "aborting an upload")
	f.waitUntilRecovered(0)
}
