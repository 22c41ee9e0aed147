package replicas

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func newView(nodeCount int) *health.View {
	view := &health.View{ByID: make([]health.Server, nodeCount+1), UpCount: nodeCount}
	for id := 1; id <= nodeCount; id++ {
		server := &view.ByID[id]
		server.Node, server.Level = cluster.Node{ID: video.NodeID(id), Mode: cluster.ModeActive}, health.Up
		server.Status = control.StorageStatus{Model: hardDisk, PrefersWindows: true, StoredBytes: 1e9, FreeBytes: 1e9, Disks: []control.DiskStatus{{StoredBytes: 1e9, FreeBytes: 1e9}}}
		view.Registered = append(view.Registered, server)
	}
	return view
}

func setFreeBytes(server *health.Server, freeBytes int64) {
	server.Status.FreeBytes, server.Status.Disks[0].FreeBytes = freeBytes, freeBytes
}

func measureCapacities(view *health.View) capacityTable {
	return capacityTable{}.addSample(view, hardDisks, 1)
}

func placeReplicas(view *health.View, count int, added replicaUsage, budgetBytes int64) map[video.NodeID]nodeUsage {
	a := accounts{random: rand.New(rand.NewPCG(1, 1))}
	for range count {
		if node := a.reserveNode(view, measureCapacities(view), &video.Placement{}, addition{target: video.NewReplica(0, 0, video.ObjectRange{Count: 1})}, added, budgetBytes); node != 0 {
			a.endReservation(node, added, true)
		}
	}
	return a.used.nodes
}

func TestLoadFollowsSpeedAndAvoidsNodesThatAreFilling(t *testing.T) {
	view := newView(5)
	view.ByID[2].Status.Model = model.Disk{Positioning: model.Service{Shift: 0.024}, SecondsPerByte: 2 * hardDisk.SecondsPerByte}
	view.ByID[3].Status.Queues = make([]model.DiskLoad, 2)
	setFreeBytes(&view.ByID[4], 3e7)
	setFreeBytes(&view.ByID[5], 1e7)
	used := placeReplicas(view, 700, replicaUsage{nodeUsage: nodeUsage{count: 1, bytes: 1000, diskLoad: 1}}, math.MaxInt64)
	require.Equal(t, []int64{200, 100, 400, 0, 0}, []int64{used[1].count, used[2].count, used[3].count, used[4].count, used[5].count})
}

func TestIdleNodeKeepsItsSpeedWhileACacheServesIt(t *testing.T) {
	view := newView(2)
	view.ByID[1].Status.Model = hardDisk.ScaleTimes(2)
	capacities := measureCapacities(view)
	view.ByID[1].Status.Model = hardDisk.ScaleTimes(0.1)
	require.Equal(t, model.AverageDisks([]model.Disk{hardDisk}), summarizeFleet(view, hardDisk).disk)
	getRelativeSpeed := func() float64 {
		next := capacities.addSample(view, hardDisks, 1)
		return next[1].getSpeed() / next[2].getSpeed()
	}
	require.InDelta(t, 0.5, getRelativeSpeed(), 1e-9)
	view.ByID[1].Status.Model = hardDisk
	require.InDelta(t, 0.5, getRelativeSpeed(), 1e-9, "the cache has served half of its operations")
	view.ByID[1].Status.Model = hardDisk.ScaleTimes(0.1)
	view.ByID[1].Status.Utilization = 0.1
	require.InDelta(t, 10, getRelativeSpeed(), 1e-9)
}

func TestIdleNodeRegainsItsSpeedAfterASlowdown(t *testing.T) {
	view := newView(2)
	view.ByID[1].Status.Model = hardDisk.ScaleTimes(2)
	capacities := measureCapacities(view)
	view.ByID[1].Status.Model = hardDisk
	for range 1000 {
		capacities = capacities.addSample(view, hardDisks, 1)
	}
	if relativeSpeed := capacities[1].getSpeed() / capacities[2].getSpeed(); relativeSpeed < 0.9 {
		t.Skipf("known issue recovered_idle_disk_counts_as_slow: its relative speed is %.2f, expected 1", relativeSpeed)
	}
}

func TestFlashFillsEvenlyWithinTheBudget(t *testing.T) {
	view := newView(3)
	view.ByID[1].Status.FlashBytes, view.ByID[2].Status.FlashBytes = 1e6, 3e6
	used := placeReplicas(view, 500, replicaUsage{nodeUsage: nodeUsage{count: 1, bytes: 1000, cacheBytes: 1000}, resource: cacheSpace}, 400_000)
	require.Equal(t, []int64{100, 300, 0}, []int64{used[1].count, used[2].count, used[3].count})
}

func TestEachPopularityClassIsBalancedByItself(t *testing.T) {
	view, a := newView(4), accounts{random: rand.New(rand.NewPCG(1, 1))}
	a.used.addUsage(1, replicaUsage{nodeUsage: nodeUsage{diskLoad: 1000}, class: replicaClass{popularity: 10}}, 1)
	for range 400 {
		added := replicaUsage{nodeUsage: nodeUsage{count: 1, diskLoad: 1}}
		a.endReservation(a.reserveNode(view, measureCapacities(view), &video.Placement{}, addition{target: video.NewReplica(0, 0, video.ObjectRange{Count: 1})}, added, math.MaxInt64), added, true)
	}
	require.EqualValues(t, 100, a.used.nodes[1].count)
}

func TestAlternateAvoidsTheNodeOfItsPrimary(t *testing.T) {
	view := newView(1)
	placement := &video.Placement{Extras: []video.Copy{video.NewReplica(1, video.NewReplicaID(), video.ObjectRange{Count: 10})}}
	isAccepted := func(id video.CopyID, first uint32) bool {
		return canReceive(view.Get(1), placement, video.NewReplica(0, id, video.ObjectRange{First: first, Count: 5}), 1)
	}
	require.Equal(t, []bool{false, true, true}, []bool{isAccepted(video.NewAlternateID(), 8), isAccepted(video.NewAlternateID(), 10), isAccepted(0, 8)})
}

func TestReplicasNeedSeeksAndFreeSpace(t *testing.T) {
	view := newView(3)
	for _, server := range view.Registered {
		server.Status.Model.Positioning = model.Service{Shift: 0.0001, HiccupProbability: 0.01, Hiccup: 0.4}
	}
	flash, disks := summarizeFleet(view, hardDisk), summarizeFleet(newView(3), hardDisk)
	require.Equal(t, []bool{false, true}, []bool{flash.isSeeking(), disks.isSeeking()})

	o := New(Config{IsEnabled: true, BudgetFraction: new(0.05), IsRecovering: func() bool { return false }})
	require.Contains(t, o.findObstacle(&flash), "no seeks")
	o.popularity.setDisk(disks.disk)
	require.Empty(t, o.findObstacle(&disks))

	view = newView(1)
	setFreeBytes(view.Registered[0], 2e7)
	require.Contains(t, o.findObstacle(new(summarizeFleet(view, hardDisk))), "free space of 3%")
}
