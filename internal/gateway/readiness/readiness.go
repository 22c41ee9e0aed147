// Package readiness takes a gateway out of its load balancer while other gateways serve better (journal/readiness.md).
//
// A gateway leaves only in favour of a ready one that lacks its fault and has no other, so a fault that all
// share removes none. The exceptions can neither compare nor serve: a gateway that reaches nothing at all, and a
// starved one until it has completed a comparison.
package readiness

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	// A probe pings as many storage nodes as a video has, and needs as many answers as a read.
	probedNodeCount = video.TotalFragments
	// probeInterval follows a probe. With maxOwnDelay, which includes the wait for a processor, it finds a fault within a second.
	probeInterval = 400 * time.Millisecond
	// The interval is slept in steps, whose delays add up. One timer could stay in phase with the throttling of a process.
	stepsPerProbe = 8
	// The gap between the two delays keeps gateways of about equal speed from displacing each other.
	maxOwnDelay, maxPeerDelay = 300 * time.Millisecond, 100 * time.Millisecond
	// The ages differ by more than the polls' interval, so no gateway looks better for noticing an outage later.
	maxOwnPollAge, maxPeerPollAge = 2500 * time.Millisecond, 1400 * time.Millisecond
	// comparisonInterval separates the comparisons of a ready gateway whose condition is unchanged.
	comparisonInterval = 1500 * time.Millisecond
	// minFaultDuration ignores a single pause. A fault ends after recoveryDuration without a failed probe.
	minFaultDuration, recoveryDuration = time.Second, 2 * time.Second
)

// Fault is why a gateway is unready, or empty.
type Fault string

// The faults.
const (
	FaultStorage    Fault = "storage"     // It is slow, or reaches too few storage nodes.
	FaultMetadata   Fault = "metadata"    // It reaches no majority of a shard.
	FaultIsolated   Fault = "isolated"    // It reaches neither a storage node nor another gateway.
	FaultSpool      Fault = "spool"       // The disk of its spool directory hangs.
	FaultSigningKey Fault = "signing_key" // It can verify no token.
	FaultCPU        Fault = "cpu"         // It is starved of CPU time.
)

// Config holds the dependencies of a Monitor.
type Config struct {
	Name      string // of this gateway
	ListNodes func() []cluster.Node
	// PingStorage calls a storage node on the connection of reads.
	PingStorage func(context.Context, video.NodeID) error
	// HasMetadata reports whether every shard has answered a poll, which is sent each second, within maxAge.
	HasMetadata func(maxAge time.Duration) bool
	// IsSpoolHung reports whether the operations of --spool-dir block.
	IsSpoolHung func() bool
	// LacksSigningKey reports whether the signing-keys file has no valid key.
	LacksSigningKey func() bool
	// ProbePeer calls Monitor.ServeProbe of another gateway.
	ProbePeer func(ctx context.Context, address string, request *ProbeRequest) (*Condition, error)
	// IsHostReachable reports whether the kernel at address accepts or refuses a connection, as it does for a paused or dead process.
	IsHostReachable func(ctx context.Context, address string) bool
	// GetCPUTime returns what this process has used.
	GetCPUTime func() time.Duration
	// OnChange is called with each new result.
	OnChange func(Fault)
}

// ProbeRequest names the storage nodes that the caller has probed, so that a dead node counts for both.
type ProbeRequest struct {
	NodeIDs   []video.NodeID
	IsStarved bool
}

// Condition is the result of one probe.
type Condition struct{ IsReady, HasStorage, HasMetadata, IsSpoolHung, LacksSigningKey bool }

// isBetterThan is a strict partial order, so the best gateway has no better one.
func (c Condition) isBetterThan(other Condition) bool {
	hasOwnFault := !c.HasStorage && other.HasStorage || !c.HasMetadata && other.HasMetadata || c.IsSpoolHung && !other.IsSpoolHung || c.LacksSigningKey && !other.LacksSigningKey
	other.IsReady = true
	return c.IsReady && !hasOwnFault && c != other
}

// Monitor is safe for concurrent use.
type Monitor struct {
	Config
	isReady     atomic.Bool
	lateAt      atomic.Pointer[time.Time] // when a probe was last overdue by maxPeerDelay
	isStarved   atomic.Bool
	progress    atomic.Pointer[progress]          // nil unless monitorWakeups runs
	sleptAt     atomic.Pointer[time.Time]         // when the present sleep of monitorWakeups began
	extendSleep func(time.Duration) time.Duration // nil except in tests

	mutex                      sync.Mutex // guards the following fields, and orders the calls of OnChange
	probedFault, reportedFault Fault
	hasNoBetterPeers           bool
}

// ServeProbe answers another gateway that has a fault.
func (m *Monitor) ServeProbe(ctx context.Context, request *ProbeRequest) (*Condition, error) {
	maxDelay, isLate := maxPeerDelay, func() bool { return m.isWakeupOverdue(maxPeerDelay) || m.isLate() }
	if request.IsStarved {
		maxDelay, isLate = maxDelayForStarved, func() bool { return m.isWakeupOverdue(maxWakeupDelay) || m.isLastWakeupLate() }
	}
	hasStorage := m.pingNodes(ctx, request.NodeIDs[:min(len(request.NodeIDs), probedNodeCount)], time.Now().Add(maxDelay))
	return &Condition{IsReady: m.isReady.Load(), HasStorage: hasStorage && !isLate(), HasMetadata: m.HasMetadata(maxPeerPollAge), IsSpoolHung: m.IsSpoolHung(), LacksSigningKey: m.LacksSigningKey()}, nil
}

