package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/gateway/shedding"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

// read obtains 8 fragments of one object for the requests that share it.
type read struct {
	*gateway
	key                 objectKey
	startedAt, deadline time.Time
	requests            []*request
	window              selection.Window              // zero without read-ahead
	accesses            [video.TotalFragments]*access // nil unless pending
	received            selection.FragmentSet
	work                model.DiskWork
	hasEnded            bool
}

// knownWindow is the rest of the window that servers hold for one track of a viewer.
type knownWindow struct {
	readerID                  uint32
	nextIndex, remainingCount int
	copies                    []selection.Candidate
	isInterrupted             bool
}

func (g *gateway) startRead(first *request) *read {
	r := &read{gateway: g, key: first.key, startedAt: g.Now(), deadline: first.timing.Deadline}
	g.reads[r.key] = r
	known := first.knownWindow
	continuesWindow := known.nextIndex == r.key.index && known.remainingCount > 0
	known.isInterrupted = continuesWindow && (known.isInterrupted || slices.ContainsFunc(known.copies, r.isStopped))
	if continuesWindow && !known.isInterrupted {
		r.setWindow(known, known.remainingCount)
		r.requestCopies(known.copies, r.window)
		return r
	}
	var selected []selection.Candidate
	selector, demand, length := r.getSelector(), r.getPriority(r.startedAt), 1
	if count := selector.GetInitialCount(video.DataFragments); g.policy.Windows && g.scenario.HasPhysicalDisks() {
		r.window.ReaderID = known.readerID
		candidates := r.listCandidates()
		if known.isInterrupted {
			count = selection.AddSpareHolder(candidates, count)
		}
		selected = selector.SelectReported(candidates, count, demand)
		length = r.planWindow(selected, first.signal)
		known.copies = selected
		r.setWindow(known, length)
	} else {
		selected = selector.Select(r.listCandidates(), count)
	}
	windowBytes := int64(length * r.key.getBlockSize())
	for _, candidate := range selected {
		if !candidate.Report.IsResident() {
			r.work = model.DiskWork{Operations: r.work.Operations + 1, Bytes: r.work.Bytes + windowBytes, WindowLength: length}
		}
	}
	r.requestCopies(selected, r.window)
	switch {
	case !g.policy.Hedging:
	case r.window.ReaderID != 0:
		g.hedger.RecordWindowStart(r.work.Operations)
		g.AfterFunc(selection.GetWindowHedgeDelay(selected, windowBytes, demand), r.hedgeLateRead)
	default:
		immediateCount, delay := g.hedger.RecordStart(demand, selected)
		r.requestHedges(selection.ImmediateHedge, immediateCount)
		g.AfterFunc(delay, r.hedgeLateRead)
	}
	return r
}

func (r *read) isStopped(candidate selection.Candidate) bool {
	return r.getServer(candidate.Copy.Node).isSilentFor(suspicionDelay, r.startedAt)
}

func (r *read) setWindow(known *knownWindow, length int) {
	known.nextIndex, known.remainingCount = r.key.index+1, length-1
	r.window = selection.Window{ReaderID: known.readerID, FollowingLengths: slices.Repeat([]uint32{uint32(r.key.getBlockSize())}, length-1)}
}

func (r *read) planWindow(selected []selection.Candidate, signal shedding.Signal) int {
	end := (r.key.getRendition() + 1) * r.key.video.SegmentCount
	if signal.MaxWindowLength > 0 {
		end = min(end, r.key.index+signal.MaxWindowLength)
	}
	for _, candidate := range selected {
		if covered := candidate.Copy.Range; !covered.IsWhole() {
			end = min(end, covered.End())
		}
	}
	return selection.PlanWindow(selected, selection.Run{Offsets: r.key.video.offsets[r.key.index : end+1], Jitter: 2*r.random.Float64() - 1})
}

func (r *read) getSelector() selection.Selector {
	return selection.Selector{Policy: r.policy, Random: r.random}
}

