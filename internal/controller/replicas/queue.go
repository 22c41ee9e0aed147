package replicas

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// The limits of the queue: about 100 MB while a pass collects its tasks, and 700 MB for the moves of a large expansion.
	maxPassTasks, maxPassMoves, maxUrgentTasks = 1 << 19, 1 << 21, 1 << 14
	// moveLookahead moves are searched for one that can start while fewer than maxConcurrentMoves are running.
	moveLookahead, maxConcurrentMoves = 8192, 4096
	// A short move mostly waits for its manifest and the catalog, so an expansion needs several to use a disk's idle time.
	// One long move does that alone, and with more none would finish before the others.
	shortMovesPerDisk, maxShortMoveTime = 4, 30 * time.Second
)

// task names a version whose replicas may need a change. The current version is always named by a zero Version.
type task struct {
	reference video.Reference
	// priority is that of the version's best addition. Until that is known, it is the views, since one view
	// about pays for a typical head. It is negative for a task that frees bytes, and the lowest of those is the most useful.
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

func comparePriorities(a, b task) int { return cmp.Compare(a.priority, b.priority) }

func countFreeingTasks(sorted []task) int {
	return sort.Search(len(sorted), func(index int) bool { return sorted[index].priority >= 0 })
}

// keepBestTasks returns at most maxPassTasks, up to half of which free bytes, in ascending order of priority.
func keepBestTasks(tasks []task) []task {
	slices.SortFunc(tasks, comparePriorities)
	freeingCount := min(countFreeingTasks(tasks), maxPassTasks/2)
	return slices.Delete(tasks, freeingCount, freeingCount+max(0, len(tasks)-maxPassTasks))
}

// taskQueue hands out at most one task or move for each version at a time. It may drop tasks, which the next pass finds again.
type taskQueue struct {
	changed, moveFinished chan struct{}

	mutex            sync.Mutex
	urgent, fromPass *taskHeap
	freeing          []task // of the pass, in ascending order of priority
	// Below minPassPriority, the pass has found more tasks than it has queued.
	minPassPriority float64
	moves           []move
	// running holds the priority of each task's present addition, and 0 for a move.
	running map[video.Reference]float64
	// runningMoveCount of running are moves. sourceCounts and targetCounts divide them by node.
	runningMoveCount           int
	sourceCounts, targetCounts map[video.NodeID]int
	// hasShortMoves marks the sources whose last move took less than maxShortMoveTime.
	hasShortMoves map[video.NodeID]bool
}

func newTaskQueue() *taskQueue {
	return &taskQueue{
		changed: make(chan struct{}, 1), moveFinished: make(chan struct{}, 1), running: map[video.Reference]float64{},
		urgent: newTaskHeap(nil), fromPass: newTaskHeap(nil), sourceCounts: map[video.NodeID]int{}, targetCounts: map[video.NodeID]int{},
		hasShortMoves: map[video.NodeID]bool{},
	}
}

func (q *taskQueue) update(edit func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	edit()
	loop.Signal(q.changed)
}

// isRunning requires the mutex.
func (q *taskQueue) isRunning(reference video.Reference) bool {
	_, exists := q.running[reference]
	return exists
}

// pushUrgent queues a task that needs no pass and no allowance. A full queue drops one with few views.
func (q *taskQueue) pushUrgent(videoID string, views float64) {
	added := task{reference: video.Reference{ID: videoID}, priority: views}
	q.update(func() {
		if !q.isRunning(added.reference) {
			q.urgent.mergeTask(added)
		}
		if q.urgent.Len() > maxUrgentTasks {
			q.urgent.Pop() // The last leaf has a lower priority than all its ancestors.
		}
	})
}

func (q *taskQueue) replacePassTasks(tasks []task) {
	tasks = keepBestTasks(tasks)
	freeingCount, minPriority := countFreeingTasks(tasks), 0.0
	if len(tasks) == maxPassTasks && freeingCount < len(tasks) {
		minPriority = tasks[freeingCount].priority
	}
	freeing, adding := slices.Clone(tasks[:freeingCount]), tasks[freeingCount:]
	slices.Reverse(adding) // In this order, the heap moves none.
	fromPass := newTaskHeap(adding)
	q.update(func() { q.freeing, q.fromPass, q.minPassPriority = freeing, fromPass, minPriority })
}

func (q *taskQueue) takePassTasks() (tasks []task) {
	q.update(func() { tasks, q.freeing, q.fromPass = append(q.fromPass.tasks, q.freeing...), nil, newTaskHeap(nil) })
	return tasks
}

// taskLimits says which tasks may start.
type taskLimits struct {
	// A task starts while fewer than count are running.
	count int
	// Old replicas are still useful, so tasks that free bytes go first only while the budget isSpent.
	isSpent bool
	// While isThrottled, the other tasks of a pass wait.
	isThrottled bool
}

// startTask returns the task with the highest priority that limits allow. The caller must call finishTask.
func (q *taskQueue) startTask(limits taskLimits) (next task, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.running)-q.runningMoveCount < limits.count {
		switch last := len(q.freeing) - 1; {
		case last >= 0 && limits.isSpent:
			next, q.freeing = q.freeing[0], q.freeing[1:]
		case q.fromPass.Len() > 0 && !limits.isThrottled && q.fromPass.getTopPriority() >= q.urgent.getTopPriority():
			next = q.fromPass.tasks[0]
		case q.urgent.Len() > 0:
			next = q.urgent.tasks[0]
		case last >= 0 && !limits.isThrottled:
			next, q.freeing = q.freeing[last], q.freeing[:last]
		default:
			return task{}, false
		}
		q.urgent.removeTask(next.reference)
		q.fromPass.removeTask(next.reference)
		if !q.isRunning(next.reference) {
			q.running[next.reference] = next.priority
			return next, true
		}
	}
	return task{}, false
}

