package controller

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestOneFailedPollOfEveryNodeChangesNothing(t *testing.T) {
	var clock runningClock
	observed := newLiveness(clock.read())
	for _, err := range []error{nil, errNodeDown, nil, errNodeDown} {
		observed.recordPoll(clock.read(), err)
		require.Equal(t, healthUp, observed.health)
	}
	observed.recordPoll(clock.read(), errNodeDown)
	require.Equal(t, healthDown, observed.health)
}

func TestNothingIsRepairedWhileNodesReturnAfterAPartition(t *testing.T) {
	placement := &video.Placement{Record: *catalogtest.NewRecord("pilot", 1)}
	var nodes []cluster.Node
	for _, home := range placement.Homes {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint(home.Node), Role: cluster.RoleStorage, ID: home.Node})
	}
	f := newFleet(0, &runningClock{})
	servers := f.setNodes(t.Context(), nodes)
	for _, polled := range servers {
		for _, err := range []error{nil, errNodeDown, errNodeDown} {
			f.recordPoll(polled, 0, &control.StorageStatus{}, err)
		}
	}
	require.True(t, f.getView().isMostlyDown())
	for _, polled := range servers[:9] {
		f.recordPoll(polled, 0, &control.StorageStatus{}, nil)
	}
	require.Empty(t, assess(placement, f.getView(), nil, nil).replacements)
	f.changedAt.Time, f.view = f.changedAt.Add(-settleDelay), nil
	require.Len(t, assess(placement, f.getView(), nil, nil).replacements, 3)
}

// polledFleet is 16 storage nodes with one video, in a synctest bubble. The test makes the polls.
type polledFleet struct {
	*fleet
	nodes     []*polledServer
	placement *video.Placement
}

func newPolledFleet(t *testing.T, repairDelay time.Duration) *polledFleet {
	var nodes []cluster.Node
	for id := video.NodeID(1); id <= 16; id++ {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint(id), Role: cluster.RoleStorage, ID: id})
	}
	f := &polledFleet{fleet: newFleet(repairDelay, &runningClock{}), placement: &video.Placement{Record: *catalogtest.NewRecord("pilot", 1)}}
	f.clock.tick()
	f.nodes = f.setNodes(t.Context(), nodes)
	f.poll(0)
	return f
}

// advance lets duration pass, with a tick of the clock after each tickGap.
func (f *polledFleet) advance(duration, tickGap time.Duration) {
	for range duration / tickGap {
		time.Sleep(tickGap)
		f.clock.tick()
	}
}

// poll records a timeout for the first failedCount nodes, and an answer for the others.
func (f *polledFleet) poll(failedCount int) {
	for index, polled := range f.nodes {
		var err error
		if index < failedCount {
			err = context.DeadlineExceeded
		}
		f.recordPoll(polled, 0, &control.StorageStatus{}, err)
	}
}

func (f *polledFleet) countRepairs() int {
	return len(assess(f.placement, f.getView(), nil, nil).replacements)
}

func TestStarvedControllerRepairsOnlyAfterSilenceInItsRunningTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failedCount = endangeredMissingCount
		f := newPolledFleet(t, time.Minute)
		for range 4 {
			f.advance(pollTimeout, pollTimeout/5)
			f.poll(failedCount)
			require.Zero(t, f.countRepairs())
			require.NoError(t, f.getView().get(1).calls.Err(), "running pulls continue")
		}
		// A controller that stays slow still finds a failed node.
		f.advance(2*silenceLimit, 2*maxTickGap)
		f.poll(failedCount)
		require.Equal(t, failedCount, f.countRepairs())
	})
}

func TestEarlierPauseDoesNotDelayDetection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, 0)
		time.Sleep(time.Minute)
		f.poll(0)
		for range downFailureCount {
			f.advance(pollInterval, tickInterval)
			f.poll(1)
		}
		require.Equal(t, 1, f.countRepairs())
	})
}

// The node may have returned during the pause, and no poll has been made since.
func TestRepairDelayExcludesAPauseOfTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, time.Minute)
		f.poll(1)
		f.poll(1)
		time.Sleep(2 * time.Minute)
		require.Equal(t, healthDown, f.getView().get(1).health)
		f.advance(time.Minute, tickInterval)
		require.Equal(t, 1, f.countRepairs())
	})
}

func TestSettleDelayExcludesAPauseOfTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPolledFleet(t, 0)
		f.poll(16)
		f.poll(16)
		require.True(t, f.getView().isMostlyDown())
		f.poll(3)
		require.Zero(t, f.countRepairs())
		time.Sleep(2 * settleDelay)
		require.Zero(t, f.countRepairs())
		f.advance(settleDelay, tickInterval)
		require.Equal(t, 3, f.countRepairs())
	})
}
