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
