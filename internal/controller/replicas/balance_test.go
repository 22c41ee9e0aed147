package replicas

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/replica"
)

const oldNodeCount = 20

// placedLibrary is a library whose replicas are spread over the first oldNodeCount nodes of view.
type placedLibrary struct {
	*library
	view *health.View
}

func newPlacedLibrary(nodeCount int, flashBytes int64) placedLibrary {
	l, placed := placedLibrary{newLibrary(600), newView(nodeCount)}, accounts{random: rand.New(rand.NewPCG(1, 1))}
	for _, server := range l.view.Registered {
		setFreeBytes(server, 1e13)
		server.Status.FlashBytes = flashBytes
	}
	l.setZipfViews()
	l.cacheThreshold = l.sumTotals().cacheScores.findThreshold(oldNodeCount * flashBytes)
	l.runPass(0.05)
	oldNodes := &health.View{Registered: l.view.Registered[:oldNodeCount]}
	l.visitReplicas(func(placement *video.Placement, stored *video.Copy, used replicaUsage) {
		stored.Node = placed.reserveNode(oldNodes, measureCapacities(oldNodes), placement, addition{target: *stored}, used, math.MaxInt64)
		placed.endReservation(stored.Node, used, true)
	})
	// Tasks run in the order of popularity, and scans do not.
	placed.random.Shuffle(len(l.versions), func(i, j int) { l.versions[i], l.versions[j] = l.versions[j], l.versions[i] })
	return l
}

func (l placedLibrary) visitReplicas(visit func(*video.Placement, *video.Copy, replicaUsage)) {
	for _, version := range l.versions {
		for copyIndex, stored := range version.Extras {
			visit(version.Placement, &version.Extras[copyIndex], version.estimateUsage(&l.ranking, stored))
		}
	}
}

func (l placedLibrary) sumUsage() (total usageTable) {
	l.visitReplicas(func(_ *video.Placement, stored *video.Copy, used replicaUsage) { total.addUsage(stored.Node, used, 1) })
	return total
}

// applyMoves runs passes until one plans no move, once the view has lasted for age. It returns the moved share of the bytes.
func (l placedLibrary) applyMoves(t *testing.T, age time.Duration) (movedShare float64) {
	capacities := capacityTable{}.addSample(l.view, hardDisks, -math.Expm1(-float64(age)/float64(capacityTimeConstant)))
	for passCount := 0; ; passCount++ {
		require.Less(t, passCount, 10)
		planner := newMovePlanner(l.view, capacities, l.sumUsage(), nil)
		l.visitReplicas(func(placement *video.Placement, stored *video.Copy, used replicaUsage) {
			planner.considerReplica(placement, *stored, used)
		})
		moves := planner.planMoves()
		l.visitReplicas(func(_ *video.Placement, stored *video.Copy, used replicaUsage) {
			if index := slices.IndexFunc(moves, func(next move) bool { return next.stored == *stored }); index >= 0 {
				stored.Node, movedShare = moves[index].target, movedShare+float64(used.bytes)/float64(planner.used.total.bytes)
				l.view.Get(stored.Node).Status.Disks[0].ReplicaBytes += used.bytes
			}
		})
		if len(moves) == 0 {
			return movedShare
		}
	}
}

// getRelativeUse returns the node's use of the resource over the mean of all nodes.
func (l placedLibrary) getRelativeUse(node video.NodeID, kind resource) float64 {
	used := l.sumUsage()
	return used.nodes[node].getAmount(kind) / used.total.getAmount(kind) * float64(len(l.view.Registered))
}

func TestNewNodesGetTheirShareOfReadsFromFewBytes(t *testing.T) {
	for _, nodeCount := range []int{oldNodeCount + 1, 2 * oldNodeCount} {
		l := newPlacedLibrary(nodeCount, 0)
		require.Less(t, l.applyMoves(t, 0), float64(nodeCount-oldNodeCount)/float64(nodeCount))
		require.InDelta(t, 1, l.getRelativeUse(1, diskTime), 0.25)
		require.InDelta(t, 1, l.getRelativeUse(video.NodeID(nodeCount), diskTime), 0.2)
	}
}

func TestRoundingDoesNotStopTheMovesOfEqualReplicas(t *testing.T) {
	const replicaCount, nodeCount = 48, 16
	var used usageTable
	view := newView(nodeCount)
	for index := range video.NodeID(replicaCount) {
		used.addUsage(1+index%(nodeCount-1), replicaUsage{nodeUsage: nodeUsage{count: 1, bytes: 1000, diskLoad: 1 + 1e-15}}, 1)
	}
	planner := newMovePlanner(view, capacityTable{}.addSample(view, hardDisks, 0), used, nil)
	for index := range video.NodeID(replicaCount) {
		planner.considerReplica(&video.Placement{Record: video.Record{ID: formatVideoID(int(index))}}, video.Copy{Node: 1 + index%(nodeCount-1)}, replicaUsage{nodeUsage: nodeUsage{count: 1, bytes: 1000, diskLoad: 1}})
	}
	require.Len(t, planner.planMoves(), replicaCount/nodeCount)
}

