package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// cachingNode is a node with emulated disks that stores fragment 0 of clip.
type cachingNode struct {
	*testNode
	clip   *testVideo
	reader testReader
}

func startCachingNode(t *testing.T, memoryBytes bytesize.Size, flashDirectories ...string) *cachingNode {
	config := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", dataDirectory)
	config.StorageCacheBytes, config.FlashDir, config.FlashBytes = &memoryBytes, flashDirectories, 64<<20
	started := &cachingNode{testNode: launchNode(t, config, faultfs.New()).waitUntilReady(t), clip: newVideo(t, 5, 8000)}
	require.NoError(t, started.clip.uploadFragment(t.Context(), started.testNode, 0))
	started.updateRegistration(t, func(node *cluster.Node) {
		node.Injection = cluster.Injection{Channels: 1, ShiftMS: 1, BytesPerSecond: 1e6, FlashShiftMS: 0.1, FlashBytesPerSecond: 1e7}
	})
	started.reader = newReader(t, started.testNode)
	started.reader.window = selection.Window{ReaderID: 1}
	return started
}

// playClip verifies every block, and returns the number of disk operations.
func (n *cachingNode) playClip(t *testing.T) int {
	countBefore := n.countOperations(diskqueue.Foreground)
	for index, blocks := range n.clip.blocks {
		read := n.reader.startRead(n.clip, 0, index)
		require.Equal(t, transport.StatusOK, waitForStatus(read))
		require.Equal(t, blocks.Block(0)[erasure.BlockHeaderSize:], read.Data)
	}
	return n.countOperations(diskqueue.Foreground) - countBefore
}

func TestMemoryCacheObeysItsCapAndTheInjection(t *testing.T) {
	uncached := startCachingNode(t, 0)
	uncached.playClip(t)
	require.Equal(t, 5, uncached.playClip(t))

	cached := startCachingNode(t, 1<<20)
	cached.playClip(t)
	require.Zero(t, cached.playClip(t))
	cached.updateRegistration(t, func(node *cluster.Node) { node.Injection.BytesPerSecond = 0 })
	require.Equal(t, 5, cached.playClip(t))
}

func TestDamagedFlashCostsOnlyDiskReads(t *testing.T) {
	directory := t.TempDir()
	target := startCachingNode(t, 0, directory)
	require.Eventually(t, func() bool { return target.playClip(t) == 0 }, testTimeout, pollInterval)
	paths, err := filepath.Glob(filepath.Join(directory, "*", target.clip.getKey(0).String()+"*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[0] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.Positive(t, target.playClip(t))
	require.Eventually(t, func() bool { return target.playClip(t) == 0 }, testTimeout, pollInterval)

	_, err = call(t.Context(), target.testNode, control.DeleteCopies, control.DeleteRequest{Fence: target.fence, Keys: []video.CopyKey{target.clip.getKey(0)}})
	require.NoError(t, err)
	require.Equal(t, transport.StatusMissing, waitForStatus(target.reader.startRead(target.clip, 0, 0)))
}

func TestNodeServesWithoutAUsableFlashDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	target := startCachingNode(t, 0, path)
	require.Positive(t, target.playClip(t))
	require.Zero(t, target.getStatus(t).CacheBytes)
}

func TestDefaultCacheLeavesMemoryForTheRestOfTheNode(t *testing.T) {
	for memoryGiB, expectedGiB := range map[int64]int64{2: 1, 8: 4, 12: 8, 32: 24, 256: 192} {
		require.Equal(t, expectedGiB<<30, computeDefaultCacheBytes(memoryGiB<<30), "%d GiB", memoryGiB)
	}
}
