// Package replica estimates the disk time that a read replica of each part of a video would save.
// It does no I/O. See docs/design.md and journal/replica-ranking.md.
package replica

import (
	"math"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
)

// PriorViews is added to each video's count. Under a Zipf distribution, videos with 0, 1 and 2 views
// then have about the right ratios of future views.
const PriorViews = 1.5

// alternateGainFactor is the disk time that a second replica makes usable, for each second that the range takes. The
// viewers of one disk vary by a tenth, so without a choice that much of the mean disk is idle when the busiest are full.
const alternateGainFactor = 0.03

const (
	// The first fixedRangeCount ranges of a run are position classes. The others last rangeSeconds, so
	// that a long rendition spreads over disks, unless that would make more than maxRangeCount.
	fixedRangeCount, maxRangeCount = 6, 16
	rangeSeconds                   = 720
	auxiliaryRangeFactor           = 4
	// A size class spans a factor of 2^(1/sizeClassesPerOctave).
	sizeClassesPerOctave, sizeClassCount = 8, 8 * 32
)

// leaveProbabilities are the chances, in each phase, that a player does not request a run's next
// segment because it switches, seeks or stops.
var leaveProbabilities = [...]float64{0.55, 0.3, 0.14, 0.08, auxiliaryPhase: 0.04}

// auxiliaryPhase stands for all phases of audio and subtitles, which a switch of the rendition does not interrupt.
const auxiliaryPhase = model.PhaseCount

// In the first switchingPhaseCount phases, players climb to their rendition. A single file has no such phases.
const switchingPhaseCount = 2

// Range is a part of one run that is replicated as a whole or not at all.
type Range struct {
	Objects video.ObjectRange
	Bytes   int64
	// Gain is the disk seconds that a replica saves for each byte and each view of the video.
	// CacheGain is the same for the disk time that remains, which memory or flash would save.
	Gain, CacheGain float64
	// TransferFraction is the part of CacheGain that is not positioning.
	TransferFraction float64
	RunIndex         int
	// IsLeading marks the first 10 minutes of a run, or the first hour of an auxiliary one. Such ranges share files.
	IsLeading bool
}

// GetAlternateGain is Gain for an alternate replica.
func (r Range) GetAlternateGain() float64 { return min(alternateGainFactor*r.CacheGain, r.Gain) }

// byteTimes are the disk seconds for each requested byte, and the part of a replica's that is transfer.
type byteTimes struct{ fragments, replica, transferFraction float64 }

// Model is immutable.
type Model struct {
	// Disk is the typical disk.
	Disk     model.Disk
	requests requestModel
	// times is indexed by the size class of video.SegmentSeconds of a run, and by the phase.
	times [sizeClassCount][len(leaveProbabilities)]byteTimes
}

// NewModel returns the model of a typical disk and of the viewers. bitrateShares may be empty.
func NewModel(disk model.Disk, profile *model.ViewingProfile, bitrateShares []api.BitrateShare) *Model {
	m := &Model{Disk: disk, requests: newRequestModel(profile, bitrateShares)}
	report := selection.BlockReport{Positioning: time.Duration(disk.Positioning.Mean() * float64(time.Second)), SecondsPerByte: disk.SecondsPerByte}
	for class := range m.times {
		size := math.Exp2((float64(class) + 0.5) / sizeClassesPerOctave)
		for phase := range leaveProbabilities {
			report.LeaveProbability = leaveProbabilities[phase]
			m.times[class][phase] = byteTimes{
				fragments:        selection.EstimateObjectTime(report, size, video.DataFragments) / size,
				replica:          selection.EstimateObjectTime(report, size, 1) / size,
				transferFraction: selection.EstimateTransferFraction(report, size),
			}
		}
	}
	return m
}

// AppendRanges appends the ranges of a video of the given length, in object order. They partition
// its runs, and their bounds depend on nothing but runs and length.
func (m *Model) AppendRanges(ranges []Range, runs []video.Run, length time.Duration) []Range {
	length, runs = max(length, time.Second), runs[:min(len(runs), video.MaxRunCount)]
	listedShares := m.requests.assignBitrateShares(runs, length)
	for index, run := range runs {
		class, minPhase := model.ClassifyRun(runs, index), 0
		if class.IsAuxiliary {
			minPhase = auxiliaryPhase
		} else if class.Count == 1 {
			minPhase = switchingPhaseCount
		}
		shares := m.requests.estimateShares(class, listedShares[index])
		segmentSeconds := length.Seconds() / float64(run.Segments.Count)
		sizeClass := int(sizeClassesPerOctave * math.Log2(max(1, float64(run.SegmentBytes)*video.SegmentSeconds/segmentSeconds)))
		for rangeIndex, first := 0, uint32(0); first < run.Segments.Count; rangeIndex++ {
			end := uint32(math.Round(getRangeEnd(rangeIndex, length.Seconds(), run.IsAuxiliary) / segmentSeconds))
			if end <= first {
				continue
			}
			phase := min(rangeIndex, model.PhaseCount-1)
			requestCount := shares[phase] * m.requests.estimateRetention(length, float64(first+end)/2*segmentSeconds)
			times := m.times[min(sizeClass, sizeClassCount-1)][max(phase, minPhase)]
			ranges = append(ranges, Range{
				Objects: video.ObjectRange{First: run.Segments.First + first, Count: end - first}, Bytes: int64(end-first) * int64(run.SegmentBytes),
				Gain: requestCount * (times.fragments - times.replica), CacheGain: requestCount * times.replica, TransferFraction: times.transferFraction,
				RunIndex: index, IsLeading: rangeIndex < fixedRangeCount || run.IsAuxiliary && rangeIndex == fixedRangeCount,
			})
			first = end
		}
	}
	return ranges
}

// getRangeEnd returns the seconds at which a range ends. It absorbs a remainder of under a third of its length.
func getRangeEnd(rangeIndex int, lengthSeconds float64, isAuxiliary bool) float64 {
	var end, width float64
	if rangeIndex < fixedRangeCount {
		end = model.PositionLimits[rangeIndex+1]
		width = end - model.PositionLimits[rangeIndex]
	} else {
		if width = max(rangeSeconds, lengthSeconds/maxRangeCount); isAuxiliary {
			width *= auxiliaryRangeFactor
		}
		end = model.PositionLimits[fixedRangeCount] + float64(rangeIndex+1-fixedRangeCount)*width
	}
	if end+width/3 > lengthSeconds {
		return lengthSeconds
	}
	return end
}
