package controller

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/video"
)

// The rate of copying follows from the storage nodes' disk queues, which give background operations
// all spare capacity and a guaranteed minimum. These limits only keep those queues supplied. More
// concurrency would add no throughput and delay every completion: see journal/repair-rate.md.
const (
	minTaskLimit   = 6
	maxTaskLimit   = 1024
	pullsPerTarget = 4
	// The limit starts at one task for every channelsPerTask channels, and changes by limitStep each
	// second until background work uses between lowSpareUse and highSpareUse of the spare capacity.
	channelsPerTask = 4
	limitStep       = 1.08
	lowSpareUse     = 0.6
	highSpareUse    = 0.75
	// Beyond tasksPerSpareChannel, tasks only queue at the busiest servers, and none finishes.
	tasksPerSpareChannel = 4
	// minPullsPerSource is the least number of copies that are read directly from a draining node.
	minPullsPerSource = 2
)

// taskLimiter finds the least number of concurrent tasks that keeps the spare capacity busy.
type taskLimiter struct {
	limit      float64
	adjustedAt time.Time
}

// update returns the limit, which rises only while it is what keeps tasks from starting.
func (t *taskLimiter) update(view *fleetView, runningCount int) int {
	if view.createdAt.Sub(t.adjustedAt) < pollInterval && t.limit > 0 {
		return int(t.limit)
	}
	var channelCount, spareChannels, usedChannels float64
	for _, server := range view.registered {
		if status := &server.status; server.isUp() {
			spare := float64(status.Service.Channels) * (1 - status.Utilization)
			channelCount, spareChannels = channelCount+float64(status.Service.Channels), spareChannels+spare
			usedChannels += min(spare, status.BackgroundRate*status.Service.Mean())
		}
	}
	switch {
	case runningCount < int(t.limit) || usedChannels > highSpareUse*spareChannels:
		t.limit /= limitStep
	case usedChannels < lowSpareUse*spareChannels:
		t.limit *= limitStep
	}
	t.limit = min(max(min(t.limit, tasksPerSpareChannel*spareChannels), channelCount/channelsPerTask, minTaskLimit), float64(pullsPerTarget*view.upCount), maxTaskLimit)
	t.adjustedAt = view.createdAt
	return int(t.limit)
}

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
