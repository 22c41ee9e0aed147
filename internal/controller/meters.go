package controller

import (
	"maps"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/video"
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

// degradedSet counts the versions that lack fragments. Surveys fill it and tasks keep it current.
// Versions beyond maxQueuedTasks are counted by surveys only.
type degradedSet struct {
	mutex       sync.Mutex
	entries     map[video.Version]degradedEntry
	surveyIndex uint32
	// Each array is indexed by the number of missing fragments.
	counts, overflow, nextOverflow [video.TotalFragments + 1]int
}

type degradedEntry struct {
	missingCount uint8
	surveyIndex  uint32 // of the survey during or after which it was set
}

// set records the number of fragments that a version lacks, and reports whether there was room.
func (s *degradedSet) set(version video.Version, missingCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous, found := s.entries[version]; found {
		s.counts[previous.missingCount]--
		delete(s.entries, version)
	}
	if missingCount > 0 && len(s.entries) < maxQueuedTasks {
		s.entries[version] = degradedEntry{uint8(missingCount), s.surveyIndex}
		s.counts[missingCount]++
		return true
	}
	return missingCount == 0
}

// observe is set for a survey.
func (s *degradedSet) observe(version video.Version, missingCount int) {
	if !s.set(version, missingCount) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.nextOverflow[missingCount]++
	}
}

func (s *degradedSet) startSurvey() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.surveyIndex++
	clear(s.nextOverflow[:])
}

// finishSurvey drops the versions that a complete survey did not find degraded.
func (s *degradedSet) finishSurvey() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.overflow = s.nextOverflow
	maps.DeleteFunc(s.entries, func(_ video.Version, entry degradedEntry) bool {
		if entry.surveyIndex != s.surveyIndex {
			s.counts[entry.missingCount]--
		}
		return entry.surveyIndex != s.surveyIndex
	})
}

func (s *degradedSet) summarize() api.DurabilityStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := api.DurabilityStatus{ByMissingFragments: map[int]int{}}
	for missingCount := range s.counts {
		if count := s.counts[missingCount] + s.overflow[missingCount]; count > 0 {
			status.ByMissingFragments[missingCount] = count
			status.DegradedVideos += count
			if missingCount > video.ParityFragments {
				status.UnreadableVideos += count
			}
		}
	}
	return status
}
