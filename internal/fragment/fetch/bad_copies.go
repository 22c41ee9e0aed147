package fetch

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
)

const (
	badCopyLifetime  = 5 * time.Second
	lateCopyLifetime = time.Minute
	maxBadCopies     = 16384
)

type copyIdentity struct {
	version video.Version
	copy    video.Copy
}

// badCopySet holds copies that reads use only as a last resort. The set is emptied every lifetime,
// so that a repaired copy is used again.
type badCopySet struct {
	lifetime time.Duration
	// current is nil while the set is empty, so the usual read does no lookup.
	current atomic.Pointer[badCopyGeneration]
}

type badCopyGeneration struct {
	expiresAt time.Time
	size      atomic.Int32
	copies    sync.Map // the set of copyIdentity
}

func (s *badCopySet) getGeneration(now time.Time) *badCopyGeneration {
	generation := s.current.Load()
	if generation != nil && now.After(generation.expiresAt) {
		s.current.CompareAndSwap(generation, nil)
		return nil
	}
	return generation
}

func (s *badCopySet) contains(version video.Version, stored video.Copy, now time.Time) bool {
	generation := s.getGeneration(now)
	if generation == nil {
		return false
	}
	_, found := generation.copies.Load(copyIdentity{version, stored})
	return found
}

// add reports whether the copy was inserted.
func (s *badCopySet) add(version video.Version, stored video.Copy, now time.Time) bool {
	generation := s.getGeneration(now)
	for ; generation == nil; generation = s.getGeneration(now) {
		s.current.CompareAndSwap(nil, &badCopyGeneration{expiresAt: now.Add(s.lifetime)})
	}
	if generation.size.Load() >= maxBadCopies {
		return false
	}
	_, found := generation.copies.LoadOrStore(copyIdentity{version, stored}, nil)
	if !found {
		generation.size.Add(1)
	}
	return !found
}

// reportCopy handles transport.StatusMissing and transport.StatusCorrupt.
func (r *Reader) reportCopy(placement *video.Placement, stored video.Copy, status transport.Status) {
	if !r.badCopies.add(placement.Version, stored, time.Now()) {
		return
	}
	counter, callback := r.metrics.corruptCopies, r.config.OnBadCopy
	if status == transport.StatusMissing {
		counter, callback = r.metrics.missingCopies, r.config.OnMissingCopy
	}
	counter.Inc()
	if callback != nil {
		callback(placement.Reference(), stored)
	}
}
