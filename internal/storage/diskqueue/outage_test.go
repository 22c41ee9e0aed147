package diskqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startStalledRead starts a read that takes seconds longer than it does on hardDisk.
func (s *simulation) startStalledRead(t *testing.T, seconds int) {
	stalled := hardDisk
	stalled.HiccupProbability, stalled.HiccupMS = 1, 1000*float64(seconds)
	s.SetInjection(stalled)
	require.NoError(t, s.Submit(&Operation{Bytes: 100_000, Task: callbackTask{complete: func() {}}}))
	s.SetInjection(hardDisk)
}

func TestOutageDoesNotChangeTheModel(t *testing.T) {
	for _, outageSeconds := range []int{2, 12} {
		for _, earlierSeconds := range []int{0, 1, 10, 100} {
			s := newSimulation(hardDisk)
			s.runPoissonReads(2, 100_000, earlierSeconds)
			s.runFor(1)
			s.startStalledRead(t, outageSeconds)
			s.runFor(outageSeconds + 1)
			positioning := s.runPoissonReads(2, 100_000, 2).Model.Positioning.Mean()
			assert.InDelta(t, 0.011, positioning, 0.005, "outage of %d s after %d s", outageSeconds, earlierSeconds)
		}
	}
}

func TestRecurringStallsChangeTheModel(t *testing.T) {
	s := newSimulation(hardDisk)
	for range 5 {
		s.runPoissonReads(2, 100_000, 5)
		s.runFor(1)
		s.startStalledRead(t, 2)
		s.runFor(3)
	}
	require.Greater(t, s.GetStatistics().Model.Positioning.Mean(), 0.1)
}

func TestOutagesAreNoRateLimit(t *testing.T) {
	s := newSimulation(hardDisk)
	for range limitedScore {
		s.runPoissonReads(3, 100_000, 100)
		s.runFor(1)
		s.startStalledRead(t, 1000)
		s.AfterFunc(12*time.Second, func() { s.ResetDisk(0) })
	}
	require.InDelta(t, 0.011, s.runPoissonReads(3, 100_000, 100).Model.Positioning.Mean(), 0.005)
}
