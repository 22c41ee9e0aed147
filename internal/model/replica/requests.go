package replica

import (
	"math"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// The priors count for as much as this many observed seconds of media in a class: those of 100 views or more.
const priorPositionSeconds = 100_000

var priorShareSeconds = [model.PhaseCount]float64{800, 800, 1600, 20_000}

// The prior behaviour of viewers.
const (
	// climbingShare of the players start at the lowest rung, and the others near their steady one.
	climbingShare = 0.4
	// unlistedShare of the watch time is spread evenly, whatever the operator's bitrate shares are.
	unlistedShare = 0.1
	// earlyExitShare of the viewers leave after a mean of earlyExitSeconds, and the others after
	// watchSeconds. By then they have fetched bufferSeconds more.
	earlyExitShare, earlyExitSeconds, watchSeconds, bufferSeconds = 0.4, 30, 600, 25
	// Seeks spread up to seekShare of a video, and at most seekSeconds, evenly over it.
	seekShare, seekSeconds = 0.15, 120
)

// requestModel estimates how often one view requests each part of a video.
type requestModel struct {
	profile model.ViewingProfile
	// groupSeconds sums profile.RunSeconds over the ranks, under the class with rank 0.
	groupSeconds  map[model.RunClass][model.PhaseCount]float64
	bitrateShares []api.BitrateShare
}

func newRequestModel(profile *model.ViewingProfile, bitrateShares []api.BitrateShare) requestModel {
	m := requestModel{groupSeconds: map[model.RunClass][model.PhaseCount]float64{}, bitrateShares: bitrateShares}
	m.profile.Add(profile, 1)
	for class, seconds := range profile.RunSeconds {
		class.Rank = 0
		sums := m.groupSeconds[class]
		for phase := range sums {
			sums[phase] += seconds[phase]
		}
		m.groupSeconds[class] = sums
	}
	return m
}

// estimateRetention returns how often one view requests the segment at seconds, in any rendition.
func (m *requestModel) estimateRetention(length time.Duration, seconds float64) float64 {
	watched := max(0, seconds-bufferSeconds)
	staying := earlyExitShare*math.Exp(-watched/earlyExitSeconds) + (1-earlyExitShare)*math.Exp(-watched/watchSeconds)
	prior := (1-seekShare)*staying + min(seekShare, seekSeconds/length.Seconds())
	counts := m.profile.Positions[model.GetLengthClass(length)][model.GetPositionClass(seconds)]
	return (counts.RequestedSeconds + priorPositionSeconds*prior) / (counts.StartedSeconds + priorPositionSeconds)
}

// assignBitrateShares returns the operator's share of the watch time for each run, or zeros.
func (m *requestModel) assignBitrateShares(runs []video.Run, length time.Duration) (shares [video.MaxRunCount]float64) {
	var total float64
	for _, listed := range m.bitrateShares {
		total += listed.Share
	}
	for _, listed := range m.bitrateShares {
		closest, lowestRatio := 0, math.Inf(1)
		for index, run := range runs {
			ratio := 8 * float64(run.GetBytes()) / length.Seconds() / listed.Bitrate
			if ratio = max(ratio, 1/ratio); !run.IsAuxiliary && ratio < lowestRatio {
				closest, lowestRatio = index, ratio
			}
		}
		shares[closest] += listed.Share / total
	}
	return shares
}

// estimateShares returns the fraction of the requests for its alternatives that a run gets in each phase.
func (m *requestModel) estimateShares(class model.RunClass, listedShare float64) (shares [model.PhaseCount]float64) {
	steady := 1 / float64(class.Count)
	switch {
	case class.IsAuxiliary:
	case len(m.bitrateShares) > 0:
		steady = unlistedShare*steady + (1-unlistedShare)*listedShare
	default: // Few viewers stay on the lowest rungs: the weights are 1, 2, 3, 3, and so on.
		steady = float64(min(class.Rank+1, 3)) / max(3*float64(class.Count-1), 1)
	}
	observed, group := m.profile.RunSeconds[class], m.groupSeconds[model.RunClass{IsAuxiliary: class.IsAuxiliary, Count: class.Count}]
	for phase := range shares {
		prior := steady
		// A climbing player is on the lowest third of the rungs in the first phase, and on the lowest two in the second.
		if reachedCount := ((phase+1)*int(class.Count) + 2) / 3; phase < switchingPhaseCount && !class.IsAuxiliary {
			if prior *= 1 - climbingShare; int(class.Rank) < reachedCount {
				prior += climbingShare / float64(reachedCount)
			}
		}
		shares[phase] = (observed[phase] + priorShareSeconds[phase]*prior) / (group[phase] + priorShareSeconds[phase])
	}
	return shares
}
