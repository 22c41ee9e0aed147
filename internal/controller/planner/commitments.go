package planner

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

const (
	// viewerRate is the objects per second of one viewer, and the weight of every prior.
	viewerRate = 1.0 / video.SegmentSeconds
	// calibrationTimeConstantSeconds is the time constant, in seconds, of the comparison with the disks' busy time.
	calibrationTimeConstantSeconds = 30
	// These are the objects that a player with 30 s of buffer fetches in vain for each played one, if it
	// seeks every 4 minutes or every minute.
	minDiscardedRatio, maxDiscardedRatio = 0.125, 0.5
	// unusedRatioMargin allows for the lag of the nodes' ratio in a surge: they count a window's unused blocks
	// only after its reader has been silent, and average over minutes (journal/overload.md).
	unusedRatioMargin = 1.4
	// gatewayLossDuration is the time in which a lost gateway's viewers play what it had read: first their
	// buffers, and then their windows, which end at an even rate during lostWindowSeconds.
	gatewayLossDuration, lostWindowSeconds = 90 * time.Second, 60
)

// commitment is the load of a video's admitted streams.
type commitment struct {
	load float64 // reads per second
	cost float64 // reads for each object of a further viewer
}

// totals are the commitments of all videos.
type totals struct {
	presentLoad, steadyStateLoad float64
	requestRate                  float64 // objects per second
	viewerCount                  float64
	// offeredLoad is the steady-state load that the attempted starts of one second would add.
	offeredLoad float64
	// These are the attempted and the admitted starts per second.
	attemptRate, startRate float64
	// coldCost is the cost of a video without viewers, and sizeCost scales it for larger objects.
	coldCost float64
	sizeCost model.SizeCost
	// windowSeconds is the mean duration of the media that one operation reads.
	windowSeconds float64
}

func (t *totals) computeViewerLoad() float64 {
	return max(t.presentLoad, t.steadyStateLoad) / max(t.viewerCount, 1)
}

func (t *totals) computeColdCost(state *videoState) float64 {
	return t.coldCost * t.sizeCost.ComputeFactor(state.estimateObjectBytes())
}

// readUnit converts disk work to reads. A read is the mean operation on each of 8 servers.
type readUnit struct{ perOperation, perByte float64 }

func (u readUnit) countReads(traffic model.Traffic) float64 {
	return max(0, u.perOperation*float64(traffic.Operations)+u.perByte*float64(traffic.Bytes))
}

// calibration compares the disks' busy time with the work that gateways report. The ratio covers
// hedges, manifests, abandoned reads, the gain of seek order and the error of the service models.
type calibration struct{ recent, measured, reported float64 }

func (c *calibration) update(f *fleet, videos *videoTable, elapsed float64) {
	if videos.age == elapsed {
		*c = calibration{}
	}
	var measured float64
	for node, capacity := range f.capacities {
		utilization := f.nodes[node].Status.Utilization
		// The plan puts all load on the homes. What read replicas have taken to a new server is no longer on those.
		if 2*f.nodes[node].Status.StoredBytes*int64(f.upCount) < f.storedBytes {
			utilization = min(utilization, f.utilizations[node])
		}
		measured += capacity * utilization / video.DataFragments
	}
	// A server's utilization lags by half as much as readRate does.
	c.recent += computeGain(elapsed, rateTimeConstantSeconds/2) / computeGain(videos.age, rateTimeConstantSeconds/2) * (measured - c.recent)
	gain := computeGain(elapsed, calibrationTimeConstantSeconds)
	c.measured += gain * (c.recent - c.measured)
	c.reported += gain * (videos.readRate - c.reported)
}

// getRatio returns the measured load over the reported one. The prior keeps it near 1 on an idle fleet.
func (c *calibration) getRatio(f *fleet) float64 {
	prior := 0.05*f.totalCapacity/video.DataFragments + viewerRate
	return (c.measured + prior) / (c.reported + prior)
}

