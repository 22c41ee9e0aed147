package versions

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A version is in use for maxIdleTime after a request, and while a download or a response holds it.
	maxIdleTime = 30 * time.Second
	// After maxCachedTime without a request, a manifest leaves even a table with free memory. That memory then follows the audience, and not the uptime.
	maxCachedTime    = 10 * time.Minute
	evictionInterval = 5 * time.Second
	// An eviction leaves 1/slackDivisor of each limit free, so that it does not follow every load.
	slackDivisor = 8
)

// Lender has memory for the versions in use that exceed a Table's own.
type Lender interface {
	GetLendableBytes() int64
	SetLentBytes(byteCount int64)
}

type versionCache = otter.Cache[video.Version, *Version]

// tableEntry is a version with the values that order its eviction.
type tableEntry struct {
	*Version
	key               video.Version
	cache             *versionCache
	usedAt            int64
	isHeld, isPlaying bool
}

// Hold keeps the version open and counted until EndHold, because its holder keeps it in memory in any case.
func (v *Version) Hold() { v.holdCount.Add(1) }

// EndHold undoes one Hold.
func (v *Version) EndHold() { v.holdCount.Add(-1) }

// RunEviction closes idle versions and returns borrowed memory, until ctx ends.
func (t *Table) RunEviction(ctx context.Context) {
	wait.Repeat(ctx, evictionInterval, func() {
		t.evictionMutex.Lock()
		defer t.evictionMutex.Unlock()
		t.expireVersions()
		if t.estimatedBytes > t.maxBytes || t.IsFull() {
			t.evictVersions()
		}
		t.borrowExcess()
	})
}

// expireVersions requires evictionMutex.
func (t *Table) expireVersions() {
	for cache, timeout := range map[*versionCache]time.Duration{t.versions: maxCachedTime, t.downloads: maxIdleTime} {
		idleSince := time.Now().Add(-timeout).Unix()
		for key, version := range cache.All() {
			if version.usedAt.Load() < idleSince && version.holdCount.Load() == 0 {
				t.estimatedBytes += t.evictVersion(cache, key) - version.memoryBytes
			}
		}
	}
}

// IsFull reports whether another stream's version might evict that of a running one.
func (t *Table) IsFull() bool {
	limit := t.getBorrowingLimit()
	return t.playingBytes.Load() > limit-limit/slackDivisor
}

func (t *Table) getBorrowingLimit() int64 {
	if t.Lender == nil {
		return t.maxBytes
	}
	return t.maxBytes + t.Lender.GetLendableBytes()
}

// addVersionBytes counts a version that is being opened.
func (t *Table) addVersionBytes(byteCount int64, isForStream bool) {
	t.evictionMutex.Lock()
	defer t.evictionMutex.Unlock()
	if t.estimatedBytes+byteCount > max(t.maxBytes, t.evictionBytes) {
		t.evictVersions()
	}
	if t.estimatedBytes += byteCount; isForStream {
		t.playingBytes.Add(byteCount)
	}
	t.borrowExcess()
}

// borrowExcess requires evictionMutex.
func (t *Table) borrowExcess() {
	if t.Lender != nil {
		t.Lender.SetLentBytes(max(0, t.estimatedBytes-t.maxBytes))
	}
}

// evictVersions keeps the versions in use within the borrowing limit, and idle ones within maxBytes.
// It goes by recency, because frequency would reject the video of a single viewer on each of its requests.
// It requires evictionMutex.
func (t *Table) evictVersions() {
	keptBytes, playingBytes := int64(t.evicted.Len())*versionOverheadBytes, int64(0)
	for _, entry := range t.listEntries() {
		isKept := keptBytes+entry.memoryBytes <= t.maxBytes-t.maxBytes/slackDivisor
		if entry.isPlaying {
			isKept = playingBytes+entry.memoryBytes <= t.getBorrowingLimit()
			playingBytes += entry.memoryBytes
		}
		if isKept || entry.isHeld { // Closing a held version would free nothing.
			keptBytes += entry.memoryBytes
		} else {
			keptBytes += t.evictVersion(entry.cache, entry.key)
		}
	}
	t.playingBytes.Store(playingBytes)
	t.estimatedBytes, t.evictionBytes = keptBytes, keptBytes+t.maxBytes/slackDivisor
}

// listEntries returns the versions in use, then the idle ones of streams, then those of downloads, each with the most recent first.
func (t *Table) listEntries() []tableEntry {
	idleSince := time.Now().Add(-maxIdleTime).Unix()
	var groups [3][]tableEntry
	for index, cache := range []*versionCache{t.versions, t.downloads} {
		for key, version := range cache.All() {
			entry := tableEntry{Version: version, key: key, cache: cache, usedAt: version.usedAt.Load(), isHeld: version.holdCount.Load() > 0}
			group := &groups[1+index]
			if entry.isPlaying = cache == t.versions && entry.usedAt >= idleSince; entry.isPlaying || entry.isHeld {
				group = &groups[0]
			}
			*group = append(*group, entry)
		}
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b tableEntry) int { return cmp.Compare(b.usedAt, a.usedAt) })
	}
	return slices.Concat(groups[:]...)
}
