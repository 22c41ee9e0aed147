package maintenance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestHungDiskIsRepairedAroundAndReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 12, "--repair-delay=1s")
	process := f.GetProcess("storage-0")
	hungDisk, otherDisk := process.DataDirectory, filepath.Join(f.Directory, "second-disk")
	f.uploadVideos(4)
	process.Arguments = append(process.Arguments, "--data-dir", otherDisk)
	f.RestartAndWait(t, process.Name)
	resume, err := testcluster.HangDisk(hungDisk)
	require.NoError(t, err)
	defer func() { assert.NoError(t, resume()) }()
	f.startReading()
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Equal(t, 1, status.Storage.UnavailableDisks)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "disk "+hungDisk+" of storage-0 is hung")
	})
	process.DataDirectory = otherDisk // the only possible target in a cluster of 12
	f.waitUntilConverged(0)

	require.NoError(t, os.Rename(hungDisk, hungDisk+".removed"))
	require.NoError(t, os.Mkdir(hungDisk, 0o700))
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) { require.Empty(t, status.Warnings) })
	for process.DataDirectory = hungDisk; len(f.listFiles(process.Name, "")) == 0; {
		require.Less(t, len(f.contents), 40, "uploads without a copy on the new disk")
		f.upload(fmt.Sprint("new-", len(f.contents)))
	}
	f.requireReadable()
}

// With 12 nodes the copies come from the node's other disk, and with more also from other nodes.
func TestReplacedDiskIsRefilled(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{12, 14} {
		t.Run(fmt.Sprint(nodeCount, "Nodes"), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, nodeCount)
			process := f.GetProcess("storage-0")
			replacedDisk := filepath.Join(f.Directory, "second-disk")
			process.Arguments = append(process.Arguments, "--data-dir", replacedDisk)
			f.RestartAndWait(t, process.Name)
			require.NoError(t, os.Rename(replacedDisk, replacedDisk+".removed"))
			f.waitForStatus(func(t *assert.CollectT, status *api.Status) { require.Equal(t, 1, status.Storage.UnavailableDisks) })
			for index := 0; len(f.listFiles(process.Name, "")) < 70; index++ {
				f.upload(fmt.Sprint("video-", index))
			}

			require.NoError(t, os.Mkdir(replacedDisk, 0o700))
			f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
				refilled, err := os.ReadDir(filepath.Join(replacedDisk, "copies"))
				require.NoError(t, err)
				require.InDelta(t, 0.5, float64(len(refilled))/float64(len(refilled)+len(f.listFiles(process.Name, ""))), 0.06)
				require.Zero(t, status.Moves.Pending+status.Moves.Running+status.Durability.DegradedVideos)
			})
			f.requireReadable()
		})
	}
}
