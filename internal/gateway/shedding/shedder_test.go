package shedding

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/model"
)

var (
	ladder       = []float64{1.5e6, 3e6, 5e6, 8e6}
	overloadPlan = model.SheddingPlan{DefersFilling: true, MaxBitrate: 2e6}
)

// testPlayer requests one segment at a time, and ignores all signals unless it has onSignal.
type testPlayer struct {
	bitrates                   []float64
	rung                       int
	segmentDuration, maxBuffer time.Duration
	// speed applies for fastPeriod, and normal speed from then on.
	speed      float64
	fastPeriod time.Duration
	sendsCMCD  bool
	// skippedCount segments before each request come from a cache.
	skippedCount int
	onSignal     func(*testPlayer, Signal)
}

type playback struct {
	signals           []Signal
	stalled, buffered time.Duration
	report            model.SheddingReport
}

// play applies plan from planStart on. The buffer is inferred by the production code.
func (p testPlayer) play(plan model.SheddingPlan, planStart, duration time.Duration) (result playback) {
	const transferTime = 200 * time.Millisecond
	origin := time.Unix(1e9, 0)
	now, position, inference := origin, time.Duration(0), deadline.Stream{}
	shedder := NewShedder(func() time.Time { return now }, rand.New(rand.NewPCG(1, 1)).Float64)
	advance := func(elapsed time.Duration) {
		now, result.buffered = now.Add(elapsed), result.buffered-scaleDuration(elapsed, p.speed)
		if result.buffered < 0 && position > 0 {
			result.stalled -= result.buffered
		}
		result.buffered = max(0, result.buffered)
	}
	for now.Sub(origin) < duration {
		if now.Sub(origin) >= p.fastPeriod {
			p.speed = 1
		}
		if now.Sub(origin) >= planStart {
			shedder.SetPlan(&model.Plan{ID: uint64(now.UnixNano()), Shedding: plan, Admission: model.AdmissionPlan{GatewayCount: 1}})
		}
		report := cmcd.Data{HasDeadline: p.sendsCMCD, Deadline: scaleDuration(result.buffered, 1/p.speed)}
		timing := inference.Advance(deadline.Request{Start: position, Duration: p.segmentDuration, Report: report}, now)
		signal := shedder.SelectSignal(Request{
			StreamID: 1, Start: position, Duration: p.segmentDuration, Bitrates: p.bitrates, Bitrate: p.bitrates[p.rung],
			Buffer: timing.PlayedAt.Sub(now), IsReported: p.sendsCMCD, IsUrgent: timing.IsUrgent,
		})
		if result.signals = append(result.signals, signal); p.onSignal != nil {
			p.onSignal(&p, signal)
		}
		advance(max(signal.Hold, transferTime))
		added := time.Duration(1+p.skippedCount) * p.segmentDuration
		position, result.buffered = position+added, result.buffered+added
		advance(max(0, scaleDuration(result.buffered+p.segmentDuration-p.maxBuffer, 1/p.speed)))
	}
	result.report = shedder.TakeReport()
	return result
}

func (p playback) sumHolds() (total time.Duration) {
	for _, signal := range p.signals {
		total += signal.Hold
	}
	return total
}

func newTestPlayer(maxBuffer time.Duration) testPlayer {
	return testPlayer{bitrates: ladder, rung: 3, segmentDuration: 4 * time.Second, maxBuffer: maxBuffer, speed: 1, sendsCMCD: true}
}

func TestNoSignalStallsAPlayerThatIgnoresIt(t *testing.T) {
	random, heldCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		player := testPlayer{
			bitrates: ladder[:1+random.IntN(len(ladder))], segmentDuration: time.Duration(1+random.IntN(10)) * time.Second,
			speed: []float64{1, 1, 1.05, 1.1, 1.25, 1.5, 2}[random.IntN(7)], sendsCMCD: random.IntN(2) == 0,
			fastPeriod: []time.Duration{90 * time.Second, time.Hour}[random.IntN(2)],
		}
		player.rung, player.maxBuffer = len(player.bitrates)-1, 2*player.segmentDuration+time.Duration(random.ExpFloat64()*float64(40*time.Second))
		plan := []model.SheddingPlan{overloadPlan, {DefersFilling: true}, {ProbeShare: 1}}[random.IntN(3)]
		planStart := time.Duration(random.IntN(3)) * time.Minute
		result := player.play(plan, planStart, 10*time.Minute)
		require.Zero(t, result.stalled, fmt.Sprintf("%+v under %+v from %s", player, plan, planStart))
		if result.sumHolds() > 0 {
			heldCount++
		}
	}
	require.Greater(t, heldCount, 1000)
}

func TestWithoutAPlanOnlyOldLimitsAreLifted(t *testing.T) {
	for _, signal := range newTestPlayer(time.Minute).play(model.SheddingPlan{}, 0, time.Minute).signals[1:] {
		require.Equal(t, Signal{MaxBitrate: UnlimitedBitrate, SheddableShare: 1 - 1.5/8}, signal)
	}
}

func TestPlayerThatObeysCMSDIsNotPaced(t *testing.T) {
	player := newTestPlayer(18 * time.Second)
	player.onSignal = func(p *testPlayer, signal Signal) {
		for signal.MaxBitrate > 0 && p.bitrates[p.rung] > signal.MaxBitrate {
			p.rung--
		}
	}
	result := player.play(model.SheddingPlan{MaxBitrate: 4e6}, time.Minute, 3*time.Minute)
	require.Zero(t, result.sumHolds())
	require.InEpsilon(t, 4.75e6, result.signals[len(result.signals)-1].MaxBitrate, 1e-9)
}

