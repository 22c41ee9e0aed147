package replicas

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
)

// The limits of the queue: about 130 MB while a pass collects its tasks and moves.
const maxPassTasks, maxPassMoves, maxUrgentTasks = 1 << 19, 1 << 18, 1 << 14

// task names a version whose replicas may need a change. The current version is always named by a zero Version.
type task struct {
	reference video.Reference
	// priority is negative for a task that frees bytes. The tasks at both ends are the most useful.
	priority float64
}

func getTaskReference(record *video.Record) video.Reference {
	if record.ExpiresAt.IsZero() {
		return video.Reference{ID: record.ID}
	}
	return record.Reference()
}

func newTask(record *video.Record, priority float64) task {
	return task{getTaskReference(record), priority}
}

// keepBestTasks returns at most maxPassTasks, up to half of which free bytes, in ascending order of priority.
func keepBestTasks(tasks []task) []task {
	slices.SortFunc(tasks, func(a, b task) int { return cmp.Compare(a.priority, b.priority) })
	freeingCount := min(sort.Search(len(tasks), func(index int) bool { return tasks[index].priority >= 0 }), maxPassTasks/2)
	return slices.Delete(tasks, freeingCount, freeingCount+max(0, len(tasks)-maxPassTasks))
}

// taskQueue hands out at most one task or move for each version at a time. It may drop tasks, which the next pass finds again.
type taskQueue struct {
	changed chan struct{}

	mutex    sync.Mutex
	urgent   []video.Reference
	fromPass []task // in ascending order of priority
	moves    []move
	running  map[video.Reference]bool
}

func newTaskQueue() *taskQueue {
	return &taskQueue{changed: make(chan struct{}, 1), running: map[video.Reference]bool{}}
}

func (q *taskQueue) update(edit func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	edit()
	loop.Signal(q.changed)
}

func (q *taskQueue) pushUrgent(videoID string) {
	reference := video.Reference{ID: videoID}
	q.update(func() {
		if len(q.urgent) < maxUrgentTasks && !q.running[reference] {
			q.urgent = append(q.urgent, reference)
		}
	})
}

func (q *taskQueue) replacePassTasks(tasks []task) {
	tasks = keepBestTasks(tasks)
	q.update(func() { q.fromPass = tasks })
}

// startTask returns the next task unless limit are running. The caller must call finishTask. Old
// replicas are still useful, so tasks that free bytes go first only while the budget isSpent.
// While isThrottled, the other tasks of a pass wait, except those that relieve a full node.
func (q *taskQueue) startTask(limit int, isSpent, isThrottled bool) (reference video.Reference, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.running) < limit && len(q.urgent)+len(q.fromPass) > 0 {
		switch last := len(q.fromPass) - 1; {
		case last >= 0 && isSpent && q.fromPass[0].priority < 0:
			reference, q.fromPass = q.fromPass[0].reference, q.fromPass[1:]
		case len(q.urgent) > 0:
			reference, q.urgent = q.urgent[0], q.urgent[1:]
		case isThrottled && !math.IsInf(q.fromPass[last].priority, 1):
			return video.Reference{}, false
		default:
			reference, q.fromPass = q.fromPass[last].reference, q.fromPass[:last]
		}
		if !q.running[reference] {
			q.running[reference] = true
			return reference, true
		}
	}
	return video.Reference{}, false
}

func (q *taskQueue) replaceMoves(moves []move) {
	q.update(func() { q.moves = moves })
}

// startMove is startTask for moves.
func (q *taskQueue) startMove() (next move, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.moves) > 0 {
		if next, q.moves = q.moves[0], q.moves[1:]; !q.running[next.reference] {
			q.running[next.reference] = true
			return next, true
		}
	}
	return move{}, false
}

func (q *taskQueue) countMoves() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.moves)
}

func (q *taskQueue) finishTask(reference video.Reference) {
	q.update(func() { delete(q.running, reference) })
}

func (q *taskQueue) countTasks() (waitingCount, runningCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.urgent) + len(q.fromPass), len(q.running)
}
