package planner

import (
	"math"
	"math/bits"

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
	return max(rate+trendSeconds*max(0, growth), lastingReadFraction*state.readRate)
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

// forecastDemand predicts each chunk's peak: viewers advance through the video, so the rate that
// is now up to lookaheadSeconds before a chunk will pass over it. It has no chunks while the
// positions are unknown and no premiere is announced.
func (p *Planner) forecastDemand(state *videoState) forecast {
	placement := state.placement
	duration := max(placement.Duration.Seconds(), 1)
	// A package is stored as one run of objects for each rendition.
	runCount := max(1, math.Round(float64(placement.ObjectCount)/float64(placement.SegmentCount+1)))
	runLength := max(1, placement.ObjectCount/int(runCount))
	objectsPerSecond := float64(runLength) / duration
	result := forecast{rate: p.forecastRate(state)}

	// prefix[i] is the rate of the objects before i.
	prefix := make([]float64, placement.ObjectCount+1)
	var density float64 // highest mean rate of minChunkLength adjacent objects
	if total := sum(state.positions); total > 0 {
		scale := result.rate / total
		for index, rate := range state.positions {
			prefix[index+1] = prefix[index] + rate*scale
			density = max(density, (prefix[index+1]-prefix[max(index+1-minChunkLength, 0)])/minChunkLength)
		}
	}
	var arrivalRate, rampSeconds float64
	viewerLoad := demand.EstimateViewerRate(placement) * p.totals.coldCost
	if premiere := state.premiere; premiere != nil {
		rampSeconds = max(premiere.Ramp.Seconds(), video.SegmentSeconds)
		arrivalRate = float64(premiere.ExpectedViewers) / rampSeconds
		result.rate = max(result.rate, arrivalRate*min(rampSeconds+burstSeconds/2, duration)*viewerLoad)
		density = max(density, arrivalRate*viewerLoad/runCount/objectsPerSecond)
	}
	if density == 0 {
		return result
	}

	length := p.chooseChunkLength(placement, density)
	lookahead := int(lookaheadSeconds * objectsPerSecond)
	for first := 0; first < placement.ObjectCount; first += length {
		end := min(first+length, placement.ObjectCount)
		next := chunk{objects: video.ObjectRange{First: uint32(first), Count: uint32(end - first)}}
		// A higher rate further back replaces the delay only if it is much higher.
		var rateAtDelay float64
		for shift := 0; shift <= min(lookahead, end); shift++ {
			rate := prefix[end-shift] - prefix[max(first-shift, 0)]
			next.rate = max(next.rate, rate)
			if rate > 2*rateAtDelay {
				rateAtDelay, next.delay = rate, float64(shift)/objectsPerSecond
			}
		}
		if state.premiere != nil {
			delay := float64(min(first%runLength, (end-1)%runLength))/objectsPerSecond - max(0, p.now.Sub(state.premiere.StartsAt).Seconds())
			rate := arrivalRate * min(float64(end-first)/objectsPerSecond, rampSeconds) * viewerLoad / runCount
			if delay <= lookaheadSeconds && rate > next.rate {
				next.rate, next.delay = rate, max(0, delay)
			}
		}
		// The remains of viewers that have passed, and stray viewers, do not justify copies.
		if next.rate >= 0.05*min(density*float64(end-first), result.rate) {
			result.chunks = append(result.chunks, next)
		}
	}
	return result
}

// chooseChunkLength returns the length at which one copy can carry a chunk's whole rate. Longer
// chunks need more bytes, and shorter ones more copies. It never exceeds the length of an existing
// copy, so that every copy covers whole chunks.
func (p *Planner) chooseChunkLength(placement *video.Placement, density float64) int {
	length := min(2*copyShare*p.fleet.getMeanDiskCapacity()/density, chunkCopySeconds/p.fleet.typical.Mean()/p.totals.coldCost, maxChunkLength)
	// The end of a chunk cuts a window short.
	length = max(length, minChunkLength*p.totals.windowSeconds/video.SegmentSeconds)
	for _, extra := range append(p.pending.listCopies(AddExtra, placement.Version), placement.Extras...) {
		if first, end := getBounds(extra.Range, placement.ObjectCount); end < placement.ObjectCount {
			length = min(length, float64(end-first))
		}
	}
	return 1 << (bits.Len(uint(math.Max(length, minChunkLength))) - 1)
}
