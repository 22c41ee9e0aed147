package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

const historyPeriod = 7 * 24 * time.Hour

// assignWeights sets StartShare and Weight. The videos of a sample's tail stand for consecutive ranges
// of ranks that have equal shares of the starts, so the ranges widen as popularity falls.
func (w *Workload) assignWeights(groupIndex int) {
	group, videos := w.scenario.Catalog.Groups[groupIndex], w.groupVideos[groupIndex]
	for rank, member := range videos {
		member.StartShare = w.groups.getShare(groupIndex) * w.popularity[groupIndex].getShare(rank)
	}
	sample := group.Sample
	if sample == nil {
		return
	}
	tail, first, last := videos[sample.Head:], float64(sample.Skip)+float64(sample.Head)*sample.Stride+0.5, float64(sample.Of)+0.5
	// findRank inverts the integral of rank^-Zipf from first.
	findRank := func(index int) float64 {
		fraction, power := float64(index)/float64(len(tail)), 1-group.Zipf
		if power == 0 {
			return first * math.Pow(last/first, fraction)
		}
		return math.Pow((1-fraction)*math.Pow(first, power)+fraction*math.Pow(last, power), 1/power)
	}
	for index, member := range tail {
		member.Weight = (findRank(index+1) - findRank(index)) / sample.Stride
	}
}

// CountStoredBytes returns the size of the blocks of the video's segments in all fragments.
func (v *Video) CountStoredBytes() (byteCount int64) {
	for _, rendition := range v.Renditions {
		byteCount += int64(erasure.BlockSize(rendition.SegmentBytes))
	}
	return byteCount * video.TotalFragments * int64(v.SegmentCount)
}

// DrawViewCounts returns the scenario's history, in the order of Videos, or no counts if it has none. A video
// has the count of one of the library's videos that it stands for, so it is no less noisy than there.
func (w *Workload) DrawViewCounts() api.ViewCounts {
	s, counts := w.scenario, api.ViewCounts{PeriodSeconds: historyPeriod.Seconds()}
	history := s.Catalog.History
	if history == nil {
		return counts
	}
	var totalViews float64
	for _, member := range w.Videos {
		totalViews += history.ViewsPerVideo * member.Weight
	}
	random := rand.New(rand.NewPCG(^s.Seed, 0))
	for _, member := range w.Videos {
		views := totalViews * member.StartShare / member.Weight * math.Exp(history.Drift*(random.NormFloat64()-history.Drift/2))
		if random.Float64() < history.NewShare {
			views = 0
		}
		counts.Views = append(counts.Views, api.VideoViews{ID: member.ID, Views: distuv.Poisson{Lambda: views, Src: random}.Rand()})
	}
	if s.Catalog.Ladder != nil {
		for _, bitrate := range s.Catalog.Bitrates {
			counts.BitrateShares = append(counts.BitrateShares, api.BitrateShare{Bitrate: bitrate.Mbps * 1e6 * s.ByteScale, Share: bitrate.Weight})
		}
	}
	return counts
}

// DrawScaledViewCounts returns counts that the controller ranks like DrawViewCounts, and that a trial's starts
// hardly change. A video of a sample gets the starts of Weight videos but the history of one, so unscaled
// counts would let the rarest videos rise within minutes, and take the replicas of the others.
func (w *Workload) DrawScaledViewCounts() api.ViewCounts {
	counts, maxWeight := w.DrawViewCounts(), 1.0
	for _, member := range w.Videos {
		maxWeight = max(maxWeight, member.Weight)
	}
	for index, drawn := range counts.Views {
		counts.Views[index].Views = maxWeight*(drawn.Views+replica.PriorViews) - replica.PriorViews
	}
	return counts
}
