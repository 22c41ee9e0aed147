package diskqueue

import "time"

const (
	// parallelChannels is the automatic channel count of a disk that has not proved serial.
	parallelChannels = 8
	// A disk is serial if reads take serialSlowdown times longer, and at least minSerialTime, while
	// half of its channels are busy. It stops being so once single reads take under maxParallelTime.
	serialSlowdown  = 2
	minSerialTime   = 16 * time.Millisecond
	maxParallelTime = 1500 * time.Microsecond
	// maxConcurrencySample limits the effect of a hiccup.
	maxConcurrencySample  = 200 * time.Millisecond
	minConcurrencySamples = 32
)

// concurrencyDetector finds out whether a real disk serves one operation at a time. Concurrent
// operations then wait inside it, where no deadline applies. The kernel's rotational flag does not
// tell, because virtual disks and arrays set it too.
type concurrencyDetector struct {
	isSerial           bool
	single, concurrent movingAverage // of read times in seconds
}

// addRead records a read that started with runningCount operations in progress, including itself.
func (c *concurrencyDetector) addRead(runningCount int, duration time.Duration) {
	seconds := min(duration, maxConcurrencySample).Seconds()
	if runningCount == 1 {
		c.single.addValue(seconds)
	} else if runningCount >= parallelChannels/2 {
		c.concurrent.addValue(seconds)
	}
}

func (c *concurrencyDetector) selectChannels() int {
	hasSingle := c.single.count >= minConcurrencySamples
	isParallel := hasSingle && c.concurrent.mean < serialSlowdown*c.single.mean
	if c.isSerial && (isParallel || hasSingle && c.single.mean < maxParallelTime.Seconds()) {
		c.isSerial, c.concurrent = false, movingAverage{}
	} else if !c.isSerial && !isParallel && c.concurrent.count >= minConcurrencySamples && c.concurrent.mean > minSerialTime.Seconds() {
		c.isSerial, c.single = true, movingAverage{}
	}
	if c.isSerial {
		return 1
	}
	return parallelChannels
}