// updateCommitments sets the present and the steady-state demand of each video, and of all together.
func (p *Planner) updateCommitments() {
	var playing model.Traffic
	for _, part := range parallel.MapChunks(p.videos.states, func(_ int, states []*videoState) (part model.Traffic) {
		for _, state := range states {
			part.Add(state.playing, float32(state.getWeight()))
		}
		return part
	}) {
		playing.Add(part, 1)
	}
	unit, ratio := p.fleet.unit, p.calibration.getRatio(&p.fleet)
	meanMissCost := ratio * (unit.countReads(playing) + viewerRate) / (float64(playing.Misses) + viewerRate)
	watchedShare := p.computeWatchedShare(playing)
	meanCost := ratio * (watchedShare*unit.countReads(playing) + viewerRate) / (float64(playing.Requests) + viewerRate)
	p.totals = totals{
		requestRate:   viewerRate,
		coldCost:      max(meanCost, meanMissCost),
		windowSeconds: video.SegmentSeconds * (p.videos.reads.countCopiesPerMiss()*float64(playing.Misses) + 1) / (float64(playing.Operations) + 1),
	}
	p.totals.sizeCost = p.measureSizeCost(playing)
	loadScale, requestScale := p.computePlayingScales(playing)
	caches := p.forecastCaches(playing)
	missCostGrowth := p.forecastMissCostGrowth(playing, caches.operationGrowth)
	// Flash leaves only the most expensive objects of a popular video to the disks. Its hit ratio is the
	// fleet's, so it applies to the fleet's mean cost.
	meanWeight, unpairedMisses := caches.getMeasuredFlashWeight(), p.videos.sumUnpairedMisses()
	parts := parallel.MapChunks(p.videos.states, func(_ int, states []*videoState) (part totals) {
		for _, state := range states {
			load, requests := ratio*unit.countReads(state.playing), max(0, float64(state.playing.Requests))
			// The viewers that a CDN serves start at a gateway, and then request nothing from it.
			originShare := min(1, (requests+state.waitingRate+viewerRate)/(max(0, state.recentStarts-state.lastAdmitted)+viewerRate))
			presentCost := (watchedShare*load + viewerRate*p.totals.coldCost) / (requests + viewerRate)
			state.missCost = (load + viewerRate*meanMissCost) / (max(0, float64(state.playing.Misses)) + viewerRate)
			// The hit ratio of flash already counts the audio that it serves.
			pairedCost := state.missCost * computePairingFactor(state.playing, (1-meanWeight)*unpairedMisses[state])
			missCost := pairedCost + meanWeight*(meanMissCost-pairedCost)
			steadyStateCost := missCostGrowth * missCost * caches.computeMissRatio(state)
			// So few viewers do not owe their hits to each other. Without a placement the density is unknown.
			if requests < 2.5*viewerRate || state.placement == nil {
				steadyStateCost = min(steadyStateCost, presentCost)
			}
			// The fleet's mean is an unbiased prior for the sum of the playing viewers, but not for those who start.
			startScale := (watchedShare*load + viewerRate*p.totals.computeColdCost(state)) / (watchedShare*load + viewerRate*p.totals.coldCost)
			starting, costScale := originShare*state.startingRate+state.waitingRate, originShare*startScale
			state.present = commitment{load: min(loadScale, watchedShare)*load + startScale*starting*presentCost, cost: costScale * presentCost}
			state.steadyState = commitment{load: (requestScale*requests + startScale*starting) * steadyStateCost, cost: costScale * max(presentCost, steadyStateCost)}
			weight := state.getWeight()
			part.requestRate += weight * (requestScale*requests + starting)
			part.viewerCount += weight * (requestScale*requests + starting) / state.estimateViewerRate()
			part.presentLoad += weight * state.present.load
			part.steadyStateLoad += weight * state.steadyState.load
			part.offeredLoad += weight * state.getOfferedRate() * state.steadyState.cost
			part.attemptRate += weight * state.offeredRate / state.estimateViewerRate()
			part.startRate += weight * state.admittedRate / state.estimateViewerRate()
		}
		return part
	})
	for _, part := range parts {
		p.totals.requestRate += part.requestRate
		p.totals.viewerCount += part.viewerCount
		p.totals.presentLoad += part.presentLoad
		p.totals.steadyStateLoad += part.steadyStateLoad
		p.totals.offeredLoad += part.offeredLoad
		p.totals.attemptRate += part.attemptRate
		p.totals.startRate += part.startRate
	}
}

