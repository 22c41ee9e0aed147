package rangecache

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// One of 1,800 nodes, with 40 million videos and 350,000 viewers at the daily peak.
const (
	peakStartsPerSecond = 1750.0 * video.TotalFragments / 1800
	flashBytes          = 100e9
	memoryBytes         = 6_400_000_000_000 / 1800
	maxWindowBytes      = 4e6
)

func computeDiskSeconds(byteCount int64) float64 { return 0.0142 + float64(byteCount)/196e6 }

type simulatedVideo struct {
	key                      video.CopyKey
	blockBytes, segmentCount int64
	weight, drift            float64
	releaseHour              int
}

// audience draws requests. Popularity is Zipf 0.8 times a log-normal drift with a memory of a week.
// Each day 0.2% of the videos are released at 30 times their final popularity, which lasts 2 days.
type audience struct {
	random *rand.Rand
	videos []simulatedVideo
}

func (a *audience) drawValue(values, percentages []int64) int64 {
	index := 0
	for remaining := a.random.Int64N(100); remaining >= percentages[index]; index++ {
		remaining -= percentages[index]
	}
	return values[index]
}

func newAudience() *audience {
	a := &audience{random: rand.New(rand.NewPCG(1, 1))}
	a.addVideos(0, video.DataFragments)
	a.addVideos(video.DataFragments, video.TotalFragments-video.DataFragments)
	return a
}

// addVideos adds the videos of which the node holds one of fragmentCount fragments.
func (a *audience) addVideos(fragment uint8, fragmentCount float64) {
	stride := 1800 / fragmentCount
	for rank := 0.5; rank < 40e6; rank += stride {
		added := simulatedVideo{
			key:          video.CopyKey{Fragment: fragment},
			blockBytes:   a.drawValue([]int64{1500, 3000, 5000, 8000, 15000}, []int64{18, 27, 32, 16, 7}) * 1000 / 16,
			segmentCount: a.drawValue([]int64{2, 5, 10, 22, 45}, []int64{35, 30, 22, 10, 3}) * 15,
			weight:       fragmentCount * (math.Pow(rank+stride, 0.2) - math.Pow(rank, 0.2)),
			drift:        a.random.NormFloat64(),
			releaseHour:  7*24 - a.random.IntN(500*24),
		}
		if rank < 20*stride { // These few have a seventh of the starts, so they are made typical.
			added.blockBytes, added.segmentCount, added.releaseHour = 312_500, 120, -1000
		}
		binary.LittleEndian.PutUint64(added.key.Version[:], a.random.Uint64())
		a.videos = append(a.videos, added)
	}
}

func (a *audience) playHour(hour int, load float64, request func(extent)) {
	cumulative, total := make([]float64, len(a.videos)), 0.0
	for index := range a.videos {
		played := &a.videos[index]
		played.drift += -played.drift/168 + math.Sqrt(2.0/168)*a.random.NormFloat64()
		if age := float64(hour - played.releaseHour); age >= 0 {
			total += played.weight * math.Exp(0.5*played.drift) * (1 + 29*math.Exp(-age/48))
		}
		cumulative[index] = total
	}
	var requests []extent
	for range int(load * peakStartsPerSecond * 3600) {
		a.playVideo(&a.videos[sort.SearchFloat64s(cumulative, total*a.random.Float64())], func(requested extent) { requests = append(requests, requested) })
	}
	// In the order of the sessions, a viewer who seeks back would always hit what it has just read.
	for _, index := range a.random.Perm(len(requests)) {
		request(requests[index])
	}
}

func (a *audience) playVideo(played *simulatedVideo, request func(extent)) {
	const bufferedSegments = 12
	segment, remaining := int64(0), 1+int64(float64(a.drawValue([]int64{6, 225}, []int64{40, 60}))*a.random.ExpFloat64())
	if a.random.IntN(10) == 0 {
		segment = a.random.Int64N(played.segmentCount)
	}
	for remaining > 0 {
		watched := min(remaining, 1+int64(75*a.random.ExpFloat64()))
		for next := segment; next < min(segment+watched+bufferedSegments, played.segmentCount); {
			count := min(16+next-segment, maxWindowBytes/played.blockBytes, played.segmentCount-next)
			request(extent{played.key, next * played.blockBytes, (next + count) * played.blockBytes})
			next += count
		}
		if segment+watched >= played.segmentCount {
			return
		}
		segment, remaining = a.random.Int64N(played.segmentCount), remaining-watched
	}
}

// placement is a design under comparison.
type placement interface {
	// serveRequest returns the bytes that it read from the disk and that it wrote to the cache.
	serveRequest(requested extent, now time.Time) (readBytes, writtenBytes int64)
	startHour(hour int) (writtenBytes int64)
}

// localPlacement is the production policy.
type localPlacement struct {
	cache  *policy[fileNumber]
	budget *writeBudget // nil for memory
	// cachesParity treats all 12 fragments alike.
	cachesParity bool
}

func newLocalPlacement(capacityBytes, granuleCount int64, budget *writeBudget, cachesParity bool) placement {
	return &localPlacement{newPolicy(capacityBytes, granuleCount, 1, memoryPiecesPerGranule, func(flashFile) {}), budget, cachesParity}
}

func (*localPlacement) startHour(int) int64 { return 0 }

