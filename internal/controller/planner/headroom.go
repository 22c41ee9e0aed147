package planner

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// utilizationLimit is the highest committed utilization that may last. The rest covers queueing
	// and the error of the measurements.
	utilizationLimit = 0.97
	// maxBacklog is in seconds. In seek order a read waits up to three times the backlog, and players
	// abandon it after 10 s.
	maxBacklog = 2.5
	// Paused viewers who resume are a rise of the load that the reserve exists for, so this share of it
	// counts as theirs. The rest covers the windows that they read again.
	lentReserveShare = 0.75
)

// planAdmission sets the load that new streams may add, such that the admitted streams fit both now
// and after the worst pause of one server per video. Invariant: in both cases, no server's load plus its
// headroom exceeds its limit, and the cluster's headroom also leaves room for the load that is still to come.
func (p *Planner) planAdmission(balance *optimizer.Balance, usefulCopyFraction, elapsed float64) {
	// The load of few viewers is noisy, and each of its dips would admit another.
	noise := 0.5 / math.Sqrt(max(p.totals.requestRate/viewerRate, 25))
	sustainedLimit := min(utilizationLimit, 1-noise) - p.fleet.computeReservedUtilization()
	tolerable := p.videos.viewers.computeTolerableLoad(1)
	// The viewers who end soon may watch other videos than one that dominates a server.
	excesses := computeLargestVideoShares(balance)
	for node, share := range excesses {
		excesses[node] = (tolerable - 1) * (1 - share*share)
	}
	headrooms, clusterHeadroom := slices.Clone(balance.Capacities), math.Inf(1)
	applyLimits := func(balance *optimizer.Balance, getLimit func(node int) float64) (usage float64) {
		limits := make([]float64, len(headrooms))
		spares := make([]float64, len(headrooms))
		for node, capacity := range balance.Capacities {
			if capacity > 0 {
				limits[node] = getLimit(node) * capacity
				spares[node] = max(0, limits[node]-balance.Loads[node])
				headrooms[node] = min(headrooms[node], spares[node])
			}
		}
		// Without flows no pause has been tried. No reserve covers one among the last 8 servers.
		clusterHeadroom = min(clusterHeadroom, optimizer.ComputeMaxRate(spares, len(balance.Flows) == 0 && p.fleet.upCount > video.DataFragments))
		return measureBottleneck(balance, limits)
	}
	usage := applyLimits(balance, func(node int) float64 {
		// The excess is also allowed without a pause, until the queues show that it is real.
		congestion := p.fleet.backlogs[node] / p.computeTolerableBacklog()
		// Viewers who wait for every read request no more than they get, which hides an overload. Each
		// multiple by which a lasting backlog exceeds a normal one takes half of the capacity off the limit.
		backlogPenalty := max(0, p.fleet.lastingBacklogs[node]/min(0.4*p.totals.windowSeconds, maxBacklog)-1) / 2
		return max(0.1, sustainedLimit+excesses[node]*max(0, 1-congestion*congestion)-backlogPenalty)
	})
	var pausedUsage, lendableLoad float64
	if p.policy.Admission {
		paused := balance.ExcludeServers(listPausedServers(balance), countBalancePasses(balance.Flows))
		// Read replicas are spread by capacity, and the reads of those that pause fall back to fragments.
		p.pausedShare = 1 - sum(paused.Capacities)/max(p.fleet.totalCapacity, 1e-9)
		growth := 1 + p.pausedShare*p.videos.reads.computeFallbackGrowth(p.fleet.unit)
		// The reserve applies here only: the limit without a pause already falls as the queues grow.
		pausedUsage = applyLimits(paused, func(node int) float64 {
			return (1 - p.computeReserve()) * (sustainedLimit + excesses[node]) / growth
		})
		lendableLoad = lentReserveShare * min(p.config.AdmissionReserve, p.computeReserve()) * sustainedLimit / growth * sum(paused.Capacities) / video.DataFragments
	}
	p.statistics.AdmissionUsage = max(usage, pausedUsage)
	burstHeadroom := p.setServerHeadrooms(headrooms)
	unplacedLoad := p.computeUnplacedLoad(balance)
	if unplacedLoad > p.fleet.totalCapacity/video.DataFragments/2 || p.isLoadingInheritedPlacements() {
		return // The gateways' last plan is better informed.
	}
	// The reserve for paused viewers does not grow with the requests, so it is no part of their cost.
	playingReserve := unplacedLoad + p.computeGrowthReserve(p.totals.presentLoad, p.totals.steadyStateLoad)
	pausedReserve := p.computePausedReserve(lendableLoad)
	reserve, presentLoad := playingReserve+pausedReserve, max(p.totals.presentLoad, viewerRate)
	playingUsage, reserveFactor := p.statistics.AdmissionUsage*(1+playingReserve/presentLoad), 1+reserve/presentLoad
	p.statistics.AdmissionUsage *= reserveFactor
	if len(p.videos.premiereStates) > 0 {
		usefulCopyFraction = 0 // Its audience will not come back later.
	}
	unlentHeadroom := max(0, clusterHeadroom-reserve)
	lastingHeadroom := p.lending.lendHeadroom(unlentHeadroom, &p.totals, usefulCopyFraction, elapsed)
	p.statistics.PaybackSeconds = p.lending.getPaybackSeconds()
	// The averages of a new planner have few samples, and an admission on their error is irrevocable.
	confidentHeadroom := lastingHeadroom * min(1, p.videos.age/rateTimeConstantSeconds)
	// Viewers also fall silent when a CDN begins to serve them, which only further starts can show.
	probedUsage := pausedUsage * reserveFactor
	if playingUsage < (1-lentReserveShare)*p.config.AdmissionReserve {
		probedUsage = playingUsage
	}
	p.plan.Admission = model.AdmissionPlan{
		GatewayCount:       len(p.videos.lastReports),
		Budget:             model.StartBudget{Headroom: min(confidentHeadroom, burstHeadroom), Cost: p.totals.coldCost, OfferedLoad: p.totals.offeredLoad},
		SizeCost:           p.totals.sizeCost,
		HotVideos:          p.planHotVideos(headrooms, probedUsage),
		RequestUtilization: min(playingUsage, 1) / p.totals.requestRate,
		LastingHeadroom:    lastingHeadroom,
	}
	switch {
	case unlentHeadroom > 2*lastingHeadroom && unlentHeadroom > model.PlanSeconds*p.totals.offeredLoad:
		p.plan.Admission.LimitingResource = api.ResourceReplicas
	case pausedReserve > 0 && clusterHeadroom-playingReserve > 2*lastingHeadroom:
		p.plan.Admission.LimitingResource = api.ResourcePausedViewers
	case burstHeadroom < lastingHeadroom || usage > pausedUsage && p.isCongested():
		p.plan.Admission.LimitingResource = api.ResourceDiskQueues
	}
}

