package readiness

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// fault is that of one gateway.
type fault struct {
	roundTrip                           time.Duration // to every other node
	throttlePeriod                      time.Duration // The process runs only at the multiples of this time.
	isOverloaded                        bool          // It uses a whole processor.
	isDead, lacksMetadata, lacksStorage bool
	isSpoolHung, lacksSigningKey        bool
	lacksZone                           bool // a third of the storage nodes
}

var cutOff = fault{roundTrip: time.Hour, lacksMetadata: true}

type site struct {
	mutex          sync.Mutex
	faults         []fault
	results        []Fault
	wasEverUnready []bool
	wereAllUnready bool
	peerCallCount  int
	monitors       []*Monitor
}

func (s *site) getFault(index int) fault {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.faults[index]
}

func (s *site) setFaults(faults ...fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.faults)
	copy(s.faults, faults)
}

func runSite(t *testing.T, gatewayCount int, test func(*testing.T, *site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{faults: make([]fault, gatewayCount), results: make([]Fault, gatewayCount), wasEverUnready: make([]bool, gatewayCount)}
		var nodes []cluster.Node
		for id := range video.NodeID(90) {
			nodes = append(nodes, cluster.Node{ID: id + 1, Role: cluster.RoleStorage, Address: "storage"})
		}
		for index := range gatewayCount {
			nodes = append(nodes, cluster.Node{Name: strconv.Itoa(index), Role: cluster.RoleGateway, Address: strconv.Itoa(index)})
			s.monitors = append(s.monitors, s.newMonitor(index, func() []cluster.Node { return nodes }))
		}
		for _, monitor := range s.monitors {
			go monitor.Run(t.Context())
			time.Sleep(70 * time.Millisecond)
		}
		test(t, s)
	})
}

func (s *site) newMonitor(index int, listNodes func() []cluster.Node) *Monitor {
	errNoAnswer := errors.New("injected failure")
	extendSleep := func(delay time.Duration) time.Duration {
		period := max(1, s.getFault(index).throttlePeriod)
		return time.Until(time.Now().Add(delay + period - 1).Truncate(period))
	}
	return &Monitor{extendSleep: extendSleep, Config: Config{
		Name: strconv.Itoa(index), ListNodes: listNodes,
		HasMetadata:     func(time.Duration) bool { return !s.getFault(index).lacksMetadata },
		IsSpoolHung:     func() bool { return s.getFault(index).isSpoolHung },
		LacksSigningKey: func() bool { return s.getFault(index).lacksSigningKey },
		PingStorage: func(ctx context.Context, id video.NodeID) error {
			if own := s.getFault(index); !wait.Sleep(ctx, own.roundTrip) || own.lacksStorage || own.lacksZone && id%3 == 0 {
				return errNoAnswer
			}
			return nil
		},
		IsHostReachable: func(ctx context.Context, _ string) bool { return wait.Sleep(ctx, s.getFault(index).roundTrip) },
		ProbePeer: func(ctx context.Context, address string, request *ProbeRequest) (*Condition, error) {
			s.mutex.Lock()
			s.peerCallCount++
			s.mutex.Unlock()
			peer, _ := strconv.Atoi(address)
			const roundTripsPerCall = 3 // with a handshake
			if !wait.Sleep(ctx, roundTripsPerCall*max(s.getFault(index).roundTrip, s.getFault(peer).roundTrip)) || s.getFault(peer).isDead {
				return nil, errNoAnswer
			}
			return s.monitors[peer].ServeProbe(ctx, request)
		},
		GetCPUTime: func() time.Duration {
			if s.getFault(index).isOverloaded {
				return time.Duration(time.Now().UnixNano())
			}
			return 0
		},
		OnChange: func(result Fault) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.results[index], s.wasEverUnready[index] = result, s.wasEverUnready[index] || result != ""
			readyCount := 0
			for _, other := range s.results {
				if other == "" {
					readyCount++
				}
			}
			s.wereAllUnready = s.wereAllUnready || readyCount == 0
		},
	}}
}

