package planner

import (
	"cmp"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// A step takes over a microsecond for each video that it tracks. Beyond maxTrackedVideos, it therefore tracks all
// popular videos, and a sample of the others that stands for them all (journal/control-plane.md).
const (
	maxTrackedVideos = 300_000
	// minShare applies if the popular videos alone exceed maxTrackedVideos.
	minShare = 0.01
	// A video counts for itself alone from popularRate. It is tracked from half of that until it falls under a quarter.
	popularRate = hotViewerCount * viewerRate
	// maxShareGrowth in one step bounds the load of the videos that join the sample without a placement.
	maxShareGrowth = 0.002
	// rateSumsPerEntry makes it rare that the videos which share a sum look like a popular one.
	rateSumsPerEntry = 2
)

// videoSample selects versions by their hashes. The zero value includes all.
type videoSample struct {
	maxVideoCount int // replaces maxTrackedVideos in tests
	omittedShare  float64
	rateSums      []float32 // by hash; reused between steps
}

func hashVersion(version video.Version) uint64 { return xxh3.Hash(version[:]) }

func (s *videoSample) includes(version video.Version) bool {
	return s.omittedShare == 0 || float64(hashVersion(version)) >= s.omittedShare*math.MaxUint64
}

// resize scales the sample so that videoCount, the number of videos that it has led to, becomes the limit.
func (s *videoSample) resize(videoCount int) {
	growth := float64(cmp.Or(s.maxVideoCount, maxTrackedVideos)) / float64(max(videoCount, 1))
	s.omittedShare = 1 - min(max((1-s.omittedShare)*min(growth, 1+maxShareGrowth), minShare), 1)
}

// newSelector returns whether an entry's video, which the table lacks, is to be tracked. states has nil for each such entry.
func (s *videoSample) newSelector(entries []*model.VideoDemand, states []*videoState) func(*model.VideoDemand) bool {
	if s.omittedShare == 0 {
		return func(*model.VideoDemand) bool { return true }
	}
	s.rateSums = append(s.rateSums[:0], make([]float32, rateSumsPerEntry*len(entries))...)
	getSum := func(entry *model.VideoDemand) *float32 {
		return &s.rateSums[hashVersion(entry.Reference.Version)%uint64(len(s.rateSums))]
	}
	for index, entry := range entries {
		if states[index] == nil {
			*getSum(entry) += entry.Playing.Requests + entry.StartingRate + entry.WaitingRate + entry.OfferedRate
		}
	}
	return func(entry *model.VideoDemand) bool {
		return s.includes(entry.Reference.Version) || *getSum(entry) >= popularRate/2
	}
}

// updateWeight reports whether the sample has a use for the video. Whether one is popular does not
// depend on its hash, so the weighted sum of any quantity is an unbiased estimate of the total.
func (s *videoSample) updateWeight(state *videoState) (isTracked bool) {
	rate := float64(state.playing.Requests) + state.startingRate + state.waitingRate + state.getOfferedRate()
	switch {
	case s.omittedShare == 0 || rate >= popularRate || state.premiere != nil || state.placement != nil && len(state.placement.Extras) > 0:
		state.otherVideoCount = 0
	case s.includes(state.reference.Version):
		state.otherVideoCount = s.omittedShare / (1 - s.omittedShare)
	default:
		state.otherVideoCount = -1
		return rate >= popularRate/4
	}
	return true
}

// getWeight returns the number of videos for which s stands in a total.
func (s *videoState) getWeight() float64 { return 1 + s.otherVideoCount }
