package model

import "math"

const (
	// The shift is extrapolated from the sample of rank shiftRank, or from maxShiftQuantile if that is
	// lower. The minimum would be more efficient, but a single outlier would determine it.
	shiftRank        = 10
	maxShiftQuantile = 0.02
	// hiccupThreshold is the log-likelihood ratio above which a model with hiccups is preferred.
	hiccupThreshold = 6
	// A sample counts as at most pauseSeconds or pauseMedians medians, whichever is longer, so that
	// an operation that spans a pause of the process does not determine the mean.
	pauseSeconds = 3
	pauseMedians = 30
)

// histogram counts samples in logarithmic bins.
type histogram struct {
	counts [binCount]uint16
	total  int
}

// findQuantileBins returns the bin of each of the increasing fractions.
func (h *histogram) findQuantileBins(fractions ...float64) []int {
	bins := make([]int, 0, len(fractions))
	for bin, count := 0, 0; bin < binCount && len(bins) < len(fractions); bin++ {
		count += int(h.counts[bin])
		for len(bins) < len(fractions) && float64(count) > fractions[len(bins)]*float64(h.total) {
			bins = append(bins, bin)
		}
	}
	return bins
}

// computeMean returns the mean of the samples below endBin, each limited to limit.
func (h *histogram) computeMean(endBin int, limit float64) float64 {
	var sum, count float64
	for bin, binSamples := range h.counts[:endBin] {
		if binSamples > 0 {
			sum += float64(binSamples) * min(getBinCenter(bin), limit)
			count += float64(binSamples)
		}
	}
	return sum / count
}

// fit returns a model with the mean of the samples, whatever their distribution.
func (h *histogram) fit() Service {
	if h.total == 0 {
		return Service{}
	}
	shiftQuantile := min(maxShiftQuantile, shiftRank/float64(h.total))
	bins := h.findQuantileBins(shiftQuantile, 0.5)
	low, median := getBinCenter(bins[0]), getBinCenter(bins[1])
	limit := max(pauseSeconds, pauseMedians*median)
	mean := h.computeMean(binCount, limit)
	// fitBody returns the shifted exponential with the given mean and the observed low quantile.
	fitBody := func(bodyMean float64) Service {
		expMean := min(max((bodyMean-low)/(1-shiftQuantile), bodyMean/1000), bodyMean)
		return Service{Shift: bodyMean - expMean, ExpMean: expMean}
	}
	service := fitBody(low + (median-low)/math.Ln2)
	for range 2 {
		hiccupBin, probability := h.findHiccups(service, bins[1])
		if probability == 0 {
			return fitBody(mean)
		}
		// The samples below hiccupBin are a truncated exponential; restore the truncated part.
		truncatedMean := h.computeMean(hiccupBin, limit)
		width := getBinCenter(hiccupBin) - service.Shift
		for range 4 {
			service = fitBody(truncatedMean + width/math.Expm1(width/service.ExpMean))
		}
		excess := mean - service.Mean()
		if excess <= 0 {
			return fitBody(mean)
		}
		service.HiccupProbability, service.Hiccup = probability, excess/probability
	}
	return service
}

// findHiccups returns the maximum-likelihood first bin and probability of hiccups on top of the
// shift and exponential part of body. The probability is 0 if those explain the samples.
func (h *histogram) findHiccups(body Service, medianBin int) (firstHiccupBin int, probability float64) {
	total, above, bestRatio := float64(h.total), 0.0, float64(hiccupThreshold)
	for bin := binCount - 1; bin > medianBin; bin-- {
		if h.counts[bin] == 0 {
			continue
		}
		above += float64(h.counts[bin])
		length := (getBinCenter(bin) - body.Shift) / body.ExpMean
		if length < 2 {
			break
		}
		survival := math.Exp(-length)
		q := (above/total - survival) / (1 - survival)
		if q <= 0 {
			continue
		}
		// Hiccups multiply the density by 1-q below the bin and by (above/total)/survival from it.
		ratio := above*(math.Log(above/total)+length) + (total-above)*math.Log1p(-q)
		if ratio > bestRatio {
			firstHiccupBin, probability, bestRatio = bin, q, ratio
		}
	}
	return firstHiccupBin, probability
}
