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
	listIndex int            // -1 while all pieces are pinned
	pieces    []piece[Value] // ascending and disjoint
}

// findPiece returns the index of the first piece that ends after offset.
func (g *granule[Value]) findPiece(offset int64) int {
	return sort.Search(len(g.pieces), func(index int) bool { return g.pieces[index].end > offset })
}

// policy decides what a cache holds: the granules with the highest decayed request counts.
type policy[Value any] struct {
	capacityBytes, granuleBytes int64
	// A piece is charged at least minPieceBytes, which bounds their number.
	minPieceBytes int64
	// release is called, with the mutex held, for each piece that leaves the cache.
	release func(piece[Value])

	mutex                 sync.Mutex
	random                *rand.Rand
	counts                frequencyTable
	decayIndex            int     // of the next bucket to decay
	pendingDecays         float64 // in buckets
	granules              map[granuleKey]*granule[Value]
	list                  []*granule[Value] // those with a piece that is not pinned, for sampling
	pins                  pinSet
	usedBytes, limitBytes int64
	lowestLimitBytes      int64
}

// newPolicy divides the capacity into up to 2*granuleCount granules of at least minGranuleBytes.
func newPolicy[Value any](capacityBytes, granuleCount, minGranuleBytes, piecesPerGranule int64, release func(piece[Value])) *policy[Value] {
	granuleBytes := int64(1) << (bits.Len64(uint64(max(capacityBytes/granuleCount, minGranuleBytes))) - 1)
	return &policy[Value]{
		capacityBytes: capacityBytes, granuleBytes: granuleBytes, minPieceBytes: granuleBytes / piecesPerGranule,
		release: release, limitBytes: capacityBytes, lowestLimitBytes: capacityBytes,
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
	if p.usedBytes+offered.getLength() > p.limitBytes {
		if offered.getLength() > p.limitBytes || len(p.list) == 0 {
			return nil
		}
		_, victimCount := p.drawVictim()
		minCount = max(minCount, required.margin*float64(victimCount))
	}
	for key, whole := range p.splitExtent(offered) {
		cached := p.granules[key]
		isAdmitted := cached != nil && cached.listIndex >= 0 || float64(p.getCount(key)) > minCount
		for part, isPinned := range p.pins.splitExtent(whole) {
			if isPinned || isAdmitted {
				missing = cached.appendGaps(missing, part)
			}
		}
	}
	return missing
}

// appendGaps appends the parts of offered that no piece covers. g may be nil.
func (g *granule[Value]) appendGaps(gaps []extent, offered extent) []extent {
	if g != nil {
		for _, next := range g.pieces[g.findPiece(offered.start):] {
			if next.start >= offered.end {
				break
			}
			if next.start > offered.start {
				gaps = append(gaps, extent{offered.key, offered.start, next.start})
			}
			offered.start = next.end
		}
	}
	if offered.start < offered.end {
		gaps = append(gaps, offered)
	}
	return gaps
}

// insertPiece adds a piece, or releases it if it overlaps another or spans granules.
func (p *policy[Value]) insertPiece(added piece[Value]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key := granuleKey{added.key, added.start / p.granuleBytes}
	cached := p.granules[key]
	if cached == nil {
		cached = &granule[Value]{granuleKey: key, listIndex: -1}
	}
	index := cached.findPiece(added.start)
	if (added.end-1)/p.granuleBytes != key.index || index < len(cached.pieces) && cached.pieces[index].start < added.end {
		p.release(added)
		return
	}
	p.granules[key], cached.pieces = cached, slices.Insert(cached.pieces, index, added)
	p.usedBytes += p.computeCharge(added.extent)
	p.updateListing(cached)
	p.evictExcess()
}

// updateListing makes a granule a candidate for eviction if it has a piece that is not pinned. It requires the mutex.
func (p *policy[Value]) updateListing(cached *granule[Value]) {
	isEvictable := slices.ContainsFunc(cached.pieces, func(held piece[Value]) bool { return !p.pins.protects(held.extent) })
	if isEvictable && cached.listIndex < 0 {
		cached.listIndex, p.list = len(p.list), append(p.list, cached)
	} else if !isEvictable && cached.listIndex >= 0 {
		last := p.list[len(p.list)-1]
		p.list[cached.listIndex], last.listIndex = last, cached.listIndex
		cached.listIndex, p.list = -1, slices.Delete(p.list, len(p.list)-1, len(p.list))
	}
}

func (p *policy[Value]) computeCharge(cached extent) int64 {
	return max(cached.getLength(), p.minPieceBytes)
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
	for p.usedBytes > p.limitBytes {
		if len(p.list) == 0 {
			p.unpinLast()
			continue
		}
		victim, _ := p.drawVictim()
		p.removePieces(victim, p.pins.protects)
	}
}

// removePieces evicts the pieces of a granule that isKept does not select. It requires the mutex.
func (p *policy[Value]) removePieces(cached *granule[Value], isKept func(extent) bool) {
	cached.pieces = slices.DeleteFunc(cached.pieces, func(held piece[Value]) bool {
		if isKept(held.extent) {
			return false
		}
		p.usedBytes -= p.computeCharge(held.extent)
		p.release(held)
		return true
	})
	if p.updateListing(cached); len(cached.pieces) == 0 {
		delete(p.granules, cached.granuleKey)
	}
}

// SetLimit evicts until at most limitBytes are cached, and keeps it so.
func (p *policy[Value]) SetLimit(limitBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limitBytes = max(0, min(limitBytes, p.capacityBytes))
	p.lowestLimitBytes = min(p.lowestLimitBytes, p.limitBytes)
	p.evictExcess()
}

// RemoveCopies evicts the copies that isRemoved selects.
func (p *policy[Value]) RemoveCopies(isRemoved func(video.CopyKey) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, cached := range p.granules {
		if isRemoved(cached.key) {
			p.removePieces(cached, func(extent) bool { return false })
		}
	}
}

// GetUsedBytes returns the size of the cached ranges.
func (p *policy[Value]) GetUsedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes
}
