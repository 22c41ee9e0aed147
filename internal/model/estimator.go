package model

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// windowSize is the number of samples retained while the distribution does not change.
	windowSize = 1 << 15
	// The transfer time is fitted again once 1/refitDivisor of the window is new.
	refitDivisor = 16
	// maxPending limits the samples taken between two fits.
	maxPending = 1 << 12
	// A bin is the exponent and the first 8 mantissa bits of a float32, so it is at most 0.4% wide.
	binShift = 23 - 8
	firstBin = (127 - 20) << 8 // 2^-20 s
	binCount = 26 << 8         // up to 64 s
	// minimumChangeSamples is the shortest run of samples that can replace the window.
	minimumChangeSamples = 8
	// changeThreshold is the log-likelihood ratio that signals a change. With 6 degrees of freedom
	// a stationary server exceeds it in about one of 10^7 tests.
	changeThreshold = 22
)

// Estimator fits a Disk to the sizes of operations and the times for which they occupied a channel.
// It uses a long window for precision, and discards the samples from before a change of the
// distribution. The zero value is ready for concurrent use.
type Estimator struct {
	mutex sync.Mutex
	// pending holds new samples until the operations that started before them have ended. In the
	// order of their ends, the last operations of a burst on many channels look like a slowdown.
	pending   []pendingSample
	lastEnd   time.Duration // of the samples added since the last Fit; 0 if there are none
	samples   []sample      // in the order of the starts
	histogram histogram     // of the positioning times of samples
	// unfittedCount is the number of samples since the last fit of the transfer time.
	unfittedCount int
	disk          Disk
}

type sample struct{ seconds, bytes float32 }

func (s sample) computePositioning(secondsPerByte float64) float64 {
	return float64(s.seconds) - float64(secondsPerByte*float64(s.bytes)) // The conversion prevents a fused multiply-add.
}

type pendingSample struct {
	sample
	startedAt time.Duration
}

// Add records an operation of byteCount bytes that left the queue at startedAt, on any monotonic
// clock, and then occupied its channel for serviceTime.
func (e *Estimator) Add(startedAt, serviceTime time.Duration, byteCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// Omitting samples by their start does not favor short ones.
	if count := len(e.pending); count < maxPending || (count < 2*maxPending && startedAt < e.pending[maxPending-1].startedAt) {
		e.pending = append(e.pending, pendingSample{sample{float32(serviceTime.Seconds()), float32(byteCount)}, startedAt})
	}
	e.lastEnd = max(e.lastEnd, startedAt+serviceTime, 1)
}

// Reset discards all samples.
func (e *Estimator) Reset() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.retainNewest(0)
	e.pending, e.lastEnd, e.unfittedCount, e.disk = e.pending[:0], 0, 0, Disk{}
}

// commitSamples moves pending samples to the window, and reports whether there were any.
func (e *Estimator) commitSamples(channels int) bool {
	slices.SortFunc(e.pending, func(a, b pendingSample) int { return cmp.Compare(a.startedAt, b.startedAt) })
	count := len(e.pending)
	if e.lastEnd != 0 && channels > 1 {
		service := e.disk.ComputeService()
		longest := time.Duration(min(service.Shift+5*service.ExpMean+service.Hiccup, 1) * float64(time.Second))
		for count > 0 && e.pending[count-1].startedAt > e.lastEnd-longest && len(e.pending)-count < maxPending/2 {
			count--
		}
	}
	e.retainNewest(windowSize - count)
	for _, committed := range e.pending[:count] {
		e.samples = append(e.samples, committed.sample)
		e.histogram.counts[e.getSample(0)]++
		e.histogram.total++
	}
	e.pending, e.lastEnd = slices.Delete(e.pending, 0, count), 0
	e.unfittedCount += count
	return count > 0
}

// Fit returns the current model, with the sizes of all operations in the window. Without samples
// all its times are zero. Call it about once a second.
func (e *Estimator) Fit(channels int) Disk {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.commitSamples(channels) {
		if e.unfittedCount > len(e.samples)/refitDivisor {
			e.fitWindow(windowSize)
		} else {
			e.disk.Positioning = e.histogram.fit()
		}
		if count := e.countSamplesSinceChange(); count < e.histogram.total {
			// The change point is approximate, and one earlier sample can distort the shift.
			e.fitWindow(count - count/4)
		}
		if count := e.countSamplesSinceSlowdown(); count < e.histogram.total {
			e.fitWindow(count)
		}
	}
	disk := e.disk
	disk.Positioning.Channels = channels
	return disk
}

