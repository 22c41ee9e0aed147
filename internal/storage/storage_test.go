package storage

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestNodeRefusesRequestsUntilItHasStarted(t *testing.T) {
	fileSystem := faultfs.New()
	fileSystem.SetHook(func(call, _ string) error {
		if call == "ListDirectory" {
			<-t.Context().Done()
		}
		return nil
	})
	waiting := launchNode(t, newConfig(catalogtest.StartCredentials(t, 1), "storage-0", dataDirectory), fileSystem)
	_, err := call(t.Context(), waiting, control.GetInventory, control.InventoryRequest{})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	clip := newVideo(t, 1, 64)
	_, err = transport.OpenCopyWriter(t.Context(), waiting.Client, waiting.Address, transport.CopyHeader{Key: clip.getKey(0), VideoID: clip.ID})
	require.ErrorIs(t, err, transport.ErrWriteRefused)
	require.Equal(t, transport.StatusDisconnected, waitForStatus(newReader(t, waiting).startRead(clip, 0, 0)))
}

func TestRestartKeepsIdentityCopiesAndInjection(t *testing.T) {
	loaded := catalogtest.StartCredentials(t, 1)
	config, clip := newConfig(loaded, "storage-0", t.TempDir()), newVideo(t, 3, 8<<10)
	first := launchNode(t, config, fragmentstore.OSFileSystem{}).waitUntilReady(t)
	require.NoError(t, clip.uploadFragment(t.Context(), first, 2))
	require.ErrorIs(t, Run(t.Context(), config), fragmentstore.ErrLocked)
	inventoryID := first.getStatus(t).InventoryID
	require.NoError(t, first.stop())
	require.ErrorIs(t, Run(t.Context(), newConfig(loaded, "storage-1", config.DataDir[0])), fragmentstore.ErrForeignDirectory)

	client := catalogtest.Open(t, loaded)
	_, err := client.UpdateNode(t.Context(), "storage-0", func(stored *cluster.Node) error {
		require.Equal(t, first.Address, stored.Address, "a refused process must not register")
		stored.Injection = cluster.Injection{Channels: 3, ShiftMS: 1}
		return nil
	})
	require.NoError(t, err)
	second := launchNode(t, config, fragmentstore.OSFileSystem{}).waitUntilReady(t)
	read := newReader(t, second).startRead(clip, 2, 1)
	require.Equal(t, transport.StatusOK, waitForStatus(read))
	require.Equal(t, clip.blocks[1].Block(2), append(read.Header[:], read.Data...))
	status := second.getStatus(t)
	require.Equal(t, first.store.GetNodeID(), second.store.GetNodeID())
	require.NotEqual(t, inventoryID, status.InventoryID)
	require.Equal(t, 3, status.Service.Channels)
}

func TestFragmentReadsCountsOnlyPeerReadsThatReachTheDisk(t *testing.T) {
	target, clip := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0], newVideo(t, 20, 800)
	target.updateRegistration(t, func(node *cluster.Node) { node.Injection.Channels = 1 })
	require.NoError(t, clip.uploadFragment(t.Context(), target, 0))
	_, err := call(t.Context(), target, control.VerifyCopy, control.VerifyRequest{Key: clip.getKey(0)})
	require.NoError(t, err)

	resume := make(chan struct{})
	target.fileSystem.SetHook(func(call, _ string) error {
		if call == "ReadAt" {
			<-resume
		}
		return nil
	})
	reader := newReader(t, target)
	running, cancelled, queued := reader.startRead(clip, 0, 0), reader.startRead(clip, 0, 1), reader.startRead(clip, 0, 2)
	// The hung disk delays neither answers that need no disk nor status calls.
	require.Equal(t, transport.StatusMissing, waitForStatus(reader.startRead(clip, 1, 0)))
	reader.peer.Cancel(cancelled, false)
	require.Equal(t, transport.StatusMissing, waitForStatus(reader.startRead(clip, 1, 0)))
	require.GreaterOrEqual(t, target.getStatus(t).QueueLength, 2)
	close(resume)
	require.Equal(t, transport.StatusOK, waitForStatus(running))
	require.Equal(t, transport.StatusOK, waitForStatus(queued))
	require.EqualValues(t, 2, target.getStatus(t).FragmentReads)

	target.queue.Measure()
	require.Equal(t, [...]uint64{2, 0, 20, 21, 0}, target.queue.GetStatistics().Operations, "each block and manifest is one operation")
	families, err := target.Metrics.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
	}
	require.EqualValues(t, 2, values["vodstore_storage_fragment_reads_total"])
}