func TestFixedPlayerIsPacedOnlyUntilItHasIgnoredThat(t *testing.T) {
	result := newTestPlayer(30*time.Second).play(overloadPlan, time.Minute, 5*time.Minute)
	require.InDelta(t, pacingTimeout, result.sumHolds(), float64(maxHold))
	require.Equal(t, 26*time.Second, result.buffered)
	require.False(t, result.signals[len(result.signals)-1].IsLimited())
}

func TestLongBufferIsDeferredAndShortOneIsNot(t *testing.T) {
	player := newTestPlayer(5 * time.Minute)
	player.bitrates, player.rung = ladder[:1], 0
	require.InDelta(t, 30, player.play(overloadPlan, 0, 2*time.Minute).buffered.Seconds(), 5)
	player.maxBuffer = 30 * time.Second
	require.Zero(t, player.play(overloadPlan, 0, 2*time.Minute).sumHolds())
}

func TestStreamThatACacheServesInPartGetsNoSignal(t *testing.T) {
	player := newTestPlayer(time.Minute)
	player.skippedCount = 1
	for _, signal := range player.play(overloadPlan, 0, 2*time.Minute).signals {
		require.Zero(t, signal)
	}
}

func TestProbesTellAdaptivePlayersFromFixedOnes(t *testing.T) {
	player, plan := newTestPlayer(30*time.Second), model.SheddingPlan{ProbeShare: 0.2}
	fixed := player.play(plan, 0, 2*time.Hour).report
	require.Greater(t, fixed.Probes.Total, 10.0)
	require.Greater(t, fixed.Controls.Total, 2*fixed.Probes.Total)
	require.Zero(t, fixed.Probes.Lowered+fixed.Controls.Lowered)
	player.onSignal = func(p *testPlayer, signal Signal) {
		if p.rung = 3; signal.Hold >= p.segmentDuration || signal.IsLimited() {
			p.rung = 2
		}
	}
	adaptive := player.play(plan, 0, 2*time.Hour).report
	require.Greater(t, adaptive.Probes.Total, 10.0)
	require.Equal(t, adaptive.Probes.Total, adaptive.Probes.Lowered)
	require.Zero(t, adaptive.Controls.Lowered)
}

func TestPlanExpiresWithoutAController(t *testing.T) {
	now := time.Unix(1e9, 0)
	shedder, plan := NewShedder(func() time.Time { return now }, nil), &model.Plan{ID: 1, Shedding: overloadPlan, Admission: model.AdmissionPlan{GatewayCount: 1}}
	shedder.SetPlan(plan)
	now = now.Add(planLifetime)
	shedder.SetPlan(plan)
	require.Equal(t, overloadPlan, shedder.GetPlan())
	now = now.Add(time.Second)
	require.Zero(t, shedder.GetPlan())
}

func TestLimitWaitsForTheEndOfTheWindow(t *testing.T) {
	now := time.Unix(1e9, 0)
	shedder := NewShedder(func() time.Time { return now }, func() float64 { return 0.5 })
	for index := range time.Duration(20) {
		signal := shedder.SelectSignal(Request{StreamID: 1, Start: 4 * index * time.Second, Duration: 4 * time.Second, Bitrates: ladder, Bitrate: 8e6, Buffer: 10 * time.Second, IsReported: true})
		if index == 1 {
			shedder.RecordWork(1, signal, model.DiskWork{Operations: 1, WindowLength: 16})
			shedder.SetPlan(&model.Plan{ID: 1, Shedding: overloadPlan, Admission: model.AdmissionPlan{GatewayCount: 1}})
		}
		require.Equal(t, index >= 17-cmsdRequestCount, signal.IsLimited(), "segment %d", index)
		now = now.Add(time.Second)
	}
}

// Slow reads keep a player without CMCD from looking steady just when it must be paced.
func TestNormalSpeedOutlastsSlowResponses(t *testing.T) {
	var bound bufferBound
	now, request := time.Unix(1e9, 0), Request{Duration: 4 * time.Second}
	for _, interval := range slices.Concat(slices.Repeat([]time.Duration{0}, 8), slices.Repeat([]time.Duration{4}, 4), slices.Repeat([]time.Duration{8, 0}, 10)) {
		previousAt := now
		now, request.Buffer = now.Add(interval*time.Second), request.Buffer+request.Duration-interval*time.Second
		bound.advance(&request, request.Duration, previousAt, now)
	}
	require.Negative(t, bound.minBuffer)
	require.Equal(t, 32*time.Second, bound.likelyBuffer)
}

func TestFastViewerOnTheLowestRungDoesNotStall(t *testing.T) {
	player := newTestPlayer(time.Minute)
	player.bitrates, player.speed, player.fastPeriod, player.sendsCMCD = []float64{2e6, 2.5e6, 5e6, 8e6}, maxSpeed, time.Hour, false
	player.onSignal = func(p *testPlayer, signal Signal) {
		if scaleDuration(signal.Hold, p.speed) > p.segmentDuration {
			p.rung = max(0, p.rung-1)
		}
	}
	result := player.play(overloadPlan, time.Minute, 20*time.Minute)
	require.Positive(t, result.sumHolds())
	require.Zero(t, result.stalled)
}
