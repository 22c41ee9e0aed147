package storage

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

// occupyDisk gives the node one channel with a service time of serviceMS, and holds it until release is called.
func occupyDisk(t *testing.T, target *testNode, serviceMS float64) (release func()) {
	target.updateRegistration(t, func(node *cluster.Node) { node.Injection = cluster.Injection{Channels: 1, ShiftMS: serviceMS} })
	require.NoError(t, target.queue.Run(t.Context(), diskqueue.Operation{}, func(*diskqueue.Access) {}))
	started, released := make(chan struct{}), make(chan struct{})
	go func() {
		_ = target.queue.Run(t.Context(), diskqueue.Operation{}, func(*diskqueue.Access) {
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
	target.setCopiesHook(func(call, path string) error {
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

func TestUploadIsRefusedOnlyAfterItHasWaited(t *testing.T) {
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	release := occupyDisk(t, target, 100)
	open := func(header transport.CopyHeader) (*transport.CopyWriter, error) {
		return newVideo(t, 1, 800).openFragment(t, target, header)
	}
	requireBacklog := func(err error) {
		t.Helper()
		var refusal *transport.BacklogError
		require.ErrorAs(t, err, &refusal)
		require.Greater(t, refusal.Backlog, maxRemainingWait)
	}
	waitForFailure := func(writer *transport.CopyWriter) error {
		require.Eventually(t, func() bool { return writer.Context().Err() != nil }, testTimeout, pollInterval)
		return context.Cause(writer.Context())
	}

	overtaken, err := open(transport.CopyHeader{Age: maxUploadWait})
	require.NoError(t, err)
	const blockCount = 300 // at least 40 s
	for range blockCount {
		go func() {
			_ = target.queue.Run(t.Context(), diskqueue.Operation{Class: diskqueue.Upload, Deadline: time.Now().Add(-time.Hour)}, func(*diskqueue.Access) {})
		}()
	}
	waitForUploadOperations(t, target, blockCount)
	for _, header := range []transport.CopyHeader{{MaxWait: 3 * time.Second}, {Age: maxUploadWait}} {
		_, err := open(header)
		requireBacklog(err)
	}
	recent, recentResult := newVideo(t, 1, 800), make(chan error, 1)
	go func() { recentResult <- recent.uploadFragment(t.Context(), target, 0) }()
	waitForUploadOperations(t, target, blockCount+1)
	oldest, err := open(transport.CopyHeader{Age: 2 * time.Hour, MaxWait: time.Second})
	require.NoError(t, err, "the waiting writes do not precede it")
	expiring, err := open(transport.CopyHeader{Age: maxUploadWait - 2*minBacklogCheckDelay})
	require.NoError(t, err)
	requireBacklog(waitForFailure(overtaken))
	requireBacklog(waitForFailure(expiring))
	require.NoError(t, oldest.Context().Err())

	target.updateRegistration(t, func(node *cluster.Node) { node.Injection.ShiftMS = 1 })
	release()
	require.NoError(t, <-recentResult, "an upload that has waited less finishes")
	_, err = open(transport.CopyHeader{MaxWait: time.Second})
	require.NoError(t, err, "the backlog has ended")
}
