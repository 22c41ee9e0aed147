package storage

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/cluster"
	"github.com/sovira/vodstore/internal/diskqueue"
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

func (v *testVideo) openFragment(t *testing.T, target *testNode, header transport.CopyHeader) (*transport.CopyWriter, error) {
	header.Key, header.VideoID = v.getKey(0), v.ID
	return transport.OpenCopyWriter(t.Context(), target.Client, target.Address, header)
}

func TestFirstBlocksOfAnOlderUploadAreWrittenFirst(t *testing.T) {
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	var mutex sync.Mutex
	var paths []string
	target.fileSystem.SetHook(func(call, path string) error {
		if mutex.Lock(); call == "WriteAt" {
			paths = append(paths, path)
		}
		mutex.Unlock()
		return nil
	})
	release := occupyDisk(t, target, 20)
	recent, film := newVideo(t, 1, 800), newVideo(t, rankedBlockCount+minWindowBlocks, 800)
	var group errgroup.Group
	group.Go(func() error { return recent.uploadFragment(t.Context(), target, 0) })
	waitForUploadOperations(t, target, 1)
	writer, err := film.openFragment(t, target, transport.CopyHeader{Age: time.Hour})
	require.NoError(t, err)
	for _, blocks := range film.blocks {
		require.NoError(t, writer.WriteBlock(blocks.Block(0), nil))
	}
	group.Go(func() error { return writer.Commit(film.layout.Encoded) })
	waitForUploadOperations(t, target, 1+minWindowBlocks)
	release()
	require.NoError(t, group.Wait())
	position := slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, recent.Version.String()) })
	require.GreaterOrEqual(t, position, minWindowBlocks, "the older upload is first")
	require.LessOrEqual(t, position, rankedBlockCount, "its later blocks are not")
}

func TestUploadIsRefusedWhileTheWriteBacklogIsTooLong(t *testing.T) {
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	release := occupyDisk(t, target, 400)
	var group errgroup.Group
	clip := newVideo(t, 10, 800)
	group.Go(func() error { return clip.uploadFragment(t.Context(), target, 0) })
	waitForUploadOperations(t, target, 10)
	// The backlog is 5 s at the share of an idle disk, and 40 s at that of a saturated one.
	_, err := newVideo(t, 1, 800).openFragment(t, target, transport.CopyHeader{MaxWait: 5 * time.Second})
	require.ErrorIs(t, err, transport.ErrWriteBacklog)
	for _, maxWait := range []time.Duration{0, time.Hour} {
		writer, err := newVideo(t, 1, 800).openFragment(t, target, transport.CopyHeader{MaxWait: maxWait})
		require.NoError(t, err)
		writer.Abort()
	}

	target.updateRegistration(t, func(node *cluster.Node) { node.Injection.ShiftMS = 1 })
	release()
	require.NoError(t, group.Wait(), "admitted uploads finish")
	writer, err := newVideo(t, 1, 800).openFragment(t, target, transport.CopyHeader{MaxWait: time.Second})
	require.NoError(t, err)
	writer.Abort()
}
