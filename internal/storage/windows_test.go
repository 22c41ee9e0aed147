package storage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

const (
	streamLength = 80
	// A window has about 20 blocks, and at least 13 with jitter and beside its predecessor.
	maxWindowCount = 6
)

// windowCluster has one video on 12 nodes with hard disks.
type windowCluster struct {
	nodes []*testNode
	film  *testVideo
}

func startWindowCluster(t *testing.T, cacheBytes bytesize.Size) *windowCluster {
	c, loaded := &windowCluster{film: newVideo(t, streamLength, 8000)}, catalogtest.StartCredentials(t, 1)
	var injections sync.WaitGroup
	for fragment := range video.TotalFragments {
		config := newConfig(loaded, fmt.Sprint("storage-", fragment), dataDirectory)
		config.StorageCacheBytes = &cacheBytes
		home := launchNode(t, config, faultfs.New()).waitUntilReady(t)
		require.NoError(t, c.film.uploadFragment(t.Context(), home, fragment))
		injections.Go(func() { home.injectPhysicalDisk(t) })
		c.nodes = append(c.nodes, home)
	}
	injections.Wait()
	for _, home := range c.nodes {
		require.Eventually(t, home.prefersWindows.Load, testTimeout, pollInterval)
	}
	return c
}

// connect returns a reader whose number of operations does not depend on timing.
func (c *windowCluster) connect(t *testing.T) *fetch.Reader {
	untimed, err := policy.Parse("full,no-hedging,no-pause-detection")
	require.NoError(t, err)
	reader := fetch.NewReader(fetch.Config{Credentials: c.nodes[0].Credentials, Policy: untimed})
	t.Cleanup(reader.Close)
	for _, home := range c.nodes {
		reader.AddNodes([]cluster.Node{home.getRegistration()})
	}
	require.Eventually(t, func() bool { return reader.UsesWindows(&c.film.Placement) }, testTimeout, pollInterval)
	reader.ConnectNodes(t.Context())
	return reader
}

// read relies on ReadObject's verification against the manifest.
func (c *windowCluster) read(t *testing.T, reader *fetch.Reader, index int) (work model.DiskWork) {
	object, err := reader.ReadObject(t.Context(), &c.film.Placement, c.film.layout, index, fetch.Priority{
		Deadline: time.Now().Add(time.Minute), Work: &work,
		Sequence: fetch.Sequence{ReaderID: 1, End: streamLength},
	})
	require.NoError(t, err)
	require.Equal(t, c.film.blocks[index].Block(0)[12:], object.Bytes()[:1000])
	object.Release()
	return work
}

func (c *windowCluster) countOperations() (count int) {
	for _, home := range c.nodes {
		count += home.countOperations(diskqueue.Foreground) - calibrationOperationCount
	}
	return count
}

func TestStreamUsesFewOperationsAcrossGatewaysAndFailures(t *testing.T) {
	c := startWindowCluster(t, 40_000)
	gateways := []*fetch.Reader{c.connect(t), c.connect(t)}
	require.Equal(t, video.DataFragments, c.read(t, gateways[0], 0).Operations)
	for index := 1; index < streamLength; index++ {
		if index == streamLength/2 {
			for _, stopped := range c.nodes[:4] {
				require.NoError(t, stopped.stop())
			}
		}
		c.read(t, gateways[index%2], index)
	}
	require.LessOrEqual(t, c.countOperations(), maxWindowCount*video.DataFragments+4, "8 operations for each window, and one for each stopped node")
}
