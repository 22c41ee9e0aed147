package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

const (
	// A video has budgets of its own from hotViewerCount viewers, or more than one recent start.
	hotViewerCount = 16
	// saturatedFraction of a hot video's reads on servers without headroom stops its starts.
	saturatedFraction = 0.1
	// cachedHeadroomFraction of the capacity is for the videos that caches serve, also without headroom.
	cachedHeadroomFraction = 0.015
	// announcedStartsTime covers the delay of a report and of a plan.
	announcedStartsTime = 5 * time.Second
)

// planHotVideos returns the budgets of the videos with the most demand. pausedUsage is the forecast load
// over its limit.
func (p *Planner) planHotVideos(headrooms []float64, pausedUsage float64) []model.HotVideo {
	getRank := func(state *videoState) float64 {
		return max(float64(state.playing.Requests)/hotViewerCount, state.offeredRate*rateTimeConstantSeconds, state.recentStarts) / viewerRate
	}
	states := parallel.Filter(p.videos.states, func(state *videoState) bool {
		return getRank(state) > 1 || p.getAnnouncedRate(state) > 0 || (state.placement != nil && len(state.placement.Extras) > 0)
	})
	// A premiere has no rank until reports show its first starts, which need its budget.
	slices.SortStableFunc(states, func(a, b *videoState) int {
		return cmp.Or(cmp.Compare(p.getAnnouncedRate(b), p.getAnnouncedRate(a)), cmp.Compare(getRank(b), getRank(a)))
	})
	states = states[:min(len(states), 2*maxHotVideos)]
	slices.SortStableFunc(states, func(a, b *videoState) int { return cmp.Compare(a.steadyState.cost, b.steadyState.cost) })

	hotVideos := make([]model.HotVideo, len(states))
	cachedHeadroom := max(cachedHeadroomFraction*p.fleet.totalCapacity/video.DataFragments, 5*viewerRate*p.totals.coldCost)
	maxCachedCost := p.totals.coldCost / 2 / math.Pow(max(1, p.statistics.AdmissionUsage), 2)
	for index, state := range states {
		hot := model.HotVideo{Version: state.reference.Version, Budget: p.computeVideoBudget(state, headrooms), ClusterCost: state.steadyState.cost}
		// Only a viewer can show whether a CDN serves the video.
		isUnknown := pausedUsage < 1+cachedHeadroomFraction*getRank(state) && float64(state.playing.Requests) < 1.5*viewerRate &&
			cachedHeadroom > viewerRate*state.steadyState.cost
		if isCached := state.steadyState.cost <= maxCachedCost; (isCached || isUnknown) && cachedHeadroom > state.getPeakLoad() {
			cachedHeadroom = (cachedHeadroom - state.getPeakLoad()) / 2
			// The sooner many starts show their cost, the fewer of them are refused.
			hot.CachedHeadroom = cachedHeadroom * min(max(1, state.getOfferedRate()/viewerRate), 4)
		}
		hotVideos[index] = hot
	}
	return hotVideos
}

func (s *videoState) getPeakLoad() float64 { return max(s.present.load, s.steadyState.load) }

// computeVideoBudget returns the headroom of a video on its own copies, as a mean over its reads.
func (p *Planner) computeVideoBudget(state *videoState, headrooms []float64) model.StartBudget {
	placement := state.placement
	if placement == nil || !p.fleet.containsPlacement(placement) {
		return model.StartBudget{}
	}
	var headroom, saturated float64
	for _, flow := range appendFlows(nil, placement, state.positions, 1, 0) {
		// The new load needs a reserve too, unless extra copies or a present pause provide it.
		reservePause := len(flow.Extras) == 0 && p.fleet.countDownHomes(placement) == 0
		supplies := flow.SumByFragment(headrooms)
		rate := optimizer.ComputeMaxRate(supplies[:], reservePause)
		if headroom += flow.Rate * rate; rate == 0 {
			saturated += flow.Rate
		}
	}
	if p.fleet.diskCount > p.fleet.upCount {
		// The other disks of a server are of no use to a copy.
		var diskSupplies optimizer.PerFragment
		for _, held := range placement.ListCopies() {
			diskSupplies[held.Fragment] += utilizationLimit * p.fleet.getDiskCapacity(held.Node)
		}
		headroom = min(headroom, optimizer.ComputeMaxRate(diskSupplies[:], p.fleet.countDownHomes(placement) == 0)-state.present.load)
	}
	cost := state.present.cost
	if float64(video.TotalFragments*placement.FragmentBytes) > liveFraction*p.config.ExtraCopyFraction*float64(p.fleet.storedBytes) || !p.policy.ExtraCopies {
		// Extra copies cannot cover the whole video, so its dispersed viewers will read from its homes.
		headroom, cost = headroom-p.computeGrowthReserve(state.present.load, max(state.steadyState.load, state.slowRate)), state.steadyState.cost
	}
	if saturated > saturatedFraction {
		headroom = 0
	}
	return model.StartBudget{Headroom: max(0, headroom), Cost: cost, OfferedLoad: cost * state.getOfferedRate()}.ExpectStarts(cost * p.getAnnouncedRate(state))
}

// getAnnouncedRate returns the objects per second that a premiere's starts of one second add, until reports can show them.
func (p *Planner) getAnnouncedRate(state *videoState) float64 {
	if state.premiere == nil || p.now.Sub(state.premiere.StartsAt).Abs() > announcedStartsTime {
		return 0
	}
	return float64(state.premiere.ExpectedViewers) / max(state.premiere.Ramp.Seconds(), video.SegmentSeconds) * state.estimateViewerRate()
}
