package diskqueue

import (
	"math"
	"time"
)

// maxCatchUp bounds the timer overshoot that a channel makes up for, so that a paused process does
// not serve its backlog at no cost when it resumes.
const maxCatchUp = 50 * time.Millisecond

// channel runs the operations of one device, one after another.
type channel struct {
	queue  *Queue
	device *device

	// The following fields describe the current operation.
	operation    *Operation
	injection    *injection
	distance     float64 // from the previous operation, as a fraction of an emulated disk
	runningCount int     // at its start
	samples      []sample
}

// sample is one access that held a disk.
type sample struct {
	time  time.Duration
	bytes int
	// isFitted is false if time is not that of one positioning and one transfer.
	isFitted bool
}

// startChannels starts a channel for each operation that may start. It requires the mutex.
func (q *Queue) startChannels(device *device, now time.Duration) {
	for {
		started := channel{queue: q, device: device}
		if !started.startNext(now, now) {
			return
		}
		if q.clock != nil {
			q.clock.AfterFunc(0, new(started).simulate)
		} else {
			go new(started).run()
		}
	}
}

// startNext dispatches an operation, if one may start. It requires the mutex. An operation that is
// already waiting starts at freedAt, so timer overshoot does not reduce the channel's rate.
func (c *channel) startNext(now, freedAt time.Duration) bool {
	previousPosition := c.device.position
	if c.operation = c.device.dispatch(now); c.operation == nil {
		return false
	}
	c.operation.startedAt = max(freedAt, c.operation.submittedAt, now-maxCatchUp)
	c.injection, c.runningCount = c.queue.injection, len(c.device.running)
	c.distance = math.Abs(float64(c.operation.position)-float64(previousPosition)) / math.MaxUint64
	return true
}

func (c *channel) run() {
	for c.operation != nil {
		endsAt := c.execute()
		if c.injection.isActive() {
			c.queue.Sleep(endsAt - c.queue.getTime())
		}
		c.finish(endsAt)
	}
}

// simulate is run on a Clock.
func (c *channel) simulate() {
	endsAt := c.execute()
	c.queue.clock.AfterFunc(endsAt-c.queue.getTime(), func() {
		if c.finish(endsAt); c.operation != nil {
			c.simulate()
		}
	})
}

// execute performs the I/O, and returns when the operation releases the channel.
func (c *channel) execute() (endsAt time.Duration) {
	executedAt := c.queue.getTime()
	c.operation.Task.Execute()
	now, access := c.queue.getTime(), c.operation.Access
	c.samples = c.samples[:0]
	if !c.injection.isActive() {
		if access.HeaderBytes > 0 {
			c.samples = append(c.samples, sample{bytes: access.HeaderBytes})
		}
		if !access.IsCached { // A write returns once it is in the page cache.
			c.samples = append(c.samples, sample{now - executedAt, access.Bytes, !access.IsWrite && access.HeaderBytes == 0})
		}
		return now
	}
	occupancy := c.emulateAccess(access)
	excess := max(0, now-executedAt-occupancy) // The real I/O may take longer.
	c.samples[0].time += excess
	return c.operation.startedAt + occupancy + excess
}

// finish completes the operation and dispatches the next.
func (c *channel) finish(endedAt time.Duration) {
	q, operation, task := c.queue, c.operation, c.operation.Task
	q.mutex.Lock()
	if c.device.release(operation) {
		q.recordOperation(c, endedAt)
	}
	q.recordSlowOperation(operation, operation.startedAt, endedAt)
	c.startNext(q.getTime(), endedAt)
	q.mutex.Unlock()
	task.Complete()
}
