package replicas

import (
	"testing"
	"testing/synctest"
	"time"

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

func TestFillResumesSoonAfterTheLastRestoration(t *testing.T) {
	c, isRestoring := newSyntheticCatalog(1, 1, 12), false
	// Repairs that wait may be impossible, and are queued again by every scan.
	c.config.IsRepairing, c.config.IsRecovering = func() bool { return true }, func() bool { return false }
	c.config.IsRestoring = func() bool { return isRestoring }
	synctest.Test(t, func(t *testing.T) {
		var areRestoring []bool
		for _, isRestoring = range []bool{false, true, false, true, false, false} {
			time.Sleep(6 * time.Second)
			c.updateFleet()
			areRestoring = append(areRestoring, c.fleet.Load().isRestoring())
		}
		require.Equal(t, []bool{false, true, true, true, true, false}, areRestoring)
	})
}
