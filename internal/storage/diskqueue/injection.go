package diskqueue

import (
	"math/bits"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// injection emulates disks (docs/cli.md). No other code reads its times and its rate.
type injection cluster.Injection

func (i *injection) isActive() bool      { return i.Channels > 0 }
func (i *injection) isPhysical() bool    { return i.BytesPerSecond > 0 }
func (i *injection) isPerFragment() bool { return i.isActive() && !i.isPhysical() }

// SetInjection replaces the injected service time for operations that have not started. The models
// start anew only if the set of disks changes; a new service time must be found by measurement.
func (q *Queue) SetInjection(settings cluster.Injection) {
	if settings.Channels <= 0 {
		settings = cluster.Injection{}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous, previousDevices := q.injection, q.devices
	q.injection = (*injection)(&settings)
	switch {
	case !q.injection.isActive():
		q.devices = q.directories
	case q.injection.isPerFragment() && previous.isPerFragment():
		q.devices[0].channels = settings.Channels
	case q.injection.isPerFragment():
		q.devices = newDevices(1, settings.Channels)
	case !previous.isPhysical() || previous.Channels != settings.Channels:
		q.devices = newDevices(settings.Channels, 1)
	}
	q.allowsMemory.Store(!q.injection.isPerFragment())
	if q.injection.isActive() {
		q.bypassAllowed.Store(false)
	}
	if previousDevices[0] != q.devices[0] {
		for _, device := range previousDevices {
			q.moveWaiting(device)
		}
	}
	for _, device := range q.devices {
		q.startChannels(device, q.getTime())
	}
}

// moveWaiting moves the waiting operations of a replaced device. It requires the mutex.
func (q *Queue) moveWaiting(replaced *device) {
	for class := range replaced.waiting {
		for len(replaced.waiting[class]) > 0 {
			operation := replaced.waiting[class][0]
			replaced.remove(operation)
			q.enqueue(operation)
		}
	}
}

// locate returns the device of file and its position there. It requires the mutex.
func (q *Queue) locate(file File) (_ *device, position uint64) {
	switch {
	case q.injection.isPhysical():
		index, fraction := bits.Mul64(file.ID, uint64(len(q.devices)))
		if q.injection.InnerRateRatio > 0 && file.Address > 1 {
			fraction = file.Address << (64 - 16)
		}
		return q.devices[index], fraction
	case q.injection.isActive():
		return q.devices[0], 0
	default:
		return q.devices[file.Directory], file.Address
	}
}

// AllowsMemory reports whether the node's memory may replace disk operations, and one operation
// may replace several. It is false while a service time is injected for each fragment.
func (q *Queue) AllowsMemory() bool { return q.allowsMemory.Load() }

// IsEmulated reports whether physical disks are emulated. They have no page cache, so writers must
// batch their blocks themselves.
func (q *Queue) IsEmulated() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.injection.isPhysical()
}
