package diskqueue

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/platform/ring"
)

// journal/bugs/real_size_overload.md has the measurements behind these values.
const (
	// parallelChannels is the automatic channel count of a disk that is not serial.
	parallelChannels = 8
	// A disk is serial if reads take serialSlowdown times longer, and at least minSerialTime, when they start as
	// one of minConcurrentCount or more. It is not if single reads take under maxParallelTime.
	serialSlowdown, minConcurrentCount = 2, 3
	minSerialTime                      = 16 * time.Millisecond
	maxParallelTime                    = 1500 * time.Microsecond
	minConcurrencySamples              = 16
	// Until that is known, a disk counts as serial if most single reads take minSeekTime. It then runs up to
	// probeChannels operations, to find out. That is repeated after probeInterval.
	minSeekTime, minSeekSamples = 4 * time.Millisecond, 8
	probeChannels               = 4
	probeInterval               = time.Hour
	// A hard disk transfers positioningBytes in the time of one positioning. Read times are compared
	// for each such unit, since those of a manifest and a window differ tenfold.
	positioningBytes = 2 << 20
	// maxConcurrencySample limits the effect of a slow read. Only one that may have waited for others counts for more.
	maxConcurrencySample = 200 * time.Millisecond
	// In a hiccup no read ends for that long, and for hiccupFactor times the usual interval. The reads that it delays are ignored.
	hiccupFactor    = 8
	serialReadCount = 64
)

// concurrencyDetector finds out whether a real disk serves one operation at a time. Concurrent
// operations then wait inside it, where no deadline applies, and their times say nothing about its speed.
// The kernel's rotational flag does not tell, because virtual disks and arrays set it too.
type concurrencyDetector struct {
	isSerial                bool
	single, concurrent      movingAverage // of seconds for each positioning
	seekShare               movingAverage // 1 for each single read that took minSeekTime, and otherwise 0
	exclusive               movingAverage // of the argument of detectHiccup
	probedAt, hiccupEndedAt time.Duration
	// serialReads has the latest reads without the time that they overlapped with earlier ones, which ended at readEndedAt.
	serialReads *ring.Buffer[serialRead]
	readEndedAt time.Duration
}

type serialRead struct {
	sample
	startedAt time.Duration
}

func newConcurrencyDetector() *concurrencyDetector {
	return &concurrencyDetector{serialReads: ring.New[serialRead](serialReadCount)}
}

// addRead records a read that started with runningCount operations in progress, including itself.
// It returns how long the read has waited inside the disk, if that is serial.
func (c *concurrencyDetector) addRead(runningCount int, read sample, endedAt time.Duration) (wait time.Duration) {
	startedAt, positioningCount := endedAt-read.time, 1+float64(read.bytes)/positioningBytes
	wait = max(0, min(c.readEndedAt-startedAt, read.time))
	if c.detectHiccup((read.time - wait).Seconds() / positioningCount) {
		c.hiccupEndedAt = endedAt
	}
	if startedAt >= c.hiccupEndedAt {
		c.addSample(runningCount, read.time.Seconds()/positioningCount)
	}
	read.time, c.readEndedAt = read.time-wait, max(c.readEndedAt, endedAt)
	c.serialReads.Add(serialRead{read, endedAt - read.time})
	if !c.isSerial {
		return 0
	}
	return wait
}

// detectHiccup takes the time for which a read has run since the previous one ended. No queue in the disk prolongs that.
func (c *concurrencyDetector) detectHiccup(seconds float64) bool {
	maxSeconds := max(maxConcurrencySample.Seconds(), hiccupFactor*c.exclusive.mean)
	c.exclusive.addValue(min(seconds, maxSeconds))
	return seconds > maxSeconds
}

func (c *concurrencyDetector) addSample(runningCount int, seconds float64) {
	maxSeconds := float64(runningCount) * maxConcurrencySample.Seconds()
	if runningCount >= minConcurrentCount && c.single.count >= minSeekSamples {
		maxSeconds = min(maxSeconds, max(maxConcurrencySample.Seconds(), float64(serialSlowdown*runningCount)*c.single.mean))
	}
	if seconds = min(seconds, maxSeconds); runningCount >= minConcurrentCount {
		c.concurrent.addValue(seconds)
	} else if runningCount == 1 {
		c.single.addValue(seconds)
		c.seekShare.addValue(math.Floor(min(1, seconds/minSeekTime.Seconds())))
	}
}

// isProbing reports whether the disk only counts as serial for lack of concurrent reads.
func (c *concurrencyDetector) isProbing() bool {
	return c != nil && c.isSerial && c.concurrent.count < minConcurrencySamples
}

// update sets isSerial, and reports whether the disk has just become serial.
func (c *concurrencyDetector) update(now time.Duration) (hasBecomeSerial bool) {
	if !c.isSerial || c.isProbing() {
		c.probedAt = now
	} else if now-c.probedAt > probeInterval {
		c.concurrent = movingAverage{}
	}
	wasSerial, hasSingle := c.isSerial, c.single.count >= minSeekSamples
	switch {
	case c.concurrent.count < minConcurrencySamples:
		c.isSerial = hasSingle && c.seekShare.mean > 0.5
	case wasSerial && hasSingle && c.single.mean < maxParallelTime.Seconds():
		c.isSerial, c.concurrent, c.seekShare = false, movingAverage{}, movingAverage{}
	default:
		c.isSerial = c.concurrent.mean > minSerialTime.Seconds() && (!hasSingle || c.concurrent.mean > serialSlowdown*c.single.mean)
		if c.isSerial && !wasSerial {
			c.single = movingAverage{} // The disk may have become slower instead.
		}
	}
	return c.isSerial && !wasSerial
}

// selectChannels applies the detector's result. The times of a disk that was wrongly taken for parallel are replaced.
func (d *device) selectChannels(now time.Duration) {
	if d.concurrency.update(now) {
		d.estimator.Reset()
		for _, read := range d.concurrency.serialReads.Values() {
			d.estimator.Add(read.startedAt, read.time, read.bytes)
		}
	}
	if d.channels = parallelChannels; d.concurrency.isSerial {
		d.channels = 1
	}
}

// getMaxRunning returns the number of operations that may run at once.
func (d *device) getMaxRunning() int {
	if d.concurrency.isProbing() && !d.isRateLimited {
		return probeChannels
	}
	return d.channels
}
