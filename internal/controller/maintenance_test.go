package controller

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/audit"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func (c *fakeCluster) waitUntilDegraded(term *leader, expected map[int]int) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, expected, term.getStatus().Durability.ByMissingFragments) })
}

func TestRepairWaitsForTheDelayUnlessAVideoIsEndangered(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 18, 2)
	endangered, waiting := c.upload("endangered", 1), c.upload("waiting", 2)
	term, _ := c.startLeader()
	c.setDown(true, 2, 3)
	c.waitUntilDegraded(term, map[int]int{2: 2})
	require.Zero(t, c.pullCount.Load())

	c.setDown(true, 1)
	c.waitUntilDegraded(term, map[int]int{2: 1})
	require.Equal(t, endangered.Homes[3:], c.getPlacement(endangered).Homes[3:])
	require.Equal(t, waiting.Homes, c.getPlacement(waiting).Homes)
	require.EqualValues(t, 3, c.pullCount.Load())

	c.setDown(false, 1, 2, 3)
	c.waitUntilConverged(0)
	c.waitUntilDegraded(term, map[int]int{})
}

// startLeaderWithFourNodesDown marks the nodes down at once. Polls would find them up to a second
// apart, and three of them already start repairs.
func (c *fakeCluster) startLeaderWithFourNodesDown() *leader {
	c.setDown(true, 1, 2, 3, 4)
	term := c.newIdleLeader()
	c.runUntilCleanup(term.repairer.Run)
	return term
}

func TestVideoWithoutRedundancyPullsOneFragmentAlone(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 18, 1)
	c.upload("pilot", 1)
	var startedCount atomic.Int32
	blocked, resume := context.WithCancel(t.Context())
	defer resume()
	onStep := func(step string, _ *fakeNode) error {
		if step == "before pull" {
			startedCount.Add(1)
			<-blocked.Done()
		}
		return nil
	}
	c.onStep.Store(&onStep)
	c.startLeaderWithFourNodesDown()
	c.waitUntil(func(t *assert.CollectT) { require.Positive(t, startedCount.Load()) })
	require.Never(t, func() bool { return startedCount.Load() > 1 }, time.Second, 10*time.Millisecond)
}

func TestVideosWithoutRedundancyGetOneFragmentEachFirst(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 18, 1)
	const videoCount = 20
	for index := range videoCount {
		c.upload(fmt.Sprint("video-", index), 1)
	}
	// The first pull of each video succeeds, and later ones wait.
	var startedCount atomic.Int32
	resume := make(chan struct{})
	onStep := func(step string, _ *fakeNode) error {
		if step == "before pull" && startedCount.Add(1) > videoCount {
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
		return nil
	}
	c.onStep.Store(&onStep)
	term := c.startLeaderWithFourNodesDown()
	// The last first pulls run together with the earliest second ones.
	c.waitUntil(func(t *assert.CollectT) {
		require.Greater(t, term.getStatus().Durability.ByMissingFragments[3], videoCount/2)
	})
	close(resume)
	c.waitUntilDegraded(term, map[int]int{})
	require.EqualValues(t, 4*videoCount, c.pullCount.Load())
}

func TestLostNodeIsRepairedForCurrentAndReplacedVersions(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 16, 2)
	c.settings.RepairDelay = 2 * time.Second
	c.settings.Rebalance = false // It would add to pullCount if a spare node receives fewer than 8 of the randomly placed repairs.
	for index := range 40 {
		c.upload(fmt.Sprint("video-", index%20), 1)
	}
	c.startLeader()
	c.setDown(true, 5)
	c.waitUntilConverged(0)
	require.EqualValues(t, 40, c.pullCount.Load())
	c.update(func() {
		for _, spare := range c.nodes[12:] {
			assert.NotEmpty(t, spare.isCorrupt, "repairs are spread over all spare nodes")
		}
	})
}

