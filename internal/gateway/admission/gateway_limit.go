package admission

import (
	"math"
	"time"
)

const (
	// SampleInterval separates the calls of Controller.RecordBacklog.
	SampleInterval = 100 * time.Millisecond
	// A backlog counts from minBacklogCount tasks and minBacklogSeconds of the delivered rate.
	minBacklogCount, minBacklogSeconds = 16, 0.1
	// The gateway is saturated if saturatedShare of about the last sampleWindow samples had a backlog.
	saturatedShare, sampleWindow = 0.7, 30
	// throughputShare of the saturated throughput may be committed. The rest refills buffers.
	throughputShare = 0.92
	// The limit doubles in relaxationTime without saturation.
	relaxationTime = 2 * time.Minute
)

// gatewayLimit finds the capacity of the gateway's own processors and memory: while work always waits
// for them, their throughput is their capacity. Starts saturate a gateway before its viewers do, because
// they fill buffers, so the limit is known before it is passed.
type gatewayLimit struct {
	backlogShare float64
	// throughput is the objects per second at saturatedAt, or the highest since then.
	throughput  float64
	saturatedAt time.Time
}

func (l *gatewayLimit) addSample(waitingCount int, deliveredRate float64, now time.Time) {
	l.backlogShare -= l.backlogShare / sampleWindow
	hasBacklog := float64(waitingCount) >= max(minBacklogCount, minBacklogSeconds*deliveredRate)
	if hasBacklog {
		l.backlogShare += 1.0 / sampleWindow
	}
	l.throughput = max(l.throughput, deliveredRate)
	if hasBacklog && l.backlogShare > saturatedShare {
		l.throughput, l.saturatedAt = deliveredRate, now
	}
}

// computeMaxRate returns the objects per second that may be committed. It rises slowly at first, so that a
// lasting limit is found again with a small excess, and then fast, so that a passing one is soon forgotten.
// It is +Inf for a gateway that has never been saturated.
func (l *gatewayLimit) computeMaxRate(now time.Time) float64 {
	age := now.Sub(l.saturatedAt).Seconds() / relaxationTime.Seconds()
	return max(throughputShare*l.throughput, 1) * math.Exp2(age*age)
}

// RecordBacklog notes how many tasks wait for the gateway's processors or memory.
func (c *Controller) RecordBacklog(waitingCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gatewayLimit.addSample(waitingCount, c.config.Tracker.GetRequestRates().Delivered, c.config.Now())
}
