package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// distribution holds cumulative weights.
type distribution []float64

func newDistribution(count int, getWeight func(index int) float64) distribution {
	cumulative, total := make(distribution, count), 0.0
	for index := range cumulative {
		total += getWeight(index)
		cumulative[index] = total
	}
	return cumulative
}

func (d distribution) findIndex(quantile float64) int {
	index, _ := slices.BinarySearch(d, quantile*d[len(d)-1])
	return index
}

func (d distribution) getShare(index int) float64 {
	if index == 0 {
		return d[0] / d[len(d)-1]
	}
	return (d[index] - d[index-1]) / d[len(d)-1]
}

func (d distribution) drawIndex(random *rand.Rand) int { return d.findIndex(random.Float64()) }

func newBitrateDistribution(s *scenario.Scenario) distribution {
	return newDistribution(len(s.Catalog.Bitrates), func(index int) float64 { return s.Catalog.Bitrates[index].Weight })
}

// newGroupVideos assigns lengths and bitrates by low-discrepancy sequences, so that the popular
// videos are representative.
func newGroupVideos(s *scenario.Scenario, groupIndex int) []*Video {
	group := s.Catalog.Groups[groupIndex]
	lengths := group.ListLengths()
	lengthWeights := newDistribution(len(lengths), func(index int) float64 { return lengths[index].Weight })
	videos := make([]*Video, group.Videos)
	for rank := range videos {
		length := lengths[lengthWeights.findIndex(math.Mod(0.5+float64(rank)*math.Phi, 1))].Length
		videos[rank] = newVideoAtQuantile(s, fmt.Sprintf("%d-%d", groupIndex, rank), length, math.Mod(0.5+float64(rank)*math.Sqrt2, 1))
	}
	return videos
}

// SumZipfWeights returns the sum of rank^-exponent up to rankCount. High ranks use the midpoint rule.
func SumZipfWeights(rankCount, exponent float64) (sum float64) {
	for covered := 0.0; covered < rankCount; {
		width := min(max(1, math.Floor(covered/100)), rankCount-covered)
		sum += width * math.Pow(covered+(width+1)/2, -exponent)
		covered += width
	}
	return sum
}

func newPopularity(group scenario.VideoGroup) distribution {
	sample := group.Sample
	if sample == nil {
		return newDistribution(group.Videos, func(rank int) float64 { return math.Pow(float64(rank+1), -group.Zipf) })
	}
	sumHead := func(videoCount int) float64 {
		return SumZipfWeights(float64(sample.Skip)+float64(videoCount)*sample.Stride, group.Zipf)
	}
	tailWeight := (SumZipfWeights(float64(sample.Of), group.Zipf) - sumHead(sample.Head)) / float64(group.Videos-sample.Head)
	return newDistribution(group.Videos, func(rank int) float64 {
		if rank < sample.Head {
			return sumHead(rank+1) - sumHead(rank)
		}
		return tailWeight
	})
}

// drawVideo draws by popularity. During the measurement, drift exchanges the top ranks with a run
// of other ranks that depends on the seed and the interval alone, so that all shards agree.
func (w *Workload) drawVideo(random *rand.Rand, arrival time.Duration) *Video {
	groupIndex := w.groups.drawIndex(random)
	videos, rank := w.groupVideos[groupIndex], w.popularity[groupIndex].drawIndex(random)
	drift := w.scenario.Catalog.Drift
	if rankCount := min(drift.Ranks, len(videos)/2); rankCount > 0 && arrival >= 0 {
		intervalRandom := rand.New(rand.NewPCG(w.scenario.Seed, uint64(arrival/drift.Interval)))
		offset := rankCount + intervalRandom.IntN(len(videos)-2*rankCount+1)
		if rank < rankCount {
			rank += offset
		} else if rank >= offset && rank < offset+rankCount {
			rank -= offset
		}
	}
	return videos[rank]
}

// rotateTail reassigns the sessions of tail, in the order of their starts, to its videos of the same
// length and bitrate in turn. Their order is unrelated to their ranks, and each shard begins at another video.
func rotateTail(tail []*Video, sessions []*Session, shard Shard, random *rand.Rand) {
	getClass := func(member *Video) [2]int { return [2]int{member.SegmentCount, member.Renditions[0].SegmentBytes} }
	classes, useCounts, isInTail := map[[2]int][]*Video{}, map[[2]int]int{}, map[*Video]bool{}
	for _, index := range random.Perm(len(tail)) {
		member := tail[index]
		classes[getClass(member)], isInTail[member] = append(classes[getClass(member)], member), true
	}
	// getOrigin returns the time at which the viewer played, or would have played, the first segment.
	getOrigin := func(session *Session) time.Duration {
		return session.Arrival - session.Elapsed - time.Duration(session.Spans[0].FirstSegment)*video.SegmentDuration
	}
	for _, session := range slices.SortedStableFunc(slices.Values(sessions), func(a, b *Session) int { return cmp.Compare(getOrigin(a), getOrigin(b)) }) {
		if class := getClass(session.Video); isInTail[session.Video] {
			members := classes[class]
			session.Video = members[(useCounts[class]+len(members)*shard.Index/shard.Count)%len(members)]
			useCounts[class]++
		}
	}
}
