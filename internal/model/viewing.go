package model

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// PositionLimits are the seconds at which the classes of positions in a video begin.
var PositionLimits = [...]float64{0, 8, 16, 32, 96, 256, 616, 1336, 2776}

const (
	// PhaseCount is the number of position classes that differ in the choice of renditions. The last stands for all later ones.
	PhaseCount = 4
	// LengthClassCount is the number of classes of video lengths: under 1 minute, under 2, under 4, and so on.
	LengthClassCount = 8
)

// GetPositionClass returns the index of the last of PositionLimits that seconds has reached.
func GetPositionClass(seconds float64) int {
	index, found := slices.BinarySearch(PositionLimits[:], seconds)
	if found {
		return index
	}
	return max(index-1, 0)
}

// GetLengthClass returns the class of a video's length.
func GetLengthClass(length time.Duration) int {
	return min(bits.Len64(uint64(length/time.Minute)), LengthClassCount-1)
}

// RunClass identifies a run among the alternatives that its video offers, whatever their bitrates.
type RunClass struct {
	_           struct{} `cbor:",toarray"`
	IsAuxiliary bool
	// Rank orders the Count alternatives from the smallest to the largest.
	Count, Rank uint8
}

// ClassifyRun returns the class of runs[index].
func ClassifyRun(runs []video.Run, index int) RunClass {
	class := RunClass{IsAuxiliary: runs[index].IsAuxiliary}
	for otherIndex, other := range runs {
		if other.IsAuxiliary == class.IsAuxiliary {
			if class.Count++; cmp.Or(cmp.Compare(other.GetBytes(), runs[index].GetBytes()), otherIndex-index) < 0 {
				class.Rank++
			}
		}
	}
	return class
}

// ViewingProfile describes which parts of a video its viewers request, over all videos. Its size is bounded.
type ViewingProfile struct {
	// Positions is indexed by the classes of the length and of the position.
	Positions [LengthClassCount][len(PositionLimits)]PositionCounts
	// RunSeconds is the media time that was requested in each phase.
	RunSeconds map[RunClass][PhaseCount]float64
}

// PositionCounts has the media time that the started videos have in a class, and that which viewers requested.
type PositionCounts struct {
	_                                struct{} `cbor:",toarray"`
	StartedSeconds, RequestedSeconds float64
}

// AddStart counts the start of a video.
func (p *ViewingProfile) AddStart(length time.Duration) {
	counts, end := &p.Positions[GetLengthClass(length)], length.Seconds()
	for class := GetPositionClass(end); class >= 0; class-- {
		counts[class].StartedSeconds += end - PositionLimits[class]
		end = PositionLimits[class]
	}
}

// AddSegment counts a request for a segment of a video of the given length.
func (p *ViewingProfile) AddSegment(length time.Duration, run RunClass, position, duration time.Duration) {
	class := GetPositionClass((position + duration/2).Seconds())
	if !run.IsAuxiliary {
		p.Positions[GetLengthClass(length)][class].RequestedSeconds += duration.Seconds()
	}
	if run.Count > 1 {
		p.addRunSeconds(run, min(class, PhaseCount-1), duration.Seconds())
	}
}

func (p *ViewingProfile) addRunSeconds(run RunClass, phase int, seconds float64) {
	if p.RunSeconds == nil {
		p.RunSeconds = map[RunClass][PhaseCount]float64{}
	}
	sums := p.RunSeconds[run]
	sums[phase] += seconds
	p.RunSeconds[run] = sums
}

// Add adds factor times other.
func (p *ViewingProfile) Add(other *ViewingProfile, factor float64) {
	for length := range other.Positions {
		for position, counts := range other.Positions[length] {
			p.Positions[length][position].StartedSeconds += factor * counts.StartedSeconds
			p.Positions[length][position].RequestedSeconds += factor * counts.RequestedSeconds
		}
	}
	for run, sums := range other.RunSeconds {
		for phase, seconds := range sums {
			p.addRunSeconds(run, phase, factor*seconds)
		}
	}
}

// Viewing is what one gateway contributes to the ranking of read replicas.
type Viewing struct {
	// Starts counts, by video ID, the streams that have requested a first segment. Those that a CDN serves wholly need no replica.
	Starts  map[string]uint32
	Profile ViewingProfile
}
