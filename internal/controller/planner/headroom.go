package planner

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// utilizationLimit is the highest committed utilization that can be sustained. The rest covers
	// hedges, manifests and the error of the service rates.
	utilizationLimit = 0.985
	// maxQueueingMargin limits the capacity that is left unused for the sake of short buffers.
	maxQueueingMargin = 0.06
	// maxFluctuation is how far chance may take the load above that limit while its average is below.
	maxFluctuation = 0.025
	// lagSeconds is the time for which the committed load counts both a viewer that has left and
	// the one that took its place. With playbacks of D seconds it is lagSeconds/D too high.
	lagSeconds = 2
	// maxTurnover is 1/D of the shortest playback duration D for which allowances apply.
	maxTurnover = 1.0 / 16
	// A video whose attempted starts add hotOfferedRate per second has a budget of its own.
	hotOfferedRate = 0.5
	// saturatedFraction of a hot video's reads on servers without headroom stops its starts.
	saturatedFraction = 0.1
)

// planHeadroom sets the load that new streams may add, such that the admitted streams fit both now
// and after the worst pause of one server per video.
func (p *Planner) planHeadroom(balance *optimizer.Balance) {
	turnover := p.computeTurnover(balance.Flows)
	headrooms := slices.Repeat([]float64{math.Inf(1)}, len(balance.Loads))
	p.plan.Budget = model.StartBudget{Headroom: math.Inf(1), OfferedRate: p.videos.offeredRate}
	// After an election, most of the load is on videos whose placements are not loaded yet. Their
	// reserve is unknown, so it is that of a video with servers of its own.
	unplacedRate := p.videos.getTotalCommittedRate()
	for i := range balance.Flows {
		unplacedRate -= balance.Flows[i].Rate
	}
	unplacedRate = max(0, unplacedRate) * video.TotalFragments / (video.TotalFragments - 1)
	margin := p.computeQueueingMargin()
	sustainedLimit := utilizationLimit + lagSeconds*turnover - p.fleet.computeReservedUtilization() - margin
	applyLimit := func(balance *optimizer.Balance, limit float64) {
		var total float64
		for node, capacity := range balance.Capacities {
			if capacity > 0 {
				headroom := max(0, limit*capacity-balance.Loads[node])
				headrooms[node] = min(headrooms[node], headroom)
				total += headroom
			}
		}
		if peak := balance.GetPeakUtilization(); peak > limit/2 && computeBottleneckShare(balance) >= 0.55 {
			// Few videos can avoid the bottleneck, so the other servers' headroom is of no use.
			total = min(total, (limit/peak-1)*sum(balance.Loads))
		}
		p.plan.Budget.Headroom = min(p.plan.Budget.Headroom, max(0, total/video.DataFragments-unplacedRate))
		p.statistics.AdmissionUsage = max(p.statistics.AdmissionUsage, balance.GetPeakUtilization()/limit)
	}
	fluctuation := max(0, sustainedLimit-p.fleet.lastingPeak)
	if p.fleet.downCount <= 1 {
		// When several servers fail, the buffers alone limit it, so that a short outage refuses no start.
		fluctuation = min(fluctuation, maxFluctuation)
	}
	applyLimit(balance, sustainedLimit+min(fluctuation, p.computeTolerableExcess(balance, turnover)))
	if p.policy.Admission {
		for _, paused := range p.listPauses(balance) {
			reduced := balance.ExcludeServers(paused, countBalancePasses(balance.Flows))
			// The sooner viewers leave, the sooner the margin returns too.
			excess := p.computeTolerableExcess(reduced, turnover)
			applyLimit(reduced, sustainedLimit+excess+margin*excess/maxExcess)
		}
	}
	for node, capacity := range balance.Capacities {
		if capacity == 0 {
			headrooms[node] = 0
		}
		p.plan.Servers[node].Headroom = headrooms[node]
	}
	p.plan.HotVideos = p.listHotVideos(balance.Flows, headrooms)
}

