package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

const (
	maxHotVideos      = 256
	maxExtrasPerVideo = 2048
	// An extra copy is removed when it has not been needed for retention, even at hysteresis times
	// the forecast rate, or when copies of hysteresis times its priority need its bytes.
	hysteresis = 2
	retention  = 30 * time.Second
	// liveFraction of the byte budget is for readable copies. The rest lets a crowd get its next
	// copies while those behind it await deletion.
	liveFraction = 0.75
	// minimumExtraFraction of a video's reads must be in excess before it gets extra copies.
	minimumExtraFraction = 0.15
	// minimumHotRate keeps a few viewers of a small or slow cluster from causing copies.
	minimumHotRate = 2
	// A copy is exempt from the I/O budget if viewers reach it within urgentSeconds, and their home
	// servers would be above urgentHomeUtilization without it.
	urgentSeconds         = 2 * burstSeconds
	urgentHomeUtilization = 0.5
	// maxPendingExtras is the number of concurrent additions, and that of concurrent removals.
	maxPendingExtras = 128
)

// extraCopy is an extra copy that exists, is being made, or is needed.
type extraCopy struct {
	state *videoState
	copy  video.Copy // Node and ID are 0 while it is only needed
	// priority is the expected reads per second per byte, discounted for delay, redundancy and idle homes.
	priority float64
	urgent   bool
	expired  bool
}

// proposeExtraCopies ranks existing and needed extra copies together, and keeps or creates those
// that fit the byte budget.
func (p *Planner) proposeExtraCopies() []Proposal {
	var copies []extraCopy
	for _, state := range p.listHotStates() {
		copies = p.appendExtraCopies(copies, state)
	}
	slices.SortStableFunc(copies, func(a, b extraCopy) int { return cmp.Compare(b.priority, a.priority) })

	usedBytes, budget := p.measureExtraBytes()
	pendingKinds, pendingCounts := map[video.CopyID]ProposalKind{}, map[ProposalKind]int{}
	for proposal := range p.pending.all {
		pendingKinds[proposal.Copy.ID] = proposal.Kind
		pendingCounts[proposal.Kind]++
	}
	targets := p.newTargetChooser(copies)
	var proposals []Proposal
	var rankedBytes int64
	rankedCounts := map[*videoState]int{}
	for _, extra := range copies {
		placement := extra.state.placement
		bytes := computeCopyBytes(placement, extra.copy.Range)
		fits := float64(rankedBytes+bytes) <= liveFraction*float64(budget) && rankedCounts[extra.state] < maxExtrasPerVideo
		if fits {
			rankedBytes += bytes
			rankedCounts[extra.state]++
		}
		proposal := Proposal{Kind: AddExtra, Placement: placement, Copy: extra.copy, Urgent: extra.urgent || p.policy.Feedback}
		if extra.copy.Node != 0 {
			if _, isPending := pendingKinds[extra.copy.ID]; isPending || (fits && !extra.expired) {
				continue
			}
			proposal.Kind = RemoveExtra
		}
		if pendingCounts[proposal.Kind] >= maxPendingExtras {
			continue
		}
		if proposal.Kind == AddExtra {
			if !fits || usedBytes+bytes > budget || (!extra.urgent && p.copyCredit <= 0) || !targets.assign(&proposal.Copy, extra.state, bytes) {
				continue
			}
			usedBytes += bytes
			if extra.urgent {
				p.urgentCopyProposedAt = p.now
			} else {
				p.copyCredit -= extra.state.countCopyOperations(extra.copy.Range)
			}
		}
		pendingCounts[proposal.Kind]++
		proposals = append(proposals, proposal)
	}
	p.pending.add(proposals...)
	return proposals
}

