package controller

import (
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// pullsPerTarget limits the concurrent pulls of one lane on one node.
	pullsPerTarget = 4
	// minPullsPerSource is the least number of copies that are read directly from a draining node.
	minPullsPerSource = 2
)

// lane is a group of priorities. A lane's limits ignore the less urgent lanes, whose long copies
// therefore never keep a more urgent one from starting.
type lane int

const (
	laneRebalance lane = iota
	laneDrain
	laneRepair
	laneEndangered
	laneCount
)

func (p priority) getLane() lane {
	if p >= priorityEndangered {
		return laneEndangered
	}
	return min(lane(p), laneRepair)
}

// laneState counts one lane's tasks, and its pulls by target and by draining source.
type laneState struct {
	taskCount atomic.Int32
	mutex     sync.Mutex
	targets   map[video.NodeID]*targetState
	sources   map[video.NodeID]int
}

type targetState struct {
	assignedCount int // running or waiting for a slot; laneState.mutex guards it
	slots         chan struct{}
}

type lanes [laneCount]laneState

func newLanes() *lanes {
	var all lanes
	for index := range all {
		all[index].targets, all[index].sources = map[video.NodeID]*targetState{}, map[video.NodeID]int{}
	}
	return &all
}

// countTasksFrom returns the running tasks of the lane and of the more urgent ones.
func (l *lanes) countTasksFrom(first lane) (count int) {
	for index := first; index < laneCount; index++ {
		count += int(l[index].taskCount.Load())
	}
	return count
}

// acquireTarget waits for a slot on a node to which assignTargets has assigned a pull.
func (s *laneState) acquireTarget(id video.NodeID) (release func()) {
	s.mutex.Lock()
	target := s.targets[id]
	s.mutex.Unlock()
	target.slots <- struct{}{}
	return func() {
		<-target.slots
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if target.assignedCount--; target.assignedCount == 0 {
			delete(s.targets, id)
		}
	}
}

// tryAcquireSource reserves one of the direct reads of a draining node. release is nil if all are in use.
func (s *laneState) tryAcquireSource(source *server) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sources[source.ID] >= max(minPullsPerSource, source.status.Service.Channels) {
		return nil
	}
	s.sources[source.ID]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sources[source.ID]--
	}
}
