package selection

import (
	"slices"
	"time"
)

const (
	// UrgentSlack is the longest time to its deadline for which a read is urgent: a start, a seek,
	// or the next segment of a player that is about to stall.
	UrgentSlack = 1500 * time.Millisecond

	// lowBufferSlack covers the second segment of a start.
	lowBufferSlack = 6 * time.Second

	minHedgeDelay     = 20 * time.Millisecond
	initialHedgeDelay = 100 * time.Millisecond
	// The budget is a share of the primary reads. It falls linearly from idleHedgeShare at
	// idleUtilization to busyHedgeShare at busyUtilization.
	idleHedgeShare, idleUtilization = 0.15, 0.5
	busyHedgeShare, busyUtilization = 0.035, 0.7
	// A hedge of one block takes about a third of a window's disk time.
	windowHedgeShare = 0.12
	// Up to earlyHedgeUtilization, even a viewer with a full buffer is hedged early.
	earlyHedgeUtilization = 0.2
	maxHedgeTokens        = 200
)

// quantile follows one quantile of a stream of latencies by stochastic approximation.
type quantile struct {
	level, seconds float64
}

func (q *quantile) add(latency time.Duration) {
	const step = 0.1
	if latency.Seconds() > q.seconds {
		q.seconds *= 1 + step*q.level
	} else {
		q.seconds = max(q.seconds*(1-step*(1-q.level)), minHedgeDelay.Seconds()/4)
	}
}

// Hedger decides when a slow read requests additional fragments, and limits how many it may.
// It is not safe for concurrent use.
type Hedger struct {
	tokens      float64
	utilization float64
	// Quantiles of the latency of urgent and other reads. Short delays derive from the lower
	// quartile, which hiccups and hedges hardly change.
	urgentQuartile, relaxedQuartile, relaxedTail quantile
}

// NewHedger returns a Hedger with a full budget.
func NewHedger() *Hedger {
	return &Hedger{
		tokens:          maxHedgeTokens,
		urgentQuartile:  quantile{level: 0.25, seconds: initialHedgeDelay.Seconds() / 2},
		relaxedQuartile: quantile{level: 0.25, seconds: initialHedgeDelay.Seconds() / 2},
		relaxedTail:     quantile{level: 0.98, seconds: initialHedgeDelay.Seconds()},
	}
}

// ReadPriority describes one read to the Hedger.
type ReadPriority struct {
	// Slack is the time from the start of the read to its deadline. It has no meaning unless
	// HasDeadline is set.
	Slack        time.Duration
	HasDeadline  bool
	IsBackground bool
}

// IsUrgent reports whether the deadline is within UrgentSlack.
func (p ReadPriority) IsUrgent() bool { return p.HasDeadline && p.Slack <= UrgentSlack }

// GainsFromHedges reports whether hedges to selected can shorten a read that began with this priority.
// In an overload they would only lengthen the queues that made it late.
func (p ReadPriority) GainsFromHedges(selected []Candidate) bool {
	return p.IsUrgent() || slices.ContainsFunc(selected, func(candidate Candidate) bool { return candidate.Backlog < seekOrderDelay.Seconds() })
}

// Advance returns the priority of a read that has been running for elapsed.
func (p ReadPriority) Advance(elapsed time.Duration) ReadPriority {
	p.Slack -= elapsed
	return p
}

