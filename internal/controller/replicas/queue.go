package replicas

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// The limits of the queue: about 100 MB while a pass collects its tasks, and 700 MB for the moves of a large expansion.
	maxPassTasks, maxPassMoves, maxUrgentTasks = 1 << 19, 1 << 21, 1 << 14
	// minViewedPriority is that of a video with about one counted view.
	minViewedPriority = replica.PriorViews + 0.5
	// moveLookahead moves are searched for one that can start while fewer than maxConcurrentMoves are running.
	moveLookahead, maxConcurrentMoves = 8192, 4096
)

// task names a version whose replicas may need a change. The current version is always named by a zero Version.
type task struct {
	reference video.Reference
	// priority is negative for a task that frees bytes. The tasks at both ends are the most useful.
	priority float64
	// isSaving means that it changes nothing unless the budget is spent.
	isSaving bool
}

func getTaskReference(record *video.Record) video.Reference {
	if record.ExpiresAt.IsZero() {
		return video.Reference{ID: record.ID}
	}
	return record.Reference()
}

func newTask(record *video.Record, priority float64) task {
	return task{reference: getTaskReference(record), priority: priority}
}

func (t task) isViewed() bool { return t.priority >= minViewedPriority }

func comparePriorities(a, b task) int { return cmp.Compare(a.priority, b.priority) }

// keepBestTasks returns at most maxPassTasks, up to half of which free bytes, in ascending order of priority.
func keepBestTasks(tasks []task) []task {
	slices.SortFunc(tasks, comparePriorities)
	freeingCount := min(sort.Search(len(tasks), func(index int) bool { return tasks[index].priority >= 0 }), maxPassTasks/2)
	return slices.Delete(tasks, freeingCount, freeingCount+max(0, len(tasks)-maxPassTasks))
}

// taskQueue hands out at most one task or move for each version at a time. It may drop tasks, which the next pass finds again.
type taskQueue struct {
	changed, moveFinished chan struct{}

	mutex              sync.Mutex
	urgent, fromPass   []task // in ascending order of priority
	moves              []move
	running            map[video.Reference]bool
	runningViewedCount int
	// runningMoveCount of running are moves. sourceCounts and targetCounts divide them by node.
	runningMoveCount           int
	sourceCounts, targetCounts map[video.NodeID]int
}

func newTaskQueue() *taskQueue {
	return &taskQueue{
		changed: make(chan struct{}, 1), moveFinished: make(chan struct{}, 1), running: map[video.Reference]bool{},
		sourceCounts: map[video.NodeID]int{}, targetCounts: map[video.NodeID]int{},
	}
}

func (q *taskQueue) update(edit func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	edit()
	loop.Signal(q.changed)
}

// pushUrgent queues a task that needs no pass and no allowance. A full queue drops the one with the fewest views.
func (q *taskQueue) pushUrgent(videoID string, views float64) {
	added := task{reference: video.Reference{ID: videoID}, priority: views}
	q.update(func() {
		if index, _ := slices.BinarySearchFunc(q.urgent, added, comparePriorities); !q.running[added.reference] && (index > 0 || len(q.urgent) < maxUrgentTasks) {
			q.urgent = slices.Insert(q.urgent, index, added)
			q.urgent = q.urgent[max(0, len(q.urgent)-maxUrgentTasks):]
		}
	})
}

func (q *taskQueue) replacePassTasks(tasks []task) {
	tasks = keepBestTasks(tasks)
	q.update(func() { q.fromPass = tasks })
}

func (q *taskQueue) takePassTasks() (tasks []task) {
	q.update(func() { tasks, q.fromPass = q.fromPass, nil })
	return tasks
}

// taskLimits says which tasks may start.
type taskLimits struct {
	// A task starts while fewer than count are running. One for a viewed video also starts while fewer than viewedCount
	// such tasks are, because those that began on idle disks take long on busy ones.
	count, viewedCount int
	// Old replicas are still useful, so tasks that free bytes go first only while the budget isSpent.
	isSpent bool
	// While isThrottled, the other tasks of a pass wait.
	isThrottled bool
}

// startTask returns the task with the highest priority that limits allow. The caller must call finishTask.
func (q *taskQueue) startTask(limits taskLimits) (next task, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for {
		source, index := &q.urgent, len(q.urgent)-1
		switch last := len(q.fromPass) - 1; {
		case last >= 0 && limits.isSpent && q.fromPass[0].priority < 0:
			source, index = &q.fromPass, 0
		case last >= 0 && !limits.isThrottled && (index < 0 || q.fromPass[last].priority > q.urgent[index].priority):
			source, index = &q.fromPass, last
		case index < 0:
			return task{}, false
		}
		next = (*source)[index]
		if runningCount := len(q.running) - q.runningMoveCount; runningCount >= limits.count && (q.runningViewedCount >= limits.viewedCount || !next.isViewed()) {
			return task{}, false
		}
		if index == 0 {
			*source = (*source)[1:]
		} else {
			*source = (*source)[:index]
		}
		if !q.running[next.reference] {
			if q.running[next.reference] = true; next.isViewed() {
				q.runningViewedCount++
			}
			return next, true
		}
	}
}

func (q *taskQueue) replaceMoves(moves []move) {
	q.update(func() { q.moves = moves })
}

// startMove returns the first move that can start. The caller must call finishMove. A disk is the source of one
// move at a time, which takes all of its idle time: with more, none would finish before the others.
func (q *taskQueue) startMove(view *health.View, hasAllowance bool) (next move, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.runningMoveCount >= maxConcurrentMoves {
		return move{}, false
	}
	index := slices.IndexFunc(q.moves[:min(len(q.moves), moveLookahead)], func(candidate move) bool {
		return (hasAllowance || candidate.isExpansion) && q.sourceCounts[candidate.stored.Node] < countDisks(view.Get(candidate.stored.Node)) &&
			q.targetCounts[candidate.target] < maxPullsPerNode && !q.running[candidate.reference]
	})
	if index < 0 {
		return move{}, false
	}
	next = q.moves[index]
	copy(q.moves[1:], q.moves[:index])
	q.moves, q.running[next.reference] = q.moves[1:], true
	q.sourceCounts[next.stored.Node]++
	q.targetCounts[next.target]++
	q.runningMoveCount++
	return next, true
}

func (q *taskQueue) finishMove(finished move) {
	q.update(func() {
		delete(q.running, finished.reference)
		q.sourceCounts[finished.stored.Node]--
		q.targetCounts[finished.target]--
		q.runningMoveCount--
	})
	loop.Signal(q.moveFinished)
}

func (q *taskQueue) countMoves() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.moves)
}

func (q *taskQueue) finishTask(finished task) {
	q.update(func() {
		if delete(q.running, finished.reference); finished.isViewed() {
			q.runningViewedCount--
		}
	})
}

func (q *taskQueue) countTasks() (waitingCount, runningCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.urgent) + len(q.fromPass), len(q.running)
}