// startAddition reports whether a running task may make an addition of the given priority, or should yield to a much better task.
func (q *taskQueue) startAddition(reference video.Reference, priority float64) bool {
	const yieldRatio = 1.5
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.running[reference] = priority
	return yieldRatio*priority >= max(q.urgent.getTopPriority(), q.fromPass.getTopPriority(), q.minPassPriority)
}

// finishTask queues a task that hasYielded again, with the priority of the addition that it did not start.
func (q *taskQueue) finishTask(reference video.Reference, hasYielded bool) {
	q.update(func() {
		if priority := q.running[reference]; hasYielded && priority >= q.minPassPriority {
			q.fromPass.mergeTask(task{reference: reference, priority: priority})
		}
		delete(q.running, reference)
	})
}

// measureUsefulFraction returns the fraction of taskLimit that tasks from minPriority up can use.
func (q *taskQueue) measureUsefulFraction(minPriority float64, taskLimit int) float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	usefulCount := 0
	for _, priority := range q.running {
		if priority >= minPriority {
			usefulCount++
		}
	}
	for _, waiting := range q.fromPass.tasks[:min(q.fromPass.Len(), taskLimit)] { // These are about the best.
		if waiting.priority >= minPriority {
			usefulCount++
		}
	}
	return min(1, float64(usefulCount)/float64(taskLimit))
}

func (q *taskQueue) replaceMoves(moves []move) {
	q.update(func() { q.moves = moves })
}

// startMove returns the first move that can start. The caller must call finishMove.
func (q *taskQueue) startMove(view *health.View, hasAllowance bool) (next move, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.runningMoveCount >= maxConcurrentMoves {
		return move{}, false
	}
	index := slices.IndexFunc(q.moves[:min(len(q.moves), moveLookahead)], func(candidate move) bool {
		return (hasAllowance || candidate.isExpansion) && q.sourceCounts[candidate.stored.Node] < q.getLimitPerDisk(candidate)*countDisks(view.Get(candidate.stored.Node)) &&
			q.targetCounts[candidate.target] < maxPullsPerNode && !q.isRunning(candidate.reference)
	})
	if index < 0 {
		return move{}, false
	}
	next = q.moves[index]
	copy(q.moves[1:], q.moves[:index])
	q.moves, q.running[next.reference] = q.moves[1:], 0
	q.sourceCounts[next.stored.Node]++
	q.targetCounts[next.target]++
	q.runningMoveCount++
	return next, true
}

// getLimitPerDisk returns the number of moves that each disk of next's source may supply at a time. It requires the mutex.
func (q *taskQueue) getLimitPerDisk(next move) int {
	if next.isExpansion && q.hasShortMoves[next.stored.Node] {
		return shortMovesPerDisk
	}
	return 1
}

func (q *taskQueue) finishMove(finished move, duration time.Duration) {
	q.update(func() {
		q.hasShortMoves[finished.stored.Node] = duration < maxShortMoveTime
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

func (q *taskQueue) countTasks() (waitingCount, runningCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.urgent.Len() + q.fromPass.Len() + len(q.freeing), len(q.running)
}
