package rangecache

import (
	"iter"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// pinSet holds the ranges that are cached whatever their request counts. They may overlap.
type pinSet struct {
	ranked []extent // the most valuable first
	byKey  map[video.CopyKey][]extent
}

func (s *pinSet) addPin(added extent) {
	s.ranked, s.byKey[added.key] = append(s.ranked, added), append(s.byKey[added.key], added)
}

func (s *pinSet) removeLastPin() (removed extent) {
	removed, s.ranked = s.ranked[len(s.ranked)-1], s.ranked[:len(s.ranked)-1]
	s.byKey[removed.key] = s.byKey[removed.key][:len(s.byKey[removed.key])-1]
	return removed
}

// protects reports whether a cached piece is exempt from eviction. One that is mostly outside the pins is not.
func (s *pinSet) protects(cached extent) bool {
	middle := (cached.start + cached.end) / 2
	return slices.ContainsFunc(s.byKey[cached.key], func(pin extent) bool { return pin.start <= middle && middle < pin.end })
}

// splitExtent yields consecutive parts of whole, and whether each is pinned.
func (s *pinSet) splitExtent(whole extent) iter.Seq2[extent, bool] {
	return func(yield func(extent, bool) bool) {
		for part := whole; part.start < whole.end; part.start = part.end {
			pinnedEnd, nextPinStart := part.start, whole.end
			for _, pin := range s.byKey[whole.key] {
				if pin.start <= part.start {
					pinnedEnd = max(pinnedEnd, min(pin.end, whole.end))
				} else {
					nextPinStart = min(nextPinStart, pin.start)
				}
			}
			isPinned := pinnedEnd > part.start
			if part.end = nextPinStart; isPinned {
				part.end = pinnedEnd
			}
			if !yield(part, isPinned) {
				return
			}
		}
	}
}

// PinRanges replaces the ranges that are cached whatever their request counts. They are evicted only when
// nothing else is left, the last first. It pins those that fit in maxBytes, in the given order, and returns them.
func (p *policy[Value]) PinRanges(ranges []video.ByteRange, maxBytes int64) (pinned []video.ByteRange) {
	pins, freeBytes := pinSet{byKey: map[video.CopyKey][]extent{}}, min(maxBytes, p.capacityBytes)
	for _, candidate := range ranges {
		pin := extent{candidate.Key, candidate.Start, candidate.End}
		// The addition is for the short pieces that the granules' boundaries cut off.
		if charge := p.computeCharge(pin) + p.minPieceBytes/4; 0 <= pin.start && pin.start < pin.end && charge <= freeBytes {
			pins.addPin(pin)
			pinned, freeBytes = append(pinned, candidate), freeBytes-charge
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pins = pins
	for _, cached := range p.granules {
		p.updateListing(cached)
	}
	return pinned
}

// unpinLast makes the least valuable pin's pieces candidates for eviction. It requires the mutex and a pin.
func (p *policy[Value]) unpinLast() {
	removed := p.pins.removeLastPin()
	for index := removed.start / p.granuleBytes; index*p.granuleBytes < removed.end; index++ {
		if cached := p.granules[granuleKey{removed.key, index}]; cached != nil {
			p.updateListing(cached)
		}
	}
}

// TakeLowestLimit returns the lowest limit since the previous call. Ranges beyond it would probably be evicted again.
func (p *policy[Value]) TakeLowestLimit() (limitBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	limitBytes, p.lowestLimitBytes = p.lowestLimitBytes, p.limitBytes
	return limitBytes
}

// GetChunkEnd returns where a read of about byteCount bytes from offset ends, so that Offer stores it in the fewest pieces.
func (p *policy[Value]) GetChunkEnd(offset int64, byteCount int) int64 {
	return (offset/p.granuleBytes + max(1, min(int64(byteCount), p.capacityBytes/minRangeCount)/p.granuleBytes)) * p.granuleBytes
}

// IsPinned reports whether the byte at offset is in a pinned range.
func (p *policy[Value]) IsPinned(key video.CopyKey, offset int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pins.protects(newExtent(key, offset, 1))
}

// SumHotBytes returns the size of the pieces outside the pins that are requested far more than the least valuable pins are.
func (p *policy[Value]) SumHotBytes() (byteCount int64) {
	const minRequests, minFactor, marginalPinDivisor = 8, 4, 10
	p.mutex.Lock()
	defer p.mutex.Unlock()
	marginalPins, countSum := p.pins.ranked[len(p.pins.ranked)*(marginalPinDivisor-1)/marginalPinDivisor:], 0
	for _, pin := range marginalPins {
		countSum += p.getCount(granuleKey{pin.key, pin.start / p.granuleBytes})
	}
	minCount := max(minRequests*requestCount, minFactor*countSum/max(len(marginalPins), 1))
	for _, cached := range p.list {
		for _, held := range cached.pieces {
			if !p.pins.protects(held.extent) && p.getCount(cached.granuleKey) >= minCount {
				byteCount += p.computeCharge(held.extent)
			}
		}
	}
	return byteCount
}
