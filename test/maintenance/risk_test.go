package maintenance_test

import (
	"net/http"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func (f *fixture) runCommand(arguments ...string) (output string, err error) {
	command := exec.CommandContext(f.t.Context(), f.Config.Executable, arguments...)
	command.Env = []string{"VODSTORE_GATEWAY=" + f.Gateways[0], "VODSTORE_TOKEN=" + f.Token}
	printed, err := command.CombinedOutput()
	return string(printed), err
}

func (f *fixture) requireCommand(arguments ...string) (output string) {
	output, err := f.runCommand(arguments...)
	require.NoError(f.t, err, output)
	return output
}

func TestOnlyOneOfConcurrentDrainsTakesTheSpareNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 13)
	var acceptedCount atomic.Int32
	var group sync.WaitGroup
	for _, name := range f.ListNames(cluster.RoleStorage)[1:] {
		group.Go(func() {
			if err := f.client.DrainNodeWithRisk(t.Context(), name, api.DrainRiskNone); err == nil {
				acceptedCount.Add(1)
			} else {
				assert.True(t, client.HasStatus(err, http.StatusConflict), err)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1, acceptedCount.Load())
	f.upload("pilot")

	output, err := f.runCommand("node", "drain", "storage-0")
	require.Error(t, err)
	require.Regexp(t, "11 storage nodes would accept copies.*--force", output)
	require.Equal(t, "storage-0: draining\n", f.requireCommand("node", "drain", "storage-0", "--force"))
}

func TestCommandsFindVideosAndListThoseAtRisk(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 12)
	f.uploadVideos(3)
	require.Regexp(t, `^ID .*\nvideo-1 .*\n$`, f.requireCommand("search", "1", "DEO"))
	require.Contains(t, f.requireCommand("search", "deo", "--limit=2"), "stopped after 2 IDs: pass --after video-1")
	require.Contains(t, f.requireCommand("search", "Москва"), "search for the whole file name")

	f.Kill("storage-3")
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Equal(t, 3, status.Durability.DegradedVideos)
		require.False(t, status.Durability.Stale)
	})
	require.Regexp(t, `^ID .*\n(video-\d +current +11 of 12 +storage-3 *\n){3}$`, f.requireCommand("at-risk"))
	require.Regexp(t, `video-1 .*\nmore versions follow`, f.requireCommand("at-risk", "--limit=2"))
}
