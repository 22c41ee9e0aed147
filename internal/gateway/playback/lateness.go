package playback

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// latenessMeter adds up the time by which segments are late while their viewers still wait, and whether or not they arrive.
type latenessMeter struct {
	seconds prometheus.Counter

	mutex sync.Mutex
	// dueAt has, for each open request, the end of its viewer's buffer, or the later time up to which it has been counted.
	dueAt map[*loadTiming]time.Time
}

func (m *latenessMeter) beginRequest(request *loadTiming) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.dueAt[request] = request.PlayedAt
}

// endRequest returns false for a request without beginRequest, and ignores it.
func (m *latenessMeter) endRequest(request *loadTiming) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	dueAt, found := m.dueAt[request]
	if found {
		m.seconds.Add(max(0, time.Since(dueAt).Seconds()))
		delete(m.dueAt, request)
	}
	return found
}

// countOpenRequests adds their lateness up to now.
func (m *latenessMeter) countOpenRequests() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	for request, dueAt := range m.dueAt {
		if dueAt.Before(now) {
			m.seconds.Add(now.Sub(dueAt).Seconds())
			m.dueAt[request] = now
		}
	}
}
