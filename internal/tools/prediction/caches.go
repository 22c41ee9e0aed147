package prediction

import (
	"math"

	"github.com/sovira/vodstore/internal/model/cachemodel"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// renditionClass is one rendition of the videos of one length.
type renditionClass struct{ segmentCount, rendition int }

// libraryDemand is how often the cluster's caches get a request for each segment of the library.
type libraryDemand struct {
	cachemodel.Demand
	// densities has the requests per second for a segment of a video that receives all starts.
	densities map[renditionClass]float64
}

func newLibraryDemand(sample *audienceSample) *libraryDemand {
	demand, startCounts := &libraryDemand{densities: map[renditionClass]float64{}}, map[int]int{}
	for _, session := range sample.sessions {
		startCounts[session.video.SegmentCount]++
	}
	for _, session := range sample.sessions {
		for _, requested := range session.runs {
			segmentCount := session.video.SegmentCount
			demand.densities[renditionClass{segmentCount, requested.rendition}] += sample.ArrivalRate * float64(len(requested.requestSeconds)) / float64(segmentCount*startCounts[segmentCount])
		}
	}
	for _, member := range sample.Videos {
		for index, rendition := range member.Renditions {
			demand.Add(sample.originShares[member]*member.Weight*float64(member.SegmentCount*rendition.SegmentBytes), demand.getDensity(member, index))
		}
	}
	return demand
}

func (d *libraryDemand) getDensity(member *workload.Video, rendition int) float64 {
	return d.densities[renditionClass{member.SegmentCount, rendition}] * member.StartShare / member.Weight
}

func (d *libraryDemand) getMissRatio(member *workload.Video, rendition int, residence float64) float64 {
	return math.Exp(-residence * d.getDensity(member, rendition))
}
