package planner

import "math"

// departures measures how fast viewers leave before their videos' ends. Each counts as far as disks serve it,
// because the exits from a cached video free no disk time.
type departures struct {
	// These are moving averages of the departures per second. The last two ignore periods in which streams appear
	// without a start, as when they change their gateways.
	recentRate, shortTermRate, usualRate float64
	activeCount, usualCount              float64
	age                                  float64 // in seconds, for the averages' start-up correction
}

// update takes the departures per second of activeCount streams. Those beyond burstRate and the usual rate are a burst.
func (d *departures) update(rate, activeCount, burstRate, elapsed float64) {
	d.age += elapsed
	d.recentRate += computeGain(elapsed, rateTimeConstantSeconds) * (rate - d.recentRate)
	maxRate := max(burstRate, burstFactor*d.usualRate)
	boundedRate, gain := min(max(d.recentRate, 0), maxRate), computeGain(elapsed, departureTimeConstantSeconds)
	d.shortTermRate += computeGain(elapsed, departureLag.Seconds()) * (boundedRate - d.shortTermRate)
	d.usualRate += gain * (boundedRate - d.usualRate)
	d.activeCount, d.usualCount = activeCount, d.usualCount+gain*(activeCount-d.usualCount)
	if d.recentRate > maxRate {
		d.shortTermRate = 0 // An audience that leaves at once says nothing about the next.
	}
}

// getUsualRate returns the usual departures per second, for each active stream.
func (d *departures) getUsualRate() float64 { return d.usualRate / max(d.usualCount, 1) }

// getContinuingRate is a lower bound on getUsualRate: that of the last seconds if it is lower, minus one deviation.
func (d *departures) getContinuingRate() float64 {
	age := max(d.age, departureLag.Seconds())
	usualWeight := computeGain(age, departureTimeConstantSeconds)
	rate := min(d.usualRate/usualWeight, d.shortTermRate/computeGain(age, departureLag.Seconds()))
	rate -= math.Sqrt(rate / (2 * departureLag.Seconds()))
	return max(0, rate) / max(d.usualCount/usualWeight, d.activeCount, 1)
}
