package planner

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// A video with servers down has little or no choice of fragments, so it can saturate its slower
// servers while others idle. A relief copy duplicates one of those fragments on an idle server. It
// costs 2 operations a block, against 9 for a repair: see journal/outage-relief.md.
const (
	// A relief copy needs a source that is reliefGap/2 above the fleet's utilization, within the
	// following bounds, and a target that is reliefGap below the source.
	reliefGap                                  = 0.07
	minReliefUtilization, maxReliefUtilization = 0.88, 0.98
	// reliefPaybackSeconds is the time in which it must save its source the reads that it costs.
	reliefPaybackSeconds = 120
	// overloadedSourceSeconds of copying are allowed if viewers would otherwise stall, in an outage
	// that admission has not reserved for.
	overloadedSourceSeconds = 10
	// minimumReliefRate keeps single viewers from causing copies.
	minimumReliefRate = 0.75
	// maxReliefsPerStep limits a step's CPU time, since each copy changes the balance.
	maxReliefsPerStep = 6
)

// getReliefRange returns the range of a relief copy: all objects, without the manifest.
func getReliefRange(placement *video.Placement) video.ObjectRange {
	return video.ObjectRange{Count: uint32(placement.ObjectCount)}
}

// isRelief reports whether an extra copy covers all of a video that has a server down.
func (p *Planner) isRelief(placement *video.Placement, extra video.Copy) bool {
	return extra.Range == getReliefRange(placement) && p.fleet.countDownHomes(placement) > 0
}

// getExpectedPlacement returns a placement with its pending relief copies. Buffers bridge the
// seconds until those exist, so admission need not refuse starts meanwhile.
func (p *Planner) getExpectedPlacement(placement *video.Placement) *video.Placement {
	if p.fleet.downCount == 0 {
		return placement
	}
	for _, proposal := range p.pending.byVersion[placement.Version] {
		if proposal.isRelief && !slices.Contains(placement.Extras, proposal.Copy) {
			placement = proposal.Apply(placement)
		}
	}
	return placement
}

// proposeReliefs returns new relief copies, and includes them in p.flows and in balance.
func (p *Planner) proposeReliefs(balance *optimizer.Balance) []Proposal {
	if !p.policy.ExtraCopies || p.fleet.downCount == 0 {
		return nil
	}
	pendingCount, pendingOperations := 0, make([]float64, len(balance.Loads))
	countPending := func(relief Proposal) {
		pendingCount++
		pendingOperations[relief.Placement.Homes[relief.Copy.Fragment].Node] += p.totals.coldCost * float64(relief.Copy.Range.Count)
	}
	for proposal := range p.pending.all {
		if proposal.isRelief {
			countPending(proposal.Proposal)
		}
	}
	var reliefs []Proposal
	for len(reliefs) < maxReliefsPerStep && pendingCount < maxPendingExtras {
		relief, owner := p.findRelief(balance, pendingOperations)
		if owner < 0 {
			break
		}
		reliefs = append(reliefs, relief)
		p.pending.add(true, relief)
		countPending(relief)
		// A copy of all objects changes no flow's range or rate, so the flows need no new listing.
		addExtraToFlows(p.flows, owner, relief.Copy)
		addExtraToFlows(balance.Flows, owner, relief.Copy)
		if len(p.flows) > maxBalancedFlows {
			// The balance of a sample is approximate anyway, and a new one costs four passes.
			balance.IncludeNewExtras(1)
		} else {
			*balance = *p.computeBalance(balance.Flows)
		}
	}
	return reliefs
}

// findRelief returns the relief copy with the highest gain per block, and its video's Flow.Owner.
// owner is -1 if none is justified. pendingOperations is what relief copies read from each source.
func (p *Planner) findRelief(balance *optimizer.Balance, pendingOperations []float64) (best Proposal, owner int) {
	owner = -1
	usedBytes, budget := p.measureExtraBytes()
	threshold := min(max(sum(balance.Loads)/p.fleet.totalCapacity+reliefGap/2, minReliefUtilization), maxReliefUtilization)
	var bestGain float64
	for index, level := range balance.Levels {
		if level <= threshold {
			continue
		}
		flow := &balance.Flows[index]
		state := p.videos.states[flow.Owner]
		placement, operationCount := state.placement, state.missCost*float64(state.placement.ObjectCount)
		if operationCount == 0 || min(flow.Rate, state.readRate) < max(minimumReliefRate, operationCount/reliefPaybackSeconds) ||
			p.fleet.countDownHomes(placement) == 0 || float64(usedBytes+placement.FragmentBytes) > liveFraction*float64(budget) {
			continue
		}
		// The reads of a copy delay its source's viewers, by at most the usable part of their buffers.
		sourceSeconds := p.videos.viewers.getUsableBuffer()
		if level > 1 && p.fleet.countDownHomes(placement) > 1 {
			sourceSeconds = max(sourceSeconds, overloadedSourceSeconds)
		}
		target, spareRate := p.findReliefTarget(balance, placement, level)
		for fragment, source := range flow.Homes {
			allowedOperations := sourceSeconds*balance.Capacities[source] - pendingOperations[source]
			// Only a fragment on the flow's busiest servers lowers its level.
			if balance.GetUtilization(source) < level-reliefGap/4 || operationCount > allowedOperations {
				continue
			}
			shiftedRate := min(balance.GetReads(index)[fragment], spareRate)
			// Among equal gains, the source with the most time to spare is preferred.
			gain := shiftedRate * (level - threshold) / operationCount * (1 + 1e-6*allowedOperations)
			if shiftedRate*reliefPaybackSeconds >= operationCount && gain > bestGain {
				bestGain, owner = gain, flow.Owner
				best = Proposal{Kind: AddExtra, Placement: placement, Urgent: true, Copy: video.Copy{
					Node: target, Fragment: uint8(fragment), ID: video.NewCopyID(), Range: getReliefRange(placement),
				}}
			}
		}
	}
	return best, owner
}

// findReliefTarget returns the server without a copy of the video that can take the most reads per
// second before it reaches level. spareRate is 0 if there is none.
func (p *Planner) findReliefTarget(balance *optimizer.Balance, placement *video.Placement, level float64) (target video.NodeID, spareRate float64) {
	held := slices.Concat(placement.ListCopies(), p.pending.listCopies(AddExtra, placement.Version), p.pending.listCopies(MoveHome, placement.Version))
	for index, capacity := range balance.Capacities {
		node := video.NodeID(index)
		gap := level - balance.GetUtilization(node)
		if gap >= reliefGap && gap*capacity > spareRate && p.canReceive(node, placement.FragmentBytes) &&
			!slices.ContainsFunc(held, func(other video.Copy) bool { return other.Node == node }) {
			target, spareRate = node, gap*capacity
		}
	}
	return target, spareRate
}
