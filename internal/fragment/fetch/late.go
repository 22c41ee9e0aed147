package fetch

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
)

// A node with a hung disk answers heartbeats, and background reads are not hedged. Their requests
// are therefore replaced after these times. A copy waits longer, because decoding costs 8 reads.
const (
	downloadReplacementTimeout = 3 * time.Second
	copyReplacementTimeout     = 15 * time.Second
)

// Hedges have a budget, so they cannot serve all viewers of a hung disk. A foreground request is replaced
// after stuckTimeout if a spare copy can stand in, whose backlog is 1/spareBacklogDivisor of the time waited.
// Requests to busier nodes would add to an overload, so they wait until the read has missed its deadline by
// maxOverdueTime. Even then they replace a request only one for one, and not behind a backlog longer than the
// time waited. A request to a stalled disk is always replaced.
const (
	stuckTimeout        = 2 * time.Second
	spareBacklogDivisor = 4
	maxOverdueTime      = 4 * time.Second
)

// markStuckAttempts selects the requests of a foreground read that are replaced outside the hedge budget.
func (o *operation) markStuckAttempts(priority selection.ReadPriority, now time.Time) {
	if o.read.Background || now.Sub(o.startedAt) < stuckTimeout {
		return
	}
	waited := now.Sub(o.startedAt)
	spareCount := o.countSpareFragments(now, waited/spareBacklogDivisor)
	acceptsBusyNodes := priority.Slack <= -maxOverdueTime && o.countSpareFragments(now, waited) > 0
	for _, attempt := range o.attempts {
		if attempt.state != pending || attempt.isStuck || now.Sub(attempt.startedAt) < stuckTimeout {
			continue
		}
		requiredCount, isReplaceable := 1, acceptsBusyNodes || spareCount > 0
		if o.healthyOnly || attempt.copy.IsReplica() {
			requiredCount = video.DataFragments // Only decoding replaces it.
			isReplaceable = spareCount >= requiredCount && !isUsualDelay(attempt.peer.GetState(), now.Sub(attempt.startedAt))
		}
		if isReplaceable || isDiskStalled(attempt) {
			attempt.isStuck, spareCount = true, spareCount-requiredCount
		}
	}
}

// isDiskStalled reports whether the disk of a pending attempt has completed no operation for stuckTimeout.
// It requests a report for a deadline that precedes all others, whose Wait includes no queued work.
func isDiskStalled(late *attempt) bool {
	const reportTimeout, deadlineAge = 100 * time.Millisecond, 10 * time.Minute
	state, now := late.peer.GetState(), time.Now()
	if late.Manifest || !state.PrefersWindows || state.GetHealth(now) != selection.Healthy {
		return false
	}
	call := &transport.Call{Read: late.Read, Group: transport.NewGroup()}
	call.Report, call.Deadline, call.FollowingLengths = true, now.Add(-deadlineAge), nil
	late.peer.Send(call, now)
	select {
	case <-call.Group.NotifyAfter(1):
	case <-time.After(reportTimeout):
	}
	late.peer.Cancel(call, false)
	defer call.Buffer.Release()
	return call.Status == transport.StatusOK && transport.ParseReport(call.Data).Wait >= stuckTimeout
}

// isUsualDelay reports whether the server's other reads are about as slow, so that it is busy and not hung.
func isUsualDelay(server selection.Server, delay time.Duration) bool {
	return server.ResponseTime > delay/spareBacklogDivisor
}

// countSpareFragments returns how many missing fragments have an unrequested copy with at most maxBacklog.
func (o *operation) countSpareFragments(now time.Time, maxBacklog time.Duration) int {
	var spare selection.FragmentSet
	o.copies = o.copyIndex.AppendAll(o.copies[:0], o.objectIndex, selection.AllFragments&^o.getProgress().received)
	for _, candidate := range o.listCandidates(selection.Healthy, now) {
		if candidate.Backlog <= maxBacklog.Seconds() {
			spare.Add(candidate.Copy.Fragment)
		}
	}
	return spare.Count()
}