// Run begins when the gateway is ready, and lasts until ctx ends. A gateway without a fault calls no other.
func (m *Monitor) Run(ctx context.Context) {
	m.isReady.Store(true)
	defer m.isReady.Store(false)
	var state faultState
	go m.monitorWakeups(ctx)
	for stepCount, dueAt := 0, time.Now().Add(probeInterval); ; {
		select {
		case <-ctx.Done():
			return
		case state.verdict = <-state.comparison:
			// The next probe confirms a fault, unless this process is so slow that it would come late.
			if state.comparison, state.hasVerdict = nil, true; state.verdict == "" || m.isLate() {
				state.applyVerdict()
			}
		case <-m.after(probeInterval / stepsPerProbe):
			stepCount++
			delay := time.Since(dueAt) + probeInterval*time.Duration(stepsPerProbe-stepCount)/stepsPerProbe
			if delay > maxPeerDelay {
				m.lateAt.Store(new(time.Now()))
			}
			if stepCount == stepsPerProbe || delay > maxOwnDelay {
				m.runProbe(ctx, &state, time.Now().Add(-delay))
				stepCount, dueAt = 0, time.Now().Add(probeInterval)
			}
		}
		m.publishResult(ctx, func() { m.probedFault, m.hasNoBetterPeers = state.fault, state.hasVerdict && state.verdict == "" })
	}
}

// publishResult calls update under the mutex, and then OnChange if the result has changed. A starved process
// does not wait for its first comparison, which takes as long as a request.
func (m *Monitor) publishResult(ctx context.Context, update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
	fault := m.probedFault
	if m.isStarved.Load() && !m.hasNoBetterPeers {
		fault = FaultCPU
	}
	if fault != m.reportedFault && ctx.Err() == nil {
		m.reportedFault = fault
		m.isReady.Store(fault == "")
		m.OnChange(fault)
	}
}

func (m *Monitor) after(delay time.Duration) <-chan time.Time {
	if m.extendSleep != nil {
		delay = m.extendSleep(delay)
	}
	return time.After(delay)
}

// isLate reports whether this process has recently waited for a processor.
func (m *Monitor) isLate() bool {
	lateAt := m.lateAt.Load()
	return lateAt != nil && time.Since(*lateAt) < recoveryDuration
}

// runProbe also starts a comparison if one is due.
func (m *Monitor) runProbe(ctx context.Context, state *faultState, dueAt time.Time) {
	storage := drawNodes(m.ListNodes(), probedNodeCount, func(node *cluster.Node) bool { return node.Role == cluster.RoleStorage && !node.IsLeaving() })
	own := Condition{HasStorage: m.pingNodes(ctx, listIDs(storage), dueAt.Add(maxOwnDelay)), HasMetadata: m.HasMetadata(maxOwnPollAge), IsSpoolHung: m.IsSpoolHung(), LacksSigningKey: m.LacksSigningKey()}
	hasFailed := !own.HasStorage || !own.HasMetadata || own.IsSpoolHung || own.LacksSigningKey
	if state.recordProbe(hasFailed); hasFailed && state.needsComparison(own) {
		comparison := make(chan Fault, 1)
		state.comparison, state.comparedCondition, state.comparedAt = comparison, own, time.Now()
		go func() { comparison <- m.compareWithPeers(ctx, own, storage) }()
	}
}

// faultState combines a gateway's own probes with the comparisons that they cause.
type faultState struct {
	fault                       Fault
	firstFailedAt, lastFailedAt time.Time
	comparison                  <-chan Fault // nil unless one is in progress
	comparedCondition           Condition
	comparedAt                  time.Time
	verdict                     Fault // of the last comparison since firstFailedAt
	hasVerdict                  bool
}

func (s *faultState) needsComparison(own Condition) bool {
	return s.comparison == nil && (s.verdict != "" || own != s.comparedCondition || time.Since(s.comparedAt) >= comparisonInterval)
}

func (s *faultState) recordProbe(hasFailed bool) {
	if hasFailed {
		s.lastFailedAt = time.Now()
		s.firstFailedAt = cmp.Or(s.firstFailedAt, s.lastFailedAt)
		s.applyVerdict()
	} else if time.Since(s.lastFailedAt) >= recoveryDuration {
		*s = faultState{}
	}
}

func (s *faultState) applyVerdict() {
	if s.lastFailedAt.Sub(s.firstFailedAt) >= minFaultDuration {
		s.fault = s.verdict
	}
}

// pingNodes reports whether the share of ids that a read needs has answered by deadline.
func (m *Monitor) pingNodes(ctx context.Context, ids []video.NodeID, deadline time.Time) bool {
	results := make(chan bool, len(ids))
	for _, id := range ids {
		go func() {
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			results <- m.PingStorage(ctx, id) == nil
		}()
	}
	missingCount := len(ids) * video.DataFragments / video.TotalFragments
	for index := 0; index < len(ids) && missingCount > 0; index++ {
		if <-results {
			missingCount--
		}
	}
	return missingCount == 0 && !time.Now().After(deadline)
}

// drawNodes returns up to count of the selected nodes.
func drawNodes(nodes []cluster.Node, count int, isSelected func(*cluster.Node) bool) (drawn []*cluster.Node) {
	for index := range nodes {
		if isSelected(&nodes[index]) {
			drawn = append(drawn, &nodes[index])
		}
	}
	count = min(count, len(drawn))
	for index := range count {
		other := index + rand.IntN(len(drawn)-index)
		drawn[index], drawn[other] = drawn[other], drawn[index]
	}
	return slices.Clip(drawn[:count])
}

func listIDs(nodes []*cluster.Node) (ids []video.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}
