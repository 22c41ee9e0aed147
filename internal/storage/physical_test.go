package storage

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

const calibrationOperationCount = 10

// injectPhysicalDisk makes 8 ms of positioning equal to 8 kB, and lets the node measure that.
func (n *testNode) injectPhysicalDisk(t *testing.T) {
	n.updateRegistration(t, func(node *cluster.Node) {
		node.Injection = cluster.Injection{Channels: 1, ShiftMS: 8, BytesPerSecond: 1e6}
	})
	for index := range calibrationOperationCount {
		require.NoError(t, n.queue.Run(t.Context(), diskqueue.Operation{Bytes: 2000 * index}, func(*diskqueue.Access) {}))
	}
	n.queue.Measure()
}

func (n *testNode) countOperations(class diskqueue.Class) int {
	n.queue.Measure()
	return int(n.queue.GetStatistics().Operations[class])
}

func TestUploadsAndVerificationsUseSequentialOperations(t *testing.T) {
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	target.injectPhysicalDisk(t)
	film := newVideo(t, 300, 2500)
	require.NoError(t, film.uploadFragment(t.Context(), target, 0))
	require.InDelta(t, 7, target.countOperations(diskqueue.Upload), 4, "100 kB in operations of about 32 kB, and the header")
	require.NoError(t, film.compareCopy(target, target.fileSystem.Crash(faultfs.LoseEverything), film.Homes[0]))

	bytesBefore := target.getStatus(t).DiskReadBytes
	result, err := call(t.Context(), target, control.VerifyCopy, control.VerifyRequest{Key: film.getKey(0)})
	require.NoError(t, err)
	require.Empty(t, result.Problem)
	require.InDelta(t, 6, target.countOperations(diskqueue.Background), 4)
	status := target.getStatus(t)
	require.InEpsilon(t, status.StoredBytes, status.DiskReadBytes-bytesBefore, 0.1)
}

func TestPullsReadAndWriteSequentially(t *testing.T) {
	const blockCount = 150
	c := startPullCluster(t, blockCount)
	var injections sync.WaitGroup
	for _, node := range append(c.homes, c.target) {
		injections.Go(func() { node.injectPhysicalDisk(t) })
	}
	injections.Wait()
	for _, home := range c.homes {
		require.Eventually(t, home.prefersWindows.Load, testTimeout, pollInterval)
	}
	c.requireDurablePull(t, c.newCopy(3, video.ObjectRange{}), false)
	require.Less(t, c.homes[3].countOperations(diskqueue.Background), blockCount/5, "copy")
	require.Less(t, c.target.countOperations(diskqueue.Background), blockCount/5, "writes")

	require.NoError(t, c.homes[3].stop())
	c.requireDurablePull(t, c.newCopy(3, video.ObjectRange{}), true)
	operationCount := 0
	for _, home := range c.homes {
		operationCount += home.countOperations(diskqueue.Expedited)
	}
	require.Less(t, operationCount, video.DataFragments*blockCount/5, "decode")
}