// checkPending runs only while a read is late. It probes the servers that the read waits for,
// hedges if that is due, and sets the timer again.
func (o *operation) checkPending(count int) {
	now := time.Now()
	interval := min(now.Sub(o.startedAt), maxCheckInterval)
	readPriority := o.readPriority.Advance(now.Sub(o.startedAt))
	urgent := !o.read.Background && (!readPriority.HasDeadline || readPriority.IsUrgent())
	o.forgetTransientFailures(now.Add(-retryInterval))
	o.markStuckAttempts(readPriority, now)
	for _, attempt := range o.attempts {
		if attempt.state != pending {
			continue
		}
		state := attempt.peer.GetState()
		attempt.health = o.reader.applyPolicy(state.GetHealth(now))
		silence, untilProbe := state.GetSilence(now), state.GetProbeTime(urgent).Sub(now)
		if state.ProbedAt.IsZero() && untilProbe > 0 {
			interval = min(interval, untilProbe)
		} else if untilReplacement := state.GetReplacementTimeout(readPriority) - silence; untilReplacement >= 0 {
			attempt.peer.Probe(now)
			interval = min(interval, untilReplacement+time.Millisecond)
			if attempt.health == selection.Suspected {
				attempt.health = selection.Healthy
			}
		}
		if attempt.isStuck {
			attempt.health = max(attempt.health, o.reader.applyPolicy(selection.Suspected))
		}
		if age := now.Sub(attempt.startedAt); o.read.Download && age > downloadReplacementTimeout || o.read.Background && age > copyReplacementTimeout {
			attempt.health = max(attempt.health, selection.Suspected)
			o.reader.lateCopies.add(o.placement.Version, attempt.copy, now)
		}
		// The transport closes a silent connection after FailureTimeout, so this waits for a new one.
		if silence > selection.FailureTimeout+retryInterval && now.Sub(attempt.startedAt) > retryInterval {
			if o.cancelAttempt(attempt); attempt.state == forgotten {
				attempt.startedAt = now
				o.failAttempt(attempt, transport.StatusTimeout)
			}
		}
	}
	if o.reader.config.Policy.Hedging && !o.read.Background {
		if missingCount := count - o.getProgress().received.Count(); missingCount > 0 && !now.Before(o.hedgeAt) {
			kind, hedgeCount := selection.PlanLateHedge(readPriority, missingCount)
			o.requestHedges(kind, hedgeCount, now)
			o.hedgeAt = now.Add(selection.GetNextHedgeDelay(readPriority, now.Sub(o.startedAt)))
		}
		interval = min(interval, o.hedgeAt.Sub(now))
	}
	o.timer.Reset(max(interval, minCheckInterval))
}

// requestHedges requests up to count more copies, if the budget allows.
func (o *operation) requestHedges(kind selection.HedgeKind, count int, now time.Time) {
	current := o.getProgress()
	if current.pendingCount >= maxPendingAttempts {
		return
	}
	fragments := selection.AllFragments &^ current.possible
	if fragments == 0 { // Only second copies of the late fragments are left.
		fragments = selection.AllFragments &^ current.received
	}
	selected := o.selectSecondReplica(current, now)
	if len(selected) == 0 {
		selected = o.selectCopies(fragments, count, now)
	}
	o.reader.hedgerMutex.Lock()
	allowed := o.readPriority.GainsFromHedges(selected) && o.reader.hedger.TakeBudget(kind, len(selected))
	o.reader.hedgerMutex.Unlock()
	if allowed {
		// A hiccup delays one block. A node that is later than that is replaced for the whole window.
		o.startAttempts(selected, now.Sub(o.startedAt) > selection.UrgentSlack/2, o.reader.metrics.hedges, now)
	} else {
		o.reader.metrics.deniedHedges.Add(float64(len(selected)))
	}
}
