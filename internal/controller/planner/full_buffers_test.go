package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestAudienceWithFullBuffersGetsCopiesAtOnce(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 96, 4, 100, 150, 0.02, 0.02})
	// Video 0 needs twice the capacity of its servers.
	for range int(2 * s.countRooflineViewers() * 12 / 96) {
		elapsed := time.Duration(s.random.Int64N(int64(8 * time.Minute)))
		nextObject := int((elapsed+viewerBuffer)/video.SegmentDuration) + 1
		s.viewers = append(s.viewers, simulatedViewer{0, s.random.IntN(len(s.gateways)), nextObject, s.now.Add(-elapsed)})
	}
	s.run(10, arrivals{})
	assert.Less(t, s.computePeakUtilization(), 0.8)
}
