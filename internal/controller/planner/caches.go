package planner

import (
	"math"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// cacheForecast describes the caches once seeks and time have dispersed all viewers over their
// videos. An object stays cached for a residence time after each request (Che's approximation of
// LRU), so one that is requested density times a second misses with the probability
// exp(-residence*density).
type cacheForecast struct {
	// The residence times, in seconds, in the gateways alone and in all caches.
	gatewayResidence, residence float64
}

func (p *Planner) forecastCaches() cacheForecast {
	// Each gateway caches the same popular objects, so together they act as one cache of the mean size.
	var gatewayBytes float64
	for _, report := range p.videos.lastReports {
		gatewayBytes += float64(report.CacheBytes) / float64(len(p.videos.lastReports))
	}
	var classes densityClasses
	for _, state := range p.videos.states {
		classes.addVideo(state)
	}
	// Viewers also share the windows of those who are just behind them.
	sharingSeconds := max(0, p.totals.windowSeconds-video.SegmentSeconds) / 4
	return cacheForecast{classes.findResidence(gatewayBytes), classes.findResidence(gatewayBytes+p.fleet.cacheBytes/2) + sharingSeconds}
}

func (c cacheForecast) computeMissRatio(state *videoState) float64 {
	density := computeDensity(state)
	// A paused server takes its cache with it, which is one fragment of each object.
	ratio := max(math.Exp(-c.residence*density), math.Exp(-c.gatewayResidence*density)/video.DataFragments)
	if state.playing.Misses >= viewerRate/2 {
		// No cache may have seen the whole video. Each viewer who seeks then reads new objects, until
		// their ranges cover it.
		const seekIntervalSeconds = 600
		ratio = max(ratio, min(1, 1/math.Sqrt(math.E*seekIntervalSeconds*density)))
	}
	return ratio
}

// computeDensity returns the requests per second for each object of a video whose viewers have dispersed.
func computeDensity(state *videoState) float64 {
	if state.placement == nil {
		return 0
	}
	return max(0, float64(state.playing.Requests)) / float64(max(state.placement.ObjectCount, 1))
}

// densityClasses groups videos by the logarithm of their density, which makes findResidence
// independent of their number.
type densityClasses [160]struct{ bytes, weightedDensity float64 }

func (d *densityClasses) addVideo(state *videoState) {
	const classesPerOctave, minDensity = 4, 1e-7
	if density := computeDensity(state); density > minDensity {
		class, bytes := &d[min(int(classesPerOctave*math.Log2(density/minDensity)), len(d)-1)], float64(video.DataFragments*state.placement.FragmentBytes)
		class.bytes += bytes
		class.weightedDensity += bytes * density
	}
}

// findResidence returns the residence time at which the objects fill cacheBytes.
func (d *densityClasses) findResidence(cacheBytes float64) float64 {
	if cacheBytes <= 0 {
		return 0
	}
	return math.Exp(model.FindRoot(-10, 20, func(logResidence float64) float64 {
		var occupied float64
		for _, class := range d {
			if class.bytes > 0 {
				occupied -= class.bytes * math.Expm1(-math.Exp(logResidence)*class.weightedDensity/class.bytes)
			}
		}
		return math.Log((occupied + 1) / cacheBytes)
	}))
}
