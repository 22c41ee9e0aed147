package diskqueue

import (
	"time"
)

// Class is the priority class of an operation.
type Class uint8

// The classes, in order of priority.
const (
	Foreground Class = iota // playback reads
	Expedited               // copies that relieve a busy server
	Upload
	Background // repair, drain and scrub
	Download   // reads for API clients
	classCount
)

func (c Class) String() string {
	return [classCount]string{"foreground", "expedited", "upload", "background", "download"}[c]
}

// Task is the work of an Operation. Its methods run on a channel's goroutine.
type Task interface {
	// Execute performs the I/O.
	Execute()
	// Complete is called when the operation has released its channel. It must not block.
	Complete()
}

// Operation is a queue entry. It may be reused after Complete is called or Cancel returns true.
type Operation struct {
	Task  Task
	Class Class
	// Disk is the index of the disk that Task uses.
	Disk int
	// Deadline orders the operations of a class. Zero stands for the time of submission.
	Deadline time.Time

	// The following fields are guarded by Queue.mutex. Times are relative to Queue.epoch.
	heap                          *operationHeap // nil unless the operation is waiting
	heapIndex                     int
	sequence                      uint64
	dueAt, submittedAt, startedAt time.Duration
}

// operationHeap implements heap.Interface, ordered by deadline and then by submission.
type operationHeap []*Operation

func (h operationHeap) Len() int { return len(h) }

func (h operationHeap) Less(i, j int) bool {
	if h[i].dueAt != h[j].dueAt {
		return h[i].dueAt < h[j].dueAt
	}
	return h[i].sequence < h[j].sequence
}

func (h operationHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *operationHeap) Push(element any) {
	operation := element.(*Operation)
	operation.heap, operation.heapIndex = h, len(*h)
	*h = append(*h, operation)
}

func (h *operationHeap) Pop() any {
	last := len(*h) - 1
	operation := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	operation.heap = nil
	return operation
}
