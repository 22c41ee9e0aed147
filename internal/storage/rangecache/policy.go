// Package rangecache keeps the most requested byte ranges of a storage node's copies in memory or
// on flash. journal/flash-placement.md compares its policy with the alternatives.
package rangecache

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// Every count decays once while decayCapacities times the capacity is requested.
	decayCapacities   = 64
	victimSampleCount = 32
	// Caching more than 8 of 12 fragments gains nothing, so every node prefers the data fragments,
	// which need no decoding. The hottest parity fragments cover for a node that is down.
	parityDiscount = 16
	// A piece is charged at least 1/maxPiecesPerGranule of a granule, which bounds their number.
	maxPiecesPerGranule = 16
	// A range is ignored unless the cache has room for minRangeCount of its length.
	minRangeCount = 4
)

// extent is a range of logical offsets of one copy.
type extent struct {
	key        video.CopyKey
	start, end int64
}

func newExtent(key video.CopyKey, offset int64, length int) extent {
	return extent{key, offset, offset + int64(length)}
}

func (e extent) getLength() int64 { return e.end - e.start }

// coverBlocks returns the extent of consecutive blocks.
func coverBlocks(key video.CopyKey, offset int64, blocks [][]byte) extent {
	covered := extent{key, offset, offset}
	for _, block := range blocks {
		covered.end += int64(len(block))
	}
	return covered
}

// copyFrom returns the bytes of the extent out of consecutive blocks that start at offset.
func (e extent) copyFrom(offset int64, blocks [][]byte) []byte {
	data := make([]byte, 0, e.getLength())
	for _, block := range blocks {
		if start, end := max(0, e.start-offset), min(int64(len(block)), e.end-offset); start < end {
			data = append(data, block[start:end]...)
		}
		offset += int64(len(block))
	}
	return data
}

// granuleKey names an aligned range of a copy, the unit of counting and eviction.
type granuleKey struct {
	key   video.CopyKey
	index int64
}

func (k granuleKey) computeHash() uint64 {
	return xxh3.HashSeed(k.key.Version[:], uint64(k.key.ID)+uint64(k.index)<<4+uint64(k.key.Fragment))
}

// piece is a cached extent within one granule.
type piece[Value any] struct {
	extent
	value Value
}

type granule[Value any] struct {
	granuleKey
	listIndex int            // has no meaning while the copy is pinned
	pieces    []piece[Value] // ascending and disjoint
}

// findPiece returns the index of the first piece that ends after offset.
func (g *granule[Value]) findPiece(offset int64) int {
	return sort.Search(len(g.pieces), func(index int) bool { return g.pieces[index].end > offset })
}

// policy decides what a cache holds: the granules with the highest decayed request counts.
type policy[Value any] struct {
	capacityBytes, granuleBytes int64
	// release is called, with the mutex held, for each piece that leaves the cache.
	release func(piece[Value])

	mutex                 sync.Mutex
	random                *rand.Rand
	counts                frequencyTable
	decayIndex            int     // of the next bucket to decay
	pendingDecays         float64 // in buckets
	granules              map[granuleKey]*granule[Value]
	list                  []*granule[Value] // those that are not pinned, for sampling
	pinned                map[video.CopyKey]bool
	usedBytes, limitBytes int64
}

// newPolicy divides the capacity into up to 2*granuleCount granules of at least minGranuleBytes.
func newPolicy[Value any](capacityBytes, granuleCount, minGranuleBytes int64, release func(piece[Value])) *policy[Value] {
	granuleBytes := int64(1) << (bits.Len64(uint64(max(capacityBytes/granuleCount, minGranuleBytes))) - 1)
	return &policy[Value]{
		capacityBytes: capacityBytes, granuleBytes: granuleBytes, release: release, limitBytes: capacityBytes,
		random: rand.New(rand.NewPCG(0, 0)), granules: map[granuleKey]*granule[Value]{},
		counts: make(frequencyTable, granuleCount*countersPerGranule/bucketSize),
	}
}

// splitExtent yields the part of whole in each granule.
func (p *policy[Value]) splitExtent(whole extent) iter.Seq2[granuleKey, extent] {
	return func(yield func(granuleKey, extent) bool) {
		if whole.start < 0 || whole.getLength() > p.capacityBytes/minRangeCount {
			return
		}
		for part := whole; part.start < whole.end; part.start = part.end {
			part.end = part.start + min(whole.end-part.start, p.granuleBytes-part.start%p.granuleBytes)
			if !yield(granuleKey{whole.key, part.start / p.granuleBytes}, part) {
				return
			}
		}
	}
}

func isParity(key video.CopyKey) bool { return key.Fragment >= video.DataFragments && !key.IsReplica() }

// Record counts a viewer's read of a block. Counts belong to the boundaries between granules, so a
// viewer adds the same whatever the size of the blocks.
func (p *policy[Value]) Record(key video.CopyKey, offset int64, length int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for requested, part := range p.splitExtent(newExtent(key, offset, length)) {
		p.pendingDecays += float64(len(p.counts)) * float64(part.getLength()) / float64(decayCapacities) / float64(p.capacityBytes)
		if part.start%p.granuleBytes != 0 {
			continue
		}
		increment := requestCount
		if p.granules[requested] == nil && !key.IsReplica() { // All viewers read a cached fragment, and 8 of 12 any other.
			increment = increment * video.TotalFragments / video.DataFragments
		}
		if isParity(key) {
			increment /= parityDiscount
		}
		p.counts.addCount(requested.computeHash(), increment)
	}
	for ; p.pendingDecays >= 1; p.pendingDecays-- {
		p.counts.decayBucket(p.decayIndex)
		p.decayIndex = (p.decayIndex + 1) % len(p.counts)
	}
}