func (s *site) requireResultsAfter(t *testing.T, delay time.Duration, expected ...Fault) {
	t.Helper()
	time.Sleep(delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.Equal(t, expected, s.results)
	require.False(t, s.wereAllUnready)
}

func TestGatewayWithAFaultOfItsOwnIsUnreadyWithinFiveSeconds(t *testing.T) {
	for own, expected := range map[fault]Fault{
		cutOff: FaultIsolated, {roundTrip: 800 * time.Millisecond}: FaultStorage, {lacksStorage: true}: FaultStorage, {lacksMetadata: true}: FaultMetadata, {isSpoolHung: true}: FaultSpool,
		{lacksSigningKey: true}:                  FaultSigningKey,
		{throttlePeriod: 100 * time.Millisecond}: FaultStorage, {throttlePeriod: 500 * time.Millisecond}: FaultCPU, {throttlePeriod: 2 * time.Second}: FaultCPU,
		{throttlePeriod: 2 * time.Second, roundTrip: 2 * time.Second}: FaultCPU, {throttlePeriod: 2 * time.Second, roundTrip: 4 * time.Second}: FaultCPU,
	} {
		runSite(t, 3, func(t *testing.T, s *site) {
			s.requireResultsAfter(t, time.Minute, "", "", "")
			require.Zero(t, s.peerCallCount)
			s.setFaults(own)
			s.requireResultsAfter(t, 5*time.Second, expected, "", "")
			s.requireResultsAfter(t, time.Minute, expected, "", "")
			s.setFaults()
			s.requireResultsAfter(t, 4*time.Second, "", "", "")
		})
	}
}

func TestSharedFaultMakesNoGatewayUnready(t *testing.T) {
	for _, shared := range []fault{{lacksStorage: true}, {lacksMetadata: true}, {lacksStorage: true, lacksMetadata: true}, {lacksZone: true}, {isSpoolHung: true}, {lacksSigningKey: true},
		{roundTrip: 1500 * time.Millisecond}, {throttlePeriod: 100 * time.Millisecond}, {throttlePeriod: 300 * time.Millisecond}, {throttlePeriod: time.Second},
		{throttlePeriod: time.Second, roundTrip: time.Second, isOverloaded: true}} {
		for gatewayCount := 1; gatewayCount <= 4; gatewayCount++ {
			t.Run(fmt.Sprintf("%+v/%d", shared, gatewayCount), func(t *testing.T) {
				runSite(t, gatewayCount, func(t *testing.T, s *site) {
					s.setFaults(shared, shared, shared, shared)
					time.Sleep(time.Minute)
					s.setFaults()
					time.Sleep(10 * time.Second)
					require.NotContains(t, s.wasEverUnready, true)
				})
			})
		}
	}
}

func TestUnreadyGatewayReturnsWhenNoOtherIsBetter(t *testing.T) {
	slow := fault{roundTrip: 400 * time.Millisecond}
	runSite(t, 2, func(t *testing.T, s *site) {
		s.setFaults(slow)
		s.requireResultsAfter(t, 5*time.Second, FaultStorage, "")
		s.setFaults(slow, slow)
		s.requireResultsAfter(t, 5*time.Second, "", "")
		s.setFaults(slow, fault{isDead: true})
		s.requireResultsAfter(t, time.Minute, "", "")
		s.setFaults(fault{lacksMetadata: true}, fault{lacksStorage: true})
		s.requireResultsAfter(t, time.Minute, "", "")
		s.setFaults(fault{lacksMetadata: true}, fault{lacksMetadata: true, lacksStorage: true})
		s.requireResultsAfter(t, 5*time.Second, "", FaultStorage)
	})
}

func TestOverloadOfMostGatewaysRemovesNone(t *testing.T) {
	slow := fault{roundTrip: 400 * time.Millisecond}
	runSite(t, 4, func(t *testing.T, s *site) {
		s.setFaults(slow, slow, slow)
		s.requireResultsAfter(t, time.Minute, "", "", "", "")
	})
}

func TestShortFaultAndSoleGatewayStayReady(t *testing.T) {
	runSite(t, 2, func(t *testing.T, s *site) {
		for range 20 {
			s.setFaults(fault{lacksStorage: true})
			time.Sleep(900 * time.Millisecond)
			s.setFaults()
			time.Sleep(3 * time.Second)
		}
		require.NotContains(t, s.wasEverUnready, true)
	})
	runSite(t, 1, func(t *testing.T, s *site) {
		s.setFaults(cutOff)
		s.requireResultsAfter(t, time.Minute, "")
	})
}

func TestSharedStarvationEndsWithTheFirstComparison(t *testing.T) {
	starved := fault{throttlePeriod: 2 * time.Second, roundTrip: 1999 * time.Millisecond} // At 2 s, it would race with isolationTimeout.
	runSite(t, 2, func(t *testing.T, s *site) {
		s.setFaults(starved, starved)
		time.Sleep(12 * time.Second)
		s.mutex.Lock()
		s.wereAllUnready = false
		clear(s.wasEverUnready)
		s.mutex.Unlock()
		s.requireResultsAfter(t, time.Minute, "", "")
		require.NotContains(t, s.wasEverUnready, true)
	})
}

func TestSinglePauseIsNoStarvation(t *testing.T) {
	runSite(t, 2, func(t *testing.T, s *site) {
		s.setFaults(fault{throttlePeriod: time.Minute, roundTrip: 50 * time.Millisecond})
		time.Sleep(time.Second)
		s.setFaults(fault{roundTrip: 50 * time.Millisecond})
		time.Sleep(2 * time.Minute)
		require.NotContains(t, s.wasEverUnready, true)
	})
}

func TestStarvedGatewayIsUnreadyBesideBusyOnes(t *testing.T) {
	busy := fault{throttlePeriod: 100 * time.Millisecond, roundTrip: 200 * time.Millisecond}
	runSite(t, 3, func(t *testing.T, s *site) {
		s.setFaults(fault{throttlePeriod: 300 * time.Millisecond, roundTrip: 300 * time.Millisecond}, busy, busy)
		s.requireResultsAfter(t, 5*time.Second, FaultCPU, "", "")
		for range 60 {
			s.requireResultsAfter(t, time.Second, FaultCPU, "", "")
		}
	})
}

func TestRequestsFindStarvationWhileTheMonitorWaitsBehindThem(t *testing.T) {
	runSite(t, 2, func(t *testing.T, s *site) {
		s.setFaults(fault{throttlePeriod: time.Hour})
		time.Sleep(2 * wakeupInterval)
		for _, expected := range []Fault{"", FaultCPU} {
			time.Sleep(time.Second)
			s.monitors[0].CheckStarvation(t.Context())
			s.requireResultsAfter(t, 0, expected, "")
		}
	})
}
