package segmentcache

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// An entry counts as at least minEntryBytes, which is about the memory of its bookkeeping.
	minEntryBytes = 256
	// sampleCount entries compete for each eviction.
	sampleCount = 32
	// An entry's request rate is measured over its last maxRequestCount/2 to maxRequestCount requests.
	maxRequestCount = 32
	// popularRequestCount exceeds one viewer's requests for an object's video and audio, with a retry.
	popularRequestCount = 4
)

// slot holds what eviction compares. Times are relative to store.epoch.
type slot struct {
	entry *Entry
	// requestCount, which is at least 1, counts the requests since countedSince.
	requestCount, pinCount    int
	countedSince, pinnedUntil time.Duration
}

// getWait returns the mean time between the entry's requests, as in hyperbolic caching. It is
// negative while the entry is pinned.
func (s *slot) getWait(now time.Duration) time.Duration {
	if s.pinCount > 0 && now < s.pinnedUntil {
		return now - s.pinnedUntil
	}
	return (now - s.countedSince) / time.Duration(s.requestCount)
}

// store is the cached entries. Cache.mutex guards it, and cachedBytes never exceeds maxBytes.
type store struct {
	maxBytes, cachedBytes int64
	// lentBytes is the part of maxBytes that the entries must leave free.
	lentBytes atomic.Int64

	epoch   time.Time
	entries map[Key]*Entry
	slots   []slot
}

func (k Key) countBytes() int64 { return max(int64(k.Length), minEntryBytes) }

func (s *store) getTime() time.Duration { return time.Since(s.epoch) }

// GetCapacity returns the cap on the cached bytes.
func (s *store) GetCapacity() int64 { return s.maxBytes - s.lentBytes.Load() }

func (s *store) getFreeBytes() int64 { return s.GetCapacity() - s.cachedBytes }

func (s *store) findSlot(key Key) *slot {
	if entry := s.entries[key]; entry != nil {
		return &s.slots[entry.slotIndex]
	}
	return nil
}

func (s *store) retain(key Key) *Entry {
	found := s.findSlot(key)
	if found == nil {
		return nil
	}
	if found.requestCount++; found.requestCount > maxRequestCount {
		found.requestCount, found.countedSince = found.requestCount/2, (found.countedSince+s.getTime())/2
	}
	found.entry.references.Add(1)
	return found.entry
}

// insert adds candidate, unless its key is present or it would evict an entry that is pinned for longer.
func (s *store) insert(candidate slot) {
	entry, size, now := candidate.entry, candidate.entry.key.countBytes(), s.getTime()
	if size > s.GetCapacity() || s.entries[entry.key] != nil {
		return
	}
	candidate.requestCount, candidate.countedSince = 1, now
	for size > s.getFreeBytes() {
		victim := s.selectVictim(now)
		if victim.getWait(now) < candidate.getWait(now) {
			return
		}
		s.remove(victim.entry)
	}
	entry.references.Add(cacheReference)
	entry.slotIndex, s.entries[entry.key] = len(s.slots), entry
	s.slots, s.cachedBytes = append(s.slots, candidate), s.cachedBytes+size
}

// selectVictim returns the slot with the longest wait among a sample.
func (s *store) selectVictim(now time.Duration) (victim *slot) {
	var longestWait time.Duration
	stride := max(1, len(s.slots)/sampleCount)
	for index := rand.IntN(stride); index < len(s.slots); index += stride {
		if wait := s.slots[index].getWait(now); victim == nil || wait > longestWait {
			victim, longestWait = &s.slots[index], wait
		}
	}
	return victim
}

func (s *store) remove(entry *Entry) {
	last := len(s.slots) - 1
	s.slots[last].entry.slotIndex = entry.slotIndex
	s.slots[entry.slotIndex] = s.slots[last]
	s.slots[last] = slot{}
	s.slots, s.cachedBytes = s.slots[:last], s.cachedBytes-entry.key.countBytes()
	delete(s.entries, entry.key)
	entry.evict()
}
