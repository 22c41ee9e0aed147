package diskqueue

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestEmulationScalesMetadataAndChargesOpens(t *testing.T) {
	for expectedMS, operation := range map[time.Duration]*Operation{
		10 + 100 + 3:      {Bytes: 100 + 25*12, BlockCount: 25},
		10 + 120 + 10 + 1: {Bytes: 12000, Access: Access{IsManifest: true, HeaderBytes: 100}},
		10 + 1 + 2*10:     {Bytes: 12, Access: Access{IsOpened: true}},
	} {
		s := newSimulation(cluster.Injection{Channels: 1, ShiftMS: 10, BytesPerSecond: 1000, MetadataByteScale: 0.01, OpenOperations: 2})
		require.Equal(t, []time.Duration{expectedMS * time.Millisecond}, s.measureLatencies(t, operation))
	}
}

func TestRateLimitsApplyAfterTheBurst(t *testing.T) {
	for _, injection := range []cluster.Injection{{LimitOperationsPerSecond: 40}, {LimitBytesPerSecond: 40_000}} {
		injection.Channels, injection.ShiftMS, injection.BytesPerSecond, injection.BurstSeconds = 1, 0.1, 1e9, 10
		s := newSimulation(injection)
		s.runFor(60)
		s.keepSubmitting(4, Foreground, func() (int, time.Duration) { return 1000, 0 })
		require.InDelta(t, 40*(10+1), s.runFor(1).Operations[Foreground], 1)
		require.InDelta(t, 40*(10+6), s.runFor(5).Operations[Foreground], 1)
	}
}

func TestHiccupsByPeriodTakeTheSameShareOfAnyOperationSize(t *testing.T) {
	for _, byteCount := range []int{1000, 19_000} {
		s := newSimulation(cluster.Injection{Channels: 1, ShiftMS: 1, BytesPerSecond: 1e6, HiccupProbability: 0.1, HiccupMS: 100, HiccupPeriodMS: 10})
		s.keepSubmitting(1, Foreground, func() (int, time.Duration) { return byteCount, 0 })
		require.InEpsilon(t, 0.5*200_000/float64(1+byteCount/1000), s.runFor(200).Operations[Foreground], 0.05)
	}
}

func TestZonesFollowTheRealAddressAndKeepTheMeanRate(t *testing.T) {
	measureSeconds := func(ratio float64, file File) float64 {
		s := newSimulation(cluster.Injection{Channels: 1, BytesPerSecond: 75_000, InnerRateRatio: ratio})
		return s.measureLatencies(t, &Operation{File: file, Bytes: 7500})[0].Seconds()
	}
	require.InEpsilon(t, 0.075, measureSeconds(0.5, File{ID: math.MaxUint64, Address: 2}), 0.001)
	require.InEpsilon(t, 0.15, measureSeconds(0.5, File{Address: math.MaxUint16}), 0.001)
	require.InEpsilon(t, 0.15, measureSeconds(0.5, File{ID: math.MaxUint64, Address: 1}), 0.001, "ID replaces an unknown Address")
	require.InEpsilon(t, 0.1, measureSeconds(0, File{Address: 2}), 0.001)
	var meanSeconds float64
	for index := range uint64(64) {
		meanSeconds += measureSeconds(0.5, File{Address: 512 + 1024*index}) / 64
	}
	require.InEpsilon(t, 0.1, meanSeconds, 0.001)
}
