package planner

import (
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/model"
)

const (
	// maxViewerPause is the time for which a paused viewer keeps its capacity.
	maxViewerPause = 5 * time.Minute
	// resumeDelay is the time until a viewer who has resumed is part of the playing traffic again.
	resumeDelay = 40 * time.Second
	// departureLag exceeds the time from a viewer's last request to the report of its departure.
	departureLag = 20 * time.Second
	// Departures are a burst above burstFactor times the usual rate, which is at least minDepartureRate for each stream.
	burstFactor, minDepartureRate = 2, 1.0 / 300
	// The usual rate says nothing about the early exits of a new audience, so it is at least newDepartureRate for each of its streams.
	newDepartureRate             = 1.0 / 75
	departureTimeConstantSeconds = 60
	// duplicateTimeConstantSeconds is that with which duplicates are taken to end like other streams.
	duplicateTimeConstantSeconds = 600
)

// pausedViewers estimates the viewers who will resume. A pause and most exits are both silence. At the usual
// rate of departures, as many viewers resume as pause, so the load includes them. All of a burst count as paused.
type pausedViewers struct {
	// recentRate and usualRate are moving averages of the departures per second that may be pauses.
	recentRate, usualRate float64
	departures            departures
	gradual               gradualPauses
	// usualCount is that of the active streams.
	usualCount float64
	// duplicateCount is that of the streams that have appeared without a start or a pause. While a gateway is slow
	// or cut off, others serve its streams too, and a CDN that has lost its cache sends the streams that it had served.
	// The end of that is no pause.
	duplicateCount float64
	// expiredCount is that of the viewers who have paused for over maxViewerPause, and may still resume.
	expiredCount  float64
	activeSeconds float64 // the time for which there have been streams, including those that a CDN serves
	isInBurst     bool
	// paused and resumed are ordered by expiresAt.
	paused, resumed []viewerGroup
	// playing has the audience of each step, for departureLag. viewerLoad is that of its first entry before the last burst.
	playing    []viewerGroup
	viewerLoad float64
}

type viewerGroup struct {
	count, viewerLoad float64
	expiresAt         time.Time
}

// update takes the latest report of each gateway, and those that are new. viewerLoad is the load of the mean viewer.
func (v *pausedViewers) update(latest []receivedReport, received []model.Demand, now time.Time, elapsed, viewerLoad float64) {
	var rate, settledRate, settledCount, activeCount, uncachedRate, uncachedCount float64
	for i := range latest {
		activeCount += float64(latest[i].Streams.Active)
		settledCount += float64(latest[i].Streams.SettledActive)
		uncachedCount += latest[i].Streams.UncachedActive
	}
	for i := range received {
		// The viewers of a gateway that was silent have gone to others.
		if received[i].Interval <= reportTimeout {
			rate += float64(received[i].Streams.NetDepartures-received[i].Streams.Exits) / elapsed
			settledRate += float64(received[i].Streams.SettledDepartures) / elapsed
			uncachedRate += received[i].Streams.UncachedDepartures / elapsed
		}
	}
	if activeCount > 0 || slices.ContainsFunc(latest, func(report receivedReport) bool { return len(report.Videos) > 0 }) {
		v.activeSeconds += elapsed
	}
	// Silent viewers have left the traffic by the time of their departures, and their windows later than their
	// requests. The present viewerLoad may therefore be 0, or that of the whole audience.
	if activeCount > 0 {
		v.playing = append(v.playing, viewerGroup{activeCount, viewerLoad, now.Add(departureLag)})
	}
	if len(v.playing) > 0 && !v.isInBurst {
		v.viewerLoad = v.playing[0].viewerLoad
	}
	v.recentRate += computeGain(elapsed, rateTimeConstantSeconds) * (rate - v.recentRate)
	expectedRate := max(0, v.usualRate) / max(v.usualCount, 1) * activeCount
	newCount := activeCount - max(v.usualCount, settledCount)
	baseRate := max(expectedRate, minDepartureRate*activeCount, newDepartureRate*newCount)
	// The average of Poisson events at the rate r has the variance r / (2 * time constant). Add four deviations.
	burstRate := burstFactor*baseRate + 4*math.Sqrt((baseRate+0.1)/(2*rateTimeConstantSeconds))
	wasInBurst := v.isInBurst
	if v.isInBurst = v.recentRate > burstRate; v.isInBurst {
		count := (v.recentRate - expectedRate) * elapsed
		if !wasInBurst {
			count += (burstRate - expectedRate) * rateTimeConstantSeconds // These have raised the average to burstRate.
		}
		v.pauseViewers(count, now)
	} else if v.recentRate < 0 {
		// Streams that a new planner finds, or that replace those of a lost gateway, are no duplicates.
		count := v.resumeViewers((expectedRate-v.recentRate)*elapsed, now)
		lateCount := min(count, v.expiredCount)
		count, v.expiredCount = count-lateCount, v.expiredCount-lateCount
		if v.activeSeconds > 2*departureTimeConstantSeconds && activeCount > v.usualCount {
			v.duplicateCount += count
		}
	}
	if !v.isInBurst {
		v.pauseViewers(v.gradual.update(min(rate, settledRate, burstRate), settledRate, settledCount, elapsed), now)
	}
	v.duplicateCount -= computeGain(elapsed, duplicateTimeConstantSeconds) * v.duplicateCount
	v.expiredCount -= computeGain(elapsed, duplicateTimeConstantSeconds) * v.expiredCount
	gain := computeGain(elapsed, departureTimeConstantSeconds)
	v.usualRate += gain * (min(max(rate, -burstRate), burstRate) - v.usualRate)
	v.departures.update(uncachedRate, uncachedCount, burstRate, elapsed)
	v.usualCount += gain * (activeCount - v.usualCount)
	hasExpired := func(group viewerGroup) bool { return now.After(group.expiresAt) }
	v.playing = slices.DeleteFunc(v.playing, hasExpired)
	for _, group := range v.paused {
		if hasExpired(group) {
			v.expiredCount += group.count
		}
	}
	v.paused, v.resumed = slices.DeleteFunc(v.paused, hasExpired), slices.DeleteFunc(v.resumed, hasExpired)
}

// pauseViewers reserves capacity for the part of count that are no duplicates.
func (v *pausedViewers) pauseViewers(count float64, now time.Time) {
	endedCount := min(max(count, 0), v.duplicateCount)
	if v.duplicateCount -= endedCount; count > endedCount {
		v.paused = append(v.paused, viewerGroup{count - endedCount, v.viewerLoad, now.Add(maxViewerPause)})
	}
}

// resumeViewers returns the part of count that had not paused.
func (v *pausedViewers) resumeViewers(count float64, now time.Time) float64 {
	for count > 0 && len(v.paused) > 0 {
		moved := min(count, v.paused[0].count)
		v.resumed = append(v.resumed, viewerGroup{moved, v.paused[0].viewerLoad, now.Add(resumeDelay)})
		count -= moved
		if v.paused[0].count -= moved; v.paused[0].count == 0 {
			v.paused = v.paused[1:]
		}
	}
	return count
}

func (v *pausedViewers) sumLoad() (load float64) {
	for _, group := range slices.Concat(v.paused, v.resumed) {
		load += group.count * group.viewerLoad
	}
	return load
}
