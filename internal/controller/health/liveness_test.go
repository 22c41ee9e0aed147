package health

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
)

func TestOneFailedPollOfEveryNodeChangesNothing(t *testing.T) {
	var clock pause.Clock
	observed := NewLiveness(clock.Now())
	for _, err := range []error{nil, ErrNodeDown, nil, ErrNodeDown} {
		observed.RecordPoll(clock.Now(), err)
		require.Equal(t, Up, observed.Level)
	}
	observed.RecordPoll(clock.Now(), ErrNodeDown)
	require.Equal(t, Down, observed.Level)
}

// polledFleet is 16 storage nodes in a synctest bubble. The test makes the polls.
type polledFleet struct {
	*Fleet
	nodes []*PolledServer
}

func newPolledFleet(t *testing.T, repairDelay time.Duration) *polledFleet {
	var nodes []cluster.Node
	for id := video.NodeID(1); id <= 16; id++ {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint(id), Role: cluster.RoleStorage, ID: id})
	}
	f := &polledFleet{Fleet: NewFleet(repairDelay, &pause.Clock{MaxTickGap: MaxTickGap}, cluster.Fence{}, nil, nil)}
	f.clock.Tick()
	f.nodes = f.SetNodes(t.Context(), nodes)
	f.recordPolls(0)
	return f
}

// advanceTime lets duration pass, with a tick of the clock after each tickGap.
func (f *polledFleet) advanceTime(duration, tickGap time.Duration) {
	for range duration / tickGap {
		time.Sleep(tickGap)
		f.clock.Tick()
	}
}

// recordPolls records a timeout for the first failedCount nodes, and an answer for the others.
func (f *polledFleet) recordPolls(failedCount int) {
	for index, polled := range f.nodes {
		var result PollResult
		if index < failedCount {
			result.Err = context.DeadlineExceeded
		}
		f.RecordPoll(polled, result)
	}
}

func (f *polledFleet) getFirstLevel() Level { return f.GetView().Get(1).Level }

func TestStarvedControllerFindsNodesDownOnlyAfterSilenceInItsRunningTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, time.Minute)
		for range 4 {
			f.advanceTime(PollTimeout, PollTimeout/5)
			f.recordPolls(3)
			require.Equal(t, 16, f.GetView().UpCount)
			require.NoError(t, f.GetView().Get(1).calls.Err(), "running pulls continue")
		}
		// A controller that stays slow still finds a failed node.
		f.advanceTime(2*silenceLimit, 2*MaxTickGap)
		f.recordPolls(3)
		require.Equal(t, 13, f.GetView().UpCount)
	})
}

func TestEarlierPauseDoesNotDelayDetection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, 0)
		time.Sleep(time.Minute)
		f.recordPolls(0)
		for range downFailureCount {
			f.advanceTime(PollInterval, MaxTickGap)
			f.recordPolls(1)
		}
		require.Equal(t, Lost, f.getFirstLevel())
	})
}

// The node may have returned during the pause, and no poll has been made since.
func TestRepairDelayExcludesAPauseOfTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, time.Minute)
		f.recordPolls(1)
		f.recordPolls(1)
		time.Sleep(2 * time.Minute)
		require.Equal(t, Down, f.getFirstLevel())
		f.advanceTime(time.Minute, MaxTickGap)
		require.Equal(t, Lost, f.getFirstLevel())
	})
}

func TestSettleDelayExcludesAPauseOfTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, 0)
		f.recordPolls(16)
		f.recordPolls(16)
		require.True(t, f.GetView().IsMostlyDown())
		f.recordPolls(3)
		require.True(t, f.GetView().IsSettling)
		time.Sleep(2 * settleDelay)
		require.True(t, f.GetView().IsSettling)
		require.Equal(t, Down, f.getFirstLevel())
		f.advanceTime(settleDelay, MaxTickGap)
		require.Equal(t, Lost, f.getFirstLevel())
	})
}

func TestNodeIsLostOnlyAfterItsMaintenanceExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, 0)
		f.nodes[0].state.MaintenanceEnd = time.Now().Add(time.Minute).Unix()
		f.recordPolls(1)
		f.recordPolls(1)
		require.Equal(t, Down, f.getFirstLevel())
		f.advanceTime(time.Minute, MaxTickGap)
		require.Equal(t, Lost, f.getFirstLevel())
	})
}
