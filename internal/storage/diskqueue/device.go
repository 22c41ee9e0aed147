package diskqueue

import (
	"container/heap"
	"slices"
	"time"
)

// Each class with waiting operations gets at least its share of the operations that start.
const (
	expeditedShare  = 0.40
	UploadShare     = 0.10
	BackgroundShare = 0.03
	downloadShare   = 0.02
)

const (
	// Capacity that foreground operations leave unused goes to the first waiting class, except for
	// shareOfSpare for each later one.
	shareOfSpare = 0.25

	// An operation is stalled once it has run for stallFactor mean service times and minStallAge.
	stallFactor = 4
	minStallAge = 20 * time.Millisecond
)

// device is one set of channels with its waiting operations. It makes decisions only.
type device struct {
	channels int
	waiting  [classCount]operationHeap
	running  []*Operation // in order of dispatch
	// lowPriorityCount is the number of running operations outside the foreground class.
	lowPriorityCount int
	credits          [classCount]float64
	hung             bool
}

// dispatch moves the next operation to running. It returns nil if none may start.
func (d *device) dispatch() *Operation {
	if len(d.running) >= d.channels {
		return nil
	}
	class, found := d.selectClass()
	if !found {
		return nil
	}
	operation := heap.Pop(&d.waiting[class]).(*Operation)
	d.running = append(d.running, operation)
	if class != Foreground {
		d.lowPriorityCount++
	}
	return operation
}

func (d *device) selectClass() (Class, bool) {
	hasForeground := len(d.waiting[Foreground]) > 0
	// A quarter of the channels is reserved, so that at low load a read does not wait for a copy.
	if d.lowPriorityCount >= d.channels-d.channels/4 {
		return Foreground, hasForeground
	}
	shares := [classCount]float64{Expedited: expeditedShare, Upload: UploadShare, Background: BackgroundShare, Download: downloadShare}
	if !hasForeground {
		shares = [classCount]float64{Upload: shareOfSpare, Background: shareOfSpare, Download: shareOfSpare / 2}
	}
	for class := Expedited; class < classCount; class++ {
		if len(d.waiting[class]) > 0 {
			d.credits[class] += shares[class]
		}
	}
	selected := Foreground
	for class := Expedited; class < classCount; class++ {
		if len(d.waiting[class]) > 0 && (d.credits[class] >= 1 || !hasForeground && selected == Foreground) {
			selected = class
		}
	}
	d.credits[selected] = max(0, d.credits[selected]-1)
	return selected, len(d.waiting[selected]) > 0
}

func (d *device) finish(operation *Operation) {
	index := slices.Index(d.running, operation)
	d.running, d.hung = slices.Delete(d.running, index, index+1), false
	if operation.Class != Foreground {
		d.lowPriorityCount--
	}
}

// estimateWait returns how long a new foreground operation would wait for a channel. A stalled
// operation is expected to run for as long again as it already has.
func (d *device) estimateWait(now, serviceTime time.Duration) time.Duration {
	if len(d.running) < d.channels {
		return 0
	}
	stalledCount := 0
	for stalledCount < len(d.running) && now-d.running[stalledCount].startedAt > max(minStallAge, stallFactor*serviceTime) {
		stalledCount++
	}
	length := float64(len(d.waiting[Foreground]) + 1)
	length += min(float64(len(d.waiting[Expedited])), length*expeditedShare/(1-expeditedShare))
	work := time.Duration(length * float64(serviceTime))
	if stalledCount < d.channels {
		return work / time.Duration(d.channels-stalledCount)
	}
	return now - d.running[stalledCount-1].startedAt + work/time.Duration(d.channels)
}
