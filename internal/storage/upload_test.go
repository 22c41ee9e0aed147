package storage

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/cluster"
	"github.com/sovira/vodstore/internal/diskqueue"
	"github.com/sovira/vodstore/internal/fragmentstore/faultfs"
	"github.com/sovira/vodstore/internal/transport"
)

// occupyDisk gives the node one channel with a service time of serviceMS, and holds it until release is called.
func occupyDisk(t *testing.T, target *testNode, serviceMS float64) (release func()) {
	target.updateRegistration(t, func(node *cluster.Node) { node.Injection = cluster.Injection{Channels: 1, ShiftMS: serviceMS} })
	require.NoError(t, target.queue.Run(t.Context(), diskqueue.Operation{}, func() {}))
	started, released := make(chan struct{}), make(chan struct{})
	go func() {
		_ = target.queue.Run(t.Context(), diskqueue.Operation{}, func() {
			close(started)
			<-released
		})
	}()
	<-started
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return release
}

func waitForUploadOperations(t *testing.T, target *testNode, count int) {
	require.Eventually(t, func() bool {
		target.queue.Measure()
		return target.queue.GetStatistics().Waiting[diskqueue.Upload] == count
	}, testTimeout, pollInterval)
}

func TestWaitingBlocksOfAnUploadMerge(t *testing.T) {
	target, clip := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0], newVideo(t, maxMergedBlocks+1, 800)
	release := occupyDisk(t, target, 1)
	var group errgroup.Group
	group.Go(func() error { return clip.uploadFragment(t.Context(), target, 0) })
	waitForUploadOperations(t, target, 2)
	release()
	require.NoError(t, group.Wait())
	target.queue.Measure()
	require.EqualValues(t, 2, target.queue.GetStatistics().Operations[diskqueue.Upload])
	require.NoError(t, clip.compareCopy(target, target.fileSystem.Crash(faultfs.LoseEverything), clip.Homes[0]))
}

func TestUploadIsRefusedWhileTheWriteBacklogIsTooLong(t *testing.T) {
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	// At 10% of the disk, each waiting write stands for 4 s.
	const admittedCount = 8
	release := occupyDisk(t, target, 400)
	var group errgroup.Group
	for index := range admittedCount {
		clip := newVideo(t, 1, 800)
		group.Go(func() error { return clip.uploadFragment(t.Context(), target, 0) })
		waitForUploadOperations(t, target, index+1)
	}
	err := newVideo(t, 1, 800).uploadFragment(t.Context(), target, 0)
	require.ErrorIs(t, err, transport.ErrWriteRefused)
	require.ErrorContains(t, err, "32 s of upload writes waiting")

	target.updateRegistration(t, func(node *cluster.Node) { node.Injection.ShiftMS = 1 })
	release()
	require.NoError(t, group.Wait(), "admitted uploads finish")
	require.NoError(t, newVideo(t, 1, 800).uploadFragment(t.Context(), target, 0))
}
