package diskqueue

import (
	"cmp"
	"math"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// An operation is stalled once it has run for stallFactor times its expected time and minStallAge.
	stallFactor = 4
	minStallAge = 20 * time.Millisecond
	// A disk is stuck once the operations on all its channels are stuckDelay late.
	stuckDelay = 2 * time.Second

	// The transfer of a sequential operation takes transferFactor positioning times, but on a slow
	// disk only half as many or maxTransferTime, because an urgent read may have to wait for it.
	transferFactor  = 4
	maxTransferTime = 100 * time.Millisecond

	// Until a disk's transfer rate is fitted, it is taken as unfittedRateFactor times the highest one seen.
	// Operations then grow, each by a constant factor, until their times depend on their sizes.
	unfittedRateFactor = 5

	never = time.Duration(math.MaxInt64)
)

// DiskFeedback is the state of one disk.
type DiskFeedback struct {
	// Wait is the expected time until a foreground operation with the given deadline starts, and
	// Backlog the same for one that follows all waiting foreground operations.
	Wait, Backlog time.Duration
	// An operation of b bytes takes Positioning + b*SecondsPerByte on average, with hiccups.
	// SecondsPerByte is 0 until an operation has been measured.
	Positioning    time.Duration
	SecondsPerByte float64
}

func convertToDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// estimateTime returns the channel time of operationCount operations that total byteCount bytes.
func (d *device) estimateTime(operationCount, byteCount int) time.Duration {
	return time.Duration(operationCount)*max(d.positioning, time.Microsecond) + convertToDuration(float64(byteCount)*d.fitted.SecondsPerByte)
}

// estimateWork returns the channel time of the waiting operations of class that are due by dueAt.
func (d *device) estimateWork(class Class, dueAt time.Duration) time.Duration {
	if dueAt == never {
		return d.estimateTime(len(d.waiting[class]), d.waitingBytes[class])
	}
	operationCount, byteCount := 0, 0
	d.waiting[class].visitUntil(0, dueAt, func(operation *Operation) {
		operationCount++
		byteCount += operation.Bytes
	})
	return d.estimateTime(operationCount, byteCount)
}

func (d *device) estimateBacklog() time.Duration {
	return d.estimateWork(Foreground, never) / time.Duration(d.channels)
}

// estimateWait returns how long a new foreground operation that is due at dueAt would wait for a
// channel. A stalled operation is expected to run for as long again as it already has.
func (d *device) estimateWait(now, dueAt time.Duration) time.Duration {
	if len(d.running) < d.channels {
		return 0
	}
	stalledCount, shortestStall, shortestTime := 0, never, never
	for _, operation := range d.running {
		age, expected := now-operation.startedAt, d.estimateTime(1, operation.Bytes)
		if age > max(minStallAge, expected+(stallFactor-1)*d.positioning) {
			stalledCount, shortestStall = stalledCount+1, min(shortestStall, age)
		} else {
			shortestTime = min(shortestTime, max(expected-age, d.estimateTime(1, 0)))
		}
	}
	work := d.estimateWork(Foreground, dueAt)
	if shortestTime == never {
		shortestTime = d.estimateTime(1, 0)
	}
	work += shortestTime
	work += min(d.estimateWork(Expedited, never), time.Duration(float64(work)*model.ExpeditedShare/(1-model.ExpeditedShare)))
	if stalledCount < d.channels {
		return work / time.Duration(d.channels-stalledCount)
	}
	return shortestStall + work/time.Duration(d.channels)
}

// isStuck tells a disk that serves no reads from an overloaded one, long before it counts as hung.
// Slow writes alone do not count, since a sync may take seconds.
func (d *device) isStuck(now time.Duration) bool {
	lateCount, hasLateRead := 0, false
	for _, operation := range d.running {
		if now-operation.startedAt > stuckDelay+d.estimateTime(1, operation.Bytes) {
			lateCount, hasLateRead = lateCount+1, hasLateRead || operation.Class == Foreground
		}
	}
	return d.hung || hasLateRead && lateCount >= d.channels
}

// GetDiskFeedback returns the current state of the disk that holds file.
func (q *Queue) GetDiskFeedback(file File, deadline time.Time) DiskFeedback {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	device, _ := q.locate(file)
	now := q.getTime()
	return DiskFeedback{
		Wait: device.estimateWait(now, q.convertDeadline(deadline, now)), Backlog: device.estimateWait(now, never),
		Positioning:    device.rateLimit.correctPositioning(device.positioning, device.estimateTime(1, int(device.foregroundSizes.mean))),
		SecondsPerByte: cmp.Or(device.fitted.SecondsPerByte, device.secondsPerByteBound/unfittedRateFactor),
	}
}

// countsBacklog is false for a hung disk beside working ones, because it refuses its reads at once.
// It requires the mutex.
func (q *Queue) countsBacklog(device *device) bool { return !device.hung || len(q.devices) == 1 }

// GetFeedback returns the backlog of the whole node.
func (q *Queue) GetFeedback() selection.Feedback {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var serviceTime time.Duration
	for _, device := range q.devices {
		serviceTime += device.estimateTime(1, int(device.foregroundSizes.mean))
	}
	serviceTime /= time.Duration(len(q.devices))
	now, length, areDisksStuck := q.getTime(), 0.0, true
	for _, device := range q.devices {
		areDisksStuck = areDisksStuck && device.isStuck(now)
		if !q.countsBacklog(device) {
			continue
		}
		if wait := device.estimateWait(now, never); wait == 0 {
			length += float64(len(device.running) - device.lowPriorityCount)
		} else {
			length += float64(device.channels)*float64(wait)/float64(serviceTime) + float64(device.channels-1)
		}
	}
	return selection.Feedback{
		QueueLength: int(math.Round(min(length, math.MaxInt32))), Channels: q.countChannels(),
		ServiceTime: serviceTime, Utilization: q.statistics.Utilization, AreDisksStuck: areDisksStuck,
	}
}

// EstimateUploadWait returns how long the waiting upload operations that are due before deadline
// take if the foreground load doubles. That is usually too long (journal/upload-overload.md).
func (q *Queue) EstimateUploadWait(deadline time.Time) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	work, spareShare := time.Duration(0), 1-shareOfSpare
	for _, device := range q.devices {
		work += device.estimateWork(Upload, deadline.Sub(q.epoch)-1)
		if len(device.waiting[Expedited]) > 0 {
			spareShare = shareOfSpare
		}
	}
	share := max(model.UploadShare, spareShare*(1-2*q.statistics.Utilization))
	return time.Duration(float64(work) / (share * float64(q.countChannels())))
}

// GetSequentialBytes returns the size at which an operation on the disk of file is mostly transfer,
// and still short. It returns 0 if nothing is known, or if larger operations gain nothing.
func (q *Queue) GetSequentialBytes(file File) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	device, _ := q.locate(file)
	positioning, secondsPerByte := device.estimateTime(1, 0), cmp.Or(device.fitted.SecondsPerByte, device.secondsPerByteBound)
	if secondsPerByte == 0 {
		return 0
	}
	transferTime := min(transferFactor*positioning, max(transferFactor/2*positioning, maxTransferTime))
	return int(min(transferTime.Seconds()/secondsPerByte, math.MaxInt32))
}
