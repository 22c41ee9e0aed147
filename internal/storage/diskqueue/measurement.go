package diskqueue

import (
	"cmp"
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
	// averageWindow is the time constant of a movingAverage, in values.
	averageWindow = 256
	// unmeasuredTime is reported as the positioning time until an operation has held a disk.
	unmeasuredTime = 10 * time.Microsecond
)

// Statistics is the result of the latest Measure. Except for MemoryReadRate, it leaves out what
// bypassed the queue.
type Statistics struct {
	// Model is the mean of the disks' models, with the channels of all.
	Model model.Disk
	Disks []model.DiskLoad
	// ForegroundRate and BackgroundRate are arrivals per second; the latter includes UploadRate.
	ForegroundRate, BackgroundRate, UploadRate float64
	// MemoryReadRate is the foreground reads per second that bypassed the queue.
	MemoryReadRate float64
	// Utilization is the fraction of channel time spent on foreground operations.
	Utilization float64
	// BackgroundUtilization is the same for the completed operations of all other classes.
	BackgroundUtilization float64
	// Waiting is indexed by Class.
	Waiting [classCount]int
	Totals
	// LongestRunning is the age of the oldest running operation.
	LongestRunning time.Duration
}

// Totals counts what has held a disk since New. The arrays are indexed by Class.
type Totals struct {
	Operations [classCount]uint64
	BusyTime   [classCount]time.Duration
	ReadBytes  uint64
}

// CountOperations returns the operations of all classes.
func (t *Totals) CountOperations() (count uint64) {
	for _, operations := range t.Operations {
		count += operations
	}
	return count
}

func (t *Totals) sumBackgroundTime() (sum time.Duration) {
	for _, busyTime := range t.BusyTime {
		sum += busyTime
	}
	return sum - t.BusyTime[Foreground]
}

// movingAverage is a moving mean and variance.
type movingAverage struct{ count, mean, variance float64 }

func (a *movingAverage) addValue(value float64) {
	a.count = min(a.count+1, averageWindow)
	delta := value - a.mean
	a.mean += delta / a.count
	a.variance = (1 - 1/a.count) * (a.variance + delta*delta/a.count)
}

// measurement is what a device knows about its own speed and load.
type measurement struct {
	estimator model.Estimator
	// fitted is the model in use: that of estimator, or with isRateLimited the sustained one.
	fitted        model.Disk
	isRateLimited bool
	lastEndedAt   time.Duration
	// positioning is the fitted mean, or the mean time of all operations before the first fit.
	positioning               time.Duration
	allSizes, foregroundSizes movingAverage
	// secondsPerByteBound is the lowest time per byte of any operation, or 0. The transfer is no slower.
	secondsPerByteBound float64
	// foregroundTime is that of completed operations. measuredTime is its value at the latest
	// Measure, with the elapsed time of running operations.
	foregroundTime, measuredTime time.Duration
	// limitedTime is what the foreground operations since then would have taken at a rate limit.
	limitedTime time.Duration
	utilization float64
}

// recordOperation requires the mutex.
func (q *Queue) recordOperation(c *channel, endedAt time.Duration) {
	operation, device := c.operation, c.device
	startedAt := operation.startedAt
	if device.concurrency != nil && len(c.samples) == 1 && c.samples[0].isFitted && !c.injection.isActive() {
		wait := device.concurrency.addRead(c.runningCount, c.samples[0], endedAt)
		startedAt, c.samples[0].time = startedAt+wait, c.samples[0].time-wait
	}
	q.totals.BusyTime[operation.Class] += endedAt - startedAt
	if operation.Class == Foreground {
		device.foregroundTime += endedAt - startedAt
	}
	idleTime := startedAt - device.lastEndedAt
	device.lastEndedAt = endedAt
	for _, sample := range c.samples {
		q.totals.Operations[operation.Class]++
		if !operation.Access.IsWrite {
			q.totals.ReadBytes += uint64(sample.bytes)
		}
		if operation.Class == Foreground && device.isRateLimited {
			device.limitedTime += device.estimateTime(1, sample.bytes)
		}
		if !sample.isFitted {
			continue
		}
		if c.injection.isPerFragment() {
			sample.bytes = 0 // The sizes of single blocks are not known.
		}
		if device.outages.addAccess(startedAt, sample.time, device.estimateTime(1, sample.bytes)) {
			device.rateLimit.discardBacklog()
			continue
		}
		device.estimator.Add(startedAt, sample.time, sample.bytes)
		device.rateLimit.addSample(sample, operation.Class, idleTime)
		startedAt, idleTime = startedAt+sample.time, 0
		if ratio := sample.time.Seconds() / float64(sample.bytes); sample.bytes > 0 {
			device.secondsPerByteBound = min(cmp.Or(device.secondsPerByteBound, ratio), ratio)
		}
		device.allSizes.addValue(float64(sample.bytes))
		if operation.Class == Foreground {
			device.foregroundSizes.addValue(float64(sample.bytes))
		}
		if !device.fitted.Positioning.IsMeasured() {
			device.positioning += (sample.time - device.positioning) / time.Duration(device.allSizes.count)
		}
	}
}

