package segmentcache

import (
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/gateway/reuse"
)

const (
	// An entry counts as at least minEntryBytes, which is about the memory of its bookkeeping.
	minEntryBytes = 256
	// sampleCount entries compete for each eviction. Fewer leave gaps in cached runs of segments,
	// and a gap costs a whole disk operation (journal/cooperative-cache.md).
	sampleCount = 128
	// A replica saves only a transfer. It yields to every other entry, unless this gateway's
	// requests for it are less than hotInterval apart.
	hotInterval   = time.Second
	replicaFactor = 4
	priceWeight   = 1.0 / 64
	// Memory has a price once less than minSpareShare of it is free or holds replicas.
	minSpareShare = 0.1
	// An entry with a shorter wait than readAheadWait saves more disk time than longer windows would.
	readAheadWait = 100 * time.Second
)

// slot holds what eviction compares. Times are relative to store.epoch.
type slot struct {
	entry *Entry
	Retention
	usedAt, pinnedUntil time.Duration
	pinCount            int
}

// getWait returns the expected time until the entry is useful. It is negative while it is pinned.
func (s *slot) getWait(now time.Duration) time.Duration {
	if s.pinCount > 0 && now < s.pinnedUntil {
		return now - s.pinnedUntil
	}
	if s.ReplicaCount == 0 {
		return s.GetWait(now - s.usedAt)
	}
	wait := reuse.Forecast{Interval: s.Interval}.GetWait(now-s.usedAt) * time.Duration(s.ReplicaCount)
	if wait > hotInterval {
		wait += reuse.UnknownWait
	}
	return replicaFactor * wait
}

func (s *slot) countReplicaBytes() int64 {
	return int64(min(s.ReplicaCount, 1)) * s.entry.key.countBytes()
}

// store is the cached entries. Cache.mutex guards it.
type store struct {
	maxBytes, cachedBytes, reservedBytes int64
	replicaBytes, valuableBytes          int64 // parts of cachedBytes; the second is an estimate

	epoch   time.Time
	entries map[Key]*Entry
	slots   []slot
	// price is the moving average of the request rate, per second, of the entries next to be evicted.
	price float64
}

func (k Key) countBytes() int64 { return max(int64(k.Length), minEntryBytes) }

func (s *store) getTime() time.Duration { return time.Since(s.epoch) }

func (s *store) getFreeBytes() int64 { return s.maxBytes - s.reservedBytes - s.cachedBytes }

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
	found.usedAt = s.getTime()
	found.entry.references.Add(1)
	return found.entry
}

// insert adds candidate, unless its key is present or the entries that it would evict are worth more.
func (s *store) insert(candidate slot) {
	entry, size, now := candidate.entry, candidate.entry.key.countBytes(), s.getTime()
	if size > s.maxBytes-s.reservedBytes || s.entries[entry.key] != nil {
		return
	}
	candidate.usedAt = now
	for size > s.getFreeBytes() {
		victim := s.selectVictim(now)
		if victim.getWait(now) < candidate.getWait(now) {
			return
		}
		s.remove(victim.entry)
	}
	entry.references.Add(cacheReference)
	s.replicaBytes += candidate.countReplicaBytes()
	entry.slotIndex, s.entries[entry.key] = len(s.slots), entry
	s.slots, s.cachedBytes = append(s.slots, candidate), s.cachedBytes+size
}

// selectVictim returns the slot with the longest wait among a sample, and updates the price.
func (s *store) selectVictim(now time.Duration) (victim *slot) {
	var longestWait time.Duration
	stride := max(1, len(s.slots)/sampleCount)
	for index := rand.IntN(stride); index < len(s.slots); index += stride {
		if wait := s.slots[index].getWait(now); victim == nil || wait > longestWait {
			victim, longestWait = &s.slots[index], wait
		}
	}
	if s.price -= priceWeight * s.price; victim.ReplicaCount == 0 {
		s.price += priceWeight / max(longestWait, time.Millisecond).Seconds()
	}
	return victim
}

func (s *store) remove(entry *Entry) {
	s.replicaBytes -= s.slots[entry.slotIndex].countReplicaBytes()
	last := len(s.slots) - 1
	s.slots[last].entry.slotIndex = entry.slotIndex
	s.slots[entry.slotIndex] = s.slots[last]
	s.slots[last] = slot{}
	s.slots, s.cachedBytes = s.slots[:last], s.cachedBytes-entry.key.countBytes()
	delete(s.entries, entry.key)
	entry.evict()
}