// computePausedReserve returns the load to keep free for paused viewers, beyond up to lendableLoad of the admission reserve.
// When they resume, the disks must read half a window for each before its buffer ends. That takes precedence.
func (p *Planner) computePausedReserve(lendableLoad float64) float64 {
	pausedLoad, bufferSeconds := p.pausedViewers.sumLoad(), p.videos.viewers.getUsableBuffer()/usableBufferFraction
	rereadSeconds := video.DataFragments * pausedLoad / max(p.fleet.totalCapacity, 1e-9) * p.totals.windowSeconds / 2
	return max(0, pausedLoad-lendableLoad*max(0, 1-rereadSeconds/max(bufferSeconds, 1)))
}

// setServerHeadrooms limits headrooms to the starts whose first reads fit into each queue, and returns
// that limit for the cluster.
func (p *Planner) setServerHeadrooms(headrooms []float64) (burstHeadroom float64) {
	diskShare := min(1, p.calibration.getRatio(&p.fleet)) // The other reads hit the page cache.
	// A start reads a manifest too, so one from a read replica counts for two operations.
	operationShare := min(1, 2*p.videos.reads.countCopiesPerMiss()/video.DataFragments)
	for node, capacity := range p.fleet.capacities {
		// Whatever the forecast, each start adds a read to the backlog at once.
		burst := max(0, 1.5*maxBacklog-p.fleet.backlogs[node]) * capacity * viewerRate * p.totals.coldCost / (diskShare * operationShare)
		burstHeadroom += burst / video.DataFragments
		p.plan.Servers[node].Headroom = min(headrooms[node], burst)
	}
	return burstHeadroom
}

