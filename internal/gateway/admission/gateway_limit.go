package admission

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/model/demand"
)

const (
	// SampleInterval separates the calls of Controller.RecordBacklog.
	SampleInterval = 100 * time.Millisecond
	// A backlog counts from minBacklogCount tasks and minBacklogSeconds of the delivered rate, or from a wake-up delay as long.
	minBacklogCount, minBacklogSeconds = 16, 0.1
	// The gateway is saturated if saturatedShare of about the last sampleWindow samples had a backlog.
	saturatedShare, sampleWindow = 0.7, 30
	// Work waits from minWaitingCount tasks, or a wake-up delay of minWaitingDelay. If it does in under maxWaitingShare
	// of the samples, the gateway uses at most maxIdleUtilization of its capacity.
	minWaitingCount, minWaitingDelay    = 4, 5 * time.Millisecond
	maxWaitingShare, maxIdleUtilization = 0.1, 0.85
	// throughputShare of the saturated throughput may be committed. The rest refills buffers.
	throughputShare = 0.92
	// limitMargin covers the starts that arrive before other gateways have learned that the limit is reached.
	limitMargin = 1.01
	// Afterwards the limit doubles in relaxationFactor times the saturation's duration, or at most maxRelaxationTime.
	relaxationFactor, maxRelaxationTime = 6, 2 * time.Minute
	// A saturation at under half of the usual throughput has another cause, such as uploads or other processes, and is forgotten
	// sooner. The usual throughput is the highest without a backlog in about usualTime, and at least minUsualThroughput.
	minUsualThroughput, usualTime, minRelaxationTime = 20, 10 * time.Minute, time.Second
)

// gatewayLimit finds the capacity of the gateway's own processors and memory: while work always waits
// for them, their throughput is their capacity. Starts saturate a gateway before its viewers do, because
// they fill buffers, so the limit is known before it is passed.
type gatewayLimit struct {
	backlogShare, waitingShare float64
	// throughput is the objects per second at saturatedAt, or the highest that has been shown to be possible since then.
	throughput float64
	// byteThroughput is the same in bytes per second.
	byteThroughput  float64
	usualThroughput float64
	saturatedAt     time.Time
	// saturatedFor sums the saturations that are less than maxRelaxationTime apart.
	saturatedFor time.Duration
}

func (l *gatewayLimit) addSample(waitingCount int, wakeupDelay time.Duration, rates demand.RequestRates, now time.Time) {
	deliveredRate := rates.Delivered
	l.backlogShare -= l.backlogShare / sampleWindow
	hasBacklog := float64(waitingCount) >= max(minBacklogCount, minBacklogSeconds*deliveredRate) || wakeupDelay.Seconds() >= minBacklogSeconds
	if hasBacklog {
		l.backlogShare += 1.0 / sampleWindow
	} else {
		l.usualThroughput = max(l.usualThroughput*(1-SampleInterval.Seconds()/usualTime.Seconds()), deliveredRate)
	}
	l.waitingShare -= l.waitingShare / sampleWindow
	if waitingCount >= minWaitingCount || wakeupDelay >= minWaitingDelay {
		l.waitingShare += 1.0 / sampleWindow
	}
	// A gateway that refuses every start delivers no more than before, so only its empty queues show that a shortage has ended.
	utilization := 1.0
	if l.waitingShare < maxWaitingShare {
		utilization = maxIdleUtilization
	}
	l.throughput, l.byteThroughput = max(l.throughput, deliveredRate/utilization), max(l.byteThroughput, rates.DeliveredBytes/utilization)
	if hasBacklog && l.isSaturated() {
		if now.Sub(l.saturatedAt) > maxRelaxationTime {
			l.saturatedFor = 0
		}
		l.throughput, l.saturatedAt, l.saturatedFor = deliveredRate, now, l.saturatedFor+SampleInterval
		l.byteThroughput = rates.DeliveredBytes
	}
}

func (l *gatewayLimit) isSaturated() bool { return l.backlogShare > saturatedShare }

// computeMaxRate returns the objects per second that may be committed. It rises slowly at first, so that a
// lasting limit is found again with a small excess, and then fast, so that a passing one is soon forgotten.
// It is +Inf for a gateway that has never been saturated.
func (l *gatewayLimit) computeMaxRate(now time.Time) float64 {
	relevance := min(1, 2*l.throughput/max(l.usualThroughput, minUsualThroughput))
	relaxationSeconds := relevance * relevance * min(relaxationFactor*l.saturatedFor, maxRelaxationTime).Seconds()
	age := now.Sub(l.saturatedAt).Seconds() / max(relaxationSeconds, minRelaxationTime.Seconds())
	return max(throughputShare*l.throughput, 1) * math.Exp2(age*age)
}

// weighRate returns objectRate, or more if byteRate means larger objects than those that the limit was found with.
func (l *gatewayLimit) weighRate(objectRate, byteRate float64) float64 {
	return max(objectRate, l.throughput*byteRate/max(l.byteThroughput, 1))
}

// IsSaturated reports whether work has been waiting for the gateway's processors or memory for seconds.
func (c *Controller) IsSaturated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.gatewayLimit.isSaturated()
}

// IsAtGatewayLimit reports whether the gateway's processors or memory leave no room for the next few starts.
func (c *Controller) IsAtGatewayLimit() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rates := c.config.Tracker.GetRequestRates()
	return c.config.Enabled && limitMargin*(c.gatewayLimit.weighRate(rates.Committed, rates.CommittedBytes)+1) > c.gatewayLimit.computeMaxRate(c.config.Now())
}

// RecordBacklog notes how many tasks wait for the gateway's processors or memory, and how long network events do.
func (c *Controller) RecordBacklog(waitingCount int, wakeupDelay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rates, now := c.config.Tracker.GetRequestRates(), c.config.Now()
	c.gatewayLimit.addSample(waitingCount, wakeupDelay, rates, now)
	c.maxWindowLength.Store(int64(c.recovery.addSample(rates, now)))
}