// listHotStates returns the videos that have or may soon need extra copies, and starts or stops
// the tracking of positions.
func (p *Planner) listHotStates() []*videoState {
	lowestHotRate := max(homeShare*p.fleet.getMeanDiskCapacity()/16, minimumHotRate/2)
	hot := parallel.Filter(p.videos.states, func(state *videoState) bool {
		if state.placement == nil {
			return false
		}
		isHot := len(state.placement.Extras) > 0
		if !isHot && p.policy.ExtraCopies && (state.premiere != nil || max(state.readRate, state.present.load) > lowestHotRate) {
			isHot = state.premiere != nil || (p.fleet.containsPlacement(state.placement) &&
				p.computeExtraFraction(state.placement, hysteresis*hysteresis*p.forecastRate(state)) > 0)
		}
		if isHot = isHot && p.fleet.containsPlacement(state.placement); !isHot {
			state.positions = nil
		}
		return isHot
	})
	getRank := func(state *videoState) float64 {
		if state.premiere != nil || len(state.placement.Extras) > 0 {
			return math.Inf(1)
		}
		return state.readRate
	}
	slices.SortStableFunc(hot, func(a, b *videoState) int { return cmp.Compare(getRank(b), getRank(a)) })
	for len(hot) > maxHotVideos && !math.IsInf(getRank(hot[len(hot)-1]), 1) {
		hot[len(hot)-1].positions, hot = nil, hot[:len(hot)-1]
	}
	for _, state := range hot {
		if state.positions == nil {
			state.positions = make([]float64, state.placement.ObjectCount)
		}
	}
	return hot
}

// appendExtraCopies appends a video's existing and pending extra copies, and those it lacks.
func (p *Planner) appendExtraCopies(copies []extraCopy, state *videoState) []extraCopy {
	placement, history := state.placement, state.getHistory()
	held := slices.Clone(placement.Extras)
	for _, pending := range p.pending.listCopies(AddExtra, placement.Version) {
		if !slices.Contains(placement.Extras, pending) {
			held = append(held, pending)
		}
	}
	priorities := make([]float64, len(held))
	expected := p.forecastDemand(state)
	if !p.policy.ExtraCopies || hysteresis*expected.rate < minimumHotRate {
		expected.chunks = nil
	}
	fraction := p.computeExtraFraction(placement, expected.rate)
	if fraction < minimumExtraFraction || expected.rate < minimumHotRate {
		fraction = 0
	}
	homeUtilization := video.DataFragments * expected.rate / max(p.fleet.sumHomeCapacity(placement), 1e-9)
	retainedFraction := p.computeExtraFraction(placement, hysteresis*expected.rate)
	for _, chunk := range expected.chunks {
		// A copy supplies part of its server's capacity, and at most 8/12 of the chunk's rate.
		getSupply := func(capacity float64) float64 {
			return min(copyShare*capacity, chunk.rate*video.DataFragments/video.TotalFragments)
		}
		reads, supply := video.DataFragments*chunk.rate, 0.0
		getPriority := func() float64 {
			return min(homeUtilization, 2) * chunk.rate / float64(computeCopyBytes(placement, chunk.objects)) /
				(1 + chunk.delay/burstSeconds) / (1 + 4*supply/reads)
		}
		count := video.TotalFragments
		for i, extra := range held {
			if !extra.Range.Contains(int(chunk.objects.First)) {
				continue
			}
			count++
			if supply < hysteresis*retainedFraction*reads {
				priorities[i] = max(priorities[i], hysteresis*getPriority())
				first, end := getBounds(extra.Range, placement.ObjectCount)
				// A copy that is longer than the chunk is shared with the chunks that are read with it.
				sharing := math.Sqrt(max(1, float64(end-first)/float64(chunk.objects.Count)))
				supply += getSupply(p.fleet.getDiskCapacity(extra.Node) / sharing)
			}
		}
		next := getSupply(p.fleet.getMeanDiskCapacity())
		for ; supply+next/2 < fraction*reads && count < p.fleet.upCount; supply, count = supply+next, count+1 {
			copies = append(copies, extraCopy{
				state: state, copy: video.Copy{Range: chunk.objects}, priority: getPriority(),
				urgent: chunk.delay <= urgentSeconds && homeUtilization >= urgentHomeUtilization,
			})
		}
	}
	neededAt := make(map[video.CopyID]time.Time, len(held))
	for i, extra := range held {
		neededAt[extra.ID] = p.now
		if previous, found := history.neededAt[extra.ID]; found && priorities[i] == 0 {
			neededAt[extra.ID] = previous
		}
		copies = append(copies, extraCopy{state: state, copy: extra, priority: priorities[i], expired: p.now.Sub(neededAt[extra.ID]) > retention})
	}
	history.neededAt = neededAt
	return copies
}
