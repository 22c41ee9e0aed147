package diskqueue

import "time"

// journal/seek-order.md has the measurements behind these limits.
const (
	// An operation that is due within minSweepSlack is urgent.
	minSweepSlack = 2 * time.Second
	// A sweep includes the operations that are due within sweepHorizon after the earliest.
	sweepHorizon = 5 * time.Second
	// A sweep also includes the operations that have waited for agedWait, and only those once one
	// has waited for twice as long. Players abandon a request after 10 s, whatever their buffer.
	agedWait = 2500 * time.Millisecond
)

// selectInSeekOrder returns the next foreground operation of an ascending sweep (C-SCAN).
func (d *device) selectInSeekOrder(now time.Duration) *Operation {
	waiting := d.waiting[Foreground]
	earliest := waiting[0]
	slack := earliest.dueAt - now - minSweepSlack
	if slack < 0 {
		return d.selectUrgent(now)
	}
	// New operations join a sweep while it runs, so it takes up to twice the backlog.
	includesAll := slack > 2*d.estimateBacklog()
	var next, nextAged *Operation
	var longestWait time.Duration
	for _, operation := range waiting {
		wait := now - operation.submittedAt
		longestWait = max(longestWait, wait)
		if wait > agedWait {
			nextAged = d.selectNearer(nextAged, operation)
		}
		if wait > agedWait || includesAll || operation.dueAt <= earliest.dueAt+sweepHorizon {
			next = d.selectNearer(next, operation)
		}
	}
	if longestWait > 2*agedWait {
		return nextAged
	}
	return next
}

// selectUrgent returns the operation that is due first, unless so many are urgent that deadline order
// would miss deadlines too. It would then only lower the throughput, and prolong the overload.
func (d *device) selectUrgent(now time.Duration) (next *Operation) {
	waiting := d.waiting[Foreground]
	if d.estimateWork(Foreground, now+minSweepSlack)/time.Duration(d.channels) <= minSweepSlack/2 {
		return waiting[0]
	}
	waiting.visitUntil(0, waiting[0].dueAt+minSweepSlack, func(operation *Operation) { next = d.selectNearer(next, operation) })
	return next
}

// selectNearer returns the operation that the sweep reaches first, or the one that is due first at
// the same position. selected may be nil.
func (d *device) selectNearer(selected, candidate *Operation) *Operation {
	// The distances wrap around. The current position comes last, so one file cannot hold the sweep.
	if selected == nil || candidate.position-d.position-1 < selected.position-d.position-1 ||
		candidate.position == selected.position && candidate.dueAt < selected.dueAt {
		return candidate
	}
	return selected
}