func TestRoundingMakesNoSourceOfANodeAtItsShare(t *testing.T) {
	view, used := newView(3), usageTable{}
	for node, load := range map[video.NodeID]float64{1: 12, 2: 6 + 1e-12} {
		used.addUsage(node, replicaUsage{nodeUsage: nodeUsage{diskLoad: load}}, 1)
	}
	planner := newMovePlanner(view, capacityTable{}.addSample(view, hardDisks, 0), used, nil)
	require.Equal(t, []video.NodeID{3}, planner.listTargets(1, diskTime))
	require.Empty(t, planner.listTargets(2, diskTime))
}

func TestInterruptedFillContinuesToTheShare(t *testing.T) {
	view := newView(2)
	planMoves := func(counts map[video.NodeID]int, wasFilling map[video.NodeID]bool) (moveCount int, isFilling map[video.NodeID]bool) {
		used, unit := usageTable{}, replicaUsage{nodeUsage: nodeUsage{count: 1, bytes: 1000, diskLoad: 1}}
		for node, count := range counts {
			used.addUsage(node, unit, int64(count))
		}
		planner := newMovePlanner(view, capacityTable{}.addSample(view, hardDisks, 0), used, wasFilling)
		for index := range counts[1] {
			planner.considerReplica(&video.Placement{Record: video.Record{ID: formatVideoID(index)}}, video.Copy{Node: 1}, unit)
		}
		return len(planner.planMoves()), planner.findFillingNodes()
	}
	moveCount, isFilling := planMoves(map[video.NodeID]int{1: 20}, nil)
	require.Equal(t, 10, moveCount)
	moveCount, isFilling = planMoves(map[video.NodeID]int{1: 11, 2: 9}, isFilling)
	require.Equal(t, 1, moveCount)
	_, isFilling = planMoves(map[video.NodeID]int{1: 10, 2: 10}, isFilling)
	moveCount, _ = planMoves(map[video.NodeID]int{1: 11, 2: 9}, isFilling)
	require.Zero(t, moveCount, "drift after the fill")
}

func TestNewFlashIsFilled(t *testing.T) {
	l := newPlacedLibrary(oldNodeCount+2, 1e9)
	l.view.ByID[oldNodeCount+2].Status.FlashBytes = 0
	l.applyMoves(t, 0)
	require.InDelta(t, 1, l.getRelativeUse(oldNodeCount+1, cacheSpace), 0.2)
	require.Zero(t, l.getRelativeUse(oldNodeCount+2, cacheSpace))
}

func TestReplicasLeaveADiskOnlyIfItStaysSlow(t *testing.T) {
	l := newPlacedLibrary(oldNodeCount, 0)
	l.view.ByID[1].Status.Model = model.Disk{Positioning: model.Service{Shift: 0.048}, SecondsPerByte: 4 * hardDisk.SecondsPerByte}
	require.Zero(t, l.applyMoves(t, time.Minute))
	require.Less(t, l.applyMoves(t, time.Hour), 0.75/oldNodeCount)
	require.InEpsilon(t, 0.26, l.getRelativeUse(1, diskTime), 0.25)
}

func TestMovesAvoidNodesThatAreDownLeavingOrFilling(t *testing.T) {
	const spareBytes = 2e8
	l := newPlacedLibrary(oldNodeCount+3, 0)
	down, leaving, filling := &l.view.ByID[oldNodeCount+1], &l.view.ByID[oldNodeCount+2], &l.view.ByID[oldNodeCount+3]
	down.Level, leaving.Mode = health.Down, cluster.ModeDraining
	setFreeBytes(filling, int64(replica.SpareFraction*float64(filling.Status.StoredBytes))+spareBytes)
	l.applyMoves(t, 0)
	used := l.sumUsage()
	require.Zero(t, used.nodes[down.ID].count+used.nodes[leaving.ID].count)
	require.InDelta(t, 0.75*spareBytes, used.nodes[filling.ID].bytes, 0.25*spareBytes)
}

func TestEveryServerIsDrawnOnce(t *testing.T) {
	servers := newView(50).Registered
	drawn := slices.Collect(drawServers(servers, rand.New(rand.NewPCG(1, 1))))
	require.False(t, slices.Equal(servers, drawn))
	slices.SortFunc(drawn, func(a, b *health.Server) int { return int(a.ID) - int(b.ID) })
	require.True(t, slices.Equal(servers, drawn))
}

func TestOnlyMovesToANodeWithFewFragmentsAreExpansions(t *testing.T) {
	l := newPlacedLibrary(oldNodeCount+2, 0)
	l.view.ByID[oldNodeCount+2].Status.StoredBytes /= 3
	planner := newMovePlanner(l.view, measureCapacities(l.view), l.sumUsage(), nil)
	l.visitReplicas(func(placement *video.Placement, stored *video.Copy, used replicaUsage) {
		planner.considerReplica(placement, *stored, used)
	})
	isExpansion := map[video.NodeID]bool{}
	for _, next := range planner.planMoves() {
		isExpansion[next.target] = next.isExpansion
	}
	require.Equal(t, map[video.NodeID]bool{oldNodeCount + 1: false, oldNodeCount + 2: true}, isExpansion)
}