func TestNothingIsRepairedWhileMostNodesLookDown(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 30, 1)
	c.settings.RepairDelay = 4 * time.Second
	c.upload("pilot", 1)
	term, _ := c.startLeader()
	c.setDown(true, 12, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30)
	c.waitUntil(func(t *assert.CollectT) {
		require.Greater(t, term.clock.Now().GetRunningTimeSince(term.fleet.GetView().Get(12).LastAnswerAt), c.settings.RepairDelay+2*time.Second)
	})
	require.Zero(t, c.pullCount.Load())
	c.waitUntil(func(t *assert.CollectT) { // a poll of a running node may have timed out
		require.Contains(t, term.getStatus().Warnings[0], "16 of 30 storage nodes")
	})

	c.setDown(false, 16, 17)
	c.waitUntilConverged(0)
}

func TestCorruptCopiesAreReplacedInPlaceAndFalseReportsIgnored(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	record := c.upload("pilot", 1)
	term, _ := c.startLeader()
	c.update(func() {
		for _, home := range record.Homes[:3] {
			c.getNode(home.Node).isCorrupt[home.Key(record.Version)] = true
		}
		// The scrub reports fragment 0, and fragment 1 with an unreadable header.
		c.getNode(1).damaged = []control.StoredCopy{{Key: record.Homes[0].Key(record.Version), VideoID: "pilot"}}
		c.getNode(2).damaged = []control.StoredCopy{{Key: record.Homes[1].Key(record.Version)}}
	})
	term.repairer.ReportSuspect(record.Reference(), record.Homes[2])
	term.repairer.ReportSuspect(record.Reference(), record.Homes[3])
	c.waitUntilConverged(0)
	require.Equal(t, record.Homes[3:], c.getPlacement(record).Homes[3:])
}

func TestRolledBackDiskIsReconciled(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 2)
	c.upload("deleted", 1)
	moved := c.upload("moved", 1)
	// An upload that the catalog has lost must be kept.
	c.writeFiles(catalogtest.NewRecord("unknown", 1))
	oldDisk := maps.Clone(c.getNode(1).isCorrupt)
	require.NoError(t, c.catalog.DeleteVideo(t.Context(), "deleted"))
	c.upload("new", 1)
	term, _ := c.startLeader()
	require.NoError(t, term.mover.CreateCopy(t.Context(), mover.Job{Placement: c.getPlacement(moved), Target: video.Copy{Node: 13, ID: video.NewCopyID()}}))
	c.waitUntilConverged(12)

	c.update(func() { c.getNode(1).isCorrupt = oldDisk })
	c.setDown(false, 1)
	c.waitUntilConverged(12)
	c.waitUntil(func(t *assert.CollectT) {
		status := term.getStatus()
		require.Equal(t, 12, status.Garbage.UnknownCopies)
		require.Zero(t, status.Durability.UnauditedNodes)
	})
}

// The node missed the deletions of two files, and knows that their headers are damaged.
func TestFilesWithUnreadableHeadersAreRepairedOrDeleted(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	c.upload("deleted", 1)
	c.upload("referenced", 1)
	moved := c.upload("moved", 1)
	files := maps.Clone(c.getNode(1).isCorrupt)
	require.NoError(t, c.catalog.DeleteVideo(t.Context(), "deleted"))
	term, _ := c.startLeader()
	require.NoError(t, term.mover.CreateCopy(t.Context(), mover.Job{Placement: c.getPlacement(moved), Target: video.Copy{Node: 13, ID: video.NewCopyID()}}))
	c.waitUntilConverged(0)

	for key := range files {
		files[key] = true
	}
	c.update(func() { c.getNode(1).isCorrupt, c.getNode(1).hasUnreadableHeaders = files, true })
	c.setDown(false, 1)
	c.waitUntilConverged(0)
}

func TestCopyLostBetweenItsWriteAndItsCommitIsRepaired(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	record := catalogtest.NewRecord("pilot", 1)
	require.NoError(t, c.catalog.BeginUpload(t.Context(), record.Reference(), record.Homes[:]))
	c.writeFiles(record)
	clear(c.getNode(1).isCorrupt)
	term, _ := c.startLeader()
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, 1, term.getStatus().Durability.UnauditedNodes) })
	require.NoError(t, catalogtest.CommitIntent(t.Context(), c.catalog, record, time.Hour))
	c.waitUntilConverged(0)
}