// getCount returns the higher count of a granule's boundaries. It requires the mutex.
func (p *policy[Value]) getCount(counted granuleKey) int {
	return max(p.counts.getCount(counted.computeHash()), p.counts.getCount(granuleKey{counted.key, counted.index + 1}.computeHash()))
}

// CountCached returns the length of the cached prefix of a range.
func (p *policy[Value]) CountCached(key video.CopyKey, offset int64, length int) int {
	return p.visitPrefix(newExtent(key, offset, length), func(piece[Value]) {})
}

// visitPrefix calls visit, with the mutex held, for each piece of the cached prefix of requested.
// It returns the length of that prefix.
func (p *policy[Value]) visitPrefix(requested extent, visit func(piece[Value])) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	offset := requested.start
	for offset < requested.end {
		cached := p.granules[granuleKey{requested.key, offset / p.granuleBytes}]
		if cached == nil {
			break
		}
		index := cached.findPiece(offset)
		if index == len(cached.pieces) || cached.pieces[index].start > offset {
			break
		}
		visit(cached.pieces[index])
		offset = cached.pieces[index].end
	}
	return int(min(offset, requested.end) - requested.start)
}

// threshold is the count that a new granule needs: more than minRequests, and if the cache is full,
// more than margin times that of the granule that it would replace.
type threshold struct{ minRequests, margin float64 }

// selectMissing returns the parts of offered that are not cached and should be.
func (p *policy[Value]) selectMissing(offered extent, required threshold) (missing []extent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	minCount := required.minRequests * requestCount
	if isParity(offered.key) {
		minCount = max(minCount, requestCount/2)
	}
	if p.pinned[offered.key] {
		minCount = -1
	} else if p.usedBytes+offered.getLength() > p.limitBytes {
		if offered.getLength() > p.limitBytes || len(p.list) == 0 {
			return nil
		}
		_, victimCount := p.drawVictim()
		minCount = max(minCount, required.margin*float64(victimCount))
	}
	for key, part := range p.splitExtent(offered) {
		if cached := p.granules[key]; cached != nil {
			for _, next := range cached.pieces[cached.findPiece(part.start):] {
				if next.start >= part.end {
					break
				}
				if next.start > part.start {
					missing = append(missing, extent{part.key, part.start, next.start})
				}
				part.start = next.end
			}
		} else if float64(p.getCount(key)) <= minCount {
			continue
		}
		if part.start < part.end {
			missing = append(missing, part)
		}
	}
	return missing
}

// insertPiece adds a piece, or releases it if it overlaps another or spans granules.
func (p *policy[Value]) insertPiece(added piece[Value]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key := granuleKey{added.key, added.start / p.granuleBytes}
	cached := p.granules[key]
	if cached == nil {
		cached = &granule[Value]{granuleKey: key}
	}
	index := cached.findPiece(added.start)
	if (added.end-1)/p.granuleBytes != key.index || index < len(cached.pieces) && cached.pieces[index].start < added.end {
		p.release(added)
		return
	}
	if len(cached.pieces) == 0 {
		p.granules[key] = cached
		p.addToList(cached)
	}
	cached.pieces = slices.Insert(cached.pieces, index, added)
	p.usedBytes += p.computeCharge(added.extent)
	if p.evictExcess(); p.usedBytes > p.limitBytes {
		p.removeGranule(cached) // Only pinned granules are left.
	}
}

// addToList makes a granule a candidate for eviction, unless it is pinned. It requires the mutex.
func (p *policy[Value]) addToList(cached *granule[Value]) {
	if !p.pinned[cached.key] {
		cached.listIndex, p.list = len(p.list), append(p.list, cached)
	}
}

func (p *policy[Value]) computeCharge(cached extent) int64 {
	return max(cached.getLength(), p.granuleBytes/maxPiecesPerGranule)
}

// drawVictim returns the least requested granule of a sample. It requires the mutex and a granule.
func (p *policy[Value]) drawVictim() (victim *granule[Value], victimCount int) {
	for range victimSampleCount {
		candidate := p.list[p.random.IntN(len(p.list))]
		if count := p.getCount(candidate.granuleKey); victim == nil || count < victimCount {
			victim, victimCount = candidate, count
		}
	}
	return victim, victimCount
}

// evictExcess requires the mutex.
func (p *policy[Value]) evictExcess() {
	for p.usedBytes > p.limitBytes && len(p.list) > 0 {
		victim, _ := p.drawVictim()
		p.removeGranule(victim)
	}
}

// removeGranule requires the mutex.
func (p *policy[Value]) removeGranule(removed *granule[Value]) {
	if !p.pinned[removed.key] {
		last := p.list[len(p.list)-1]
		p.list[removed.listIndex], last.listIndex = last, removed.listIndex
		p.list = slices.Delete(p.list, len(p.list)-1, len(p.list))
	}
	delete(p.granules, removed.granuleKey)
	for _, cached := range removed.pieces {
		p.usedBytes -= p.computeCharge(cached.extent)
		p.release(cached)
	}
}

// SetLimit evicts until at most limitBytes are cached, and keeps it so.
func (p *policy[Value]) SetLimit(limitBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limitBytes = max(0, min(limitBytes, p.capacityBytes))
	p.evictExcess()
}

// RemoveCopies evicts the copies that isRemoved selects.
func (p *policy[Value]) RemoveCopies(isRemoved func(video.CopyKey) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, cached := range p.granules {
		if isRemoved(cached.key) {
			p.removeGranule(cached)
		}
	}
}

// GetUsedBytes returns the size of the cached ranges.
func (p *policy[Value]) GetUsedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes
}
