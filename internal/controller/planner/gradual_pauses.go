package planner

import "math"

const (
	// Departures are unusual above gradualFactor times the baseline plus toleratedRate for each stream. The admission
	// reserve covers the return of those at toleratedRate (journal/outage-admission.md).
	gradualFactor, toleratedRate = 1.25, 1.0 / 1000
	// Pauses are detected once the unusual departures are detectionShare of the streams.
	detectionShare              = 0.03
	baselineTimeConstantSeconds = 180
	// minBaselineSeconds of the present audience must have been observed.
	minBaselineSeconds = 45
	// unobservedFactor adds the viewers who pause before their streams have settled, or near their videos' ends.
	unobservedFactor = 1.3
)

// gradualPauses detects a rise of the departures that is too slow for a burst, with a cumulative sum (CUSUM).
// A lasting rise becomes the baseline, which ends the detection.
type gradualPauses struct {
	// These are moving sums, whose ratio is the baseline.
	departureCount, streamSeconds float64
	// unusualCount is the cumulative sum. onsetRate is the baseline when it was last 0.
	unusualCount, onsetRate float64
	// surplusCount is that of the departures above onsetRate which update has not returned yet.
	surplusCount float64
}

// update returns how many more viewers count as paused. grossRate is the departures per second of activeCount settled
// streams, and rate the part of it that may be lasting pauses. A net rate would lower the baseline whenever streams appear.
func (g *gradualPauses) update(rate, grossRate, activeCount, elapsed float64) (pausedCount float64) {
	baseline := g.departureCount / max(g.streamSeconds, 1)
	threshold := detectionShare*activeCount + 2*math.Sqrt(baseline*activeCount*minBaselineSeconds+4)
	g.unusualCount = min(g.unusualCount+(rate-(gradualFactor*baseline+toleratedRate)*activeCount)*elapsed, threshold)
	g.surplusCount += (rate - g.onsetRate*activeCount) * elapsed
	if g.unusualCount <= 0 || g.streamSeconds < minBaselineSeconds*activeCount {
		g.unusualCount, g.onsetRate, g.surplusCount = 0, baseline, 0
	} else if g.unusualCount == threshold {
		pausedCount, g.surplusCount = unobservedFactor*g.surplusCount, 0
	}
	decay := math.Exp(-elapsed / baselineTimeConstantSeconds)
	g.departureCount, g.streamSeconds = decay*g.departureCount+grossRate*elapsed, decay*g.streamSeconds+activeCount*elapsed
	return pausedCount
}