// measureBottleneck returns the load over the limit of the servers that are as utilized as the busiest one.
func measureBottleneck(balance *optimizer.Balance, limits []float64) float64 {
	var limit, load float64
	threshold := 0.97 * balance.GetPeakUtilization()
	for node := range limits {
		if balance.GetUtilization(video.NodeID(node)) >= threshold {
			limit, load = limit+limits[node], load+balance.Loads[node]
		}
	}
	return load / max(limit, 1e-9)
}

// computeUnplacedLoad returns the load of the videos whose placements are not loaded yet, as after
// an election. Their reserve for a pause is unknown, so it is that of a video with servers of its own.
func (p *Planner) computeUnplacedLoad(balance *optimizer.Balance) float64 {
	load := p.totals.presentLoad
	for i := range balance.Flows {
		load -= balance.Flows[i].Rate
	}
	return max(0, load) * video.TotalFragments / (video.TotalFragments - 1)
}

// isLoadingInheritedPlacements reports whether a new leader lacks the placements for over a twentieth of the
// load. The few videos that it knows would seem to carry all of it, and to allow many pauses at once.
func (p *Planner) isLoadingInheritedPlacements() bool {
	const maxLoadingSeconds, maxUnplacedShare = 60, 0.05
	if p.videos.age > maxLoadingSeconds {
		return false
	}
	var unplacedLoad float64
	for _, state := range p.videos.states {
		if state.placement == nil && state.recentStarts == 0 {
			unplacedLoad += state.getWeight() * state.present.load
		}
	}
	return unplacedLoad > maxUnplacedShare*p.totals.presentLoad
}

// computeGrowthReserve returns the load to keep free for hit ratios that will not last.
func (p *Planner) computeGrowthReserve(presentLoad, steadyStateLoad float64) float64 {
	if presentLoad += 1e-6; steadyStateLoad <= presentLoad {
		return 0
	}
	viewers := &p.videos.viewers
	return presentLoad * (viewers.computeTolerableLoad(1)/viewers.computeTolerableLoad(steadyStateLoad/presentLoad) - 1)
}

// computeTolerableBacklog returns the seconds of queued work at which a server is overloaded. That is
// half of the viewers' usable buffer, and half of the media in one read, since viewers who wait for
// every read of 4 s cannot queue more than that.
func (p *Planner) computeTolerableBacklog() float64 {
	return min(max(min(p.videos.viewers.getUsableBuffer(), p.totals.windowSeconds), 1)/2, maxBacklog)
}

func (p *Planner) isCongested() bool {
	return sum(p.fleet.backlogs) > float64(p.fleet.upCount)*p.computeTolerableBacklog()/2
}

// computeLargestVideoShares returns the fraction of each server's load that one video causes.
func computeLargestVideoShares(balance *optimizer.Balance) []float64 {
	shares, ownLoads, owners := make([]float64, len(balance.Loads)), make([]float64, len(balance.Loads)), make([]int, len(balance.Loads))
	var nodes []video.NodeID
	for index := range balance.Flows {
		flow, reads := &balance.Flows[index], balance.GetReads(index)
		nodes = flow.ListNodes(nodes[:0])
		for i, node := range nodes {
			// The flows of one video are adjacent.
			if owners[node] != flow.Owner {
				owners[node], ownLoads[node] = flow.Owner, 0
			}
			ownLoads[node] += reads[i]
			shares[node] = min(1, max(shares[node], ownLoads[node]/max(balance.Loads[node], 1e-9)))
		}
	}
	return shares
}
