package selection

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/policy"
)

func newSelector(t require.TestingT, name string) Selector {
	parsed, err := policy.Parse(name)
	require.NoError(t, err)
	return Selector{Policy: parsed, Random: rand.New(rand.NewPCG(1, 2))}
}

// newCandidates returns one copy of each fragment, on equal servers without a price.
func newCandidates(serviceTime float64) (candidates []Candidate) {
	for fragment := range uint8(video.TotalFragments) {
		candidates = append(candidates, Candidate{
			Copy: video.Copy{Node: video.NodeID(fragment), Fragment: fragment}, Price: math.NaN(),
			Estimate: Estimate{Rate: 1 / serviceTime, ServiceTime: serviceTime},
		})
	}
	return candidates
}

// measureFrequencies returns how often Select chooses each node.
func measureFrequencies(selector Selector, candidates []Candidate) []float64 {
	const trialCount = 20_000
	frequencies := make([]float64, len(candidates))
	for range trialCount {
		for _, candidate := range selector.Select(slices.Clone(candidates), selector.GetInitialCount(video.DataFragments)) {
			frequencies[candidate.Copy.Node] += 1.0 / trialCount
		}
	}
	return frequencies
}

func TestSelectionHasDistinctFragments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		selector := newSelector(t, rapid.SampledFrom([]string{"static", "uniform", "read-all", "least-loaded", "model", "full"}).Draw(t, "policy"))
		var candidates []Candidate
		var offered, selected FragmentSet
		for node, fragment := range rapid.SliceOfN(rapid.Uint8Max(video.TotalFragments-1), 0, 48).Draw(t, "fragments") {
			offered.Add(fragment)
			candidates = append(candidates, Candidate{
				Copy: video.Copy{Node: video.NodeID(node), Fragment: fragment}, Price: rapid.Float64Range(-100, 100).Draw(t, "price"),
				Estimate: Estimate{Rate: rapid.Float64Range(0.01, 1e7).Draw(t, "rate"), Backlog: rapid.Float64Range(0, 1e4).Draw(t, "backlog")},
			})
		}
		count := rapid.IntRange(1, video.TotalFragments).Draw(t, "count")
		result := selector.Select(candidates, count)
		for _, candidate := range result {
			selected.Add(candidate.Copy.Fragment)
		}
		require.Len(t, result, min(count, offered.Count()))
		require.Equal(t, len(result), selected.Count())
	})
}

func TestSelectionRules(t *testing.T) {
	dataOnly, equal := []float64{1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0}, slices.Repeat([]float64{8.0 / 12}, 12)
	avoidFirst := append([]float64{0}, slices.Repeat([]float64{8.0 / 11}, 11)...)
	setBacklog := func(candidates []Candidate) { candidates[0].Backlog, candidates[0].Score = 1, 1 }
	for name, test := range map[string]struct {
		policy      string
		serviceTime float64
		change      func([]Candidate)
		expected    []float64
	}{
		"static ignores load":         {"static", 0.01, setBacklog, dataOnly},
		"uniform ignores load":        {"uniform", 0.01, setBacklog, equal},
		"read-all requests all":       {"read-all", 0.01, setBacklog, slices.Repeat([]float64{1}, 12)},
		"least-loaded avoids a queue": {"least-loaded", 0.01, setBacklog, avoidFirst},
		"model ignores feedback":      {"model", 0.01, setBacklog, equal},
		"full avoids a queue":         {"full", 0.01, setBacklog, avoidFirst},
		"idle servers need no decode": {"full", 0.0001, func([]Candidate) {}, dataOnly},
		"a queue ends that shortcut":  {"full", 0.0001, setBacklog, avoidFirst},
		"no plan follows the rates": {"full", 0.01, func(candidates []Candidate) {
			for index := range 8 {
				candidates[index].Rate /= 2
			}
		}, []float64{.5, .5, .5, .5, .5, .5, .5, .5, 1, 1, 1, 1}},
		"model follows the prices": {"model", 0.01, func(candidates []Candidate) {
			for index := range candidates {
				candidates[index].Price = -2 + 0.05*float64(index)
			}
		}, []float64{1, 1, 1, 1, 1, 1, 0.828171, 0.502311, 0.304667, 0.184790, 0.112081, 0.067980}},
		"feedback outweighs a stale price": {"full", 0.01, func(candidates []Candidate) {
			for index := range candidates {
				candidates[index].Price = 50
			}
			candidates[0].Price, candidates[0].Backlog = -5, 1
		}, avoidFirst},
	} {
		t.Run(name, func(t *testing.T) {
			selector, candidates := newSelector(t, test.policy), newCandidates(test.serviceTime)
			test.change(candidates)
			require.InDeltaSlice(t, test.expected, measureFrequencies(selector, candidates), 0.015)
		})
	}
}

