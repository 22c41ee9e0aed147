package reuse

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The workload: Zipf 0.8, and viewers that buffer a minute, often leave early, and seek.
const (
	videoCount, segmentCount = 2000, 120
	segmentDuration          = 4 * time.Second
	bufferDuration           = time.Minute
	tick                     = 250 * time.Millisecond
	startsPerTick            = 2
	cachedObjects            = 1200
	windowObjects            = 13
)

type objectKey struct{ video, index int }

type viewer struct {
	objectKey
	stream                      uint32
	playedAt, leavesAt, seeksAt time.Duration
}

type request struct {
	objectKey
	stream       uint32
	at, buffered time.Duration
}

func generateRequests(duration time.Duration) (requests []request) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	cumulative := make([]float64, videoCount)
	for rank := range cumulative {
		cumulative[rank] = cumulative[max(0, rank-1)] + math.Pow(float64(rank+1), -0.8)
	}
	var viewers []*viewer
	for now := tick; now < duration; now += tick {
		for range startsPerTick {
			started := &viewer{stream: random.Uint32(), playedAt: now, leavesAt: duration, seeksAt: now + drawDuration(5*time.Minute)}
			if started.video, _ = slices.BinarySearch(cumulative, random.Float64()*cumulative[videoCount-1]); random.Float64() < 0.4 {
				started.leavesAt = now + drawDuration(25*time.Second)
			}
			viewers = append(viewers, started)
		}
		viewers = slices.DeleteFunc(viewers, func(v *viewer) bool { return now > v.leavesAt || v.index == segmentCount })
		for _, v := range viewers {
			if now > v.seeksAt {
				v.index, v.playedAt, v.seeksAt = random.IntN(segmentCount), now, now+drawDuration(5*time.Minute)
			}
			if v.playedAt-now < bufferDuration {
				requests = append(requests, request{v.objectKey, v.stream, now, v.playedAt - now})
				v.index, v.playedAt = v.index+1, v.playedAt+segmentDuration
			}
		}
	}
	return requests
}

// countWindows returns the multi-segment reads that the misses after warmUp cause.
func countWindows(requests []request, warmUp time.Duration, isHit func(request) bool) (count float64) {
	windowEnds := map[uint32]int{}
	for _, r := range requests {
		if end := windowEnds[r.stream]; !isHit(r) && (r.index >= end || r.index < end-windowObjects) {
			if windowEnds[r.stream] = r.index + windowObjects; r.at > warmUp {
				count++
			}
		}
	}
	return count
}

func newForecastingCache() func(request) bool {
	type entry struct {
		objectKey
		Forecast
		at time.Duration
	}
	var entries []*entry
	byKey, states, random := map[objectKey]*entry{}, make(Video, videoCount*segmentCount), rand.New(rand.NewPCG(3, 4))
	return func(r request) bool {
		access := Access{Object: r.index, Stream: r.stream, Start: time.Duration(r.index) * segmentDuration, Duration: segmentDuration, Buffered: r.buffered}
		current := entry{r.objectKey, states[r.video*segmentCount:].Record(access, r.at), r.at}
		slot, isHit := byKey[r.objectKey]
		if !isHit && len(entries) < cachedObjects {
			slot = new(entry)
			entries = append(entries, slot)
		} else if !isHit {
			slot = &current
			for range 128 {
				if other := entries[random.IntN(len(entries))]; other.GetWait(r.at-other.at) > slot.GetWait(r.at-slot.at) {
					slot = other
				}
			}
			if delete(byKey, slot.objectKey); slot == &current {
				return false
			}
		}
		*slot, byKey[r.objectKey] = current, slot
		return isHit
	}
}

// newStaticCache holds the objects with the highest true request rates.
func newStaticCache(requests []request) func(request) bool {
	var countsByPosition [segmentCount]float64
	for _, r := range requests {
		countsByPosition[r.index]++
	}
	rates := make([]float64, videoCount*segmentCount)
	for index := range rates {
		rates[index] = countsByPosition[index%segmentCount] * math.Pow(float64(index/segmentCount+1), -0.8)
	}
	minRate := slices.Sorted(slices.Values(rates))[len(rates)-cachedObjects]
	return func(r request) bool { return rates[r.video*segmentCount+r.index] >= minRate }
}

func TestForecastsMatchAPerfectPopularityRankingAfterAColdStart(t *testing.T) {
	const warmUp = 2 * time.Minute
	requests := generateRequests(8 * time.Minute)
	uncached := countWindows(requests, warmUp, func(request) bool { return false })
	staticGain := uncached / countWindows(requests, warmUp, newStaticCache(requests))
	gain := uncached / countWindows(requests, warmUp, newForecastingCache())
	t.Logf("%d requests; gain in disk operations: %.3f with forecasts, %.3f with a perfect ranking", len(requests), gain, staticGain)
	require.Greater(t, gain, 0.99*staticGain)
}
