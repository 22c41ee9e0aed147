package scheduler

import "time"

const (
	// UrgentSlack is the longest time to its deadline for which a read is urgent: a start, a seek,
	// or the next segment of a player that is about to stall.
	UrgentSlack = 1500 * time.Millisecond

	minHedgeDelay     = 20 * time.Millisecond
	initialHedgeDelay = 100 * time.Millisecond
	// The budget is a share of the primary reads. It falls linearly from idleHedgeShare at
	// idleUtilization to busyHedgeShare at busyUtilization.
	idleHedgeShare, idleUtilization = 0.25, 0.5
	busyHedgeShare, busyUtilization = 0.04, 0.75
	maxHedgeTokens                  = 200
	// urgentHedgeTokens are reserved for urgent reads.
	urgentHedgeTokens = 150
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
	// urgentLatency is a low quantile: hedging truncates the upper ones, so a delay derived from
	// them would feed back into itself.
	urgentLatency, relaxedLatency quantile
}

// NewHedger returns a Hedger with a full budget.
func NewHedger() *Hedger {
	return &Hedger{
		tokens:         maxHedgeTokens,
		urgentLatency:  quantile{level: 0.25, seconds: initialHedgeDelay.Seconds() / 2},
		relaxedLatency: quantile{level: 0.95, seconds: initialHedgeDelay.Seconds()},
	}
}

// Demand describes one read to the Hedger.
type Demand struct {
	// Slack is the time from the start of the read to its deadline. It has no meaning unless
	// HasDeadline is set.
	Slack       time.Duration
	HasDeadline bool
}

// IsUrgent reports whether the deadline is within UrgentSlack.
func (d Demand) IsUrgent() bool { return d.HasDeadline && d.Slack <= UrgentSlack }

// RecordStart adds the selected primary reads to the budget and returns the delay before a hedge.
func (h *Hedger) RecordStart(demand Demand, selected []Candidate) time.Duration {
	var slowestService float64
	for index := range selected {
		slowestService = max(slowestService, selected[index].ServiceTime)
		h.utilization += (selected[index].Utilization - h.utilization) / 256
	}
	busyness := max(0, min(1, (h.utilization-idleUtilization)/(busyUtilization-idleUtilization)))
	share := idleHedgeShare + busyness*(busyHedgeShare-idleHedgeShare)
	h.tokens = min(maxHedgeTokens, h.tokens+share*float64(len(selected)))

	seconds := h.relaxedLatency.seconds
	if demand.IsUrgent() {
		seconds = 2 * h.urgentLatency.seconds
	}
	delay := time.Duration(max(seconds, 2*slowestService) * float64(time.Second))
	if demand.HasDeadline {
		delay = min(delay, max(demand.Slack, UrgentSlack)/4)
	}
	return max(delay, minHedgeDelay)
}

// RecordLatency notes the duration of a completed object read.
func (h *Hedger) RecordLatency(demand Demand, latency time.Duration) {
	if demand.IsUrgent() {
		h.urgentLatency.add(latency)
	} else {
		h.relaxedLatency.add(latency)
	}
}

// TakeBudget reports whether count hedges may be sent, and debits them if so. It grants all or
// none, because a read is as slow as the last fragment that it needs.
func (h *Hedger) TakeBudget(count int, urgent bool) bool {
	remaining := h.tokens - float64(count)
	if remaining < 0 || (!urgent && remaining < urgentHedgeTokens) {
		return false
	}
	h.tokens = remaining
	return true
}
