package diskqueue

import (
	"time"

	"github.com/sovira/vodstore/internal/model"
)

const (
	// A backlog measures the throughput if it lasts for minBacklogTime and minBacklogReads playback reads.
	minBacklogTime, minBacklogReads = 2 * time.Second, 10
	// At least minSlowShare of its operations must take half of their mean time. Otherwise hiccups have caused it.
	minSlowShare = 0.1
	// The next restedReadCount reads after idle time vote for a limit if they are minBurstSpeedup times faster.
	restedReadCount, minBurstSpeedup = 3, 3
	// A vote for a limit adds 1 to the score, and one against it subtracts limitedScore. The end of a
	// passing slowdown causes one vote for it, so a lasting limit takes two.
	limitedScore, maxScore = 2, 4
	// limitLifetime is the time after the last backlog for which a limit is assumed.
	limitLifetime = 10 * time.Minute
	// unconfirmedLifetime is the same after one vote. Until the next, admission would otherwise count on the burst.
	unconfirmedLifetime = 2 * time.Minute
	// A backlog empties a token bucket, so later work of over maxWorkRatio times its throughput refutes one vote.
	maxWorkRatio = 1.5
)

// rateLimitDetector recognizes a disk with a token bucket, such as a cloud volume. Such a disk is fast until
// its tokens are spent, so the times of its operations show its capacity only under a backlog.
type rateLimitDetector struct {
	// backlog is the period in which all channels have been busy, if hasBacklog.
	backlog    backlogPeriod
	hasBacklog bool
	// sustained is the model of one channel with the throughput of the last backlog, which ended at sustainedAt.
	sustained   model.Disk
	sustainedAt time.Duration
	// workSeconds sums the time by sustained of all accesses since then.
	workSeconds float64
	// These sum the reads since then that followed idle time: their number, their time, and that by sustained.
	restedCount                     int
	restedSeconds, sustainedSeconds float64
	score                           int
	// operationRate is the highest throughput of the backlogs up to operationRateAt. No limit is lower.
	operationRate   float64
	operationRateAt time.Duration
	// byteRate is the highest throughput of the backlogs up to byteRateAt whose time was mostly transfer, or 0.
	byteRate   float64
	byteRateAt time.Duration
}

type backlogPeriod struct {
	startedAt                                             time.Duration
	operationCount, foregroundCount, slowCount, byteCount int
	channelTime                                           time.Duration
}

func (p *backlogPeriod) showsThroughput(now time.Duration) bool {
	return now-p.startedAt >= minBacklogTime && p.foregroundCount >= minBacklogReads && float64(p.slowCount) >= minSlowShare*float64(p.operationCount)
}

func (r *rateLimitDetector) beginBacklog(now time.Duration) {
	if !r.hasBacklog {
		r.backlog, r.hasBacklog = backlogPeriod{startedAt: now}, true
	}
}

func (r *rateLimitDetector) discardBacklog() { r.backlog, r.hasBacklog = backlogPeriod{}, false }

// endBacklog takes from fitted only the division into positioning and transfer.
func (r *rateLimitDetector) endBacklog(fitted model.Disk, now time.Duration) {
	period := r.backlog
	r.discardBacklog()
	if !period.showsThroughput(now) || !fitted.Positioning.IsMeasured() {
		return
	}
	operationCount, byteCount := float64(period.operationCount), float64(period.byteCount)
	sustained := fitted.ScaleTimes((now - period.startedAt).Seconds() / fitted.ComputeTime(operationCount, byteCount))
	sustained.MeanBytes = byteCount / operationCount
	*r = rateLimitDetector{sustained: sustained, sustainedAt: now, score: r.score, byteRate: r.byteRate, byteRateAt: r.byteRateAt}
}