// After a restore the record names the locations at the time of the backup.
func TestFragmentsThatMovedWithoutTheCatalogAreAdopted(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 18, 1)
	record := c.upload("pilot", 1)
	for _, home := range record.Homes[:6] {
		delete(c.getNode(home.Node).isCorrupt, home.Key(record.Version))
		c.getNode(home.Node + 12).isCorrupt[video.CopyKey{Version: record.Version, Fragment: home.Fragment, ID: video.NewCopyID()}] = false
	}
	c.startLeader()
	c.waitUntilConverged(0)
}

func TestAbandonedUploadAndExpiredVersionAreCollected(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	abandoned := catalogtest.NewRecord("abandoned", 1)
	require.NoError(t, c.catalog.BeginUpload(t.Context(), abandoned.Reference(), abandoned.Homes[:]))
	c.writeFiles(abandoned)
	replaced := c.upload("pilot", 1)
	c.upload("pilot", 1)
	term, _ := c.startLeader()
	_, err := term.collector.ExpireEntries(t.Context(), 0, time.Now(), true)
	require.NoError(t, err)
	c.getPlacement(replaced)
	c.waitUntilConverged(12)

	_, err = term.collector.ExpireEntries(t.Context(), 0, time.Now().Add(2*time.Hour), true)
	require.NoError(t, err)
	c.waitUntil(func(t *assert.CollectT) { require.EqualValues(t, 24, term.getStatus().Garbage.DeletedCopies) })
	c.waitUntilConverged(0)
}

func TestDrainExplainsWhyItCannotFinishAndWaitsForOpenUploads(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	open := catalogtest.NewRecord("open", 1)
	require.NoError(t, c.catalog.BeginUpload(t.Context(), open.Reference(), open.Homes[:]))
	c.runUntilCleanup(func(ctx context.Context) {
		// A renewal fails once the upload is committed.
		wait.Repeat(ctx, catalog.UploadRenewInterval/2, func() { _ = c.catalog.UpdateUpload(ctx, open.Reference(), nil) })
	})
	term, _ := c.startLeader()
	c.drain(1)
	c.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, term.getStatus().Warnings, "the drain of storage-1 cannot finish: 1 copies remain and 11 other storage nodes accept copies, expected at least 12")
	})
	c.addNode("")
	c.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, &audit.DrainProgress{IntentCount: 1}, term.auditor.GetReport().Drains[1])
	})
	c.writeFiles(open)
	require.NoError(t, catalogtest.CommitIntent(t.Context(), c.catalog, open, time.Hour))
	c.waitUntilConverged(0)
}

func TestDrainAbortsTheUploadOfADeadGatewayBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	abandoned := catalogtest.NewRecord("abandoned", 1)
	require.NoError(t, c.catalog.BeginUpload(t.Context(), abandoned.Reference(), abandoned.Homes[:]))
	c.drain(1)
	// Without a collector, nothing else expires the upload.
	c.runUntilCleanup(c.newIdleLeader().auditor.Run)
	c.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, c.catalog.ScanUploads(c.t.Context(), 0, func(_ video.Reference, intent catalog.UploadIntent) error {
			assert.Equal(t, catalog.UploadAborted, intent.State)
			return nil
		}))
	})
}

func TestNewNodeReceivesItsShare(t *testing.T) { testRebalancing(t, 0) }

// The stall exceeds the delay between two rebalancing scans.
func TestSlowMovesAreNotPlannedTwice(t *testing.T) { testRebalancing(t, 7*time.Second) }

// testRebalancing adds a node. Once the queue is empty, the running moves wait for stallDuration.
func testRebalancing(t *testing.T, stallDuration time.Duration) {
	t.Parallel()
	const videoCount = 80
	c := startFakeCluster(t, 12, 1)
	for index := range videoCount {
		c.upload(fmt.Sprint("video-", index), 1)
	}
	stall := sync.OnceFunc(func() { time.Sleep(stallDuration) })
	c.onStep.Store(new(func(step string, _ *fakeNode) error {
		if step == "before pull" && c.pullCount.Load() >= 55 {
			stall()
		}
		return nil
	}))
	c.startLeader()
	added := c.addNode("")
	c.waitUntil(func(t *assert.CollectT) {
		c.update(func() { assert.Greater(t, float64(len(added.isCorrupt)), 0.9*videoCount*12/13) })
	})
	c.waitUntilConverged(0)
	require.LessOrEqual(t, c.pullCount.Load(), int64(videoCount*12/13+1))
}