// smoother averages the rates of one measurement interval into earlier ones.
type smoother struct{ elapsedSeconds float64 }

func (s smoother) updateRate(rate *float64, increase float64) {
	*rate += -math.Expm1(-s.elapsedSeconds/smoothingTime.Seconds()) * (increase/s.elapsedSeconds - *rate)
}

// Measure fits the models, updates the statistics and detects hung disks. Call it about once a second.
func (q *Queue) Measure() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, statistics := q.getTime(), &q.statistics
	interval := smoother{max(now-q.measuredAt, time.Microsecond).Seconds()}
	backgroundTime := q.totals.sumBackgroundTime() - statistics.sumBackgroundTime()
	interval.updateRate(&statistics.BackgroundUtilization, backgroundTime.Seconds()/float64(q.countChannels()))
	statistics.Waiting, statistics.LongestRunning, statistics.Totals = [classCount]int{}, 0, q.totals
	var busyChannels float64
	for _, device := range q.devices {
		for class, waiting := range device.waiting {
			statistics.Waiting[class] += len(waiting)
		}
		if len(device.running) > 0 {
			statistics.LongestRunning = max(statistics.LongestRunning, now-device.running[0].startedAt)
		}
		device.measure(now, interval)
		q.startChannels(device, now)
		busyChannels += device.utilization * float64(device.channels)
		device.hung = !q.injection.isActive() && len(device.running) >= device.channels && now-device.running[device.channels-1].startedAt > hungTimeout
	}
	statistics.Utilization = busyChannels / float64(q.countChannels())
	q.bypassAllowed.Store(!q.injection.isActive() && statistics.LongestRunning < maxBypassStall)

	interval.updateRate(&statistics.ForegroundRate, float64(q.arrivals[Foreground]))
	interval.updateRate(&statistics.UploadRate, float64(q.arrivals[Upload]))
	interval.updateRate(&statistics.BackgroundRate, float64(q.arrivals[Expedited]+q.arrivals[Upload]+q.arrivals[Background]+q.arrivals[Download]))
	interval.updateRate(&statistics.MemoryReadRate, float64(q.bypassedReads.Swap(0)))
	q.arrivals, q.measuredAt = [classCount]uint64{}, now
}

func (d *device) measure(now time.Duration, interval smoother) {
	busyTime := d.foregroundTime
	for _, operation := range d.running {
		if operation.Class == Foreground {
			busyTime += now - operation.startedAt
		}
	}
	interval.updateRate(&d.utilization, max(busyTime-d.measuredTime, d.limitedTime).Seconds()/float64(d.channels))
	d.utilization, d.measuredTime, d.limitedTime = max(0, min(1, d.utilization)), busyTime, 0
	if d.concurrency != nil {
		d.selectChannels(now)
	}
	d.fitted = d.estimator.Fit(d.channels)
	d.rateLimit.measureOperationRate(now)
	d.rateLimit.measureByteRate(d.fitted, now)
	d.rateLimit.refuteVote(now)
	if d.isRateLimited = d.rateLimit.isLimited(d.fitted, now); d.isRateLimited {
		if d.concurrency != nil && d.rateLimit.isConfirmed() {
			d.channels = 1 // Further operations would wait for tokens, where no deadline applies.
		}
		d.fitted = d.rateLimit.getLimitedModel().ScaleTimes(float64(d.channels))
	}
	if d.fitted.Positioning.IsMeasured() {
		d.positioning = convertToDuration(d.fitted.Positioning.Mean())
	}
}

// GetStatistics returns the result of the latest Measure, with the current disks and their backlogs.
func (q *Queue) GetStatistics() Statistics {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	statistics, now := q.statistics, q.getTime()
	var measured []model.Disk
	for _, device := range q.devices {
		disk := device.fitted
		disk.Positioning.Channels = device.channels
		disk.MeanBytes, disk.BytesDeviation = device.foregroundSizes.mean, math.Sqrt(device.foregroundSizes.variance)
		if disk.Positioning.IsMeasured() {
			measured = append(measured, disk)
		}
		load := model.DiskLoad{Model: disk, Utilization: device.utilization, QueueLength: len(device.waiting[Foreground]), IsStuck: device.isStuck(now)}
		if q.countsBacklog(device) {
			load.BacklogSeconds = device.estimateWait(now, never).Seconds()
		}
		statistics.Disks = append(statistics.Disks, load)
	}
	statistics.Model = model.AverageDisks(measured)
	statistics.Model.Positioning.Channels = q.countChannels()
	if len(measured) == 0 && !q.injection.isActive() {
		statistics.Model.Positioning.Shift = unmeasuredTime.Seconds() // The page cache has served everything.
	}
	return statistics
}

// GetQuantiles returns the first disk's positioning times in seconds at 0.5%, 1.5%, ... 99.5%.
func (q *Queue) GetQuantiles() []float32 {
	q.mutex.Lock()
	device := q.devices[0]
	q.mutex.Unlock()
	return device.estimator.Quantiles()
}

// IsHung reports whether every channel of a data directory has been stalled for hungTimeout.
func (q *Queue) IsHung(directory int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.directories[directory].hung
}