func (p *localPlacement) serveRequest(requested extent, now time.Time) (readBytes, writtenBytes int64) {
	if p.cachesParity {
		requested.key.Fragment = 0
	}
	cachedBytes := p.cache.CountCached(requested.key, requested.start, int(requested.getLength()))
	if cachedBytes == 0 && p.cache.random.IntN(video.TotalFragments) >= video.DataFragments {
		return requested.getLength(), 0 // Other nodes serve it.
	}
	p.cache.Record(requested.key, requested.start, int(requested.getLength()))
	requested.start += int64(cachedBytes)
	var selected []extent
	if requested.getLength() > 0 && p.budget != nil {
		selected = p.budget.selectWrites(p.cache, requested, now)
	} else if requested.getLength() > 0 {
		selected = p.cache.selectMissing(requested, memoryThreshold)
	}
	for _, written := range selected {
		p.cache.insertPiece(flashFile{extent: written})
		writtenBytes += written.getLength()
	}
	return requested.getLength(), writtenBytes
}

// plannedPlacement is the best case of a central optimizer. It knows the disk time that every granule
// has cost, and every intervalHours it stores those that save the most for each byte, at no disk time.
type plannedPlacement struct {
	capacityBytes int64
	intervalHours int
	granules      map[granuleKey]*plannedGranule
}

type plannedGranule struct {
	diskSeconds float64
	byteCount   int64
	isStored    bool
}

const plannedGranuleBytes = 8 << 20

func (p *plannedPlacement) serveRequest(requested extent, _ time.Time) (readBytes, writtenBytes int64) {
	if requested.key.Fragment >= video.DataFragments {
		return 0, 0
	}
	for key, part := range (&policy[fileNumber]{capacityBytes: p.capacityBytes, granuleBytes: plannedGranuleBytes}).splitExtent(requested) {
		planned := p.granules[key]
		if planned == nil {
			planned = &plannedGranule{}
			p.granules[key] = planned
		}
		planned.diskSeconds += computeDiskSeconds(requested.getLength()) * float64(part.getLength()) / float64(requested.getLength())
		planned.byteCount = max(planned.byteCount, part.end-key.index*plannedGranuleBytes)
		if readBytes > 0 || !planned.isStored {
			readBytes += part.getLength()
		}
	}
	return readBytes, 0
}

func (p *plannedPlacement) startHour(hour int) (writtenBytes int64) {
	const halfLifeHours, hysteresis = 24, 1.2
	if hour%p.intervalHours != 0 {
		return 0
	}
	computeValue := func(planned *plannedGranule) float64 {
		if planned.isStored {
			return hysteresis * planned.diskSeconds / float64(planned.byteCount)
		}
		return planned.diskSeconds / float64(planned.byteCount)
	}
	freeBytes, decay := p.capacityBytes, math.Exp2(-float64(p.intervalHours)/halfLifeHours)
	for _, planned := range slices.SortedFunc(maps.Values(p.granules), func(a, b *plannedGranule) int { return cmp.Compare(computeValue(b), computeValue(a)) }) {
		if freeBytes -= planned.byteCount; freeBytes >= 0 && !planned.isStored {
			writtenBytes += planned.byteCount
		}
		planned.isStored, planned.diskSeconds = freeBytes >= 0, decay*planned.diskSeconds
	}
	return writtenBytes
}

// BenchmarkWeek starts with an empty cache. It reports the capacity gain, which is the ratio of disk
// time without and with the cache, in the first day's peak and in those of the last four days.
func BenchmarkWeek(b *testing.B) {
	for name, design := range map[string]placement{
		"memory":               newLocalPlacement(memoryBytes, memoryGranuleCount, nil, false),
		"memory,all-fragments": newLocalPlacement(memoryBytes, memoryGranuleCount, nil, true),
		"flash":                newLocalPlacement(flashBytes, flashGranuleCount, &writeBudget{}, false),
		"flash,all-fragments":  newLocalPlacement(flashBytes, flashGranuleCount, &writeBudget{}, true),
		"flash,no-budget":      newLocalPlacement(flashBytes, flashGranuleCount, nil, false),
		"planned,nightly":      &plannedPlacement{flashBytes, 24, map[granuleKey]*plannedGranule{}},
		"planned,memory":       &plannedPlacement{memoryBytes, 6, map[granuleKey]*plannedGranule{}},
		"planned,6-hourly":     &plannedPlacement{flashBytes, 6, map[granuleKey]*plannedGranule{}},
	} {
		b.Run(name, func(b *testing.B) { simulateWeek(b, design) })
	}
}

func simulateWeek(b *testing.B, design placement) {
	viewers := newAudience()
	var uncachedSeconds, cachedSeconds, writtenBytes [7]float64
	for hour := range 7 * 24 {
		day, load := hour/24, 0.6-0.4*math.Cos(2*math.Pi*float64(hour)/24)
		writtenBytes[day] += float64(design.startHour(hour))
		viewers.playHour(hour, load, func(requested extent) {
			read, written := design.serveRequest(requested, time.Unix(int64(hour)*3600, 0))
			writtenBytes[day] += float64(written)
			// The holders of the 8 data fragments decide alike, so one of them represents the request.
			if load > 0.9 && requested.key.Fragment < video.DataFragments {
				uncachedSeconds[day] += computeDiskSeconds(requested.getLength())
				cachedSeconds[day] += computeDiskSeconds(read) * float64(min(read, 1))
			}
		})
	}
	sumLastDays := func(values [7]float64) float64 { return values[3] + values[4] + values[5] + values[6] }
	b.ReportMetric(uncachedSeconds[0]/cachedSeconds[0], "first-gain")
	b.ReportMetric(sumLastDays(uncachedSeconds)/sumLastDays(cachedSeconds), "gain")
	b.ReportMetric(sumLastDays(writtenBytes)/4/1e9, "GB-written/day")
	b.ReportMetric(slices.Max(writtenBytes[:])/1e9, "max-GB-written/day")
}
