package repair

import (
	"slices"
	"sync"

	"github.com/sovira/vodstore/internal/format/video"
)

// histogram holds a number of versions for each number of fragments.
type histogram [video.TotalFragments + 1]int

// versionCounts holds a number of fragments for each version for which it is not 0. Scans fill it and
// tasks keep it current. Versions beyond maxQueuedTasks are counted by complete scans only.
type versionCounts struct {
	mutex            sync.Mutex
	entries          map[video.Version]versionCount
	generation       uint32
	stored, overflow histogram
}

type versionCount struct {
	videoID       string
	fragmentCount uint8
	generation    uint32 // in which it was set
}

func newVersionCounts() *versionCounts {
	return &versionCounts{entries: map[video.Version]versionCount{}}
}

// set records the version's number of fragments, and reports whether there was room.
func (c *versionCounts) set(reference video.Reference, fragmentCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, found := c.entries[reference.Version]; found {
		c.stored[previous.fragmentCount]--
		delete(c.entries, reference.Version)
	}
	if fragmentCount > 0 && len(c.entries) < maxQueuedTasks {
		c.entries[reference.Version] = versionCount{reference.ID, uint8(fragmentCount), c.generation}
		c.stored[fragmentCount]++
		return true
	}
	return fragmentCount == 0
}

// startGeneration precedes a scan, and returns the argument of removeOlder.
func (c *versionCounts) startGeneration() uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation++
	return c.generation
}

// removeOlder follows a scan that visited every version with a count. It drops the entries that were
// not set since, except those for which isPending, unless nil, is true.
func (c *versionCounts) removeOlder(generation uint32, overflow histogram, isPending func(video.Version) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.overflow = overflow
	for version, entry := range c.entries {
		if entry.generation < generation && (isPending == nil || !isPending(version)) {
			c.stored[entry.fragmentCount]--
			delete(c.entries, version)
		}
	}
}

func (c *versionCounts) getHistogram() map[int]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := map[int]int{}
	for fragmentCount := range c.stored {
		if count := c.stored[fragmentCount] + c.overflow[fragmentCount]; count > 0 {
			counts[fragmentCount] = count
		}
	}
	return counts
}

// countOverflow returns the number of versions that were counted but have no entry.
func (c *versionCounts) countOverflow() (total int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, count := range c.overflow {
		total += count
	}
	return total
}

func (c *versionCounts) contains(version video.Version) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, found := c.entries[version]
	return found
}

// visitAll visits the entries in any order, holding the mutex.
func (c *versionCounts) visitAll(visit func(reference video.Reference, fragmentCount int)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for version, entry := range c.entries {
		visit(video.Reference{ID: entry.videoID, Version: version}, int(entry.fragmentCount))
	}
}

// listVideosAbove returns the first maxListedVideos IDs with more than threshold fragments.
func (c *versionCounts) listVideosAbove(threshold int) (ids []string) {
	c.visitAll(func(reference video.Reference, fragmentCount int) {
		if fragmentCount <= threshold {
			return
		}
		if index, found := slices.BinarySearch(ids, reference.ID); !found {
			ids = slices.Insert(ids, index, reference.ID)[:min(len(ids)+1, maxListedVideos)]
		}
	})
	return ids
}
