package workload

import (
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

const (
	// climbSegmentCount is the number of segments that a starting player fetches of each rung below its preferred one.
	climbSegmentCount = 2
	// upwardSwitchShare is the share of the switches from the preferred rung that go to the higher one.
	upwardSwitchShare = 0.4
)

// SelectRung returns the rung of a ladder player's next request, which follows requestCount others.
// A player climbs to its preferred rung, and then alternates between it and an adjacent one.
func (s *Session) SelectRung(played *scenario.Scenario, random *rand.Rand, currentRung, requestCount int, now time.Duration) int {
	firstRung := max(0, s.Rung-1)
	if played.Catalog.Ladder.Climb {
		firstRung = 0
	}
	switch switchInterval := played.GetSwitchInterval(now); {
	case !s.Resident && requestCount <= climbSegmentCount*max(1, s.Rung-firstRung):
		return min(s.Rung, firstRung+requestCount/climbSegmentCount)
	case switchInterval == 0 || random.Int64N(int64(switchInterval)) >= int64(video.SegmentDuration):
		return currentRung
	case currentRung != s.Rung:
		return s.Rung
	case currentRung == 0 || currentRung < len(played.Catalog.Bitrates)-1 && random.Float64() < upwardSwitchShare:
		return currentRung + 1
	default:
		return currentRung - 1
	}
}
