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

func TestUrgentTasksAreMergedAndTheMostViewedGoFirst(t *testing.T) {
	queue := newTaskQueue()
	queue.replacePassTasks([]task{{reference: video.Reference{ID: "rising"}, priority: 2}, {reference: video.Reference{ID: "warm"}, priority: 5}})
	for _, views := range []float64{2, 4, 9, 8} {
		queue.pushUrgent("rising", views)
	}
	require.Equal(t, []task{{reference: video.Reference{ID: "rising"}, priority: 9}}, queue.urgent.tasks)
	for index := range maxUrgentTasks {
		queue.pushUrgent(formatVideoID(index), replica.PriorViews)
	}
	queue.pushUrgent("viewed", replica.PriorViews+1)
	for _, expected := range []string{"rising", "warm", "viewed", ""} {
		started, _ := queue.startTask(taskLimits{count: 3})
		require.Equal(t, expected, started.reference.ID)
	}
	waitingCount, _ := queue.countTasks()
	require.Equal(t, maxUrgentTasks-2, waitingCount)
}

func TestTaskYieldsToABetterOneAndContinuesLater(t *testing.T) {
	queue, limits := newTaskQueue(), taskLimits{count: 1}
	hot, warm := video.Reference{ID: "hot"}, video.Reference{ID: "warm"}
	queue.replacePassTasks([]task{{reference: hot, priority: 50}, {reference: warm, priority: 6}})
	queue.startTask(limits)
	require.Equal(t, []bool{true, true, false}, []bool{queue.startAddition(hot, 50), queue.startAddition(hot, 5), queue.startAddition(hot, 2)})
	require.Equal(t, []float64{0.5, 0.25, 0}, []float64{queue.measureUsefulFraction(1, 4), queue.measureUsefulFraction(3, 4), queue.measureUsefulFraction(7, 4)})
	queue.finishTask(hot, true)
	for _, expected := range []task{{reference: warm, priority: 6}, {reference: hot, priority: 2}, {}} {
		started, _ := queue.startTask(limits)
		require.Equal(t, expected, started)
		queue.finishTask(started.reference, false)
	}
}

func TestSourcesLimitTheirMovesAndOnlyExpansionsNeedNoAllowance(t *testing.T) {
	queue, view := newTaskQueue(), newView(20)
	var moves []move
	for index, source := range []video.NodeID{1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3} {
		moves = append(moves, move{video.Reference{ID: formatVideoID(index)}, video.Copy{Node: source}, 20, source != 2})
	}
	queue.replaceMoves(slices.Clone(moves))
	startMoves := func(hasAllowance bool) (started []move) {
		for next, found := queue.startMove(view, hasAllowance); found; next, found = queue.startMove(view, hasAllowance) {
			started = append(started, next)
		}
		return started
	}
	require.Equal(t, []move{moves[0], moves[10]}, startMoves(false))
	queue.finishMove(moves[0], maxShortMoveTime)
	require.Equal(t, moves[1:2], startMoves(false), "one long move at a time")
	queue.finishMove(moves[1], time.Second)
	require.Equal(t, moves[2:2+shortMovesPerDisk], startMoves(false))
	require.Equal(t, moves[7:8], startMoves(true))
	queue.finishMove(moves[7], time.Second)
	queue.finishMove(moves[10], time.Second)
	require.Equal(t, moves[8:9], startMoves(true), "only expansions share a source")

	queue = newTaskQueue()
	for index := range moves {
		moves[index].stored.Node = video.NodeID(1 + index)
	}
	queue.replaceMoves(slices.Clone(moves))
	require.Equal(t, moves[:maxPullsPerNode], startMoves(true))
}