// addSample records an access that began after the disk had been idle for idleTime.
func (r *rateLimitDetector) addSample(added sample, class Class, idleTime time.Duration) {
	if period := &r.backlog; r.hasBacklog {
		period.operationCount, period.byteCount = period.operationCount+1, period.byteCount+added.bytes
		if class == Foreground {
			period.foregroundCount++
		}
		if period.channelTime += added.time; 2*added.time >= period.channelTime/time.Duration(period.operationCount) {
			period.slowCount++
		}
	}
	sustainedSeconds := r.sustained.ComputeTime(1, float64(added.bytes))
	r.workSeconds += sustainedSeconds
	// In this idle time, a token bucket has gained what the access needs. A much smaller access is faster on any disk.
	if r.restedCount == restedReadCount || idleTime.Seconds() < sustainedSeconds || float64(added.bytes) < r.sustained.MeanBytes/2 {
		return
	}
	r.restedCount, r.restedSeconds, r.sustainedSeconds = r.restedCount+1, r.restedSeconds+added.time.Seconds(), r.sustainedSeconds+sustainedSeconds
	switch {
	case r.restedCount < restedReadCount:
	case minBurstSpeedup*r.restedSeconds < r.sustainedSeconds:
		r.score = min(r.score+1, maxScore)
	default:
		r.score = max(r.score-limitedScore, 0)
	}
}

func (r *rateLimitDetector) isConfirmed() bool { return r.score >= limitedScore }

// getLimitedModel returns sustained with the limit on bytes, which a backlog under a limit on operations does not show.
func (r *rateLimitDetector) getLimitedModel() model.Disk {
	limited := r.sustained
	if r.byteRate > 0 {
		limited.SecondsPerByte = max(limited.SecondsPerByte, 1/r.byteRate)
	}
	return limited
}

// isLimited reports whether fitted overstates the throughput of a disk with a limit. Under a backlog it does not.
func (r *rateLimitDetector) isLimited(fitted model.Disk, now time.Duration) bool {
	const minExcess = 1.2
	meanBytes := r.sustained.MeanBytes
	age := now - r.sustainedAt
	isSuspected := r.score > 0 && age < unconfirmedLifetime
	return (isSuspected || r.isConfirmed() && age < limitLifetime) && !r.backlog.showsThroughput(now) &&
		r.sustained.ComputeTime(1, meanBytes) > minExcess*fitted.ComputeTime(1, meanBytes)
}

// measureOperationRate must be called about once a second.
func (r *rateLimitDetector) measureOperationRate(now time.Duration) {
	if now-r.operationRateAt > limitLifetime {
		r.operationRate = 0
	}
	if r.backlog.showsThroughput(now) {
		r.operationRate = max(r.operationRate, float64(r.backlog.operationCount)/(now-r.backlog.startedAt).Seconds())
		r.operationRateAt = now
	}
}

// refuteVote must be called about once a second.
func (r *rateLimitDetector) refuteVote(now time.Duration) {
	if !r.isConfirmed() && r.workSeconds > maxWorkRatio*(now-r.sustainedAt+minBacklogTime).Seconds() {
		r.score = 0
	}
}

// measureByteRate must be called about once a second.
func (r *rateLimitDetector) measureByteRate(fitted model.Disk, now time.Duration) {
	if now-r.byteRateAt > limitLifetime {
		r.byteRate = 0
	}
	operationCount, byteCount := float64(r.backlog.operationCount), float64(r.backlog.byteCount)
	if r.backlog.showsThroughput(now) && fitted.ComputeTime(0, byteCount) > fitted.ComputeTime(operationCount, 0) {
		r.byteRate, r.byteRateAt = max(r.byteRate, byteCount/(now-r.backlog.startedAt).Seconds()), now
	}
}

// correctPositioning returns the positioning time by which windows are sized. While a limit on bytes applies,
// operations seem free. Windows would then shrink until a limit on operations is far exceeded.
func (r *rateLimitDetector) correctPositioning(positioning, meanOperationTime time.Duration) time.Duration {
	const minPositioningShare = 0.1
	if r.operationRate > 0 && positioning.Seconds() < minPositioningShare*min(meanOperationTime.Seconds(), 1/r.operationRate) {
		return convertToDuration(1 / r.operationRate)
	}
	return positioning
}
