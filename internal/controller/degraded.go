package controller

import (
	"maps"
	"sync"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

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