func TestUploadRefusals(t *testing.T) {
	target, clip := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0], newVideo(t, 3, 800)
	_, err := transport.OpenCopyWriter(t.Context(), target.Client, target.Address, transport.CopyHeader{Key: clip.getKey(0), VideoID: clip.ID, Node: 99})
	require.ErrorContains(t, err, errWrongNode.Error())
	_, err = transport.OpenCopyWriter(t.Context(), target.Client, target.Address, transport.CopyHeader{Key: clip.getKey(0), VideoID: clip.ID, ExpectedBytes: faultfs.TotalBytes})
	require.ErrorContains(t, err, "no space")

	clip.blocks[1].Block(0)[20] ^= 1
	require.ErrorContains(t, clip.uploadFragment(t.Context(), target, 0), "object_index=1 has checksum")

	target.updateRegistration(t, func(node *cluster.Node) { node.Mode = cluster.ModeDraining })
	require.ErrorContains(t, clip.uploadFragment(t.Context(), target, 1), "storage-0 is draining")
	require.Zero(t, target.getStatus(t).FreeBytes)
	target.updateRegistration(t, func(node *cluster.Node) { node.Mode = cluster.ModeActive })

	writer, err := transport.OpenCopyWriter(t.Context(), target.Client, target.Address, transport.CopyHeader{Key: clip.getKey(1), VideoID: clip.ID})
	require.NoError(t, err)
	_, err = call(t.Context(), target, control.DeleteCopies, control.DeleteRequest{Fence: target.fence, Keys: []video.CopyKey{clip.getKey(1)}})
	require.NoError(t, err)
	require.ErrorContains(t, writer.Commit(nil), "deleted")
	require.ErrorIs(t, clip.uploadFragment(t.Context(), target, 1), transport.ErrWriteRefused)

	require.Eventually(t, func() bool { return target.uploadSlots.TryAcquire(maxUploads) }, testTimeout, pollInterval)
	require.True(t, target.uploadMemory.TryAcquire(uploadMemoryBytes))
	require.Empty(t, target.listFiles(t, ""))
}

func TestStaleControllerIsFenced(t *testing.T) {
	target, clip := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0], newVideo(t, 1, 800)
	require.NoError(t, catalogtest.Open(t, target.Credentials).BeginIncarnation(t.Context()))
	require.NoError(t, clip.uploadFragment(t.Context(), target, 0))
	stale, current := cluster.Fence{Incarnation: 1, Epoch: 1 << 40}, cluster.Fence{Incarnation: 2, Epoch: 1}
	restored := target.getRegistration()
	restored.Revision, restored.Zone = 1, "restored"
	_, err := call(t.Context(), target, control.PollStorage, control.StoragePoll{Fence: current, Node: restored})
	require.NoError(t, err)
	require.Equal(t, restored, target.getRegistration())

	keys := []video.CopyKey{clip.getKey(0)}
	_, pollErr := call(t.Context(), target, control.PollStorage, control.StoragePoll{Fence: stale})
	_, pullErr := call(t.Context(), target, control.PullCopy, control.PullRequest{Fence: stale})
	_, deleteErr := call(t.Context(), target, control.DeleteCopies, control.DeleteRequest{Fence: stale, Keys: keys})
	_, wrongNodeErr := call(t.Context(), target, control.DeleteCopies, control.DeleteRequest{Fence: current, Node: 99, Keys: keys})
	for _, err := range []error{pollErr, pullErr, deleteErr, wrongNodeErr} {
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), err)
	}
	var request control.InventoryRequest
	request.Buckets.Add(control.GetInventoryBucket(clip.Version))
	inventory, err := call(t.Context(), target, control.GetInventory, request)
	require.NoError(t, err)
	require.Equal(t, keys, inventory.Keys)
	for key, expected := range map[video.CopyKey]bool{keys[0]: false, clip.getKey(1): true} {
		result, err := call(t.Context(), target, control.VerifyCopy, control.VerifyRequest{Key: key, PresenceOnly: true, IndexOnly: true})
		require.NoError(t, err)
		require.Equal(t, expected, result.Missing)
	}

	_, err = call(t.Context(), target, control.DeleteCopies, control.DeleteRequest{Fence: current, Keys: keys})
	require.NoError(t, err)
	result, err := call(t.Context(), target, control.VerifyCopy, control.VerifyRequest{Key: keys[0], PresenceOnly: true})
	require.NoError(t, err)
	require.True(t, result.Missing)
}

