package replicas

import (
	"container/heap"

	"github.com/sovira/vodstore/internal/format/video"
)

// taskHeap holds at most one task for each version, with the highest priority first. It implements heap.Interface.
type taskHeap struct {
	tasks   []task
	indexes map[video.Reference]int
}

func newTaskHeap(tasks []task) *taskHeap {
	h := &taskHeap{indexes: make(map[video.Reference]int, len(tasks))}
	for _, next := range tasks {
		h.mergeTask(next)
	}
	return h
}

// mergeTask keeps the higher priority if the version has a task.
func (h *taskHeap) mergeTask(added task) {
	if index, exists := h.indexes[added.reference]; !exists {
		heap.Push(h, added)
	} else if added.priority > h.tasks[index].priority {
		h.tasks[index] = added
		heap.Fix(h, index)
	}
}

func (h *taskHeap) removeTask(reference video.Reference) {
	if index, exists := h.indexes[reference]; exists {
		heap.Remove(h, index)
	}
}

// getTopPriority returns 0 if the heap is empty.
func (h *taskHeap) getTopPriority() float64 {
	if len(h.tasks) == 0 {
		return 0
	}
	return h.tasks[0].priority
}

func (h *taskHeap) Len() int { return len(h.tasks) }

func (h *taskHeap) Less(i, j int) bool { return h.tasks[i].priority > h.tasks[j].priority }

func (h *taskHeap) Swap(i, j int) {
	h.tasks[i], h.tasks[j] = h.tasks[j], h.tasks[i]
	h.indexes[h.tasks[i].reference], h.indexes[h.tasks[j].reference] = i, j
}

func (h *taskHeap) Push(element any) {
	added := element.(task)
	h.indexes[added.reference] = len(h.tasks)
	h.tasks = append(h.tasks, added)
}

func (h *taskHeap) Pop() any {
	last := h.tasks[len(h.tasks)-1]
	h.tasks = h.tasks[:len(h.tasks)-1]
	delete(h.indexes, last.reference)
	return last
}
