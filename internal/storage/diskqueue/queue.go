// Package diskqueue schedules a storage node's disk operations: a bounded deadline queue with
// cancellation and seek order in front of each disk's channels. It measures their service times,
// and it is the only package that sees the parameters of the injected service time.
package diskqueue

import (
	"container/heap"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/ring"
)

// MaxWaiting bounds the waiting operations of each class on each disk.
const MaxWaiting = 8192

// ErrBusy means that the disk's queue is full or that the disk has hung.
var ErrBusy = errors.New("disk queue is full or the disk has hung")

// Queue holds the queues of all disks of a node.
type Queue struct {
	// Sleep waits for an injected service time. It may be replaced before the first Submit.
	Sleep func(time.Duration)

	clock         Clock // nil for real time
	random        *rand.Rand
	epoch         time.Time
	bypassAllowed atomic.Bool
	allowsMemory  atomic.Bool
	bypassedReads atomic.Uint64

	// mutex guards the following fields and all devices. No task runs while it is held.
	mutex       sync.Mutex
	directories []*device
	devices     []*device // directories, or the emulated disks
	injection   *injection
	sequence    uint64
	totals      Totals
	arrivals    [classCount]uint64 // since measuredAt
	measuredAt  time.Duration
	statistics  Statistics

	slowOperations *ring.Buffer[slowOperation] // nil until there is one
}

// sharedSource is a rand.Source that is safe for concurrent use.
type sharedSource struct{}

func (sharedSource) Uint64() uint64 { return rand.Uint64() }

// New returns a queue with no injected service time. With channelsPerDisk 0, measurements select it.
func New(directoryCount, channelsPerDisk int) *Queue {
	devices := newDevices(directoryCount, channelsPerDisk)
	queue := &Queue{
		Sleep: time.Sleep, random: rand.New(sharedSource{}), epoch: time.Now(),
		directories: devices, devices: devices, injection: &injection{},
	}
	queue.bypassAllowed.Store(true)
	queue.allowsMemory.Store(true)
	return queue
}

// Clock is the virtual time of a simulation. AfterFunc must return before it calls callback.
type Clock interface {
	Now() time.Time
	AfterFunc(delay time.Duration, callback func())
}

// NewSimulated returns a deterministic queue that starts no goroutine: clock calls its tasks.
func NewSimulated(clock Clock, random *rand.Rand) *Queue {
	queue := New(1, 1)
	queue.clock, queue.random, queue.epoch = clock, random, clock.Now()
	return queue
}

func (q *Queue) getTime() time.Duration {
	if q.clock != nil {
		return q.clock.Now().Sub(q.epoch)
	}
	return time.Since(q.epoch)
}

func (q *Queue) convertDeadline(deadline time.Time, now time.Duration) (dueAt time.Duration) {
	if deadline.IsZero() {
		return now
	}
	return deadline.Sub(q.epoch)
}

// countChannels requires the mutex.
func (q *Queue) countChannels() (count int) {
	for _, device := range q.devices {
		count += device.channels
	}
	return count
}

// Channels returns the number of operations that can run at once on the disk of file.
func (q *Queue) Channels(file File) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	device, _ := q.locate(file)
	return device.channels
}

// Submit enqueues operation, or returns ErrBusy.
func (q *Queue) Submit(operation *Operation) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	device, _ := q.locate(operation.File)
	if len(device.waiting[operation.Class]) >= MaxWaiting || device.hung {
		return ErrBusy
	}
	q.sequence++
	q.arrivals[operation.Class]++
	operation.sequence, operation.submittedAt, operation.dueAt = q.sequence, now, q.convertDeadline(operation.Deadline, now)
	operation.Access = Access{Bytes: operation.Bytes}
	q.enqueue(operation)
	q.startChannels(device, now)
	return nil
}

// enqueue requires the mutex.
func (q *Queue) enqueue(operation *Operation) {
	device, position := q.locate(operation.File)
	operation.position = position
	device.enqueue(operation)
}

// Cancel removes operation and returns true if it is waiting. Its task is then never called.
func (q *Queue) Cancel(operation *Operation) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if operation.heap == nil {
		return false
	}
	now := q.getTime()
	q.recordSlowOperation(operation, now, now)
	operation.device.remove(operation)
	return true
}

// Advance moves a waiting operation to deadline, if that is earlier than its own. It reports
// whether the operation is waiting.
func (q *Queue) Advance(operation *Operation, deadline time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if operation.heap == nil {
		return false
	}
	operation.dueAt = min(operation.dueAt, q.convertDeadline(deadline, q.getTime()))
	heap.Fix(operation.heap, operation.heapIndex)
	return true
}

// Extend adds to the range of a waiting operation. It reports whether the operation is waiting.
func (q *Queue) Extend(operation *Operation, byteCount, blockCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if operation.heap == nil {
		return false
	}
	operation.Bytes, operation.BlockCount = operation.Bytes+byteCount, operation.BlockCount+blockCount
	operation.Access.Bytes += byteCount
	operation.device.waitingBytes[operation.Class] += byteCount
	return true
}

// ResetDisk frees the channels of the operations that are running on a data directory, whose hung
// disk has been replaced. Their tasks still complete if their I/O returns.
func (q *Queue) ResetDisk(directory int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, device := range append(slices.Clone(q.devices), q.directories[directory]) {
		for _, operation := range slices.Clone(device.running) {
			if operation.File.Directory == directory {
				device.release(operation)
				device.rateLimit.discardBacklog()
			}
		}
		q.startChannels(device, q.getTime())
	}
}

// TryBypass runs attempt on the caller's goroutine and returns its result. It is for operations
// that touch only the page cache and so need no channel. It returns false without an attempt
// while a service time is injected or a disk is stalled.
func (q *Queue) TryBypass(class Class, attempt func() bool) bool {
	if !q.bypassAllowed.Load() || !attempt() {
		return false
	}
	if class == Foreground {
		q.bypassedReads.Add(1)
	}
	return true
}

type functionTask struct {
	execute   func()
	completed chan struct{}
}

func (t *functionTask) Execute()  { t.execute() }
func (t *functionTask) Complete() { close(t.completed) }

// Run submits execute as the task of operation and waits for it. If ctx ends first, Run cancels
// the operation; one that has already started runs to its end before Run returns.
func (q *Queue) Run(ctx context.Context, operation Operation, execute func(*Access)) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	task := &functionTask{execute: func() { execute(&operation.Access) }, completed: make(chan struct{})}
	operation.Task = task
	if err := q.Submit(&operation); err != nil {
		return err
	}
	select {
	case <-task.completed:
	case <-ctx.Done():
		if q.Cancel(&operation) {
			return context.Cause(ctx)
		}
		<-task.completed
	}
	return nil
}