func TestCopiesOfOneFragmentShareItsReadsByWeight(t *testing.T) {
	candidates := newCandidates(0.01)
	candidates = append(candidates, Candidate{Copy: video.Copy{Node: 12}, Price: math.NaN(), Estimate: Estimate{Rate: 300, ServiceTime: 0.01}})
	frequencies := measureFrequencies(newSelector(t, "full"), candidates)
	require.InDeltaSlice(t, []float64{0.25, 0.75}, []float64{frequencies[0], frequencies[12]}, 0.015)
}

func TestSampleIsUniformOverTheCopiesOfAnObject(t *testing.T) {
	placement := new(video.Placement)
	for fragment := range uint8(video.TotalFragments) {
		placement.Homes[fragment].Fragment = fragment
	}
	for node := range uint32(1000) {
		placement.Extras = append(placement.Extras, video.Copy{Node: video.NodeID(node + 1), Fragment: 3, Range: video.ObjectRange{First: node, Count: 10}})
	}
	index, random, counts := NewCopyIndex(placement), rand.New(rand.NewPCG(1, 2)), map[video.Copy]int{}
	const trialCount = 5500
	for range trialCount {
		sample := index.AppendSample(nil, 500, 1<<3, random)
		slices.SortFunc(sample, func(a, b video.Copy) int { return int(a.Node) - int(b.Node) })
		require.Len(t, slices.Compact(sample), SampleSize)
		for _, stored := range sample {
			counts[stored]++
		}
	}
	all := index.AppendAll(nil, 500, 1<<3)
	require.Len(t, all, 11)
	require.Len(t, counts, 11)
	for _, stored := range all {
		require.InEpsilon(t, trialCount*SampleSize/11, counts[stored], 0.08)
	}
	require.Equal(t, placement.Homes[:], index.AppendAll(nil, WholeCopy, AllFragments))
	require.Len(t, index.AppendAll(nil, 500-256, AllFragments), 22, "an object in the same cache slot")
}

func TestHealthFollowsHeartbeatsAndNotTheQueue(t *testing.T) {
	now := time.Unix(100, 0)
	server := Server{Feedback: Feedback{QueueLength: 5000}, Outstanding: 100}
	require.Equal(t, Healthy, server.GetHealth(now))
	server.ProbedAt = now
	require.Equal(t, Healthy, server.GetHealth(now.Add(minPauseTimeout)))
	require.Equal(t, Suspected, server.GetHealth(now.Add(2*minPauseTimeout)))
	require.Equal(t, Failed, server.GetHealth(now.Add(time.Minute)))
	server.RecordFrame(Feedback{}, now.Add(time.Minute))
	require.Equal(t, Healthy, server.GetHealth(now.Add(time.Hour)))
	require.Less(t, server.GetPauseTimeout(), 2*minPauseTimeout)
	for range 30 { // A distant server.
		server.ProbedAt = now
		server.RecordFrame(Feedback{}, now.Add(300*time.Millisecond))
	}
	require.Greater(t, server.GetPauseTimeout(), time.Second)
}

func TestLateIdleHeartbeatDoesNotMakeAServerUnavailable(t *testing.T) {
	now := time.Unix(100, 0)
	idle, read := Server{WaitingSince: now.Add(-20 * time.Second), ProbedAt: now}, Server{WaitingSince: now.Add(-time.Second), ProbedAt: now}
	for silence, expected := range map[time.Duration][2]bool{time.Second: {false, false}, 2 * time.Second: {false, true}, time.Minute: {true, true}} {
		require.Equal(t, expected, [2]bool{idle.IsUnavailable(now.Add(silence)), read.IsUnavailable(now.Add(silence))}, "silence=%s", silence)
	}
}

func TestSlowResponsesOfIdleDisksCountAsBacklog(t *testing.T) {
	now := time.Unix(100, 0)
	server := Server{Feedback: Feedback{ServiceTime: 20 * time.Microsecond}, ReceivedAt: now, ResponseTime: 10 * time.Millisecond}
	require.Zero(t, server.Estimate(now).Backlog)
	server.ResponseTime = 220 * time.Millisecond
	require.InDelta(t, 0.2, server.Estimate(now).Backlog, 1e-9)
	require.Zero(t, server.Estimate(now.Add(time.Minute)).Backlog)
}

func TestProbeTimeCountsOnlyUnansweredReads(t *testing.T) {
	var server Server
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	server.RecordFrame(Feedback{}, at(1))
	server.RecordRequest(false, at(2))
	require.Equal(t, at(1).Add(minProbeDelay), server.GetProbeTime(true))
	server.RecordFrame(Feedback{ServiceTime: time.Second}, at(3))
	server.RecordRequest(true, at(10))
	server.RecordRequest(true, at(11)) // The previous read was cancelled.
	require.Equal(t, at(10).Add(maxUrgentProbeDelay), server.GetProbeTime(true))

	server.Outstanding = 1
	for second := range int64(50) { // A long queue, of which this reader has few reads.
		server.RecordFrame(Feedback{}, at(11+second))
	}
	require.Equal(t, at(60).Add(minProbeDelay), server.GetProbeTime(true))
	require.Equal(t, at(60).Add(maxProbeDelay), server.GetProbeTime(false))
}

