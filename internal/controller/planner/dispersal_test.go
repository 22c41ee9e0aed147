package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

func TestDispersalIsExtrapolatedFromPositions(t *testing.T) {
	placement := &video.Placement{Record: video.Record{SegmentCount: 675, ObjectCount: 675, Duration: 45 * time.Minute}}
	for name, test := range map[string]struct{ viewerCount, leftCount, meanAge, expected float64 }{
		"no seeks":                {1000, 0, 10, 0},
		"too little evidence":     {200, 0, 10, 1},
		"a seek every 10 minutes": {1000, 17, 10, 1},
		"a seek every 10 hours":   {50_000, 140, 100, 0.085},
	} {
		state := videoState{placement: placement, playing: model.CountUncached(test.viewerCount * viewerRate), crowd: &crowdState{meanAge: test.meanAge}}
		for part := range state.crowd.requestCounts {
			state.crowd.requestCounts[part] = test.leftCount / model.CrowdPartCount
		}
		state.crowd.requestCounts[5] += test.viewerCount - test.leftCount
		assert.InDelta(t, test.expected, state.forecastDispersedShare(), 0.01, name)
	}
}
