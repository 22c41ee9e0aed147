package planner

import (
	"math"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cachemodel"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

// maxMemoryHitRatio limits the hits that admission owes to memory alone being assigned. A rolling restart can empty all
// of it within minutes, and the reserve and the buffers cover the rise of the load only up to about 30% of the bytes. The ratio
// counts objects, of which the small ones hit more often.
const maxMemoryHitRatio = 0.4

// cacheForecast describes the caches and windows once seeks and time have dispersed all viewers over their videos.
type cacheForecast struct {
	// The residence times, in seconds, in the gateways alone, in the nodes alone, and in all caches.
	gatewayResidence, nodeResidence, residence float64
	gatewayCount, flashHitRatio                float64
	// Beyond durableHitRatio, flashHitRatio counts only as far as the present viewers would keep those
	// objects in memory by themselves, for refilledResidence.
	durableHitRatio, refilledResidence float64
	// operationGrowth, at least 1, is the factor by which the windows shrink.
	operationGrowth float64
	// lostShare is the fraction of the nodes' caches that a pause removes.
	lostShare float64
}

// forecastCaches divides the nodes' memory between windows and cache, so that no byte counts for both.
// At their present length, the windows' memory is proportional to the misses. They take it from the
// cache, which adds misses, and shrink once the cache has none left.
func (p *Planner) forecastCaches(playing model.Traffic) cacheForecast {
	// Each gateway caches the same popular objects, so together they act as one cache of the mean size.
	var gatewayBytes float64
	for _, report := range p.videos.lastReports {
		gatewayBytes += float64(report.CacheBytes) / float64(len(p.videos.lastReports))
	}
	var demand cachemodel.Demand
	parts := parallel.MapChunks(p.videos.states, func(_ int, states []*videoState) (part cachemodel.Demand) {
		for _, state := range states {
			if state.placement != nil {
				part.Add(state.getWeight()*float64(video.DataFragments*state.placement.FragmentBytes), computeDensity(state))
			}
		}
		return part
	})
	for index := range parts {
		demand.Merge(&parts[index])
	}
	forecast := cacheForecast{gatewayResidence: demand.FindResidence(gatewayBytes), operationGrowth: 1, lostShare: p.pausedShare}
	forecast.gatewayCount, forecast.flashHitRatio = float64(max(len(p.videos.lastReports), 1)), p.videos.reads.computeFlashHitRatio()
	cacheOnlyBytes, memoryBytes := p.fleet.sumCacheCapacities()
	assignedBytes := p.fleet.sumAssignedMemory()
	if forecast.durableHitRatio = forecast.flashHitRatio; cacheOnlyBytes < assignedBytes { // Otherwise flash has what memory has.
		forecast.durableHitRatio = min(forecast.flashHitRatio, maxMemoryHitRatio)
	}
	p.videos.reads.uncountedHitRatio = forecast.flashHitRatio - forecast.durableHitRatio
	cacheOnlyBytes *= 1 - forecast.getMeasuredFlashWeight()
	// The objects that flash and assigned memory serve need no window.
	uncachedWindowBytes := (1 - forecast.getMeasuredFlashWeight()*forecast.durableHitRatio) * float64(playing.Requests) * p.videos.reads.computeWindowBytes(p.totals.windowSeconds)
	var windowBytes, nodeCacheBytes float64
	const iterationCount = 4
	for range iterationCount {
		// The nodes hold up to 12 fragments of a cached object, and not all of them on nodes with free memory.
		nodeCacheBytes = (cacheOnlyBytes + memoryBytes - windowBytes) / 2
		forecast.residence = demand.FindResidence(gatewayBytes + nodeCacheBytes)
		requiredBytes := uncachedWindowBytes * demand.ComputeMissRatio(forecast.residence)
		if windowBytes = min(requiredBytes, selection.TargetFill*memoryBytes); windowBytes > 0 {
			forecast.operationGrowth = max(1, min(requiredBytes/windowBytes, p.totals.windowSeconds/video.SegmentSeconds))
		}
	}
	// Viewers also share the windows of those who are just behind them.
	sharingSeconds := max(0, p.totals.windowSeconds/forecast.operationGrowth-video.SegmentSeconds) / 4
	forecast.residence, forecast.nodeResidence = forecast.residence+sharingSeconds, demand.FindResidence(nodeCacheBytes)+sharingSeconds
	if forecast.durableHitRatio < forecast.flashHitRatio {
		forecast.refilledResidence = demand.FindResidence(gatewayBytes + nodeCacheBytes + assignedBytes/2)
	}
	return forecast
}

// sumAssignedMemory returns a lower bound: CacheBytes has all memory but the windows', and MemoryBytes all but the assigned part.
func (f *fleet) sumAssignedMemory() (byteCount float64) {
	for node := range f.nodes {
		if server := &f.nodes[node]; server.Up && server.Status.MemoryBytes > 0 {
			byteCount += float64(max(0, server.Status.CacheBytes-server.Status.FlashBytes-server.Status.MemoryBytes))
		}
	}
	return byteCount
}

// getMeasuredFlashWeight returns how far, from 0 to 1, flash counts by its measured hit ratio instead of
// its size. Its content follows days of history, which the present viewers do not show.
func (c cacheForecast) getMeasuredFlashWeight() float64 {
	const significantHitRatio = 0.2
	return min(1, c.flashHitRatio/significantHitRatio)
}

// computeMissRatio returns that of a video's viewers once they have dispersed. A crowd that does not seek yet may begin to.
func (c cacheForecast) computeMissRatio(state *videoState) float64 {
	ratio := c.computeUnassignedMissRatio(state)
	if c.durableHitRatio >= c.flashHitRatio {
		return (1 - c.flashHitRatio) * ratio
	}
	refilled := c
	refilled.residence, refilled.nodeResidence = c.refilledResidence, c.refilledResidence
	return max((1-c.flashHitRatio)*ratio, min((1-c.durableHitRatio)*ratio, refilled.computeUnassignedMissRatio(state)))
}

// computeUnassignedMissRatio is computeMissRatio for the caches that follow the present viewers.
func (c cacheForecast) computeUnassignedMissRatio(state *videoState) float64 {
	density := computeDensity(state)
	// Paused servers take their share of the cache with them. Others cache an object again at its next
	// request, and buffers absorb the misses of the first refillSeconds.
	const refillSeconds = 10
	ratio := max(math.Exp(-c.residence*density), c.lostShare*math.Exp(-min(c.residence, c.gatewayResidence+refillSeconds)*density))
	if state.playing.Misses >= viewerRate/2 {
		// Each gateway's cache warms up by its own requests alone.
		gatewayRatio := computeColdMissRatio(density / c.gatewayCount)
		ratio = max(ratio, computeColdMissRatio(density), gatewayRatio*math.Exp(-c.nodeResidence*density))
	}
	return ratio
}

// computeColdMissRatio returns the peak miss ratio of a cache that has not seen the whole video. After the time
// t, the share s = t/seekIntervalSeconds of the viewers has seeked, and exp(-density*s*t/2) of the objects are still new.
func computeColdMissRatio(density float64) float64 {
	const seekIntervalSeconds = 600
	return min(1, 1/math.Sqrt(math.E*seekIntervalSeconds*density))
}

// computeDensity returns the requests per second for each object of a video whose viewers have dispersed.
func computeDensity(state *videoState) float64 {
	if state.placement == nil {
		return 0
	}
	return max(0, float64(state.playing.Requests)) / float64(max(state.placement.ObjectCount, 1))
}
