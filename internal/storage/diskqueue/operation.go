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

// File says where an operation takes place.
type File struct {
	// Directory is the index of the data directory.
	Directory int
	// ID is a hash of the file's name. It selects the file's emulated disk, and its position there
	// unless that disk has zones and Address is known.
	ID uint64
	// Address is the position on the real disk, from 2 to math.MaxUint16. It is lower if unknown.
	Address uint64
}

// Operation reads or writes one contiguous range of one file. It may be reused after Complete is
// called or Cancel returns true.
type Operation struct {
	Task  Task
	Class Class
	File  File
	// Bytes is the expected length of the range.
	Bytes int
	// BlockCount is the number of blocks in the range. 0 counts as 1.
	BlockCount int
	// Deadline orders the operations of a class. Zero stands for the time of submission.
	Deadline time.Time
	// Access is preset to Bytes by Submit. Task.Execute corrects it.
	Access Access

	// The following fields are guarded by Queue.mutex. Times are relative to Queue.epoch.
	device                        *device
	heap                          *operationHeap // nil unless the operation is waiting
	heapIndex                     int
	sequence, position            uint64
	dueAt, submittedAt, startedAt time.Duration
}

// Access is what an operation did to its file.
type Access struct {
	Bytes int
	// HeaderBytes is the length of an additional access to the file's header, if there was one.
	HeaderBytes int
	IsWrite     bool
	// IsOpened reports that the operation opened the file, and IsManifest that the range is its manifest.
	IsOpened, IsManifest bool
	// IsCached reports that the page cache held the whole range of a read.
	IsCached bool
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

// visitUntil calls visit for each operation that is due at or before dueAt, in the subtree at index.
func (h operationHeap) visitUntil(index int, dueAt time.Duration, visit func(*Operation)) {
	if index < len(h) && h[index].dueAt <= dueAt {
		visit(h[index])
		h.visitUntil(2*index+1, dueAt, visit)
		h.visitUntil(2*index+2, dueAt, visit)
	}
}
