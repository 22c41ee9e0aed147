package replicas

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
)

// fillDisks places the replicas of a library without view counts, the densest first, on disks that they fill.
// It returns each node's load over its speed, divided by that of the fleet.
func fillDisks(speeds, spaces []float64) (levels []float64) {
	l, view := newLibrary(1200), newView(len(speeds))
	shares := []api.BitrateShare{{Bitrate: 1.5e6, Share: 18}, {Bitrate: 3e6, Share: 27}, {Bitrate: 5e6, Share: 32}, {Bitrate: 8e6, Share: 16}, {Bitrate: 15e6, Share: 7}}
	l.model = replica.NewModel(hardDisk, &model.ViewingProfile{}, shares)
	for index := range l.versions {
		l.versions[index].ranges = l.listRanges(nil, l.versions[index].Placement)
	}
	l.runPass(0.5)
	totals := l.sumTotals()
	l.diskLoad, l.mix = totals.load/float64(len(speeds)), l.measureMix(totals.sample.versions)
	var replicas []replicaUsage
	placedLibrary{library: l}.visitReplicas(func(_ *video.Placement, _ *video.Copy, used replicaUsage) {
		replicas, l.budgetBytes = append(replicas, used), l.budgetBytes+used.bytes
	})
	slices.SortStableFunc(replicas, func(a, b replicaUsage) int { return cmp.Compare(b.viewDensity, a.viewDensity) })
	var totalSpeed, totalSpace float64
	for index := range speeds {
		totalSpeed, totalSpace = totalSpeed+speeds[index], totalSpace+spaces[index]
	}
	for index, server := range view.Registered {
		server.Status.Model = hardDisk.ScaleTimes(1 / speeds[index])
		setFreeBytes(server, int64((1+replica.SpareFraction)*float64(l.budgetBytes)*spaces[index]/totalSpace))
	}
	capacities, placed := measureCapacities(view), accounts{random: rand.New(rand.NewPCG(1, 1))}
	capacities.assignClassWeights(view, &l.ranking)
	for _, used := range replicas {
		if node := placed.reserveNode(view, capacities, &video.Placement{}, addition{}, used, math.MaxInt64); node != 0 {
			placed.endReservation(node, used, true)
			view.Get(node).Status.Disks[0].ReplicaBytes += used.bytes
		}
	}
	for index, server := range view.Registered {
		levels = append(levels, placed.used.nodes[server.ID].diskLoad/speeds[index]/(placed.used.total.diskLoad/totalSpeed))
	}
	return levels
}

func TestLoadFollowsSpeedWhenTheSpaceDoesNot(t *testing.T) {
	speeds := []float64{1.3, 1, 0.7}
	for name, spaces := range map[string][]float64{"equal sizes": {1, 1, 1}, "small old disks": {10, 6, 3}} {
		require.InDeltaSlice(t, []float64{1, 1, 1}, fillDisks(speeds, spaces), 0.05, name)
	}
}

func TestAmpleSpaceLeavesTheClassesEqual(t *testing.T) {
	view := newView(2)
	view.ByID[1].Status.Model = hardDisk.ScaleTimes(2)
	capacities := measureCapacities(view)
	capacities.assignClassWeights(view, &ranking{budgetBytes: 1e8, mix: replicaMix{denseByteShare: 0.3, denseLoadShare: 0.7}})
	require.Equal(t, [densityClassCount]float64{1, 1}, capacities[1].classWeights)
	require.Equal(t, [densityClassCount]float64{1, 1}, capacities[2].classWeights)
}

func TestClipsWeighPositioningMoreThanFilmsDo(t *testing.T) {
	view := newView(2)
	view.ByID[1].Status.Model.SecondsPerByte *= 2
	getRelativeSpeed := func(length time.Duration) float64 {
		l := newLibrary(0)
		placement := newLadder(0, length)
		fleet := *hardDisks
		fleet.transferFraction = l.measureMix([]assessedVersion{{placement, l.listRanges(nil, placement), 1}}).transferFraction
		capacities := capacityTable{}.addSample(view, &fleet, 1)
		return capacities[1].getSpeed() / capacities[2].getSpeed()
	}
	require.Greater(t, getRelativeSpeed(16*time.Second), 1.05*getRelativeSpeed(time.Hour))
}

func TestFewHiccupsDoNotChangeTheSpeed(t *testing.T) {
	getSpeed := func(hiccupProbability float64) float64 {
		own, typical := hardDisk, hardDisk
		own.Positioning.Hiccup, own.Positioning.HiccupProbability = 0.4, hiccupProbability
		typical.Positioning.Hiccup, typical.Positioning.HiccupProbability = 0.4, 0.01
		return estimateSpeed(own, typical, 0.5)
	}
	require.InDeltaSlice(t, []float64{1, 1}, []float64{getSpeed(0), getSpeed(0.025)}, 1e-9)
	require.Less(t, getSpeed(0.1), 0.6)
}
