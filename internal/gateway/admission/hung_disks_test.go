package admission

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestOnlyServersThatAreDownInThePlanReplaceTheReservedPause(t *testing.T) {
	for isUp, expected := range map[bool]int{true: 0, false: 10} {
		f, plan := newFixture(), createPlan(1, 40)
		for node := 1; node <= video.ParityFragments; node++ {
			plan.Servers[node].Up, plan.Servers[node].Headroom, f.states[node].Utilization = isUp, 0, 1
		}
		f.SetPlan(plan)
		assert.Equal(t, expected, f.countAdmitted(10))
	}
}

func TestStuckDisksReplaceTheReservedPauseWithoutAController(t *testing.T) {
	for _, test := range []struct {
		serverCount   int
		areDisksStuck bool
		expected      int
	}{{4, true, 10}, {4, false, 0}, {5, true, 0}} {
		f := newFixture()
		for node := 1; node <= test.serverCount; node++ {
			f.states[node] = ServerState{Rate: 100, Utilization: 1, AreDisksStuck: test.areDisksStuck}
		}
		assert.Equal(t, test.expected, f.countAdmitted(10), "%+v", test)
	}
}
