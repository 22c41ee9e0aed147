package model

import (
	"math"
	"slices"
)

const (
	// The initial slope compares the medians of the newest small and large operations.
	minGroupSamples = 3
	maxGroupSamples = 255
	// A slope below slopeSignificance standard errors counts as 0.
	slopeSignificance = 4
	// A positioning time is a hiccup if it exceeds the median by outlierSpreads times the distance
	// from the 10% quantile to the median. That excludes 0.04% of an exponential distribution.
	outlierSpreads = 12
)

// fitTransfer returns a Disk without Positioning. SecondsPerByte is the least-squares slope of time
// on size without the hiccups, which a slope between medians identifies.
func fitTransfer(samples []sample) (disk Disk) {
	var all regression
	for _, s := range samples {
		all.addSample(s)
		disk.MaxBytes = max(disk.MaxBytes, float64(s.bytes))
	}
	disk.MeanBytes, disk.BytesDeviation = all.meanBytes, math.Sqrt(all.bytesSquares/max(1, all.count))
	var small, large []sample
	for _, s := range slices.Backward(samples) {
		group := &small
		if float64(s.bytes) > all.meanBytes {
			group = &large
		}
		if len(*group) < maxGroupSamples {
			*group = append(*group, s)
		}
	}
	if min(len(small), len(large)) < minGroupSamples {
		return disk
	}
	computeMedianGap := func(getValue func(sample) float64) float64 {
		return sortValues(large, getValue)[len(large)/2] - sortValues(small, getValue)[len(small)/2]
	}
	slope := computeMedianGap(func(s sample) float64 { return float64(s.seconds) }) /
		computeMedianGap(func(s sample) float64 { return float64(s.bytes) })
	newest := slices.Concat(small, large)
	var body regression
	for range 2 {
		body = regressWithoutHiccups(samples, newest, max(0, slope))
		slope = body.products / max(1, body.bytesSquares)
	}
	residualVariance := max(0, body.secondsSquares-slope*body.products) / max(1, body.count-2)
	if slope > slopeSignificance*math.Sqrt(residualVariance/body.bytesSquares) {
		disk.SecondsPerByte = min(slope, body.meanSeconds/body.meanBytes)
	}
	return disk
}

// regressWithoutHiccups omits the samples that are outliers among reference, given slope.
func regressWithoutHiccups(samples, reference []sample, slope float64) (body regression) {
	times := sortValues(reference, func(s sample) float64 { return s.computePositioning(slope) })
	median := times[len(times)/2]
	limit := median + max(math.Abs(median), outlierSpreads*(median-times[len(times)/10]))
	for _, s := range samples {
		if s.computePositioning(1.5*slope) <= limit { // A hard disk's inner tracks are slower.
			body.addSample(s)
		}
	}
	return body
}

func sortValues(samples []sample, getValue func(sample) float64) []float64 {
	values := make([]float64, len(samples))
	for index, s := range samples {
		values[index] = getValue(s)
	}
	slices.Sort(values)
	return values
}

// regression accumulates means and sums of centered products (Welford's method).
type regression struct {
	count, meanBytes, meanSeconds          float64
	bytesSquares, secondsSquares, products float64
}

func (r *regression) addSample(s sample) {
	bytesDelta, secondsDelta := float64(s.bytes)-r.meanBytes, float64(s.seconds)-r.meanSeconds
	r.count++
	r.meanBytes += bytesDelta / r.count
	r.meanSeconds += secondsDelta / r.count
	weight := 1 - 1/r.count
	r.bytesSquares += weight * bytesDelta * bytesDelta
	r.secondsSquares += weight * secondsDelta * secondsDelta
	r.products += weight * bytesDelta * secondsDelta
}
