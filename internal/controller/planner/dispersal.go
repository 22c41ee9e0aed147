package planner

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/model"
)

const (
	crowdTimeConstantSeconds = 8
	// minCrowdEvidence is the viewing time, in seconds, before a crowd is trusted to stay together. Viewers
	// who seek every 10 minutes go unnoticed for so long with a probability of about 1%.
	minCrowdEvidence = 3000
	// A crowd spans twice its mean age, plus crowdBufferSeconds for its players' buffers.
	crowdBufferSeconds = 120
	// minExtrapolation keeps a steady state, whose viewers also gather at the beginning, from passing as a crowd.
	minExtrapolation = 4
)

// crowdState describes where the viewers of a popular video are.
type crowdState struct {
	// requestCounts is a moving sum of model.Crowd.RequestCounts.
	requestCounts [model.CrowdPartCount]float64
	// meanAge is the mean time, in seconds, since the viewers started or the crowd was first reported.
	meanAge float64
}

func (t *videoTable) updateCrowds(reports []model.Demand, elapsed float64) {
	decay := 1 - computeGain(elapsed, crowdTimeConstantSeconds)
	for _, state := range t.states {
		if crowd := state.crowd; crowd != nil {
			newShare := state.lastAdmitted / max(float64(state.playing.Requests)+state.startingRate, state.lastAdmitted, viewerRate)
			crowd.meanAge = (crowd.meanAge + elapsed) * (1 - newShare)
			for part := range crowd.requestCounts {
				crowd.requestCounts[part] *= decay
			}
		}
	}
	for i := range reports {
		for _, reported := range reports[i].Crowds {
			state := t.byVersion[reported.Version]
			if state == nil {
				continue
			}
			if state.crowd == nil {
				state.crowd = &crowdState{}
			}
			for part, count := range reported.RequestCounts {
				state.crowd.requestCounts[part] += float64(count)
			}
		}
	}
}

// forecastDispersedShare returns the fraction of a video's viewers who will leave its crowd before it ends.
//
// Seeks spread viewers evenly, so the requests in the emptiest parts of the video show how many have left.
// If the share u has left in meanAge, then 1 - (1-u)^(duration/meanAge) will have in the end.
func (s *videoState) forecastDispersedShare() float64 {
	viewerCount := float64(s.playing.Requests) / s.estimateViewerRate()
	if s.crowd == nil || s.placement == nil || viewerCount*s.crowd.meanAge < minCrowdEvidence {
		return 1
	}
	counts, seconds := s.crowd.requestCounts, max(s.placement.Duration.Seconds(), 1)
	slices.Sort(counts[:])
	spannedCount := 1 + math.Ceil(model.CrowdPartCount*(2*s.crowd.meanAge+crowdBufferSeconds)/seconds)
	emptiest := counts[:model.CrowdPartCount-int(min(spannedCount, model.CrowdPartCount/2))]
	leftCount := viewerCount * (model.CrowdPartCount*sum(emptiest)/float64(len(emptiest)) + 1e-6) / (sum(counts[:]) + 1e-6)
	// The count is a Poisson variable, and the second term is two standard deviations.
	leftShare := min(1, (leftCount+2*math.Sqrt(leftCount))/viewerCount)
	return 1 - math.Pow(1-leftShare, max(minExtrapolation, seconds/s.crowd.meanAge))
}