func (r *read) getPriority(now time.Time) selection.ReadPriority {
	return selection.ReadPriority{Slack: r.deadline.Sub(now), HasDeadline: r.policy.Deadlines}
}

// listCandidates returns healthy copies of the fragments that are neither received nor pending.
func (r *read) listCandidates() []selection.Candidate {
	fragments := selection.AllFragments &^ r.received
	for fragment, pending := range r.accesses {
		if pending != nil {
			fragments &^= 1 << fragment
		}
	}
	candidates, now := make([]selection.Candidate, 0, video.TotalFragments), r.Now()
	for _, held := range r.key.video.copies.AppendSample(make([]video.Copy, 0, video.TotalFragments), r.key.index, fragments, r.random) {
		holder := r.getServer(held.Node)
		candidate := selection.Candidate{Copy: held, Estimate: holder.estimate(now), Price: math.NaN()}
		if plan := r.controller.plan; plan != nil && plan.Servers[held.Node].Up {
			candidate.Price = plan.Servers[held.Node].Price
		}
		if r.window.ReaderID != 0 {
			probe := r.key.locateBlock(held)
			probe.Window, probe.Deadline = r.window, r.deadline
			candidate.Report = holder.windows.Describe(&probe)
		}
		if candidate.Health == selection.Healthy {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

func (r *read) requestCopies(selected []selection.Candidate, window selection.Window) {
	for _, candidate := range selected {
		fragment := candidate.Copy.Fragment
		pending := &access{Request: r.key.locateBlock(candidate.Copy), onEnd: func(succeeded bool) { r.endAccess(fragment, succeeded) }}
		if pending.Class, pending.Window = diskqueue.Foreground, window; r.policy.Deadlines {
			pending.Deadline = r.deadline
		}
		r.accesses[fragment] = pending
		r.getServer(candidate.Copy.Node).submit(pending)
	}
}

func (r *read) requestHedges(kind selection.HedgeKind, count int) {
	if count == 0 {
		return
	}
	window := r.window
	if r.Now().Sub(r.startedAt) <= selection.UrgentSlack/2 {
		window.FollowingLengths = nil
	}
	selected := r.getSelector().Select(r.listCandidates(), count)
	if r.getPriority(r.startedAt).GainsFromHedges(selected) && r.hedger.TakeBudget(kind, len(selected)) {
		r.requestCopies(selected, window)
	}
}

func (r *read) hedgeLateRead() {
	if !r.hasEnded {
		demand := r.getPriority(r.Now())
		r.requestHedges(selection.PlanLateHedge(demand, video.DataFragments-r.received.Count()))
		r.AfterFunc(selection.GetNextHedgeDelay(demand, r.Now().Sub(r.startedAt)), r.hedgeLateRead)
	}
}

func (r *read) endAccess(fragment uint8, succeeded bool) {
	if r.accesses[fragment] = nil; r.hasEnded {
		return
	}
	if !succeeded {
		r.requests[0].knownWindow.isInterrupted = true
		r.requestCopies(r.getSelector().Select(r.listCandidates(), 1), r.window)
	} else if r.received.Add(fragment); r.received.Count() == video.DataFragments {
		r.AfterFunc(0, r.complete)
	}
}

func (r *read) complete() {
	r.end()
	r.hedger.RecordLatency(r.getPriority(r.startedAt), r.Now().Sub(r.startedAt))
	r.cache.insert(r.key)
	for _, waiting := range r.requests {
		waiting.deliver(r.work)
		r.work = model.DiskWork{}
	}
}

func (r *read) removeRequest(removed *request) {
	if r.requests = slices.DeleteFunc(r.requests, func(other *request) bool { return other == removed }); len(r.requests) == 0 {
		removed.recordDelivery(r.work, true)
		r.end()
	}
}

func (r *read) end() {
	if r.hasEnded = true; r.reads[r.key] == r {
		delete(r.reads, r.key)
	}
	for _, pending := range r.accesses {
		if pending != nil {
			pending.cancel(len(r.requests) > 0 || r.Now().Sub(r.startedAt) > requestTimeout/2)
		}
	}
}
