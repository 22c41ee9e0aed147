package repair

import (
	"slices"
	"sync"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// maxQueuedTasks holds the work of two lost servers of 270,000 copies in about 150 MB. What
	// does not fit is found again by the next scan.
	maxQueuedTasks = 600_000
	// maxTaskCopies bounds the suspects and the unreferenced copies of one task.
	maxTaskCopies = 64
)

// priority orders tasks. From priorityRepair up, it grows with the number of missing fragments.
type priority int

const (
	priorityRebalance priority = iota // also zone corrections and surplus copies
	priorityDrain
	priorityRepair
	priorityEndangered = priorityRepair + EndangeredMissingCount - 1
	priorityCount      = priorityRepair + video.ParityFragments
)

func getRepairPriority(missingCount int) priority {
	return priorityRepair + priority(min(max(missingCount, 1), video.ParityFragments)-1)
}

// task is a version that may need work, with the evidence that its record does not contain.
type task struct {
	reference    video.Reference
	priority     priority
	copyCount    int          // the estimated number of copies to create
	suspects     []video.Copy // reported bad by a reader; all blocks are verified
	absent       []video.Copy // not in their node's inventory; their presence is checked
	unreferenced []video.Copy // in a node's inventory, but not referenced
	// rebalancing, unless its Node is 0, is a move that evens out the stored bytes.
	rebalancing homeMove
}

// merge drops the rebalancing of the less urgent task, which a later scan proposes again. That move would
// otherwise count as a repair and take the slot of one.
func (t *task) merge(other *task) {
	for _, merged := range []*task{t, other} {
		if merged.priority < max(t.priority, other.priority) && merged.rebalancing.node != 0 {
			merged.rebalancing, merged.copyCount = homeMove{}, 0
		}
	}
	t.priority, t.copyCount = max(t.priority, other.priority), max(t.copyCount, other.copyCount)
	t.suspects, t.absent = mergeCopies(t.suspects, other.suspects), mergeCopies(t.absent, other.absent)
	t.unreferenced = mergeCopies(t.unreferenced, other.unreferenced)
	if other.rebalancing.node != 0 {
		t.rebalancing = other.rebalancing
	}
}

func mergeCopies(copies, added []video.Copy) []video.Copy {
	for _, candidate := range added {
		if len(copies) < maxTaskCopies && !slices.Contains(copies, candidate) {
			copies = append(copies, candidate)
		}
	}
	return copies
}

// taskQueue is a bounded priority queue with one entry for each version. A version is claimed
// while its homes are being changed, and its next task waits for the release.
type taskQueue struct {
	capacity int
	changed  chan struct{}
	mutex    sync.Mutex
	tasks    map[video.Version]*task
	// lists are first-in first-out. An entry is obsolete if its task has another priority by now.
	lists   [priorityCount][]video.Version
	claimed map[video.Version]bool
	// copyCounts sums task.copyCount by priority.
	copyCounts [priorityCount]int
}

func newTaskQueue(capacity int) *taskQueue {
	return &taskQueue{capacity: capacity, changed: make(chan struct{}, 1), tasks: map[video.Version]*task{}, claimed: map[video.Version]bool{}}
}

// push adds the task or merges it with the queued one. A full queue drops its least urgent task,
// and push reports whether next was kept.
func (q *taskQueue) push(next *task) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	version := next.reference.Version
	queued := q.tasks[version]
	for lower := priority(0); queued == nil && len(q.tasks) >= q.capacity; lower++ {
		if lower >= next.priority {
			return false
		}
		q.takeLocked(lower)
	}
	isListed := false
	if queued != nil {
		q.copyCounts[queued.priority] -= queued.copyCount
		isListed = queued.priority >= next.priority
		queued.merge(next)
		next = queued
	}
	q.tasks[version] = next
	q.copyCounts[next.priority] += next.copyCount
	if !isListed {
		q.lists[next.priority] = append(q.lists[next.priority], version)
	}
	loop.Signal(q.changed)
	return true
}

// takeLocked removes the oldest unclaimed task of the priority, if there is one.
func (q *taskQueue) takeLocked(level priority) *task {
	for len(q.lists[level]) > 0 {
		version := q.lists[level][0]
		q.lists[level] = q.lists[level][1:]
		// release lists a claimed version again.
		if next := q.tasks[version]; next != nil && next.priority == level && !q.claimed[version] {
			delete(q.tasks, version)
			q.copyCounts[level] -= next.copyCount
			return next
		}
	}
	return nil
}

// pop claims and returns the most urgent task whose priority canStart accepts, or nil.
func (q *taskQueue) pop(canStart func(priority) bool) *task {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for level := priorityCount - 1; level >= 0; level-- {
		if !canStart(level) {
			continue
		}
		if next := q.takeLocked(level); next != nil {
			q.claimed[next.reference.Version] = true
			return next
		}
	}
	return nil
}

// claim reports whether the caller now has the exclusive right to change the version's homes.
func (q *taskQueue) claim(version video.Version) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasClaimed := q.claimed[version]
	q.claimed[version] = true
	return !wasClaimed
}

func (q *taskQueue) release(version video.Version) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.claimed, version)
	if waiting := q.tasks[version]; waiting != nil {
		q.lists[waiting.priority] = append(q.lists[waiting.priority], version)
	}
	loop.Signal(q.changed)
}

// limitCopyCount corrects the estimate of a task that a scan queued while its work was in progress.
func (q *taskQueue) limitCopyCount(version video.Version, copyCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queued := q.tasks[version]; queued != nil && queued.copyCount > copyCount {
		q.copyCounts[queued.priority] -= queued.copyCount - copyCount
		queued.copyCount = copyCount
	}
}

// countCopies returns the estimated copies of the queued repairs and of the other queued tasks.
func (q *taskQueue) countCopies() (repairCount, moveCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	counts := q.copyCounts
	for version := range q.claimed {
		if repeated := q.tasks[version]; repeated != nil { // A scan has seen the work in progress.
			counts[repeated.priority] -= repeated.copyCount
		}
	}
	for _, count := range counts[priorityRepair:] {
		repairCount += count
	}
	return repairCount, counts[priorityRebalance] + counts[priorityDrain]
}

func (q *taskQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}

// contains reports whether a task of the version is queued or running.
func (q *taskQueue) contains(version video.Version) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tasks[version] != nil || q.claimed[version]
}
