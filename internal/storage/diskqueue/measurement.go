package diskqueue

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/model"
)

const (
	// smoothingTime is the time constant of the rates and the utilization.
	smoothingTime = 2 * time.Second
	// hungTimeout is how long all channels of a real disk must be stalled before it refuses work.
	hungTimeout = 10 * time.Second
	// maxBypassStall is the age of a running operation at which TryBypass stops, because even a
	// nonblocking read can wait for file system metadata.
	maxBypassStall = 500 * time.Millisecond
	// serviceTimeWeight is the weight of a new sample in the mean that precedes the first fit.
	serviceTimeWeight = 0.1
)

// Statistics is the result of the latest Measure.
type Statistics struct {
	Service model.Service
	// ForegroundRate and BackgroundRate are arrivals per second; the latter includes UploadRate.
	ForegroundRate, BackgroundRate, UploadRate float64
	// Utilization is the fraction of channel time spent on foreground operations.
	Utilization float64
	// Waiting, Operations and BusyTime are indexed by Class. The last two count since New.
	Waiting    [classCount]int
	Operations [classCount]uint64
	BusyTime   [classCount]time.Duration
	// LongestRunning is the age of the oldest running operation.
	LongestRunning time.Duration
}

// Feedback tells readers how long a new foreground operation would take:
// about QueueLength * ServiceTime / Channels.
type Feedback struct {
	// QueueLength counts waiting foreground operations and the running ones that delay them. A
	// stalled operation counts as the number of ordinary ones that take as long.
	QueueLength int
	Channels    int
	ServiceTime time.Duration
	Utilization float64
}

type totals struct {
	arrivals   [classCount]uint64
	operations [classCount]uint64
	busyTime   [classCount]time.Duration
}

// measurement is guarded by Queue.mutex.
type measurement struct {
	estimator   model.Estimator
	serviceTime time.Duration
	fitted      bool
	totals      totals
	previous    totals // at measuredAt, including the elapsed time of running operations
	measuredAt  time.Duration
	statistics  Statistics
}

func (m *measurement) record(class Class, startedAt, occupancy time.Duration) {
	m.totals.operations[class]++
	m.totals.busyTime[class] += occupancy
	m.estimator.Add(startedAt, occupancy)
	if m.serviceTime == 0 {
		m.serviceTime = occupancy
	} else if !m.fitted {
		m.serviceTime += time.Duration(serviceTimeWeight * float64(occupancy-m.serviceTime))
	}
}

// listActiveDevices requires the mutex.
func (q *Queue) listActiveDevices() []device {
	if q.injection.Channels > 0 {
		return q.devices[:1]
	}
	return q.devices
}

func (q *Queue) countChannels() int { return len(q.listActiveDevices()) * q.devices[0].channels }

// Measure fits the service model, updates the statistics and detects hung disks. Call it about
// once a second.
func (q *Queue) Measure() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	m, now := &q.measurement, q.getTime()
	statistics, current := &m.statistics, m.totals
	statistics.Waiting, statistics.LongestRunning = [classCount]int{}, 0
	for index := range q.devices {
		device := &q.devices[index]
		for class, waiting := range device.waiting {
			statistics.Waiting[class] += len(waiting)
		}
		stalledCount := 0
		for _, operation := range device.running {
			age := now - operation.startedAt
			current.busyTime[operation.Class] += age
			statistics.LongestRunning = max(statistics.LongestRunning, age)
			if age > hungTimeout {
				stalledCount++
			}
		}
		device.hung = q.injection.Channels == 0 && stalledCount >= device.channels
	}
	q.bypassAllowed.Store(q.injection.Channels == 0 && statistics.LongestRunning < maxBypassStall)

	if elapsed := (now - m.measuredAt).Seconds(); elapsed > 0 {
		weight := 1 - math.Exp(-elapsed/smoothingTime.Seconds())
		smooth := func(value *float64, increase float64) { *value += weight * (increase/elapsed - *value) }
		countArrivals := func(class Class) float64 { return float64(current.arrivals[class] - m.previous.arrivals[class]) }
		smooth(&statistics.ForegroundRate, countArrivals(Foreground))
		smooth(&statistics.UploadRate, countArrivals(Upload))
		smooth(&statistics.BackgroundRate, countArrivals(Expedited)+countArrivals(Upload)+countArrivals(Background)+countArrivals(Download))
		smooth(&statistics.Utilization, (current.busyTime[Foreground]-m.previous.busyTime[Foreground]).Seconds()/float64(q.countChannels()))
		statistics.Utilization = max(0, min(1, statistics.Utilization))
		m.previous, m.measuredAt = current, now
	}
	statistics.Operations, statistics.BusyTime = m.totals.operations, m.totals.busyTime
	statistics.Service = m.estimator.Fit(q.countChannels())
	if mean := statistics.Service.Mean(); mean > 0 {
		m.serviceTime, m.fitted = time.Duration(mean*float64(time.Second)), true
	}
}

// GetStatistics returns the result of the latest Measure, with the current channel count.
func (q *Queue) GetStatistics() Statistics {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	statistics := q.measurement.statistics
	statistics.Service.Channels = q.countChannels()
	return statistics
}

// GetQuantiles returns the measured service times in seconds at 0.5%, 1.5%, ... 99.5%.
func (q *Queue) GetQuantiles() []float32 {
	return q.measurement.estimator.Quantiles()
}

// IsHung reports whether every channel of a disk has been stalled for hungTimeout.
func (q *Queue) IsHung(disk int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.devices[disk].hung
}

// EstimateUploadWait returns how long the waiting upload operations that are due before deadline
// take if the foreground load doubles. That is usually too long (journal/upload-overload.md).
func (q *Queue) EstimateUploadWait(deadline time.Time) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waitingCount, spareShare, dueAt := 0, 1-shareOfSpare, deadline.Sub(q.epoch)
	for index := range q.devices {
		waiting := &q.devices[index].waiting
		for _, operation := range waiting[Upload] {
			if operation.dueAt < dueAt {
				waitingCount++
			}
		}
		if len(waiting[Expedited]) > 0 {
			spareShare = shareOfSpare
		}
	}
	share := max(UploadShare, spareShare*(1-2*q.measurement.statistics.Utilization))
	return time.Duration(float64(waitingCount) * float64(q.measurement.serviceTime) / (share * float64(q.countChannels())))
}

// GetFeedback returns the current backlog. A hung disk beside working ones is left out, because
// it refuses its reads at once.
func (q *Queue) GetFeedback() Feedback {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, serviceTime := q.getTime(), max(q.measurement.serviceTime, time.Microsecond)
	devices := q.listActiveDevices()
	var length float64
	for index := range devices {
		device := &devices[index]
		if device.hung && len(devices) > 1 {
			continue
		}
		if wait := device.estimateWait(now, serviceTime); wait == 0 {
			length += float64(len(device.running) - device.lowPriorityCount)
		} else {
			length += float64(device.channels)*float64(wait)/float64(serviceTime) + float64(device.channels-1)
		}
	}
	return Feedback{
		QueueLength: int(math.Round(min(length, math.MaxInt32))), Channels: q.countChannels(),
		ServiceTime: serviceTime, Utilization: q.measurement.statistics.Utilization,
	}
}
