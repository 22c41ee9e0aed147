package diskqueue

import (
	"container/heap"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/model"
)

// Disk time that foreground operations leave unused goes to the first waiting class, except for
// shareOfSpare for each later one.
const shareOfSpare = 0.25

// device is one set of channels with its waiting operations. It makes decisions only.
type device struct {
	channels     int
	waiting      [classCount]operationHeap
	waitingBytes [classCount]int
	running      []*Operation // in order of dispatch
	// lowPriorityCount is the number of running operations outside the foreground class.
	lowPriorityCount int
	// credits is the disk time, in seconds, that each class has earned while it waited.
	credits [classCount]float64
	// position is that of the latest operation.
	position uint64
	hung     bool
	// operationLimiter and byteLimiter apply the rate limits of an injection.
	operationLimiter, byteLimiter rateLimiter
	concurrency                   *concurrencyDetector // nil if the channel count is configured
	rateLimit                     rateLimitDetector
	outages                       outageDetector
	measurement
}

func newDevices(count, channels int) []*device {
	devices := make([]*device, count)
	for index := range devices {
		devices[index] = &device{channels: channels}
		if channels == 0 {
			devices[index].channels, devices[index].concurrency = parallelChannels, newConcurrencyDetector()
		}
	}
	return devices
}

func (d *device) enqueue(operation *Operation) {
	operation.device = d
	heap.Push(&d.waiting[operation.Class], operation)
	d.waitingBytes[operation.Class] += operation.Bytes
}

func (d *device) remove(operation *Operation) {
	heap.Remove(operation.heap, operation.heapIndex)
	d.waitingBytes[operation.Class] -= operation.Bytes
}

// dispatch moves the next operation to running. It returns nil if none may start.
func (d *device) dispatch(now time.Duration) *Operation {
	maxRunning := d.getMaxRunning()
	if len(d.running) >= maxRunning {
		return nil
	}
	// A quarter of the channels is reserved, so that at low load a read does not wait for a copy.
	isReserved := d.lowPriorityCount >= maxRunning-maxRunning/4
	class := Foreground
	if !isReserved {
		class = d.selectClass()
	}
	if len(d.waiting[class]) == 0 {
		d.rateLimit.endBacklog(d.fitted, now)
		return nil
	}
	operation := d.waiting[class][0]
	if class == Foreground {
		operation = d.selectInSeekOrder(now)
	} else {
		d.lowPriorityCount++
	}
	if !isReserved {
		d.distributeCredits(operation)
	}
	d.remove(operation)
	d.running, d.position = append(d.running, operation), operation.position
	if len(d.running) == d.channels {
		d.rateLimit.beginBacklog(now)
	}
	return operation
}

func (d *device) selectClass() Class {
	selected, hasForeground := Foreground, len(d.waiting[Foreground]) > 0
	shares := d.getShares()
	for class := Expedited; class < classCount; class++ {
		if len(d.waiting[class]) == 0 {
			continue
		}
		isDue := d.credits[class] >= (1-shares[class])*d.estimateTime(1, d.waiting[class][0].Bytes).Seconds()
		if isDue || !hasForeground && selected == Foreground {
			selected = class
		}
	}
	return selected
}

func (d *device) getShares() [classCount]float64 {
	if len(d.waiting[Foreground]) == 0 {
		return [classCount]float64{Upload: shareOfSpare, Background: shareOfSpare, Download: shareOfSpare / 2}
	}
	return [classCount]float64{Expedited: model.ExpeditedShare, Upload: model.UploadShare, Background: model.BackgroundShare, Download: model.DownloadShare}
}

// distributeCredits gives each waiting class its share of the time of selected, and charges that
// time to the class of selected.
func (d *device) distributeCredits(selected *Operation) {
	seconds := d.estimateTime(1, selected.Bytes).Seconds()
	for class, share := range d.getShares() {
		if len(d.waiting[class]) > 0 {
			d.credits[class] += share * seconds
		}
	}
	d.credits[selected.Class] = max(0, d.credits[selected.Class]-seconds)
}

// release frees the channel of operation. It returns false if ResetDisk has already done so.
func (d *device) release(operation *Operation) bool {
	index := slices.Index(d.running, operation)
	if index < 0 {
		return false
	}
	d.running, d.hung = slices.Delete(d.running, index, index+1), false
	if operation.Class != Foreground {
		d.lowPriorityCount--
	}
	return true
}
