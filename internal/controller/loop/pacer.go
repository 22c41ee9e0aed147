package loop

import "time"

const (
	// CheckInterval is how often a loop decides whether a scan is due.
	CheckInterval = 250 * time.Millisecond

	// A repeated scan waits for a multiple of the previous one's cost: UrgentFactor if a repair or a
	// drain depends on it, and otherwise BackgroundFactor.
	UrgentFactor     = 10
	BackgroundFactor = 50

	// The interval between scans doubles from minInterval to maxIdleInterval while nothing progresses.
	minInterval     = time.Second
	maxIdleInterval = 4 * time.Second

	// The most time that a scan needs for each catalog entry, and an audit for each node.
	maxEntryCost = 10 * time.Microsecond
	maxNodeCost  = time.Millisecond
)

// Progress is the state of the tasks that scans create.
type Progress struct {
	CompletedCount int64 // tasks that changed a placement
	QueuedCount    int
}

// Pacer spaces the repetitions of one scan by its cost. The zero value is due.
type Pacer struct {
	startedAt, finishedAt time.Time
	cost, idleInterval    time.Duration
	completedCount        int64
}

// Start records the start of a scan.
func (p *Pacer) Start(progress Progress) {
	if p.idleInterval = min(max(2*p.idleInterval, minInterval), maxIdleInterval); progress.CompletedCount != p.completedCount {
		p.idleInterval = minInterval
	}
	p.startedAt, p.completedCount = time.Now(), progress.CompletedCount
}

// Finish returns the scan's duration. Only the part that its size explains counts as its cost. The
// rest was a pause or an outage, which must not delay the next scan by a multiple of its length.
func (p *Pacer) Finish(entryCount, nodeCount int) time.Duration {
	p.finishedAt = time.Now()
	duration := p.finishedAt.Sub(p.startedAt)
	p.cost = min(duration, time.Duration(entryCount)*maxEntryCost+time.Duration(nodeCount)*maxNodeCost)
	return duration
}

// GetDelay returns the time to wait after the last scan, for a factor of its cost.
func (p *Pacer) GetDelay(factor int) time.Duration {
	return max(minInterval, time.Duration(factor)*p.cost)
}

// HasWaited reports whether GetDelay has passed.
func (p *Pacer) HasWaited(factor int) bool { return time.Since(p.finishedAt) >= p.GetDelay(factor) }

// IsRepeatDue decides for a scan that has left work outstanding.
func (p *Pacer) IsRepeatDue(progress Progress) bool {
	switch {
	case progress.CompletedCount == p.completedCount:
		return p.HasWaited(UrgentFactor) && time.Since(p.finishedAt) >= p.idleInterval
	case progress.QueuedCount == 0:
		return p.HasWaited(1)
	}
	return p.HasWaited(UrgentFactor)
}
