package prediction

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// ReplicaLayout is what the controller's ranking gives a scenario's videos when the whole library
// competes for the scenario's budgets.
type ReplicaLayout struct {
	// ExtraCopyFraction, FlashBytes and MemoryBytes are the budgets that give the same result on a cluster that
	// stores only the scenario's videos. The sizes are scaled and for each server.
	ExtraCopyFraction       float64
	FlashBytes, MemoryBytes int64
	// AssignedMemoryBytes is what the controller assigns of a server's memory in the library.
	AssignedMemoryBytes int64
	// MarginalRatio is the derivative of ExtraCopyFraction by the library's fraction.
	MarginalRatio float64

	ranges []rankedRange
}

// rankedRange is a range of a video. Its objects count the segments of one rendition after another.
type rankedRange struct {
	replica.Range
	video *workload.Video
	views float64
	// An alternate replica is a second entry of its range, whose Gain is the alternate's.
	isAlternate, hasReplica, isCached bool
}

// RankReplicas applies the controller's model to the scenario's history.
func RankReplicas(s *scenario.Scenario, generated *workload.Workload) ReplicaLayout {
	layout, serverCount := ReplicaLayout{ranges: listRanges(s, generated)}, float64(len(s.ListInjections()))
	var sampleBytes, libraryBytes float64
	for _, member := range generated.Videos {
		sampleBytes += float64(member.CountStoredBytes())
		libraryBytes += member.Weight * float64(member.CountStoredBytes())
	}
	replicas := selectBest(layout.ranges, s.Cluster.ExtraCopyFraction*libraryBytes, replica.ComputeMinScore(s.ComputeDisk(s.Fleet[0])), func(r rankedRange) float64 { return r.views * r.Gain })
	for index := range replicas {
		replicas[index].hasReplica = true
		layout.ExtraCopyFraction += float64(replicas[index].Bytes) / sampleBytes
	}
	var marginalSample, marginalLibrary float64
	for _, marginal := range replicas[len(replicas)*9/10:] {
		marginalSample += float64(marginal.Bytes) / sampleBytes
		marginalLibrary += marginal.video.Weight * float64(marginal.Bytes) / libraryBytes
	}
	layout.MarginalRatio = marginalSample / cmp.Or(marginalLibrary, 1)
	_, layout.MemoryBytes = s.ComputeMemoryCaps()
	if s.Catalog.History == nil {
		return layout // The controller assigns caches only by view counts.
	}
	// assignCache returns the bytes of the sample in a cache that holds assignedBytes of the library on each server.
	// The controller ranks with its own measurements, and each node's list ends at another score. Any such deviation
	// adds rarer videos, which weigh far more, so the library gets a margin (journal/disk-time-at-the-limit.md).
	const libraryMargin = 0.85
	assignCache := func(assignedBytes int64) (sampleBytes int64) {
		cached := selectBest(replicas, serverCount*float64(assignedBytes), math.SmallestNonzeroFloat64, rankedRange.getCacheScore)
		remainingBytes := libraryMargin * serverCount * float64(assignedBytes)
		for index := range cached {
			cached[index].isCached = true
			if remainingBytes -= cached[index].video.Weight * float64(cached[index].Bytes); remainingBytes >= 0 {
				sampleBytes += cached[index].Bytes
			}
		}
		return sampleBytes / int64(serverCount)
	}
	var diskBytesPerSecond float64
	for _, group := range s.Fleet {
		diskBytesPerSecond += float64(group.Servers*group.Channels) / s.ComputeDisk(group).SecondsPerByte / serverCount
	}
	layout.FlashBytes = int64(float64(assignCache(replica.ComputeCacheBytes(s.ScaleBytes(s.Cluster.FlashBytes), 0, 0))) / replica.AssignedFlashFraction)
	layout.AssignedMemoryBytes = replica.ComputeCacheBytes(0, layout.MemoryBytes, diskBytesPerSecond)
	layout.MemoryBytes += int64(float64(assignCache(layout.AssignedMemoryBytes)-layout.AssignedMemoryBytes) / replica.AssignedMemoryFraction)
	return layout
}

func (r rankedRange) getCacheScore() float64 {
	if r.isAlternate {
		return 0
	}
	return r.views * r.CacheGain
}

func listRanges(s *scenario.Scenario, generated *workload.Workload) (ranked []rankedRange) {
	counts := generated.DrawViewCounts()
	gains := replica.NewModel(s.ComputeDisk(s.Fleet[0]), &model.ViewingProfile{}, counts.BitrateShares)
	for videoIndex, member := range generated.Videos {
		var runs []video.Run
		for index, rendition := range member.Renditions {
			runs = append(runs, video.Run{
				Segments:     video.ObjectRange{First: uint32(index * member.SegmentCount), Count: uint32(member.SegmentCount)},
				SegmentBytes: uint32(rendition.SegmentBytes + erasure.BlockHeaderSize), IsAuxiliary: member.IsLadder() && index == len(member.Renditions)-1,
			})
		}
		views := replica.PriorViews
		if counts.Views != nil {
			views += counts.Views[videoIndex].Views
		}
		for _, part := range gains.AppendRanges(nil, runs, time.Duration(member.SegmentCount)*video.SegmentDuration) {
			ranked = append(ranked, rankedRange{Range: part, video: member, views: views})
			part.Gain = part.GetAlternateGain()
			ranked = append(ranked, rankedRange{Range: part, video: member, views: views, isAlternate: true})
		}
	}
	return ranked
}

// selectBest sorts ranges by descending score, and returns those from minScore up that fit in budgetBytes of the library.
func selectBest(ranges []rankedRange, budgetBytes, minScore float64, getScore func(rankedRange) float64) []rankedRange {
	slices.SortFunc(ranges, func(a, b rankedRange) int { return cmp.Compare(getScore(b), getScore(a)) })
	for index, next := range ranges {
		if budgetBytes -= next.video.Weight * float64(next.Bytes); budgetBytes < 0 || getScore(next) < minScore {
			return ranges[:index]
		}
	}
	return ranges
}

// groupByVideo returns the ranges that have a replica, in object order.
func (l ReplicaLayout) groupByVideo() map[*workload.Video][]rankedRange {
	byVideo := map[*workload.Video][]rankedRange{}
	for _, ranked := range l.ranges {
		if ranked.hasReplica && !ranked.isAlternate {
			byVideo[ranked.video] = append(byVideo[ranked.video], ranked)
		}
	}
	for _, ranges := range byVideo {
		slices.SortFunc(ranges, func(a, b rankedRange) int { return cmp.Compare(a.Objects.First, b.Objects.First) })
	}
	return byVideo
}