func TestHedgeBudgetNearCapacity(t *testing.T) {
	hedger, selected := NewHedger(), newCandidates(0.01)[:video.DataFragments]
	for index := range selected {
		selected[index].Utilization = 0.9
	}
	const readCount = 20_000
	granted := map[HedgeKind]int{}
	for range readCount {
		hedger.RecordStart(ReadPriority{}, selected)
		for _, kind := range []HedgeKind{LateRelaxedHedge, LateUrgentHedge} {
			if hedger.TakeBudget(kind, 1) {
				granted[kind]++
			}
		}
	}
	require.InDelta(t, busyHedgeShare, float64(granted[LateUrgentHedge])/readCount/video.DataFragments, 0.002)
	require.Less(t, granted[LateRelaxedHedge], maxHedgeTokens)
}

func TestHedgeDelayAdaptsToLatency(t *testing.T) {
	hedger, random := NewHedger(), rand.New(rand.NewPCG(1, 2))
	relaxed, urgent := ReadPriority{HasDeadline: true, Slack: 26 * time.Second}, ReadPriority{HasDeadline: true, Slack: time.Second}
	for _, slowest := range []time.Duration{2 * time.Second, 100 * time.Millisecond} {
		for range 3000 {
			hedger.RecordLatency(relaxed, time.Duration(random.Int64N(int64(slowest))))
		}
		for utilization, expectedShare := range map[float64]float64{0.9: 0.98, 0.1: 2 * 0.25} {
			hedger.utilization = utilization
			immediateCount, delay := hedger.RecordStart(relaxed, newCandidates(0.01)[:8])
			require.Zero(t, immediateCount)
			require.InEpsilon(t, expectedShare*slowest.Seconds(), delay.Seconds(), 0.35)
		}
	}
	queued := newCandidates(0.01)[:8]
	queued[3].Backlog = 1
	_, delay := hedger.RecordStart(relaxed, queued)
	require.Greater(t, delay, time.Second)
	onDisks, _ := hedger.RecordStart(urgent, newCandidates(0.01)[:8])
	onPageCache, _ := hedger.RecordStart(urgent, newCandidates(0.0001)[:8])
	require.Equal(t, []int{4, 0}, []int{onDisks, onPageCache})
}

func TestAHedgeIsDueBeforeTheDeadline(t *testing.T) {
	for slack := 2 * time.Second; slack < time.Minute; slack += 100 * time.Millisecond {
		demand, elapsed := ReadPriority{HasDeadline: true, Slack: slack}, minHedgeDelay
		for !demand.Advance(elapsed).IsUrgent() {
			elapsed += GetNextHedgeDelay(demand.Advance(elapsed), elapsed)
		}
		require.Greater(t, slack-elapsed, time.Second)
	}
}

func TestSimulatedFleetWithoutAPlan(t *testing.T) {
	run := func(name string, load float64, gatewayCount int) outcome {
		return simulate(scenario{
			policy: newSelector(t, name).Policy, serverCount: 24, gatewayCount: gatewayCount, channels: 1, fastest: 0.01, slowest: 0.03,
			hiccupProbability: 0.01, load: load, zipf: 0.8, duration: 150, spanSegments: 25, seed: 1,
		})
	}
	for _, gatewayCount := range []int{1, 64} {
		busy := run("full", 0.92, gatewayCount)
		require.Greater(t, busy.efficiency, 0.88)
		require.Zero(t, busy.stalledShare)
		require.Less(t, busy.startupP99, 2.0)
		require.Less(t, busy.hedgeShare, 0.05)
		require.Less(t, run("full", 0.45, gatewayCount).startupP99, 0.25)
	}
	require.Greater(t, run("full,no-hedging", 0.45, 1).startupP99, 0.25)
}

func TestBackgroundReadsPreferSpareCapacity(t *testing.T) {
	candidates := newCandidates(0.01)
	for index := range candidates {
		server := Server{Feedback: Feedback{ServiceTime: 10 * time.Millisecond, Utilization: 0.5}}
		if index < 2 {
			server.ServiceTime, server.Utilization = 5*time.Millisecond, 0.95
		} else if index < 4 {
			server.OutstandingBackground = 3
		}
		candidates[index].Estimate = server.Estimate(time.Unix(1, 0))
	}
	for _, candidate := range newSelector(t, "full").SelectBackground(candidates, video.DataFragments) {
		require.GreaterOrEqual(t, int(candidate.Copy.Node), 4)
	}
}
