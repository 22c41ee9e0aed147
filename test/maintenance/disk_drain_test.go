package maintenance_test

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestDrainedDiskIsReplacedWithoutARepair(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 12)
	ctx, process := t.Context(), f.GetProcess("storage-0")
	drainedDisk, otherDisk := process.DataDirectory, filepath.Join(f.Directory, "second-disk")
	f.uploadVideos(8)
	require.ErrorContains(t, f.client.DrainDisk(ctx, process.Name, drainedDisk), "drain the whole node instead")
	process.Arguments = append(process.Arguments, "--data-dir", otherDisk)
	f.RestartAndWait(t, process.Name)
	require.True(t, client.HasStatus(f.client.DrainDisk(ctx, process.Name, "/absent"), http.StatusNotFound))
	runNodeCommand := func(arguments ...string) {
		command := exec.CommandContext(ctx, process.Arguments[0], append([]string{"node"}, arguments...)...)
		command.Env = append(os.Environ(), "VODSTORE_GATEWAY="+f.Gateways[0], "VODSTORE_TOKEN="+f.Token)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	waitForState := func(expected api.DiskState) {
		f.waitUntil(func(t *assert.CollectT) {
			disks := f.getNode(t, process.Name).Disks
			require.Len(t, disks, 2)
			require.Equal(t, expected, disks[0].State)
		})
	}
	stopReading := f.startReading()
	runNodeCommand("drain", process.Name, "--disk", drainedDisk+"/", "--wait")
	require.ErrorContains(t, f.client.DrainDisk(ctx, process.Name, otherDisk), "one disk at a time")
	stopReading()
	f.RestartAndWait(t, process.Name)
	f.upload("during-the-drain")
	waitForState(api.DiskDrained)
	require.Empty(t, f.listFiles(process.Name, ""))
	markers, err := os.ReadFile(filepath.Join(drainedDisk, "markers.log"))
	require.NoError(t, err)
	copied, err := os.ReadFile(filepath.Join(otherDisk, "markers.log"))
	require.NoError(t, err)
	require.Subset(t, bytes.Fields(copied), bytes.Fields(markers))

	require.NoError(t, os.RemoveAll(drainedDisk))
	waitForState(api.DiskFailed)
	runNodeCommand("undrain", process.Name, "--disk", drainedDisk)
	require.NoError(t, os.MkdirAll(drainedDisk, 0o700))
	waitForState(api.DiskHealthy)
	process.DataDirectory = otherDisk
	f.waitUntilConverged(0)
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) { require.Zero(t, status.Repairs.Completed) })
	f.requireReadable()
}
