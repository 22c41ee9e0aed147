package planner

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

const (
	// maxBalancedFlows is the size to which flows are thinned before balancing.
	maxBalancedFlows = 20_000
	// balanceBudget limits the flows visited by one balance, and so a step's CPU time.
	balanceBudget    = 80_000
	maxBalancePasses = 30
)

func (p *Planner) computeBalance(thinned []optimizer.Flow) *optimizer.Balance {
	return optimizer.NewBalance(p.fleet.capacities, thinned, countBalancePasses(thinned))
}

func countBalancePasses(flows []optimizer.Flow) int {
	return min(balanceBudget/max(len(flows), 1), maxBalancePasses)
}

// listFlows returns the committed load plus readWeight times the read rate, ordered by Owner. Videos
// whose placements are not loaded yet are accounted for by scaling up the videos without positions.
func (p *Planner) listFlows(flows []optimizer.Flow, readWeight float64) []optimizer.Flow {
	var unplacedRate, coldRate float64
	type flowPart struct {
		flows                  []optimizer.Flow
		unplacedRate, coldRate float64
	}
	p.flowBuffer = slices.Grow(p.flowBuffer[:0], len(p.videos.states))
	parts := parallel.MapChunks(p.videos.states, func(firstIndex int, states []*videoState) (part flowPart) {
		part.flows = p.flowBuffer[firstIndex : firstIndex : firstIndex+len(states)]
		for index, state := range states {
			rate := state.getWeight() * (state.present.load + readWeight*state.readRate)
			switch {
			case state.placement == nil || !p.fleet.containsPlacement(state.placement):
				part.unplacedRate += rate
			case rate > 0:
				part.flows = appendFlows(part.flows, state.placement, state.positions, rate, firstIndex+index)
				if state.positions == nil {
					part.coldRate += rate
				}
			}
		}
		return part
	})
	for _, part := range parts {
		flows, unplacedRate, coldRate = append(flows, part.flows...), unplacedRate+part.unplacedRate, coldRate+part.coldRate
	}
	if coldRate > 0 && unplacedRate > 0 {
		scale := min(1+unplacedRate/coldRate, 4)
		for i := range flows {
			if p.videos.states[flows[i].Owner].positions == nil {
				flows[i].Rate *= scale
			}
		}
	}
	return flows
}

// getBounds returns the object indexes [first, end) of a range.
func getBounds(objects video.ObjectRange, objectCount int) (first, end int) {
	if objects.IsWhole() {
		return 0, objectCount
	}
	return min(int(objects.First), objectCount), min(objects.End(), objectCount)
}

// appendFlows divides rate among the ranges of a video that have different extra copies, in
// proportion to positions, or uniformly if those are unknown. It omits ranges without reads.
func appendFlows(flows []optimizer.Flow, placement *video.Placement, positions []float64, rate float64, owner int) []optimizer.Flow {
	flow := optimizer.Flow{Rate: rate, Owner: owner}
	for fragment, home := range placement.Homes {
		flow.Homes[fragment] = home.Node
	}
	if len(placement.Extras) == 0 || placement.ObjectCount == 0 {
		return append(flows, flow)
	}
	boundaries := []int{0, placement.ObjectCount}
	for _, extra := range placement.Extras {
		first, end := getBounds(extra.Range, placement.ObjectCount)
		boundaries = append(boundaries, first, end)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	total := sum(positions)
	for i, end := range boundaries[1:] {
		first := boundaries[i]
		fraction := float64(end-first) / float64(placement.ObjectCount)
		if total > 0 {
			fraction = sum(positions[first:end]) / total
		}
		if fraction < 1e-5 {
			continue
		}
		flow.Rate, flow.Extras = rate*fraction, nil
		for _, extra := range placement.Extras {
			if extra.Range.Contains(first) {
				flow.Extras = append(flow.Extras, extra)
			}
		}
		flows = append(flows, flow)
	}
	return flows
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
