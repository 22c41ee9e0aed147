package replicas

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestBudgetIsTheFreeSpaceWithinTheOperatorsLimit(t *testing.T) {
	const storedBytes, nodeSpaceBytes = 4e9, 0.97e9 / 1.03
	view := newView(4)
	getBudget := func(fraction *float64) float64 {
		o := New(Config{IsEnabled: true, BudgetFraction: fraction, GetCrowdBytes: func() int64 { return 0 }})
		o.fleet.Store(&fleetState{fleetSummary: summarizeFleet(view, hardDisk)})
		return float64(o.getBudgetBytes(storedBytes))
	}
	require.InDelta(t, 0.05*storedBytes, getBudget(nil), 4, "nodes that cannot evict")
	for _, server := range view.Registered {
		server.FormatLevel = evictionFormatLevel
	}
	require.InDelta(t, 4*nodeSpaceBytes, getBudget(nil), 4)
	require.InDelta(t, 0.1*storedBytes, getBudget(new(0.1)), 1)
	require.InDelta(t, 4*nodeSpaceBytes, getBudget(new(10.0)), 4)

	view.ByID[1].Status.Disks[0].ReplicaBytes = 5e8
	view.ByID[2].Level, view.ByID[2].Status = health.Down, control.StorageStatus{}
	require.InDelta(t, 4*nodeSpaceBytes, getBudget(nil), 4, "existing replicas, and a node that has not answered")
	view.ByID[2].Level, view.ByID[3].Mode = health.Lost, cluster.ModeDraining
	require.InDelta(t, 2*nodeSpaceBytes, getBudget(nil), 4, "a lost and a draining node")
}
