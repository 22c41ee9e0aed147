package repair

import (
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// A node refuses more than twice maxPullsPerTarget.
	minPullsPerTarget, maxPullsPerTarget = 4, 16
	// minPullsPerSource is the least number of copies that are read directly from a draining node.
	minPullsPerSource = 2
)

// getPullLimit returns the limit on the concurrent pulls of one class on target.
func getPullLimit(target *health.Server) int {
	return min(max(len(target.Status.Queues), minPullsPerTarget), maxPullsPerTarget)
}

// priorityClass is a group of priorities. A class's limits ignore the less urgent classes, whose long copies
// therefore never keep a more urgent one from starting.
type priorityClass int

const (
	classRebalance priorityClass = iota
	classDrain
	classRepair
	classEndangered
	classCount
)

func (p priority) getClass() priorityClass {
	if p >= priorityEndangered {
		return classEndangered
	}
	return min(priorityClass(p), classRepair)
}

// classState counts one class's tasks, and its pulls by target and by draining source.
type classState struct {
	taskCount atomic.Int32
	mutex     sync.Mutex
	targets   map[video.NodeID]*targetState
	sources   map[video.NodeID]int
}

type targetState struct {
	assignedCount int // running or waiting for a slot; classState.mutex guards it
	slots         chan struct{}
}

type priorityClasses [classCount]classState

func newPriorityClasses() *priorityClasses {
	var all priorityClasses
	for index := range all {
		all[index].targets, all[index].sources = map[video.NodeID]*targetState{}, map[video.NodeID]int{}
	}
	return &all
}

// countTasksFrom returns the running tasks of the class and of the more urgent ones.
func (c *priorityClasses) countTasksFrom(first priorityClass) (count int) {
	for index := first; index < classCount; index++ {
		count += int(c[index].taskCount.Load())
	}
	return count
}

// acquireTarget waits for a slot on a node to which assignTargets has assigned a pull.
func (s *classState) acquireTarget(id video.NodeID) (release func()) {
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
func (s *classState) tryAcquireSource(source *health.Server) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sources[source.ID] >= max(minPullsPerSource, source.Status.Service.Channels) {
		return nil
	}
	s.sources[source.ID]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sources[source.ID]--
	}
}
