package forwarding

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// A gateway that cannot even forward its share of the requests returns the excess to the load
// balancer, by refusing connections (journal/bugs/uniform_balancer_slow_gateway.md).
const (
	// A wake-up that is late by overloadDelay shows an excess within excessMemory of the last one, or if all have been late
	// by minOffloadDelay, unlike the peers', for minLateTime. The first late one may end a pause, and does not count.
	minLateTime, excessMemory = 300 * time.Millisecond, 10 * time.Second
	// A balancer may eject a gateway after one refusal, so only one, or maxSlowShare of all, may lack spare CPU time.
	maxSlowShare = 0.25
	// No connection is refused within stickyMemory of a request whose successor no other gateway could serve.
	stickyMemory = time.Minute
)

// pendingSleep is the present sleep of MonitorLoad.
type pendingSleep struct {
	dueAt         time.Time
	previousDelay time.Duration
}

// excessDetector belongs to monitorExcessLoad. Only the atomic fields are for concurrent use.
type excessDetector struct {
	sleep                atomic.Pointer[pendingSleep]
	wasLate              bool
	lateTime, memoryLeft time.Duration
	// overloadedAt is the time of the first sample of lateTime that was late by overloadDelay, or zero.
	overloadedAt time.Time
	// isRecent is the result for the last sample that was late by overloadDelay, until excessMemory has passed.
	isRecent atomic.Bool

	stickyRequestCount, endedStickyCount atomic.Int64
	stickyMemoryLeft                     time.Duration
}

// BeginStickyRequest is for a request that depends on the state of this gateway, such as the chunk of a resumable upload.
func (f *Forwarder) BeginStickyRequest() (endRequest func()) {
	f.excess.stickyRequestCount.Add(1)
	return func() {
		f.excess.endedStickyCount.Add(1)
		f.excess.stickyRequestCount.Add(-1)
	}
}

// monitorExcessLoad uses a runtime timer, which, unlike the sleep that it observes, does not wait behind the requests.
func (f *Forwarder) monitorExcessLoad(ctx context.Context) {
	for sleptAt := time.Now(); wait.Sleep(ctx, meanSampleInterval); sleptAt = time.Now() {
		if sleep := f.excess.sleep.Load(); sleep != nil {
			sample := loadSample{elapsed: time.Since(sleptAt), delay: max(sleep.previousDelay, time.Since(sleep.dueAt))}
			hasExcess := f.detectExcessLoad(sample)
			if f.SetExcessLoad(hasExcess); hasExcess {
				f.excessSeconds.Add(sample.elapsed.Seconds())
			}
		}
	}
}

// detectExcessLoad reports whether the balancer should send requests elsewhere until the next sample.
func (f *Forwarder) detectExcessLoad(sample loadSample) bool {
	state, own := &f.excess, f.load.current.Load()
	isLate := sample.delay >= minOffloadDelay && f.havePeersSpareTime(sample.delay)
	if state.lateTime += sample.elapsed; !isLate || !state.wasLate {
		state.lateTime = 0
	}
	state.wasLate, state.memoryLeft = isLate, state.memoryLeft-sample.elapsed
	isOverloaded := sample.delay >= overloadDelay
	if !isLate {
		state.overloadedAt = time.Time{}
	} else if isOverloaded && state.overloadedAt.IsZero() {
		state.overloadedAt = time.Now()
	}
	// The loss of a peer is a cause of overload, and its last report outlasts it.
	isLasting := state.memoryLeft > 0 || state.lateTime >= minLateTime && f.hasSparePeerAnsweredSince(state.overloadedAt, sample.delay)
	if state.stickyMemoryLeft -= sample.elapsed; state.stickyRequestCount.Load() > 0 || state.endedStickyCount.Swap(0) > 0 {
		state.stickyMemoryLeft = stickyMemory
	}
	// The peers report means, which lag behind a sample when all gateways become slow together.
	hasExcess := isOverloaded && isLasting && own.lacksAffinity && state.stickyMemoryLeft <= 0 && f.havePeersSpareTime(own.delay)
	if hasExcess {
		state.memoryLeft = excessMemory
	}
	f.load.mayBeEjected.Store(state.memoryLeft > 0)
	if isOverloaded || state.memoryLeft <= 0 {
		state.isRecent.Store(hasExcess)
	}
	return hasExcess
}

// hasSpareTime is false if the peer has no current report, or the balancer does not use it.
func (p *peer) hasSpareTime(ownDelay time.Duration) bool {
	report, isCurrent := p.getLoad()
	return isCurrent && report.hasViewers && !report.isFull && report.delay < min(overloadDelay, ownDelay/offloadFactor)
}

func (f *Forwarder) hasSparePeerAnsweredSince(since time.Time, ownDelay time.Duration) bool {
	for _, candidate := range *f.peers.Load() {
		if candidate.hasSpareTime(ownDelay) && candidate.hasAnsweredRequestSince(since) {
			return true
		}
	}
	return false
}

func (f *Forwarder) havePeersSpareTime(ownDelay time.Duration) bool {
	peers, slowCount := *f.peers.Load(), 1
	for _, candidate := range peers {
		if !candidate.hasSpareTime(ownDelay) {
			slowCount++
		}
	}
	return len(peers) > 0 && slowCount <= max(1, int(maxSlowShare*float64(len(peers)+1)))
}
