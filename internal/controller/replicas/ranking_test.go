package replicas

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
)

var hardDisk = model.Disk{Positioning: model.Service{Channels: 1, Shift: 0.008, ExpMean: 0.004}, SecondsPerByte: 1 / 196e6}

var hardDisks = &fleetSummary{disk: hardDisk, savedDisk: hardDisk}

// newLadder returns a video with five rungs, followed by audio.
func newLadder(index int, length time.Duration) *video.Placement {
	placement := &video.Placement{Record: video.Record{ID: fmt.Sprint("video-", index), Version: video.Version{2: byte(157 * index)}, Duration: length}}
	segmentCount := uint32(length / video.SegmentDuration)
	for rung, mbps := range []float64{1.5, 3, 5, 8, 15, 0.128} {
		run := video.Run{Segments: video.ObjectRange{First: uint32(rung)*(segmentCount+1) + 1, Count: segmentCount}, SegmentBytes: uint32(mbps * 5e5), IsAuxiliary: rung == 5}
		placement.Runs, placement.FragmentBytes = append(placement.Runs, run), placement.FragmentBytes+run.GetBytes()/video.DataFragments
	}
	return placement
}

// library applies passes to placements in memory.
type library struct {
	ranking
	versions []assessedVersion
}

func newLibrary(videoCount int) *library {
	l := &library{ranking: ranking{model: replica.NewModel(hardDisk, &model.ViewingProfile{}, nil), maxCopyCount: maxCopyCount, cacheThreshold: math.Inf(1)}}
	for index := range videoCount {
		placement := newLadder(index, []time.Duration{10, 2, 5, 22, 2, 5}[index%6]*time.Minute)
		l.versions = append(l.versions, assessedVersion{placement, l.listRanges(nil, placement), replica.PriorViews})
	}
	return l
}

func (l *library) setZipfViews() {
	for index := range l.versions {
		l.versions[index].views = 10 * math.Pow(float64(len(l.versions))/float64(index+1), 0.8)
	}
}

func (l *library) sumTotals() *catalogTotals {
	totals := &catalogTotals{}
	for _, version := range l.versions {
		totals.addVersion(&l.ranking, version)
	}
	return totals
}

// runPass returns the fractions of the budget that were written, and that are in use afterwards.
func (l *library) runPass(budgetFraction float64) (written, used float64) {
	const diskCount = 48
	l.diskLoad = l.sumTotals().load / diskCount
	totals := l.sumTotals()
	budget := budgetFraction * float64(totals.storedBytes)
	l.threshold = totals.scores.findThreshold(int64(budget))
	for _, version := range l.versions {
		planned := l.planChanges(version.Placement, version.ranges, version.views)
		for _, next := range planned.additions {
			next.target.ID = newID(next.target)
			version.Extras, planned.removals = append(version.Extras, next.target), append(planned.removals, next.replaced)
			written += float64(version.EstimateCopyBytes(next.target)) / budget
		}
		version.Extras = slices.DeleteFunc(version.Extras, func(extra video.Copy) bool { return slices.Contains(planned.removals, extra) })
		for _, extra := range version.Extras {
			used += float64(version.EstimateCopyBytes(extra)) / budget
		}
	}
	return written, used
}

func TestWithoutHistoryEachVideoGetsAudioAndPrefixes(t *testing.T) {
	l := newLibrary(300)
	_, used := l.runPass(0.05)
	require.InDelta(t, 0.99, used, 0.01)
	for _, version := range l.versions {
		require.LessOrEqual(t, len(version.Extras), 2)
		require.Equal(t, 1, countReplicas(version.Placement, version.Runs[5].Segments).primary)
		for _, run := range version.Runs[:3] {
			require.Equal(t, 1, countReplicas(version.Placement, video.ObjectRange{First: run.Segments.First, Count: 5}).primary, "%+v of %s", run, version.Duration)
		}
	}
}

func TestPopularRangesGetReplicasAndTheHottestSeveral(t *testing.T) {
	l := newLibrary(1000)
	l.setZipfViews()
	l.versions[0].views *= 3
	l.runPass(0.05)
	getCount := func(index int, segment uint32) int {
		return countReplicas(l.versions[index].Placement, video.ObjectRange{First: l.versions[index].Runs[2].Segments.First + segment, Count: 1}).primary
	}
	require.Greater(t, getCount(0, 0), 1)
	require.Equal(t, []int{1, 1, 0}, []int{getCount(30, 0), getCount(30, 140), getCount(996, 140)})
}

func TestFilesThatSaveMostForTheirCostAreAddedFirst(t *testing.T) {
	l := newLibrary(2)
	sortFiles := func(views float64) []addition {
		version := l.versions[0]
		version.views = views
		additions := l.planChanges(version.Placement, version.ranges, version.views).additions
		l.sortAdditions(version, additions)
		return additions
	}
	l.diskLoad = math.Inf(1)
	warm, cold, runs := sortFiles(6), sortFiles(replica.PriorViews), l.versions[0].Runs
	require.True(t, containsRange(warm[0].target, runs[5].Segments), "the audio is first")
	require.True(t, warm[len(warm)-1].target.IsAlternate())
	topRung := slices.IndexFunc(warm, func(next addition) bool { return containsRange(next.target, runs[4].Segments) })
	require.Greater(t, cold[0].priority, warm[topRung].priority)
	require.InDelta(t, 0, math.Log(cold[0].priority/replica.PriorViews), math.Log(4), "views stand in for an unknown priority")
}

func TestNoiseCausesFewWritesAndTheBudgetHolds(t *testing.T) {
	l, random := newLibrary(500), rand.New(rand.NewPCG(1, 1))
	l.setZipfViews()
	l.runPass(0.05)
	written, _ := l.runPass(0.05)
	require.Zero(t, written)
	for _, deviation := range []float64{0.05, 0.5, 2} {
		for index := range l.versions {
			l.versions[index].views *= math.Exp(deviation * random.NormFloat64())
		}
		written, used := l.runPass(0.05)
		require.InDelta(t, 0.98, used, 0.02)
		require.Equal(t, deviation > 0.1, written > 0.005, "deviation %g wrote %g", deviation, written)
	}
	_, used := l.runPass(0.01)
	require.InDelta(t, 0.98, used, 0.02)
	l.runPass(0)
	for _, version := range l.versions {
		require.Empty(t, version.Extras)
	}
}

func TestReplicasLeaveReplacedVersions(t *testing.T) {
	l := newLibrary(20)
	l.runPass(0.05)
	version := l.versions[0]
	replicas := slices.Clone(version.Extras)
	version.Extras = append(version.Extras, video.Copy{Node: 3, Fragment: 2, ID: 1, Range: video.ObjectRange{Count: 9}})
	version.ExpiresAt = time.Unix(1, 0)
	require.Equal(t, changes{removals: replicas}, l.planChanges(version.Placement, version.ranges, new(popularity).estimateViews(&version.Record, 20)))
}
