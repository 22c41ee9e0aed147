package fragmentstore

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// maxSlowFailures bounds the copies that are taken for damaged because reads failed while their disks hung.
const maxSlowFailures = 256

// slowFailure is a read error on a hung disk. If the disk then works, the cause is a bad sector that the
// disk has retried for a long time, and another read of it would begin another outage.
type slowFailure struct {
	observed entry
	videoID  string
	cause    error
}

func (s *Store) addSlowFailure(key video.CopyKey, failure slowFailure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.slowFailures) < maxSlowFailures && s.index.isCurrent(key, failure.observed) && !errors.Is(failure.cause, fs.ErrNotExist) {
		s.slowFailures[key] = failure
	}
}

// checkSlowFailure records the damage and returns an error if the copy has had a slowFailure. It performs no I/O.
func (s *Store) checkSlowFailure(key video.CopyKey) (videoID string, err error) {
	s.mutex.RLock()
	failure, exists := s.slowFailures[key]
	s.mutex.RUnlock()
	if !exists {
		return "", nil
	}
	return failure.videoID, s.recordDamage(key, failure.observed, failure.videoID, failure.cause)
}

// recordSlowFailures records the damage of the slow failures whose disks are available again.
func (s *Store) recordSlowFailures() {
	s.mutex.RLock()
	keys := slices.Collect(maps.Keys(s.slowFailures))
	s.mutex.RUnlock()
	for _, key := range keys {
		_, _ = s.checkSlowFailure(key) // ListDamaged reports the result.
	}
}
