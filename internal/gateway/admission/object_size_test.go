package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

const usualObjectBytes = 2.5e6

// replaceVideo makes the fixture start and play another video, with objects of objectBytes.
func (f *fixture) replaceVideo(objectBytes float64) {
	f.placement = &video.Placement{Record: f.placement.Record}
	f.placement.Version = video.NewVersion()
	f.placement.FragmentBytes = int64(objectBytes) * int64(f.placement.ObjectCount) / video.DataFragments
}

func TestStartCostsItsVideosBytes(t *testing.T) {
	// The servers carry 220 usual viewers. With 16 times the bytes, each causes 4 times the operations.
	for sizeRatio, expectedCount := range map[float64]int{0.25: 220, 1: 220, 16: 22} {
		f, plan := newFixture(), createPlan(1, 40)
		plan.Admission.SizeCost = model.SizeCost{ObjectBytes: usualObjectBytes, TransferShare: 0.5, WindowLength: 16}
		f.SetPlan(plan)
		f.replaceVideo(sizeRatio * usualObjectBytes)
		assert.InDelta(t, expectedCount, f.countAdmitted(1000), 1, "size ratio %v", sizeRatio)
	}
}

func TestGatewayLimitCountsBytes(t *testing.T) {
	f := newFixture()
	f.setStates(ServerState{})
	f.replaceVideo(usualObjectBytes)
	f.playViewers(400, 100, 30*time.Second)
	f.playViewers(200, 0, 10*time.Second)
	f.replaceVideo(10 * usualObjectBytes)
	assert.InDelta(t, (throughputShare*400-200)/10, f.countAdmitted(1000), 3)
}

func TestOverduePlanCountsTheBytesOfReplacements(t *testing.T) {
	f, plan := newFixture(), createPlan(1, 100)
	f.replaceVideo(usualObjectBytes)
	for range 40 {
		f.config.Tracker.RecordDelivery(f.placement, demand.Delivery{Work: model.DiskWork{Operations: video.DataFragments}, PlayedAt: f.now})
	}
	plan.Admission.Budget.Headroom = 10.0 / video.SegmentSeconds
	plan.Admission.SizeCost = model.SizeCost{ObjectBytes: usualObjectBytes, TransferShare: 1}
	f.SetPlan(plan)
	f.setStates(ServerState{Rate: 100, Utilization: 1})
	f.now = f.now.Add(video.SegmentDuration)
	f.replaceVideo(10 * usualObjectBytes)
	assert.Equal(t, 5, f.countAdmitted(100), "40 viewers have left, and 10 more fit")
}
