package storage

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// addReplica replaces the film's extra copies by a read replica of two ranges on a new node.
func (c *windowCluster) addReplica(t *testing.T, name string, cacheBytes bytesize.Size) (*testNode, video.Copy) {
	config := newConfig(c.nodes[0].Credentials, name, dataDirectory)
	config.StorageCacheBytes, config.FlashDir, config.FlashBytes = &cacheBytes, []string{t.TempDir()}, 1<<20
	holder := launchNode(t, config, faultfs.New()).waitUntilReady(t)
	replica := video.NewReplica(holder.store.GetNodeID(), video.NewCopyID(), video.ObjectRange{First: 2, Count: 5}, video.ObjectRange{First: 40, Count: 20})
	c.film.Extras = nil
	require.NoError(t, (&pullCluster{homes: c.nodes, target: holder, clip: c.film}).pullCopy(t.Context(), replica, false))
	c.film = &testVideo{Placement: video.Placement{Record: c.film.Record, Extras: []video.Copy{replica}}, layout: fetch.NewLayout(c.film.layout.Manifest, c.film.layout.Encoded), blocks: c.film.blocks}
	holder.injectPhysicalDisk(t)
	return holder, replica
}

func (n *testNode) assignWholeFile(t *testing.T, key video.CopyKey) video.ByteRange {
	size, _ := n.store.GetFileSize(key)
	ranges := []video.ByteRange{{Key: key, End: size}}
	_, err := call(t.Context(), n, control.AssignCaches, control.CacheAssignment{Fence: n.fence, Ranges: ranges})
	require.NoError(t, err)
	assigned, err := call(t.Context(), n, control.ListAssignedRanges, control.RangeQuery{})
	require.NoError(t, err)
	require.Equal(t, ranges, assigned.Ranges)
	return ranges[0]
}