// fitWindow fits the whole model to the newest count samples, and discards the others.
func (e *Estimator) fitWindow(count int) {
	e.retainNewest(count)
	e.disk, e.unfittedCount = fitTransfer(e.samples), 0
	clear(e.histogram.counts[:])
	for age := range e.samples {
		e.histogram.counts[e.getSample(age)]++
	}
	e.disk.Positioning = e.histogram.fit()
}

// Quantiles returns the positioning times at 0.5%, 1.5%, ... 99.5%, as of the last Fit, or nil.
func (e *Estimator) Quantiles() []float32 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.histogram.total == 0 {
		return nil
	}
	fractions := make([]float64, 100)
	for i := range fractions {
		fractions[i] = (float64(i) + 0.5) / 100
	}
	quantiles := make([]float32, len(fractions))
	for i, bin := range e.histogram.findQuantileBins(fractions...) {
		quantiles[i] = float32(getBinCenter(bin))
	}
	return quantiles
}

// getSample returns the bin of the sample that has age newer samples.
func (e *Estimator) getSample(age int) int {
	return findBin(e.samples[len(e.samples)-1-age].computePositioning(e.disk.SecondsPerByte))
}

func (e *Estimator) retainNewest(count int) {
	for e.histogram.total > count {
		e.histogram.total--
		e.histogram.counts[e.getSample(e.histogram.total)]--
	}
	e.samples = slices.Delete(e.samples, 0, len(e.samples)-e.histogram.total)
}

// countSamplesSinceChange returns the number of samples after the most likely change point, or the
// window's length if there is none. It applies a G-test to the newest samples against the others.
func (e *Estimator) countSamplesSinceChange() int {
	total := e.histogram.total
	limits := e.histogram.findQuantileBins(0.03, 0.2, 0.5, 0.8, 0.95)
	hiccupBin := binCount
	if e.disk.Positioning.HiccupProbability > 0 {
		hiccupBin = findBin(e.disk.Positioning.Shift + 0.9*e.disk.Positioning.Hiccup)
	}
	limits = append(limits, max(hiccupBin, limits[4]), binCount)
	var classes [binCount]uint8
	var all, newest [7]float64
	for bin, class := 0, 0; bin < binCount; bin++ {
		for bin > limits[class] {
			class++
		}
		classes[bin] = uint8(class)
		all[class] += float64(e.histogram.counts[bin])
	}
	bestCount, bestRatio := total, float64(changeThreshold)
	for count, nextTest := 1, minimumChangeSamples; count < total; count++ {
		newest[classes[e.getSample(count-1)]]++
		if count < nextTest {
			continue
		}
		nextTest = count + 1 + min(count, total-count)/16
		fraction, ratio := float64(count)/float64(total), 0.0
		for class := range all {
			ratio += computeDeviance(newest[class], all[class]*fraction)
			ratio += computeDeviance(all[class]-newest[class], all[class]*(1-fraction))
		}
		if ratio > bestRatio {
			bestCount, bestRatio = count, ratio
		}
	}
	return bestCount
}

// countSamplesSinceSlowdown finds samples from before a slowdown that are too few for the G-test:
// those in the older half of a short window that are far below every sample of the newer half.
func (e *Estimator) countSamplesSinceSlowdown() int {
	const maxWindow, significance = 1024, 6
	total := e.histogram.total
	half := total / 2
	if total > maxWindow || half < minimumChangeSamples/2 {
		return total
	}
	lowest := binCount
	for age := range half {
		lowest = min(lowest, e.getSample(age))
	}
	// The minimum of n samples exceeds the shift by an exponential time with mean ExpMean/n.
	limit := findBin(getBinCenter(lowest)-significance*e.disk.Positioning.ExpMean/float64(half)) - 1
	for age := half; age < total; age++ {
		if e.getSample(age) < limit {
			return age
		}
	}
	return total
}

func computeDeviance(observed, expected float64) float64 {
	if observed == 0 {
		return 0
	}
	return observed * math.Log(observed/expected)
}

func findBin(seconds float64) int {
	if !(seconds > 0) {
		return 0
	}
	return min(max(int(math.Float32bits(float32(seconds))>>binShift)-firstBin, 0), binCount-1)
}

func getBinCenter(bin int) float64 {
	return float64(math.Float32frombits(uint32(bin+firstBin)<<binShift | 1<<(binShift-1)))
}
