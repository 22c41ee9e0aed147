package maintenance_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestLostServersAreRepairedAndCleanedWhenTheyReturn(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 16, "--repair-delay=3s")
	f.uploadVideos(6)
	f.upload("video-0") // The replaced version is maintained too.
	stopReading := f.startReading()
	var lost []string
	for _, holders := range f.getVideo("video-0").Fragments[:video.ParityFragments] {
		lost = append(lost, holders[0])
		f.Kill(holders[0])
	}
	f.waitUntilConverged(1)
	stopReading()

	f.eraseVideo("video-0")
	f.waitUntilConverged(0)
	f.RestartAndWait(t, lost...)
	f.waitUntilConverged(0)
	for _, name := range lost {
		require.Empty(t, f.listFiles(name, ""))
	}
}

func TestBadDisksAreRepairedInAClusterOfTwelve(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 12)
	f.uploadVideos(3)
	const rolledBack, emptied = "storage-0", "storage-1"
	oldDisk := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.CopyFS(oldDisk, permanentFilesFS{os.DirFS(f.GetProcess(rolledBack).DataDirectory)}))
	f.eraseVideo("video-2")
	f.upload("new")
	f.waitUntilConverged(0)

	for _, name := range []string{rolledBack, emptied} {
		f.Kill(name)
		require.NoError(t, os.RemoveAll(f.GetProcess(name).DataDirectory))
	}
	require.NoError(t, os.Rename(oldDisk, f.GetProcess(rolledBack).DataDirectory))
	f.RestartAndWait(t, rolledBack, emptied)
	f.waitUntilConverged(0)

	// One corrupt copy is found by verify, and one by the reads that need it.
	verifiedPath := f.corruptCopy(f.getVideo("video-0"), 3)
	verification, err := f.client.VerifyVideo(t.Context(), "video-0")
	require.NoError(t, err)
	require.Equal(t, api.CopyCorrupt, verification.Copies[3].State)
	readPath := f.corruptCopy(f.getVideo("video-1"), 0)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.NoError(t, f.checkContent(t.Context(), "video-1", f.contents["video-1"]))
		require.NoFileExists(collect, verifiedPath)
		require.NoFileExists(collect, readPath)
	})
	f.waitUntilConverged(0)
}

func TestDrainSurvivesPausedAndKilledParticipants(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 15)
	f.uploadVideos(8)
	homes := f.getVideo("video-0").Fragments
	drained, paused := homes[0][0], homes[1][0]
	// Slow disks keep the moves running while the faults are applied.
	setServiceTime := func(injection api.Injection) {
		for _, name := range f.ListNames(cluster.RoleStorage) {
			require.NoError(t, f.client.SetInjection(t.Context(), name, injection))
		}
	}
	setServiceTime(api.Injection{Channels: 2, ShiftMS: 40, ExpMeanMS: 1})
	require.NoError(t, f.client.DrainNode(t.Context(), drained))
	var first, second string
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		first = status.Controller
		require.Positive(t, status.Moves.Running)
	})
	require.NoError(t, f.Signal(first, syscall.SIGSTOP))
	require.NoError(t, f.Signal(paused, syscall.SIGSTOP))
	f.Kill(drained)
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		second = status.Controller
		require.NotEqual(t, first, second)
	})
	require.NoError(t, f.Signal(first, syscall.SIGCONT))
	setServiceTime(api.Injection{})
	f.startReading()
	f.Kill(second)
	require.NoError(t, f.Restart(drained))
	f.waitUntilDrained(drained)
	require.NoError(t, f.Signal(paused, syscall.SIGCONT))
	f.waitUntilConverged(0)
	require.Empty(t, f.listFiles(drained, ""))
}

func TestRestoreAdoptsMovedFragmentsAndLaterVideos(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 17)
	f.uploadVideos(2)
	backup := filepath.Join(t.TempDir(), "backup")
	f.RequireCatalogCommand(t, "backup", backup)
	// With five homes gone, the restored record alone cannot be read.
	drained := f.getVideo("video-0").Fragments[:video.ParityFragments+1]
	for _, holders := range drained {
		require.NoError(t, f.client.DrainNode(t.Context(), holders[0]))
	}
	for _, holders := range drained {
		f.waitUntilDrained(holders[0])
	}
	f.upload("after-backup")

	others := f.ReplaceCatalog(t, backup)
	absent := drained[0][0]
	f.RestartAndWait(t, slices.DeleteFunc(others, func(name string) bool { return name == absent })...)
	f.requireReadable()
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Equal(t, api.NodeDown, f.getNode(t, absent).State)
		require.Zero(t, status.Garbage.UnknownCopies)
		require.True(t, status.Garbage.DeletionSuspended, "one inventory is outstanding")
		require.Zero(t, status.Garbage.DeletedCopies)
	})
	f.RestartAndWait(t, absent)
	f.waitUntilConverged(0)
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.False(t, status.Garbage.DeletionSuspended)
		require.Zero(t, status.Garbage.UnknownCopies)
	})
}

func (f *fixture) eraseVideo(id string) {
	require.NoError(f.t, f.client.DeleteVideo(f.t.Context(), id))
	_, err := f.client.EraseVideo(f.t.Context(), id)
	require.NoError(f.t, err)
	delete(f.contents, id)
}
