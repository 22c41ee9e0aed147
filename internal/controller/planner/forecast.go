package planner

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/demand"
)

const (
	// homeShare is the fraction of its home servers' capacity above which a video gets extra copies.
	homeShare = 0.25
	// copyShare is the fraction of a server's capacity that one extra copy is counted on for.
	copyShare = 0.33
	// trendSeconds is the time for which the present growth of a video's rate is extrapolated.
	trendSeconds = 15
	// lastingReadFraction of the read rate is taken as lasting, whatever the committed rate. That
	// lags by a buffer's length when viewers appear with full buffers, as from another cluster.
	lastingReadFraction = 0.6
	// lookaheadSeconds is how far ahead of the viewers extra copies are made. It outlasts a failover.
	lookaheadSeconds = 240
	// burstSeconds is the media that a new viewer fetches at once.
	burstSeconds = 30
	// A chunk has a power of two of objects, at most what one server copies in chunkCopySeconds.
	minChunkLength, maxChunkLength = 2, 64
	chunkCopySeconds               = 2
)

// forecast is the expected peak demand for one video.
type forecast struct {
	rate   float64 // of the whole video
	chunks []chunk // in playback order
}

// chunk is a range of objects that gets extra copies on its own choice of servers. A crowd spans
// many chunks at any time, so about one extra copy of each fragment spreads it over the fleet.
type chunk struct {
	objects video.ObjectRange
	rate    float64 // peak reads per second while the viewers pass
	delay   float64 // seconds until they arrive
}

// forecastRate returns the rate that a video's viewers and attempted starts will soon cause.
func (p *Planner) forecastRate(state *videoState) float64 {
	rate := state.present.load
	growth := state.present.cost*state.admittedRate*p.getRefusalFactor(state) - rate/max(state.placement.Duration.Seconds(), 1)
	// No copy can serve a load beyond the fleet's capacity. It appears while all viewers wait for their first
	// reads, as after a restart, and would make every video seem hot.
	overload := max(1, video.DataFragments*p.totals.presentLoad/max(p.fleet.totalCapacity, 1e-9))
	return max(rate+trendSeconds*max(0, growth), lastingReadFraction*state.readRate) / overload
}

// getRefusalFactor returns attempted starts over admitted ones, if more copies could admit them.
func (p *Planner) getRefusalFactor(state *videoState) float64 {
	const minimumHeadroom, maxFactor = 0.05, 3
	if p.plan.Admission.Budget.Headroom*video.DataFragments < minimumHeadroom*p.fleet.totalCapacity {
		return 1
	}
	return min(1+max(0, state.offeredRate-state.admittedRate)/(state.admittedRate+demand.EstimateViewerRate(state.placement)), maxFactor)
}

// computeExtraFraction returns the fraction of rate that should be read from extra copies.
func (p *Planner) computeExtraFraction(placement *video.Placement, rate float64) float64 {
	reads, homeCapacity := video.DataFragments*rate, p.fleet.sumHomeCapacity(placement)
	if reads == 0 || homeCapacity == 0 {
		return 0
	}
	return max(0, 1-homeCapacity*max(homeShare, reads/p.fleet.totalCapacity)/reads)
}

// audience is where a video's viewers are, and how those of an announced premiere will arrive.
type audience struct {
	// prefix[i] is the rate of the objects before i.
	prefix []float64
	// A package is stored as one run of objects for each rendition.
	runLength        int
	objectsPerSecond float64
	// arrivalLoad is what the premiere adds to each run per second, for rampSeconds, since elapsedSeconds.
	arrivalLoad, rampSeconds, elapsedSeconds float64
}

// forecastChunk predicts the peak of the objects [first, end): viewers advance through the video,
// so the rate that is now up to lookaheadSeconds before them will pass over them.
func (a *audience) forecastChunk(first, end int) chunk {
	result := chunk{objects: video.ObjectRange{First: uint32(first), Count: uint32(end - first)}}
	// A higher rate further back replaces the delay only if it is much higher.
	var rateAtDelay float64
	for shift := range 1 + min(int(lookaheadSeconds*a.objectsPerSecond), end) {
		rate := a.prefix[end-shift] - a.prefix[max(first-shift, 0)]
		result.rate = max(result.rate, rate)
		if rate > 2*rateAtDelay {
			rateAtDelay, result.delay = rate, float64(shift)/a.objectsPerSecond
		}
	}
	delay := float64(min(first%a.runLength, (end-1)%a.runLength))/a.objectsPerSecond - a.elapsedSeconds
	if rate := a.arrivalLoad * min(float64(end-first)/a.objectsPerSecond, a.rampSeconds); delay <= lookaheadSeconds && rate > result.rate {
		result.rate, result.delay = rate, max(0, delay)
	}
	return result
}

