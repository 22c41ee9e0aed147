package planner

import "github.com/sovira/vodstore/internal/model"

// journal/replica-build-rate.md has the reasons for these values.
const (
	// A cluster is overloaded while it refuses over minRefusedShare of the offered load.
	minRefusedShare = 0.1
	// Up to maxLentShare of the admission limit goes to the replicas that pay back within paybackFactor times the overload's age.
	maxLentShare, paybackFactor = 0.5, 3
	// Lending begins after minOverloadSeconds.
	minOverloadSeconds = 30
	// It pauses after as long as the overload had lasted, within these bounds, until the cluster is full again.
	minLeaseSeconds, maxLeaseSeconds                        = 300, 2 * 3600
	lendingTimeConstantSeconds, turnoverTimeConstantSeconds = 10, 120
)

// lending takes disk time from new starts during a lasting overload, so that read replicas are built which admit more viewers.
// An overload is expected to go on for a multiple of its age. A replica that takes longer to pay back waits for idle disks.
// The copies get no priority: they use the time that admission leaves idle, and admitted viewers can take it back.
type lending struct {
	// offeredLoad and refusedLoad are moving averages.
	offeredLoad, refusedLoad float64
	// meanLoad and endedLoad, which ends in each second, are slower ones. Their ratio is the length of a viewing.
	meanLoad, endedLoad, previousLoad float64
	// overloadSeconds grows during an overload, and falls by the unused fraction of the capacity otherwise.
	overloadSeconds float64
	// leaseSeconds remain until the overload must show itself without lending. Lending causes refusals, and those cause retries.
	leaseSeconds float64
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

func (l *lending) addLoads(presentLoad, offeredLoad, admittedLoad, elapsed float64) {
	gain, slowGain := computeGain(elapsed, lendingTimeConstantSeconds), computeGain(elapsed, turnoverTimeConstantSeconds)
	l.offeredLoad += gain * (offeredLoad - l.offeredLoad)
	l.refusedLoad += gain * (offeredLoad - admittedLoad - l.refusedLoad)
	l.meanLoad += slowGain * (presentLoad - l.meanLoad)
	l.endedLoad += slowGain * (admittedLoad - (presentLoad-l.previousLoad)/elapsed - l.endedLoad)
	l.previousLoad = presentLoad
}

// lendHeadroom advances by elapsed seconds, and returns the part of headroom that remains for starts.
func (l *lending) lendHeadroom(headroom, presentLoad, offeredLoad, usefulFraction, elapsed float64) float64 {
	limit := presentLoad + headroom
	remaining := max(0, headroom-l.share*limit)
	l.addLoads(presentLoad, offeredLoad, min(offeredLoad, remaining/model.PlanSeconds), elapsed)
	l.leaseSeconds -= elapsed
	if l.refusedLoad <= minRefusedShare*l.offeredLoad {
		l.overloadSeconds = max(0, l.overloadSeconds-elapsed*headroom/limit)
	} else if l.overloadSeconds += elapsed; headroom < model.PlanSeconds*offeredLoad {
		l.leaseSeconds = min(max(l.overloadSeconds, minLeaseSeconds), maxLeaseSeconds)
	}
	var target float64
	if l.getPaybackSeconds() > 0 {
		// At most the excess is lent, so lending ends as the capacity reaches the demand.
		demand := l.offeredLoad * l.meanLoad / max(l.endedLoad, 1e-9)
		target = max(0, min(usefulFraction*maxLentShare, demand/limit-1))
	}
	l.share += computeGain(elapsed, lendingTimeConstantSeconds) * (target - l.share)
	return remaining
}
