package replicas

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestQueueFreesBytesOnlyWhenTheyAreNeeded(t *testing.T) {
	queue := newTaskQueue()
	var tasks []task
	for id, priority := range map[string]float64{"unwatched": -1, "cooling": -0.1, "warm": 5, "hot": 50} {
		tasks = append(tasks, task{video.Reference{ID: id}, priority})
	}
	queue.replacePassTasks(tasks)
	queue.pushUrgent("hot")
	var started []string
	for _, isSpent := range []bool{false, true, false, false, false} {
		reference, _ := queue.startTask(10, isSpent, false)
		started = append(started, reference.ID)
	}
	require.Equal(t, []string{"hot", "unwatched", "warm", "cooling", ""}, started)
}

func TestReplacedVersionFreesItsBytesWhileItsSuccessorNeedsThem(t *testing.T) {
	queue := newTaskQueue()
	replaced := &video.Record{ID: "pilot", Version: video.NewVersion(), ExpiresAt: time.Unix(1, 0)}
	queue.replacePassTasks([]task{newTask(replaced, -1), newTask(&video.Record{ID: "pilot", Version: video.NewVersion()}, 9)})
	queue.pushUrgent("pilot")
	for _, expected := range []video.Reference{{ID: "pilot"}, replaced.Reference(), {}} {
		started, _ := queue.startTask(10, false, false)
		require.Equal(t, expected, started)
	}
}

func TestThrottledQueueDelaysOnlyReplacements(t *testing.T) {
	queue := newTaskQueue()
	queue.replacePassTasks([]task{{video.Reference{ID: "unwatched"}, -1}, {video.Reference{ID: "warm"}, 5}, {video.Reference{ID: "on-full-node"}, math.Inf(1)}})
	queue.pushUrgent("upload")
	for _, expected := range []string{"unwatched", "upload", "on-full-node", ""} {
		started, _ := queue.startTask(10, true, true)
		require.Equal(t, expected, started.ID)
	}
	started, _ := queue.startTask(10, true, false)
	require.Equal(t, "warm", started.ID)
}

func TestReplacementsGetAtMostOnePercentOfADay(t *testing.T) {
	var limit allowance
	fleet, created := fleetSummary{disk: hardDisk, diskCount: 24}, nodeUsage{count: 1, bytes: 1e8}
	spendForADay := func() (diskTimeFraction float64) {
		for range 24 * 60 {
			for limit.addTime(time.Minute); limit.exceeds(moveReserve); limit.chargeCost(fleet.convertToAllowance(created)) {
				diskTimeFraction += estimateCopySeconds(hardDisk, created) / (24 * time.Hour).Seconds() / float64(fleet.diskCount)
			}
		}
		return diskTimeFraction
	}
	limit.addTime(viewLifetime)
	require.InDelta(t, 0.0095, spendForADay(), 0.0005)
	require.InDelta(t, allowanceFraction, spendForADay(), 0.0001)
	limit.grantCost(10)
	require.Greater(t, spendForADay(), 0.03)
}

func TestRefillReadsOneShardAndStartsWithItsMostViewedVideo(t *testing.T) {
	c := newSyntheticCatalog(400, 4, 12)
	ranked := c.rankVideos(t, c.lastPass.Load().ranking)
	c.readCount.Store(0)
	require.NoError(t, c.refillQueue(t.Context(), 0, taskFinder{ranking: ranked, view: c.view, canCreate: true}))
	waitingCount, _ := c.queue.countTasks()
	first, _ := c.queue.startTask(1, false, false)
	require.Equal(t, []any{int64(100), 100, formatVideoID(0)}, []any{c.readCount.Load(), waitingCount, first.ID})
}
