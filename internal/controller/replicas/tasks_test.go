package replicas

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFillKeepsMostOfItsTasksOnBusyDisks(t *testing.T) {
	getLimit := func(nodeCount, diskCount int, utilization float64) int {
		return int((&fleetSummary{nodeCount: nodeCount, diskCount: diskCount, utilization: utilization}).getFillingTaskLimit())
	}
	require.GreaterOrEqual(t, getLimit(12, 12, 0.8), 12)
	require.GreaterOrEqual(t, getLimit(1800, 1800, 0.8), 1800)
	require.Equal(t, []int{1, 225}, []int{getLimit(12, 12, 0.99), getLimit(1800, 1800, 0.99)})
	require.Less(t, getLimit(12, 12*24, 0), 12*maxPendingPerNode, "a task that finds no node is dropped")
}

func TestRepairsPreemptOnlyTheCopiesThatBeganBeforeThem(t *testing.T) {
	c, isRepairing := newSyntheticCatalog(1, 1, 12), false
	c.config.IsRepairing, c.config.IsRecovering = func() bool { return isRepairing }, func() bool { return false }
	var preemptions []chan struct{}
	for _, isRepairing = range []bool{false, false, true, true, false} {
		c.updateFleet()
		preemptions = append(preemptions, c.fleet.Load().preemption)
	}
	var arePreempted []bool
	for _, preemption := range preemptions {
		select {
		case <-preemption:
			arePreempted = append(arePreempted, true)
		default:
			arePreempted = append(arePreempted, false)
		}
	}
	require.Equal(t, []bool{true, true, false, false, false}, arePreempted)
}
