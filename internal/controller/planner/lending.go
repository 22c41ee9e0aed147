package planner

import (
	"math"

	"github.com/sovira/vodstore/internal/model"
)

// journal/replica-build-rate.md has the reasons for these values.
const (
	// A cluster is overloaded while it refuses over minRefusedShare of the starts.
	minRefusedShare = 0.1
	// Up to maxLentShare of the admission limit goes to the replicas that pay back within paybackFactor times the overload's age.
	maxLentShare, paybackFactor = 0.5, 3
	// Until the load has fallen that far, which takes an hour with films, starts replace minReplacedShare of the departures.
	minReplacedShare = 0.33
	// The viewers that a new planner finds in its first discoverySeconds have not just started.
	discoverySeconds = 10
	// Lending begins after minOverloadSeconds.
	minOverloadSeconds = 30
	// It pauses once the attempts are noiseDeviations standard deviations below subsidedShare of their peak.
	subsidedShare, noiseDeviations = 0.7, 4
	// It also pauses after as long as the overload had lasted, or maxLeaseSeconds, until the cluster is full again.
	maxLeaseSeconds                                         = 2 * 3600
	lendingTimeConstantSeconds, turnoverTimeConstantSeconds = 10, 120
)

// lending takes disk time from new starts during a lasting overload, so that read replicas are built which admit more viewers.
// An overload is expected to go on for a multiple of its age. A replica that takes longer to pay back waits for idle disks.
// The copies get no priority: they use the time that admission leaves idle, and admitted viewers can take it back.
type lending struct {
	// These are moving averages of the attempted starts per second, and of those that exceed the headroom.
	// They count viewers, because the unit of a load changes with the disks' operations.
	attemptRate, refusalRate float64
	// These are slower ones of the viewers and their departures per second. Their ratio is the length of a viewing.
	meanViewerCount, departureRate float64
	previousViewerCount            float64
	age                            float64 // in seconds
	// overloadSeconds grows during an overload, and falls by the unused fraction of the capacity otherwise.
	overloadSeconds float64
	// leaseSeconds remain until the overload must show itself without lending. Lending causes refusals, and those cause retries.
	leaseSeconds float64
	// peakAttemptRate is that of the present lease. holdSeconds remain until the next may begin.
	peakAttemptRate, holdSeconds float64
	// share is the fraction of the admission limit that is lent.
	share float64
}

// getPaybackSeconds returns the time in which a replica must save its cost to justify refusals.
func (l *lending) getPaybackSeconds() float64 {
	if l.overloadSeconds < minOverloadSeconds || l.leaseSeconds <= 0 {
		return 0
	}
	return paybackFactor * l.overloadSeconds
}

func (l *lending) addSample(present *totals, refusedShare, elapsed float64) {
	gain, slowGain := computeGain(elapsed, lendingTimeConstantSeconds), computeGain(elapsed, turnoverTimeConstantSeconds)
	l.attemptRate += gain * (present.attemptRate - l.attemptRate)
	l.refusalRate += gain * (refusedShare*present.attemptRate - l.refusalRate)
	if l.age += elapsed; l.age > discoverySeconds {
		l.meanViewerCount += slowGain * (present.viewerCount - l.meanViewerCount)
		l.departureRate += slowGain * (present.startRate - (present.viewerCount-l.previousViewerCount)/elapsed - l.departureRate)
	}
	l.previousViewerCount = present.viewerCount
}

// advanceLease ends the lease when the demand falls. What remains may be only the retries that lending causes.
func (l *lending) advanceLease(elapsed float64) {
	l.leaseSeconds, l.holdSeconds = l.leaseSeconds-elapsed, l.holdSeconds-elapsed
	noise := noiseDeviations * math.Sqrt(l.peakAttemptRate/(2*lendingTimeConstantSeconds))
	if l.leaseSeconds <= 0 {
		l.peakAttemptRate = l.attemptRate
	} else if l.attemptRate < subsidedShare*l.peakAttemptRate-noise {
		l.leaseSeconds, l.holdSeconds = 0, minOverloadSeconds
	} else {
		l.peakAttemptRate = max(l.peakAttemptRate, l.attemptRate)
	}
}

// lendHeadroom advances by elapsed seconds, and returns the part of headroom that remains for starts.
func (l *lending) lendHeadroom(headroom float64, present *totals, usefulFraction, elapsed float64) float64 {
	limit, neededHeadroom := max(present.presentLoad+headroom, 1e-9), max(model.PlanSeconds*present.offeredLoad, 1e-9)
	departureShare := max(0, l.departureRate) / max(l.meanViewerCount, 1e-9)
	replacedLoad := minReplacedShare * neededHeadroom * departureShare * present.viewerCount / max(l.attemptRate, 1e-9)
	remaining := max(headroom-l.share*limit, min(headroom, replacedLoad))
	l.addSample(present, max(0, 1-remaining/neededHeadroom), elapsed)
	l.advanceLease(elapsed)
	if l.refusalRate <= minRefusedShare*l.attemptRate {
		l.overloadSeconds = max(0, l.overloadSeconds-elapsed*headroom/limit)
	} else if l.overloadSeconds += elapsed; headroom < neededHeadroom && l.holdSeconds <= 0 {
		l.leaseSeconds = min(l.overloadSeconds, maxLeaseSeconds)
	}
	var target float64
	if l.getPaybackSeconds() > 0 && departureShare > 0 {
		// At most the excess is lent, so lending ends as the capacity reaches the demand.
		demandedLoad := l.attemptRate / departureShare * present.presentLoad / max(present.viewerCount, 1)
		target = max(0, min(usefulFraction*maxLentShare, demandedLoad/limit-1))
	}
	l.share += computeGain(elapsed, lendingTimeConstantSeconds) * (target - l.share)
	return remaining
}
