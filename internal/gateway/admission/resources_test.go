package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/demand"
)

func (f *fixture) stallViewers() {
	for range 10 {
		f.config.Tracker.EndRequest(f.config.Tracker.BeginRequest(f.placement, demand.SegmentRequest{ArrivedAt: f.now.Add(-3 * time.Second), PlayedAt: f.now.Add(-time.Second)}))
	}
}

func TestRefusalNamesTheLackingResource(t *testing.T) {
	withoutHeadroom := func(planned api.Resource) func(*fixture) {
		return func(f *fixture) {
			plan := createPlan(1, 40)
			plan.Admission.Budget.Headroom, plan.Admission.LimitingResource = 0, planned
			f.SetPlan(plan)
		}
	}
	for name, test := range map[string]struct {
		prepare  func(*fixture)
		expected api.Resource
	}{
		"no headroom":            {withoutHeadroom(""), api.ResourceDisks},
		"reserve for the paused": {withoutHeadroom(api.ResourcePausedViewers), api.ResourcePausedViewers},
		"full homes":             {func(f *fixture) { f.SetPlan(createPlan(1, 0)) }, api.ResourceServers},
		"no plan":                {func(f *fixture) { f.setStates(ServerState{Rate: 100, Utilization: 1}) }, api.ResourceDisks},
		"backlog without a plan": {func(f *fixture) { f.setStates(ServerState{Rate: 100, BacklogSeconds: 20}) }, api.ResourceDiskQueues},
		"saturated gateway":      {func(f *fixture) { f.playViewers(400, 100, time.Minute) }, api.ResourceGatewayCPU},
		"late beside idle disks": {(*fixture).stallViewers, api.ResourceNetwork},
		"late with a busy home":  {func(f *fixture) { f.states[3].Utilization = 1; f.stallViewers() }, api.ResourceServers},
	} {
		f := newFixture()
		test.prepare(f)
		hold := f.Admit(f.placement)
		require.NotNil(t, hold, name)
		require.False(t, f.AdmitHeld(hold), name)
		require.Equal(t, test.expected, hold.Resource, name)
	}
}
