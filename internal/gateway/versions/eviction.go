package versions

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// addVersionBytes counts a version that is being opened. Beyond the limit it closes the least recently
// used eighth. Eviction by frequency would reject the video of a single viewer on each of its requests.
func (t *Table) addVersionBytes(byteCount int64) {
	t.evictionMutex.Lock()
	defer t.evictionMutex.Unlock()
	if t.estimatedBytes += byteCount; t.estimatedBytes <= t.maxBytes {
		return
	}
	type usage struct {
		key                 video.Version
		usedAt, memoryBytes int64
	}
	var usages []usage
	for key, version := range t.versions.All() {
		usages = append(usages, usage{key, version.usedAt.Load(), version.memoryBytes})
	}
	slices.SortFunc(usages, func(a, b usage) int { return cmp.Compare(b.usedAt, a.usedAt) })
	t.estimatedBytes = byteCount
	for _, open := range usages {
		if t.estimatedBytes+open.memoryBytes > t.maxBytes*7/8 {
			t.versions.Invalidate(open.key)
		} else {
			t.estimatedBytes += open.memoryBytes
		}
	}
}