// forecastDemand has no chunks while the positions are unknown and no premiere is announced.
func (p *Planner) forecastDemand(state *videoState) forecast {
	placement := state.placement
	duration, result := max(placement.Duration.Seconds(), 1), forecast{rate: p.forecastRate(state)}
	runCount := max(1, math.Round(float64(placement.ObjectCount)/float64(placement.SegmentCount+1)))
	viewers := audience{prefix: make([]float64, placement.ObjectCount+1), runLength: max(1, placement.ObjectCount/int(runCount))}
	viewers.objectsPerSecond = float64(viewers.runLength) / duration
	if total := sum(state.positions); total > 0 {
		for index, rate := range state.positions {
			viewers.prefix[index+1] = viewers.prefix[index] + rate/total*result.rate
		}
	}
	if premiere := state.premiere; premiere != nil {
		viewers.rampSeconds, viewers.elapsedSeconds = max(premiere.Ramp.Seconds(), video.SegmentSeconds), max(0, p.now.Sub(premiere.StartsAt).Seconds())
		arrivalLoad := float64(premiere.ExpectedViewers) / viewers.rampSeconds * demand.EstimateViewerRate(placement) * p.totals.computeColdCost(state)
		result.rate = max(result.rate, arrivalLoad*min(viewers.rampSeconds+burstSeconds/2, duration))
		viewers.arrivalLoad = arrivalLoad / runCount
	}

	// Stray viewers do not justify copies, as long as the homes could serve them all over the video.
	strayDensity := homeShare * p.fleet.sumHomeCapacity(placement) / video.DataFragments / float64(max(placement.ObjectCount, 1))
	// The end of a chunk cuts a window short.
	minLength := roundDownToPowerOfTwo(minChunkLength * max(1, p.totals.windowSeconds/video.SegmentSeconds))
	maxLength := max(minLength, roundDownToPowerOfTwo(min(chunkCopySeconds/p.fleet.typical.Mean()/p.totals.coldCost, maxChunkLength)))
	limits := p.listLengthLimits(placement, maxLength)
	var addChunks func(first, length int)
	addChunks = func(first, length int) {
		end := min(first+length, placement.ObjectCount)
		if first >= end {
			return
		}
		// One copy should carry a chunk's rate. Longer chunks need more bytes, and shorter ones more copies.
		next := viewers.forecastChunk(first, end)
		if (length > minLength && next.rate > 2*copyShare*p.fleet.getMeanDiskCapacity()) || length > slices.Min(limits[first:end]) {
			addChunks(first, length/2)
			addChunks(first+length/2, length/2)
		} else if next.rate > strayDensity*float64(end-first) {
			result.chunks = append(result.chunks, next)
		}
	}
	for first := 0; first < placement.ObjectCount; first += maxLength {
		addChunks(first, maxLength)
	}
	return result
}

// listLengthLimits returns for each object the length of its shortest extra copy, at most maxLength.
// A chunk is no longer, so that every copy covers whole chunks.
func (p *Planner) listLengthLimits(placement *video.Placement, maxLength int) []int {
	limits := slices.Repeat([]int{maxLength}, placement.ObjectCount)
	for _, extra := range append(p.pending.listCopies(AddExtra, placement.Version), placement.Extras...) {
		first, end := getBounds(extra.Range, placement.ObjectCount)
		length := roundDownToPowerOfTwo(float64(2*(end-first) - 1)) // The last chunk may be truncated.
		for index := first; index < end; index++ {
			limits[index] = min(limits[index], length)
		}
	}
	return limits
}

func roundDownToPowerOfTwo(value float64) int { return 1 << (bits.Len(uint(max(value, 1))) - 1) }
