package replicas

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

func TestQueueFreesBytesOnlyWhenTheyAreNeeded(t *testing.T) {
	queue := newTaskQueue()
	var tasks []task
	for id, priority := range map[string]float64{"unwatched": -1, "cooling": -0.1, "warm": 5, "hot": 50} {
		tasks = append(tasks, task{reference: video.Reference{ID: id}, priority: priority})
	}
	queue.replacePassTasks(tasks)
	queue.pushUrgent("hot", 50)
	var started []string
	for _, isSpent := range []bool{false, true, false, false, false} {
		next, _ := queue.startTask(taskLimits{count: 10, isSpent: isSpent})
		started = append(started, next.reference.ID)
	}
	require.Equal(t, []string{"hot", "unwatched", "warm", "cooling", ""}, started)
}

func TestReplacedVersionFreesItsBytesWhileItsSuccessorNeedsThem(t *testing.T) {
	queue := newTaskQueue()
	replaced := &video.Record{ID: "pilot", Version: video.NewVersion(), ExpiresAt: time.Unix(1, 0)}
	queue.replacePassTasks([]task{newTask(replaced, -1), newTask(&video.Record{ID: "pilot", Version: video.NewVersion()}, 9)})
	queue.pushUrgent("pilot", 9)
	for _, expected := range []video.Reference{{ID: "pilot"}, replaced.Reference(), {}} {
		started, _ := queue.startTask(taskLimits{count: 10})
		require.Equal(t, expected, started.reference)
	}
}

func TestThrottledQueueDelaysOnlyReplacements(t *testing.T) {
	queue := newTaskQueue()
	queue.replacePassTasks([]task{{reference: video.Reference{ID: "unwatched"}, priority: -1}, {reference: video.Reference{ID: "warm"}, priority: 5}})
	queue.pushUrgent("upload", 2)
	for _, expected := range []string{"unwatched", "upload", ""} {
		started, _ := queue.startTask(taskLimits{count: 10, isSpent: true, isThrottled: true})
		require.Equal(t, expected, started.reference.ID)
	}
	started, _ := queue.startTask(taskLimits{count: 10, isSpent: true})
	require.Equal(t, "warm", started.reference.ID)
}

func TestReplacementsGetAtMostOnePercentOfADay(t *testing.T) {
	var limit allowance
	fleet, created := fleetSummary{disk: hardDisk, diskCount: 24}, nodeUsage{count: 1, bytes: 1e8}
	spendForADay := func() (diskTimeFraction float64) {
		for range 24 * 60 {
			for limit.addTime(time.Minute); limit.exceeds(moveReserve); limit.chargeCost(fleet.convertToAllowance(created)) {
				diskTimeFraction += replica.EstimateCopySeconds(hardDisk, created.count, created.bytes) / (24 * time.Hour).Seconds() / float64(fleet.diskCount)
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
	first, _ := c.queue.startTask(taskLimits{count: 1})
	require.Equal(t, []any{int64(100), 100, formatVideoID(0)}, []any{c.readCount.Load(), waitingCount, first.reference.ID})
}

func TestViewedVideosGoFirstAndRunOnBusyDisks(t *testing.T) {
	queue := newTaskQueue()
	queue.replacePassTasks([]task{{reference: video.Reference{ID: "unwatched"}, priority: replica.PriorViews}, {reference: video.Reference{ID: "warm"}, priority: 5}})
	for index := range maxUrgentTasks {
		queue.pushUrgent(formatVideoID(index), replica.PriorViews)
	}
	queue.pushUrgent("rising", 9)
	queue.pushUrgent("viewed", replica.PriorViews+1)
	queue.running[video.Reference{ID: "began-on-idle-disks"}] = true
	for _, expected := range []string{"rising", "warm", "viewed", ""} {
		started, _ := queue.startTask(taskLimits{count: 1, viewedCount: 3})
		require.Equal(t, expected, started.reference.ID)
	}
}

func TestEachSourceRunsOneMoveAndOnlyExpansionsNeedNoAllowance(t *testing.T) {
	queue, view := newTaskQueue(), newView(20)
	var moves []move
	for index, source := range []video.NodeID{1, 1, 2, 3, 4, 5, 6, 7, 8} {
		moves = append(moves, move{video.Reference{ID: formatVideoID(index)}, video.Copy{Node: source}, 20, source != 2})
	}
	queue.replaceMoves(slices.Clone(moves))
	startMoves := func(hasAllowance bool) (started []move) {
		for next, found := queue.startMove(view, hasAllowance); found; next, found = queue.startMove(view, hasAllowance) {
			started = append(started, next)
		}
		return started
	}
	require.Equal(t, slices.Concat(moves[:1], moves[3:3+maxPullsPerNode-1]), startMoves(false))
	queue.finishMove(moves[0])
	require.Equal(t, moves[1:2], startMoves(false))
	queue.finishMove(moves[3])
	require.Equal(t, moves[2:3], startMoves(true))
}
