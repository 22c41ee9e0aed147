package repair

import (
	"math"
	"syscall"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
)

// The rate of copying follows from the storage nodes' disk queues, which give background operations
// all spare capacity and a guaranteed minimum. These limits only keep those queues supplied. More
// concurrency would add no throughput and delay every completion: see journal/repair-rate.md.
const (
	minTaskLimit = 6
	// Hard disks need about one task each, so a fleet with more of them than baseTaskLimit gets that many.
	baseTaskLimit = 2048
	// Each pull holds a connection, and a task has up to 4. This leaves half of the descriptors for other calls.
	descriptorsPerTask = 8
	// The limit starts at one task for every channelsPerTask channels, and changes by limitStep each
	// second until background work uses between lowSpareUse and highSpareUse of the spare capacity.
	channelsPerTask = 4
	limitStep       = 1.08
	lowSpareUse     = 0.6
	highSpareUse    = 0.75
	// Beyond tasksPerSpareChannel, tasks only queue at the busiest servers, and none finishes.
	tasksPerSpareChannel = 4
)

// taskLimiter finds the least number of concurrent tasks that keeps the spare capacity busy.
type taskLimiter struct {
	maxDescriptorCount int
	limit              float64
	adjustedAt         time.Time
}

func newTaskLimiter() taskLimiter {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Without it, baseTaskLimit applies.
	return taskLimiter{maxDescriptorCount: int(min(limit.Cur, math.MaxInt32))}
}

// update returns the limit, which rises only while it is what keeps tasks from starting.
func (t *taskLimiter) update(view *health.View, runningCount int) int {
	if view.CreatedAt.Sub(t.adjustedAt) < health.PollInterval && t.limit > 0 {
		return int(t.limit)
	}
	var channelCount, spareChannels, usedChannels float64
	var diskCount, pullCount int
	for _, server := range view.Registered {
		if status := &server.Status; server.IsUp() {
			spare := float64(status.Service.Channels) * (1 - status.Utilization)
			channelCount, spareChannels = channelCount+float64(status.Service.Channels), spareChannels+spare
			diskCount, pullCount = diskCount+len(status.Queues), pullCount+getPullLimit(server)
			usedChannels += min(spare, status.BackgroundUtilization*float64(status.Service.Channels))
		}
	}
	switch {
	case runningCount < int(t.limit) || usedChannels > highSpareUse*spareChannels:
		t.limit /= limitStep
	case usedChannels < lowSpareUse*spareChannels:
		t.limit *= limitStep
	}
	maxLimit := float64(max(baseTaskLimit, min(diskCount, t.maxDescriptorCount/descriptorsPerTask)))
	initialLimit := min(max(channelCount/channelsPerTask, minTaskLimit), maxLimit/2)
	t.limit = min(max(min(t.limit, tasksPerSpareChannel*spareChannels), initialLimit), float64(pullCount), maxLimit)
	t.adjustedAt = view.CreatedAt
	return int(t.limit)
}
