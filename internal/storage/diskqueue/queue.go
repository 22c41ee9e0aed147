// Package diskqueue schedules a storage node's disk operations: a bounded earliest-deadline-first
// queue with cancellation in front of each disk's channels. It measures their service times, and
// it is the only package that sees the parameters of the injected service time.
package diskqueue

import (
	"container/heap"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	// MaxWaiting bounds the waiting operations of each class on each disk.
	MaxWaiting = 8192
	// maxCatchUp bounds the timer overshoot that a channel makes up for, so that a paused process
	// does not serve its backlog at no cost when it resumes.
	maxCatchUp = 50 * time.Millisecond
)

// ErrBusy means that the disk's queue is full or that the disk has hung.
var ErrBusy = errors.New("disk queue is full or the disk has hung")

// Queue holds the queues of all disks of a node. While a service time is injected, all disks
// share the injected channels.
type Queue struct {
	// Sleep waits for an injected service time. It may be replaced before the first Submit.
	Sleep func(time.Duration)

	epoch           time.Time
	channelsPerDisk int
	bypassAllowed   atomic.Bool

	mutex       sync.Mutex
	devices     []device
	injection   cluster.Injection
	sequence    uint64
	measurement measurement
}

// New returns a queue with no injected service time.
func New(diskCount, channelsPerDisk int) *Queue {
	queue := &Queue{Sleep: time.Sleep, epoch: time.Now(), channelsPerDisk: channelsPerDisk, devices: make([]device, diskCount)}
	for index := range queue.devices {
		queue.devices[index].channels = channelsPerDisk
	}
	queue.bypassAllowed.Store(true)
	return queue
}

func (q *Queue) getTime() time.Duration { return time.Since(q.epoch) }

// SetInjection replaces the injected service time for operations that have not started.
func (q *Queue) SetInjection(injection cluster.Injection) {
	if injection.Channels <= 0 {
		injection = cluster.Injection{}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.injection = injection
	q.devices[0].channels = q.channelsPerDisk
	if injection.Channels > 0 {
		q.devices[0].channels = injection.Channels
		q.bypassAllowed.Store(false)
	}
	q.startChannels(&q.devices[0], q.getTime())
}

// Channels returns the number of operations that can run at once on one disk.
func (q *Queue) Channels() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.devices[0].channels
}

// Submit enqueues operation, or returns ErrBusy.
func (q *Queue) Submit(operation *Operation) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	device := &q.devices[operation.Disk]
	if q.injection.Channels > 0 {
		device = &q.devices[0]
	}
	waiting := &device.waiting[operation.Class]
	if len(*waiting) >= MaxWaiting || device.hung {
		return ErrBusy
	}
	q.sequence++
	q.measurement.totals.arrivals[operation.Class]++
	operation.sequence, operation.submittedAt, operation.dueAt = q.sequence, now, now
	if !operation.Deadline.IsZero() {
		operation.dueAt = operation.Deadline.Sub(q.epoch)
	}
	heap.Push(waiting, operation)
	q.startChannels(device, now)
	return nil
}

// Cancel removes operation and returns true if it is waiting. Its task is then never called.
func (q *Queue) Cancel(operation *Operation) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if operation.heap == nil {
		return false
	}
	heap.Remove(operation.heap, operation.heapIndex)
	return true
}

// startChannels starts a goroutine for each operation that may start. It requires the mutex.
func (q *Queue) startChannels(device *device, now time.Duration) {
	for operation := device.dispatch(); operation != nil; operation = device.dispatch() {
		operation.startedAt = now
		go q.runChannel(device, operation, q.injection)
	}
}

// runChannel runs operations until none may start. An operation that is already waiting starts at
// its predecessor's scheduled end, so timer overshoot does not reduce the channel's rate.
func (q *Queue) runChannel(device *device, operation *Operation, injection cluster.Injection) {
	for operation != nil {
		task := operation.Task
		executedAt := q.getTime()
		task.Execute()
		now := q.getTime()
		occupancy, endedAt := now-executedAt, now
		if injection.Channels > 0 {
			occupancy = max(occupancy, drawServiceTime(injection))
			endedAt = operation.startedAt + occupancy
			q.Sleep(endedAt - now)
			now = q.getTime()
		}

		q.mutex.Lock()
		device.finish(operation)
		q.measurement.record(operation.Class, operation.startedAt, occupancy)
		if operation = device.dispatch(); operation != nil {
			operation.startedAt = max(endedAt, operation.submittedAt, now-maxCatchUp)
			injection = q.injection
		}
		q.mutex.Unlock()
		task.Complete()
	}
}

func drawServiceTime(injection cluster.Injection) time.Duration {
	milliseconds := injection.ShiftMS + injection.ExpMeanMS*rand.ExpFloat64()
	if rand.Float64() < injection.HiccupProbability {
		milliseconds += injection.HiccupMS
	}
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// TryBypass runs attempt on the caller's goroutine and returns its result. It is for operations
// that touch only the page cache and so need no channel. It returns false without an attempt
// while a service time is injected or a disk is stalled.
func (q *Queue) TryBypass(class Class, attempt func() bool) bool {
	if !q.bypassAllowed.Load() {
		return false
	}
	startedAt := q.getTime()
	if !attempt() {
		return false
	}
	occupancy := q.getTime() - startedAt
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.injection.Channels == 0 {
		q.measurement.totals.arrivals[class]++
		q.measurement.record(class, startedAt, occupancy)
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
func (q *Queue) Run(ctx context.Context, operation Operation, execute func()) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	task := &functionTask{execute: execute, completed: make(chan struct{})}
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
