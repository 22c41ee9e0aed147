package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

func TestOverduePlanAllowsMoreOfAHotVideosExpectedStarts(t *testing.T) {
	// Each of 100 gateways expects 2 starts a second, and its share of the headroom is 6.
	countAdmitted := func(planAge time.Duration) int {
		f, plan := newFixture(), createPlan(1, 1e6)
		plan.Admission.GatewayCount, plan.Admission.Budget = 100, model.StartBudget{Headroom: 1e6, Cost: 1, OfferedLoad: 1e3}
		plan.Admission.HotVideos = []model.HotVideo{{Version: f.placement.Version, Budget: model.StartBudget{
			Headroom: 600.0 / video.SegmentSeconds, Cost: 1, OfferedLoad: 200.0 / video.SegmentSeconds,
		}}}
		f.SetPlan(plan)
		f.setStates(ServerState{Rate: 100, Utilization: 1})
		f.now = f.now.Add(planAge)
		return f.countAdmitted(100)
	}
	assert.Equal(t, 9, countAdmitted(time.Second))
	assert.Equal(t, 15, countAdmitted(3*time.Second), "three standard deviations above the 6 expected starts")
	assert.Equal(t, 15, countAdmitted(20*time.Second), "the headroom limits the expected starts")
}

// admitWithHolds makes attemptCount starts at once, and returns how many are admitted before another plan arrives.
func (f *fixture) admitWithHolds(attemptCount int) (admittedCount int) {
	var holds []*Hold
	for range attemptCount {
		if hold := f.Admit(f.placement); hold != nil {
			holds = append(holds, hold)
		} else {
			admittedCount++
		}
	}
	f.now = f.now.Add(MaxHold)
	for _, hold := range holds {
		if f.AdmitHeld(hold) {
			admittedCount++
		}
	}
	return admittedCount
}

func TestSecondStartOfAColdVideoIsNoSurge(t *testing.T) {
	// A serverHeadroom of 25 is that of 137 viewers, or 1.4 for each of 100 gateways.
	countAdmitted := func(serverHeadroom float64, attemptCount int) int {
		f, plan := newFixture(), createPlan(1, serverHeadroom)
		plan.Admission.GatewayCount = 100
		f.SetPlan(plan)
		return f.admitWithHolds(attemptCount)
	}
	assert.Equal(t, 2, countAdmitted(25, 2))
	assert.Equal(t, 1, countAdmitted(25, 3), "a surge may be reaching every gateway")
	assert.Equal(t, 1, countAdmitted(0.25, 2), "the servers have no headroom for two viewers")
}