// RecordStart adds the selected primary reads to the budget. It returns the number of hedges to
// request along with them, and the delay before a further hedge.
//
// An urgent read of disks that are not idle hedges at once: by the time a hiccup is evident, a
// hedge would need a second service time, and could meet a hiccup itself.
func (h *Hedger) RecordStart(priority ReadPriority, selected []Candidate) (immediateCount int, delay time.Duration) {
	var slowestService, longestBacklog float64
	for index := range selected {
		slowestService = max(slowestService, selected[index].ServiceTime)
		longestBacklog = max(longestBacklog, selected[index].Backlog)
		h.utilization += (selected[index].Utilization - h.utilization) / 256
	}
	loadFactor := computeLoadFactor(h.utilization, idleUtilization, busyUtilization)
	share := idleHedgeShare + loadFactor*(busyHedgeShare-idleHedgeShare)
	h.tokens = min(maxHedgeTokens, h.tokens+share*float64(len(selected)))

	seconds, isDiskBound := max(h.relaxedTail.seconds, 2*slowestService), slowestService > idleLatency
	switch {
	case priority.IsUrgent():
		seconds = max(1.5*h.urgentQuartile.seconds, slowestService)
		if isDiskBound {
			immediateCount = max(len(selected)/2, 2)
		}
	case isDiskBound:
		// Spare capacity shortens other reads too. Their hedges cause hiccups that starts then meet,
		// so for a viewer with a buffer this ends at a lower load.
		if !priority.HasDeadline || priority.Slack > lowBufferSlack {
			loadFactor = computeLoadFactor(h.utilization, earlyHedgeUtilization, 2*earlyHedgeUtilization)
		}
		early := min(seconds, max(2*h.relaxedQuartile.seconds, 3*slowestService))
		// A wait that the selection foresaw is no reason to hedge.
		seconds = max(early+loadFactor*(seconds-early), longestBacklog+2*slowestService)
	}
	delay = time.Duration(seconds * float64(time.Second))
	if priority.HasDeadline {
		delay = min(delay, max(priority.Slack, UrgentSlack)/4)
	}
	return immediateCount, max(delay, minHedgeDelay)
}

// RecordWindowStart is RecordStart for a read that uses windows and starts operationCount disk operations.
func (h *Hedger) RecordWindowStart(operationCount int) {
	h.tokens = min(maxHedgeTokens, h.tokens+windowHedgeShare*float64(operationCount))
}

// computeLoadFactor is 0 up to the utilization low, and rises to 1 at high.
func computeLoadFactor(utilization, low, high float64) float64 {
	return max(0, min(1, (utilization-low)/(high-low)))
}

// RecordLatency notes the duration of a completed object read.
func (h *Hedger) RecordLatency(priority ReadPriority, latency time.Duration) {
	if priority.IsUrgent() {
		h.urgentQuartile.add(latency)
	} else {
		h.relaxedQuartile.add(latency)
		h.relaxedTail.add(latency)
	}
}

// HedgeKind is the reason for a hedge. Its value is the part of the budget that such a hedge must
// leave to more valuable ones.
type HedgeKind int

// The kinds of hedges, from the most to the least valuable.
const (
	LateUrgentHedge  HedgeKind = 0
	ImmediateHedge   HedgeKind = maxHedgeTokens / 4
	LateRelaxedHedge HedgeKind = maxHedgeTokens * 3 / 4
)

// PlanLateHedge returns the kind and the number of hedges for a late read that lacks missingCount
// fragments.
func PlanLateHedge(priority ReadPriority, missingCount int) (HedgeKind, int) {
	if priority.IsUrgent() {
		return LateUrgentHedge, missingCount + 1
	}
	return LateRelaxedHedge, missingCount
}

// GetNextHedgeDelay returns the time from one late hedge to the next. It doubles the read's age,
// but ends when the read becomes urgent, and is short from then on.
func GetNextHedgeDelay(priority ReadPriority, elapsed time.Duration) time.Duration {
	if !priority.HasDeadline {
		return elapsed
	}
	return min(elapsed, max(priority.Slack-UrgentSlack, UrgentSlack/4))
}

// TakeBudget reports whether count hedges may be sent, and debits them if so. It grants all or
// none, because a read is as slow as the last fragment that it needs.
func (h *Hedger) TakeBudget(kind HedgeKind, count int) bool {
	if h.tokens-float64(count) < float64(kind) {
		return false
	}
	h.tokens -= float64(count)
	return true
}