func TestReadReplica(t *testing.T) {
	c := startWindowCluster(t, 0)
	// playReplica returns the number of operations on the homes.
	playReplica := func(t *testing.T, holder *testNode, replica video.Copy) int {
		gateway, countBefore := c.connect(t), c.countOperations()
		gateway.AddNodes([]cluster.Node{holder.getRegistration()})
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		gateway.ConnectNodes(ctx)
		for _, index := range replica.Objects.ListIndexes() {
			c.read(t, gateway, index)
		}
		return c.countOperations() - countBefore
	}
	const fragmentOperationCount = 25 * video.DataFragments

	t.Run("replaces the fragments", func(t *testing.T) {
		holder, replica := c.addReplica(t, "intact", 1<<20)
		result, err := call(t.Context(), holder, control.VerifyCopy, control.VerifyRequest{Key: replica.Key(c.film.Version)})
		require.NoError(t, err)
		require.Empty(t, result.Problem)
		require.Less(t, playReplica(t, holder, replica), fragmentOperationCount/4, "only a late report causes a read of fragments")
	})
	t.Run("supplies another replica of its small objects", func(t *testing.T) {
		holder, replica := c.addReplica(t, "source", 1<<20)
		pulls := &pullCluster{homes: append([]*testNode{holder}, c.nodes...), target: c.nodes[0], clip: c.film}
		// A late report causes a read of fragments, so the pull may have to be repeated.
		for deadline := time.Now().Add(testTimeout); holder.fragmentReads.Load() == 0; {
			require.True(t, time.Now().Before(deadline), "the replica was not read")
			replica.Node, replica.ID = pulls.target.store.GetNodeID(), video.NewCopyID()
			require.NoError(t, pulls.pullCopy(t.Context(), replica, false))
		}
	})
	t.Run("is read from flash once assigned", func(t *testing.T) {
		holder, replica := c.addReplica(t, "flash", 0)
		require.Eventually(t, func() bool { return holder.getStatus(t).FlashBytes > 0 }, testTimeout, pollInterval)
		holder.assignWholeFile(t, replica.Key(c.film.Version))
		require.Eventually(t, func() bool { return holder.getStatus(t).FlashPendingBytes == 0 }, testTimeout, pollInterval)
		require.Less(t, playReplica(t, holder, replica), fragmentOperationCount/4)
		require.Equal(t, calibrationOperationCount, holder.countOperations(diskqueue.Foreground))
	})
	t.Run("is read from memory once assigned", func(t *testing.T) {
		holder, replica := c.addReplica(t, "memory", 1<<20)
		assigned := holder.assignWholeFile(t, replica.Key(c.film.Version))
		require.Eventually(t, func() bool { return holder.getStatus(t).AssignedMemoryBytes == assigned.End }, testTimeout, pollInterval)
		resident, err := call(t.Context(), holder, control.ListAssignedRanges, control.RangeQuery{IsInMemory: true})
		require.NoError(t, err)
		require.Equal(t, []video.ByteRange{assigned}, resident.Ranges)
		require.Less(t, playReplica(t, holder, replica), fragmentOperationCount/4)
		require.Equal(t, calibrationOperationCount, holder.countOperations(diskqueue.Foreground))
		require.Zero(t, holder.getStatus(t).ServedFlashBytes)
	})
	t.Run("waits for the write limit of flash, and fills a replaced device", func(t *testing.T) {
		holder, replica := c.addReplica(t, "replaced", 0)
		device := holder.flashDevices[0]
		require.Eventually(t, func() bool { return device.cache.Load() != nil }, testTimeout, pollInterval)
		cache, other := device.cache.Load(), video.ByteRange{End: 1 << 16}
		for cache.PinRanges([]video.ByteRange{other}, cache.GetCapacityBytes()); cache.HasWriteBudget(1); {
			cache.Offer(other.Key, 0, make([]byte, 1<<16))
		}
		assigned := holder.assignWholeFile(t, replica.Key(c.film.Version))
		waitForDeferredBytes := func(expected int64) {
			require.Eventually(t, func() bool {
				status := holder.getStatus(t)
				return status.FlashPendingBytes == 0 && status.FlashDeferredBytes == expected
			}, testTimeout, pollInterval)
		}
		waitForDeferredBytes(assigned.End)

		require.NoError(t, os.Rename(device.directory, filepath.Join(t.TempDir(), "removed")))
		require.Eventually(t, func() bool {
			replacement := device.getCache()
			return replacement != nil && holder.isCached(replacement, assigned)
		}, testTimeout, pollInterval)
		waitForDeferredBytes(0)
	})
	t.Run("is not served when corrupt", func(t *testing.T) {
		holder, replica := c.addReplica(t, "corrupt", 1<<20)
		require.NoError(t, holder.fileSystem.EditFile(holder.listFiles(t, replica.Key(c.film.Version).String())[0], func(content []byte) []byte {
			slices.Reverse(content[100:])
			return content
		}))
		require.Equal(t, fragmentOperationCount, playReplica(t, holder, replica))
	})
	t.Run("falls back when its node stops", func(t *testing.T) {
		holder, replica := c.addReplica(t, "stopped", 1<<20)
		require.NoError(t, holder.stop())
		require.Equal(t, fragmentOperationCount, playReplica(t, holder, replica))
	})
	t.Run("is awaited through a restart only by reads with slack", func(t *testing.T) {
		holder, _ := c.addReplica(t, "restarted", 1<<20)
		gateway, registration := c.connect(t), holder.getRegistration()
		proxy := transporttest.StartProxy(t, registration.Address)
		registration.Address = proxy.Address
		gateway.AddNodes([]cluster.Node{registration})
		require.Eventually(t, func() bool { return !gateway.GetServerState(registration.ID).ReportedAt.IsZero() }, testTimeout, pollInterval)
		countHomeOperations := func(objectIndex int, slack time.Duration) int {
			countBefore := c.countOperations()
			object, err := gateway.ReadObject(t.Context(), &c.film.Placement, c.film.layout, objectIndex, fetch.Priority{Deadline: time.Now().Add(slack)})
			require.NoError(t, err)
			object.Release()
			return c.countOperations() - countBefore
		}
		proxy.Kill()
		require.Eventually(t, func() bool { return gateway.GetServerState(registration.ID).Disconnected }, testTimeout, pollInterval)
		require.Positive(t, countHomeOperations(40, time.Second))
		time.AfterFunc(100*time.Millisecond, proxy.Resume)
		require.Zero(t, countHomeOperations(41, 26*time.Second))
	})
	t.Run("is hedged when its disk stalls", func(t *testing.T) {
		holder, _ := c.addReplica(t, "stalled", 1<<20)
		holder.updateRegistration(t, func(node *cluster.Node) { node.Injection.ShiftMS = 2 * float64(testTimeout.Milliseconds()) })
		full, err := policy.Parse("full")
		require.NoError(t, err)
		gateway := fetch.NewReader(fetch.Config{Credentials: holder.Credentials, Policy: full})
		defer gateway.Close()
		for _, node := range append(slices.Clone(c.nodes), holder) {
			gateway.AddNodes([]cluster.Node{node.getRegistration()})
		}
		gateway.ConnectNodes(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		for holder.fragmentReads.Load() == 0 {
			object, err := gateway.ReadObject(ctx, &c.film.Placement, c.film.layout, 40, fetch.Priority{Deadline: time.Now()})
			require.NoError(t, err)
			object.Release()
		}
	})
	t.Run("serves when five homes are down", func(t *testing.T) {
		holder, replica := c.addReplica(t, "last", 1<<20)
		for _, stopped := range c.nodes[:5] {
			require.NoError(t, stopped.stop())
		}
		playReplica(t, holder, replica)
	})
}
