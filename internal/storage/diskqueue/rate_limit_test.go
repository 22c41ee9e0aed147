package diskqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

var cloudVolume = cluster.Injection{Channels: 1, ShiftMS: 0.2, ExpMeanMS: 0.2, BytesPerSecond: 1e9, LimitOperationsPerSecond: 40, LimitBytesPerSecond: 100e6, BurstSeconds: 1}

// runPoissonReads submits reads with a mean of meanBytes, and returns the statistics at the end.
func (s *simulation) runPoissonReads(readsPerSecond float64, meanBytes, seconds int) Statistics {
	for at := 0.0; at < float64(seconds); at += s.random.ExpFloat64() / readsPerSecond {
		operation := &Operation{File: File{ID: s.random.Uint64()}, Bytes: meanBytes/2 + s.random.IntN(meanBytes), Task: callbackTask{complete: func() {}}}
		s.AfterFunc(convertToDuration(at), func() { _ = s.Submit(operation) }) // A refusal shows in the statistics.
	}
	return s.runFor(seconds)
}

func TestRateLimitIsRememberedAtHalfLoad(t *testing.T) {
	s := newSimulation(cloudVolume)
	require.Less(t, s.runPoissonReads(20, 500_000, 20).Utilization, 0.1, "the limit has not applied yet")
	for range limitedScore {
		s.runPoissonReads(80, 500_000, 3)
		s.runPoissonReads(10, 500_000, 10)
	}
	statistics := s.runPoissonReads(20, 500_000, 60)
	require.InDelta(t, 40, statistics.Model.ComputeService().Rate(), 4)
	require.InDelta(t, 0.5, statistics.Utilization, 0.15)
	require.Less(t, s.runPoissonReads(20, 500_000, int(limitLifetime.Seconds())).Utilization, 0.1)
}

func TestSlowdownsAndHiccupsAreNoRateLimit(t *testing.T) {
	fast := cluster.Injection{Channels: 1, ShiftMS: 1, ExpMeanMS: 1, HiccupProbability: 0.01, HiccupMS: 400}
	s, slow := newSimulation(fast), fast
	slow.ShiftMS, slow.ExpMeanMS = 20, 20
	for range 5 {
		s.SetInjection(slow)
		s.runPoissonReads(21, 1000, 60)
		s.SetInjection(fast)
		s.runPoissonReads(140, 1000, 60)
		require.InDelta(t, 167, s.runPoissonReads(20, 1000, 20).Model.ComputeService().Rate(), 40)
	}
}

func TestByteLimitDoesNotMakeOperationsFree(t *testing.T) {
	s := newSimulation(cloudVolume)
	s.runPoissonReads(25, 5_000_000, 20)
	require.InDelta(t, 0.05, s.GetDiskFeedback(File{}, time.Time{}).Positioning.Seconds(), 0.01)
}

func TestSmallReadsGrowUntilTransferRateIsFitted(t *testing.T) {
	s := newSimulation(hardDisk)
	s.keepSubmitting(1, Download, func() (int, time.Duration) {
		if disk := s.GetDiskFeedback(File{}, time.Time{}); disk.SecondsPerByte > 0 {
			return int(min(disk.Positioning.Seconds()/disk.SecondsPerByte, 8e6)), time.Minute
		}
		return 1000, time.Minute
	})
	require.InEpsilon(t, 1/hardDisk.BytesPerSecond, s.runFor(5).Model.SecondsPerByte, 0.2)
}

func TestSeekOrderContinuesWhenDeadlinesAreMissed(t *testing.T) {
	countOperations := func(depth int) float64 {
		s := newSimulation(hardDisk)
		s.keepSubmitting(depth, Foreground, func() (int, time.Duration) { return 1000, time.Second })
		statistics := s.runFor(20)
		return float64(statistics.CountOperations())
	}
	require.Greater(t, countOperations(500), 1.4*countOperations(20))
}

func TestFirstBacklogCountsAsALimitForTwoMinutes(t *testing.T) {
	s := newSimulation(cloudVolume)
	s.runPoissonReads(80, 500_000, 3)
	s.runPoissonReads(10, 500_000, 10)
	require.InDelta(t, 40, s.runPoissonReads(20, 500_000, 60).Model.ComputeService().Rate(), 4)
	require.Less(t, s.runPoissonReads(20, 500_000, 70).Utilization, 0.1)
}

func TestLimitOnOperationsDoesNotMakeBytesFree(t *testing.T) {
	s := newSimulation(cloudVolume)
	s.runPoissonReads(25, 5_000_000, 20)
	s.runPoissonReads(5, 5_000_000, 20)
	s.runPoissonReads(50, 100_000, 20)
	s.runPoissonReads(5, 500_000, 20)
	require.Greater(t, s.runPoissonReads(18, 5_000_000, 5).Utilization, 0.75, "the reads take 90% of the limit on bytes")
}