func TestScrubFindsSilentCorruption(t *testing.T) {
	loaded, clip := catalogtest.StartCredentials(t, 1), newVideo(t, 5, 800)
	first := startNodes(t, loaded, 1)[0]
	require.NoError(t, clip.uploadFragment(t.Context(), first, 4))
	require.NoError(t, first.stop())
	first.corruptCopy(t, clip.getKey(4))

	config := first.config
	config.ScrubRate = 1 << 20
	second := launchNode(t, config, first.fileSystem).waitUntilReady(t)
	require.Eventually(t, func() bool { return second.store.GetStatus().DamagedCount > 0 }, testTimeout, pollInterval)
	status := second.getStatus(t)
	require.Equal(t, []control.StoredCopy{{Key: clip.getKey(4), VideoID: clip.ID}}, status.Damaged)
	require.Zero(t, status.FragmentReads)
	result, err := call(t.Context(), second, control.VerifyCopy, control.VerifyRequest{Key: clip.getKey(4)})
	require.NoError(t, err)
	require.Contains(t, result.Problem, "object_index=0 has checksum")
}

func TestScrubCoversTenTerabytesInThirtyDaysOfPeaks(t *testing.T) {
	const storedBytes = 10e12
	pace := scrubPace{storedBytes: storedBytes, maxBytesPerSecond: 8 << 20, directoryCount: 1}
	hardDisk := model.Disk{Positioning: model.Service{Channels: 1, Shift: 0.0142}, SecondsPerByte: 1 / 196e6}
	peak := pace.computeDelay(diskqueue.Statistics{Model: hardDisk, ForegroundRate: 35, Utilization: 0.97}, maxSequentialBytes).Seconds()
	offPeak := pace.computeDelay(diskqueue.Statistics{Model: hardDisk, ForegroundRate: 25, Utilization: 0.7}, maxSequentialBytes).Seconds()
	require.Greater(t, 30*12*3600*(maxSequentialBytes/peak+maxSequentialBytes/offPeak), storedBytes)
	require.Less(t, hardDisk.ComputeTime(1, maxSequentialBytes)/peak, 0.011, "share of the disk's time at the peak")
}

func TestScrubDelay(t *testing.T) {
	fastDisk, slowDisk := model.Disk{Positioning: model.Service{Channels: 8, Shift: 1e-5}}, model.Disk{Positioning: model.Service{Channels: 2, Shift: 0.02}}
	stalledDisk := model.Disk{Positioning: model.Service{Channels: 2, Shift: 0.02, HiccupProbability: 0.2, Hiccup: 3}}
	for _, test := range []struct {
		statistics diskqueue.Statistics
		blockBytes float64
		expected   time.Duration
	}{
		{diskqueue.Statistics{Model: fastDisk}, 1 << 20, time.Second},
		{diskqueue.Statistics{Model: fastDisk, ForegroundRate: 50}, 1 << 20, 4 * time.Second},
		{diskqueue.Statistics{Model: fastDisk}, 100, 500 * time.Microsecond},
		{diskqueue.Statistics{Model: slowDisk}, 100, 40 * time.Millisecond},
		{diskqueue.Statistics{Model: slowDisk, ForegroundRate: 50}, 100, time.Second},
		{diskqueue.Statistics{Model: stalledDisk, ForegroundRate: 50}, 100, time.Second},
	} {
		require.InEpsilon(t, test.expected, scrubPace{maxBytesPerSecond: 1 << 20, directoryCount: 1}.computeDelay(test.statistics, test.blockBytes), 1e-3)
	}
}
