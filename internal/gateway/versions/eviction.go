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
	// A version is in use for maxIdleTime after a request, and while a download holds it.
	maxIdleTime      = 30 * time.Second
	evictionInterval = 5 * time.Second
	// An eviction leaves 1/slackDivisor of each limit free, so that it does not follow every load.
	slackDivisor = 8
)

// Lender has memory for the versions in use that exceed a Table's own.
type Lender interface {
	GetLendableBytes() int64
	SetLentBytes(byteCount int64)
}

// tableEntry is a version with the values that order its eviction.
type tableEntry struct {
	*Version
	key               video.Version
	cache             *otter.Cache[video.Version, *Version]
	usedAt            int64
	isHeld, isPlaying bool
}

// RunEviction closes idle versions and returns borrowed memory, until ctx ends.
func (t *Table) RunEviction(ctx context.Context) {
	wait.Repeat(ctx, evictionInterval, func() {
		t.evictionMutex.Lock()
		defer t.evictionMutex.Unlock()
		t.expireDownloads()
		if t.estimatedBytes > t.maxBytes || t.IsFull() {
			t.evictVersions()
		}
		t.borrowExcess()
	})
}

// expireDownloads requires evictionMutex.
func (t *Table) expireDownloads() {
	idleSince := time.Now().Add(-maxIdleTime).Unix()
	for key, version := range t.downloads.All() {
		if version.usedAt.Load() < idleSince && version.holdCount.Load() == 0 {
			t.downloads.Invalidate(key)
			t.estimatedBytes -= version.memoryBytes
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
	var keptBytes, playingBytes int64
	for _, entry := range t.listEntries() {
		isKept := keptBytes+entry.memoryBytes <= t.maxBytes-t.maxBytes/slackDivisor
		if entry.isPlaying {
			isKept = playingBytes+entry.memoryBytes <= t.getBorrowingLimit()
			playingBytes += entry.memoryBytes
		}
		if isKept || entry.isHeld { // Closing a held version would free nothing.
			keptBytes += entry.memoryBytes
		} else {
			entry.cache.Invalidate(entry.key)
		}
	}
	t.playingBytes.Store(playingBytes)
	t.estimatedBytes, t.evictionBytes = keptBytes, keptBytes+t.maxBytes/slackDivisor
}

// listEntries returns the versions in use, then the idle ones of streams, then those of downloads, each with the most recent first.
func (t *Table) listEntries() []tableEntry {
	idleSince := time.Now().Add(-maxIdleTime).Unix()
	var groups [3][]tableEntry
	for index, cache := range []*otter.Cache[video.Version, *Version]{t.versions, t.downloads} {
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
