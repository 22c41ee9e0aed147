package mover

import (
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
)

const progressWindowSeconds = 30

// progressMeter measures one kind of copying.
type progressMeter struct {
	mutex  sync.Mutex
	totals api.Progress
	// seconds is a ring of the recent seconds in which copies finished.
	seconds [progressWindowSeconds]progressSecond
	// busySince is when copying began after a whole window without any.
	busySince, lastFinishAt time.Time
}

type progressSecond struct {
	unixTime, copyCount, byteCount int64
}

func (m *progressMeter) start() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.totals.Running++; m.totals.Running == 1 && time.Since(m.lastFinishAt) > progressWindowSeconds*time.Second {
		m.busySince = time.Now()
	}
}

func (m *progressMeter) finish(now time.Time, byteCount int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.Running--
	if m.lastFinishAt = now; err != nil {
		m.totals.Failed++
		return
	}
	m.totals.Completed++
	second := &m.seconds[now.Unix()%progressWindowSeconds]
	if second.unixTime != now.Unix() {
		*second = progressSecond{unixTime: now.Unix()}
	}
	second.copyCount++
	second.byteCount += byteCount
}

func (m *progressMeter) summarize(now time.Time, pendingCount int) api.Progress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	progress := m.totals
	progress.Pending = pendingCount
	elapsedSeconds := min(max(now.Sub(m.busySince).Seconds(), 1), progressWindowSeconds)
	var copyRate float64
	for _, second := range m.seconds {
		if now.Unix()-second.unixTime < progressWindowSeconds {
			copyRate += float64(second.copyCount) / elapsedSeconds
			progress.BytesPerSecond += float64(second.byteCount) / elapsedSeconds
		}
	}
	if copyRate > 0 {
		progress.RemainingSeconds = float64(progress.Pending+progress.Running) / copyRate
	}
	return progress
}