// measureSizeCost describes the misses whose cost is coldCost. It has the same prior: one viewer whose objects each take one read.
func (p *Planner) measureSizeCost(playing model.Traffic) model.SizeCost {
	type sizeSum struct{ misses, bytes float64 }
	unit, priorBytes := p.fleet.unit, video.DataFragments*p.fleet.operationBytes
	total := sizeSum{viewerRate, viewerRate * priorBytes}
	for _, part := range parallel.MapChunks(p.videos.states, func(_ int, states []*videoState) (part sizeSum) {
		for _, state := range states {
			if objectBytes := state.estimateObjectBytes(); objectBytes > 0 {
				misses := state.getWeight() * max(0, float64(state.playing.Misses))
				part.misses, part.bytes = part.misses+misses, part.bytes+misses*objectBytes
			}
		}
		return part
	}) {
		total.misses, total.bytes = total.misses+part.misses, total.bytes+part.bytes
	}
	return model.SizeCost{
		ObjectBytes:   total.bytes / total.misses,
		TransferShare: unit.perByte * (max(0, float64(playing.Bytes)) + viewerRate*priorBytes) / (unit.countReads(playing) + viewerRate),
		WindowLength:  p.totals.windowSeconds / video.SegmentSeconds,
	}
}

// forecastMissCostGrowth returns the steady-state load of a request that no cache serves, over the present
// load of a miss. It is at least 1.
func (p *Planner) forecastMissCostGrowth(playing model.Traffic, operationGrowth float64) float64 {
	unit, dispersed := p.fleet.unit, playing
	dispersed.Operations *= float32(operationGrowth)
	shorterWindows := (unit.countReads(dispersed) + 1e-9) / (unit.countReads(playing) + 1e-9)
	computeNewShare := func(earlierRate float64) float64 { return max(0, 1-earlierRate/(float64(playing.Requests)+viewerRate)) }
	// Where viewers soon leave, starts and exits cause most unused blocks, and those do not recur.
	unusedRatio := p.fleet.unusedRatio * math.Exp(-2*settledTimeConstantSeconds*p.pausedViewers.departures.getUsualRate())
	// The present load includes what settled viewers read in vain. Those whom a surge has added will leave
	// windows unused once they disperse, and discard buffers as soon as they seek.
	unusedWindows := 1 + computeNewShare(p.videos.settledRequestRate)*unusedRatioMargin*unusedRatio
	discardedBuffers := 1 + computeNewShare(p.videos.slowRequestRate)*min(max(unusedRatio, minDiscardedRatio), maxDiscardedRatio)
	return shorterWindows * unusedWindows * discardedBuffers
}

// computeWatchedShare returns the part of the playing disk work that may still have viewers. The windows of an
// audience that has left count for a minute longer than its requests, and would seem to be the cost of the next viewers.
func (p *Planner) computeWatchedShare(playing model.Traffic) float64 {
	const minMissesPerRequest, margin = 2, 1.25
	if p.videos.age <= 2*rateTimeConstantSeconds || p.isCongested() {
		return 1
	}
	delivered := p.videos.reads.delivered
	missesPerRequest := max(minMissesPerRequest, margin*float64(delivered.Misses/(delivered.Requests+1)))
	return min(1, missesPerRequest*float64(playing.Requests)/max(float64(playing.Misses), 1e-9))
}

// computePlayingScales corrects the two cases in which the playing traffic is wrong for as long as a
// buffer lasts. After many viewers have left, their unplayed objects still count. After a gateway's
// loss, the objects that its viewers are playing no longer do.
func (p *Planner) computePlayingScales(playing model.Traffic) (loadScale, requestScale float64) {
	noiseMargin := 1.02 + 2/math.Sqrt(2*rateTimeConstantSeconds*p.videos.requestRate+1)
	scale := 1.0
	if p.videos.age > 2*rateTimeConstantSeconds && !p.isCongested() {
		scale = min(1, (noiseMargin*p.videos.requestRate+1)/(float64(playing.Requests)+1))
	}
	if age := p.now.Sub(p.videos.gatewayLostAt); age < gatewayLossDuration {
		// The delivered traffic includes the filling of buffers, so it may add only what the lost gateways had reported.
		limit, unit := playing, p.fleet.unit
		limit.Add(p.videos.lostPlaying, float32(min(1, (gatewayLossDuration-age).Seconds()/lostWindowSeconds)))
		load, requests := min(p.videos.readRate, unit.countReads(limit)), min(p.videos.requestRate, float64(limit.Requests))
		return max(scale, (load+1)/(unit.countReads(playing)+1)), max(scale, (requests+1)/(float64(playing.Requests)+1))
	}
	return scale, scale
}