// computeQueueingMargin returns the idle fraction at which the mean wait in a queue, which is the
// residual service time over that fraction, equals the usable part of the viewers' buffers.
func (p *Planner) computeQueueingMargin() float64 {
	return min(p.fleet.computeResidualSeconds()/(p.videos.viewers.getUsableBuffer()+1e-9), maxQueueingMargin)
}

// computeTolerableExcess returns the overload that ends before it has used up the viewers' buffers.
func (p *Planner) computeTolerableExcess(balance *optimizer.Balance, turnover float64) float64 {
	// This holds even if all viewers have just started.
	excess := min(p.videos.viewers.getUsableBuffer()*turnover, maxExcess)
	if share := computeBottleneckShare(balance); share >= 0.75 || (share >= 0.3 && computeLargestVideoShare(balance.Flows) < share/3) {
		// The bottleneck serves many videos, so the viewers that leave are typical of its own.
		excess = max(excess, p.videos.viewers.computeTolerableExcess())
	}
	return excess
}

// computeBottleneckShare returns the fraction of the capacity that is as utilized as the busiest server.
func computeBottleneckShare(balance *optimizer.Balance) float64 {
	const tolerance = 0.97
	var busy float64
	threshold := tolerance * balance.GetPeakUtilization()
	for node, capacity := range balance.Capacities {
		if balance.GetUtilization(video.NodeID(node)) >= threshold {
			busy += capacity
		}
	}
	return busy / max(sum(balance.Capacities), 1e-9)
}

// computeLargestVideoShare returns the fraction of the load that the most read video causes.
func computeLargestVideoShare(flows []optimizer.Flow) float64 {
	var largest, current, total float64
	for i := range flows {
		if i > 0 && flows[i].Owner != flows[i-1].Owner {
			current = 0
		}
		current, total = current+flows[i].Rate, total+flows[i].Rate
		largest = max(largest, current)
	}
	return largest / max(total, 1e-9)
}

// computeTurnover returns the least fraction of the load that ends per second.
func (p *Planner) computeTurnover(flows []optimizer.Flow) float64 {
	var ending, total float64
	for i := range flows {
		duration := p.videos.states[flows[i].Owner].placement.Duration.Seconds()
		ending += flows[i].Rate * min(1/duration, maxTurnover)
		total += flows[i].Rate
	}
	if total == 0 {
		return 0
	}
	return ending / total
}

// listHotVideos returns the budgets of the hot videos. A headroom is the mean over the reads.
func (p *Planner) listHotVideos(flows []optimizer.Flow, headrooms []float64) []model.HotVideo {
	var hotVideos []model.HotVideo
	// The flows of one video are adjacent.
	for first, end := 0, 0; first < len(flows); first = end {
		state := p.videos.states[flows[first].Owner]
		placement, offeredRate := state.placement, max(state.growth+state.refusedGrowth, state.lastOffered)
		var rate, saturatedRate, weightedHeadroom float64
		for ; end < len(flows) && flows[end].Owner == flows[first].Owner; end++ {
			if len(placement.Extras) == 0 && (offeredRate < hotOfferedRate || len(hotVideos) >= maxHotVideos) {
				continue
			}
			// The new load needs a reserve too, unless extra copies or a present pause provide it.
			reservePause := len(flows[end].Extras) == 0 && p.fleet.countDownHomes(placement) == 0
			headroom := optimizer.ComputeMaxRate(flows[end].SumByFragment(headrooms), reservePause)
			rate += flows[end].Rate
			weightedHeadroom += flows[end].Rate * headroom
			if headroom == 0 {
				saturatedRate += flows[end].Rate
			}
		}
		if rate == 0 {
			continue
		}
		if saturatedRate > saturatedFraction*rate {
			weightedHeadroom = 0
		}
		hotVideos = append(hotVideos, model.HotVideo{Version: placement.Version, Budget: model.StartBudget{Headroom: weightedHeadroom / rate, OfferedRate: offeredRate}})
	}
	return hotVideos
}
