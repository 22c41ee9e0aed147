package mover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressEstimatesTheRemainingTime(t *testing.T) {
	var meter progressMeter
	for range 21 {
		meter.start()
	}
	now := meter.busySince.Add(10 * time.Second)
	for range 20 {
		meter.finish(now, 1000, nil)
	}
	progress := meter.summarize(now, 99)
	require.InDelta(t, 2000, progress.BytesPerSecond, 1e-6)
	require.InDelta(t, 50, progress.RemainingSeconds, 1e-6)
	require.Zero(t, meter.summarize(now.Add(time.Minute), 99).RemainingSeconds)
}
