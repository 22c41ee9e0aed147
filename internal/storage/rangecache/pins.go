package rangecache

import "github.com/sovira/vodstore/internal/format/video"

// WholeCopy is a copy with an upper bound on the size of its blocks.
type WholeCopy struct {
	Key   video.CopyKey
	Bytes int64
}

// PinCopies replaces the copies that are cached whatever their request counts, and are never
// evicted for another. It pins those that fit, in the given order, and returns them.
func (f *Flash) PinCopies(copies []WholeCopy) (pinned []WholeCopy) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pinned = map[video.CopyKey]bool{}
	freeBytes := f.limitBytes
	for _, candidate := range copies {
		if charge := candidate.Bytes + f.computeCharge(extent{}); charge <= freeBytes {
			f.pinned[candidate.Key], pinned, freeBytes = true, append(pinned, candidate), freeBytes-charge
		}
	}
	f.list = nil
	for _, cached := range f.granules {
		f.addToList(cached)
	}
	return pinned
}

// RoundToGranules returns a length near byteCount that an Offer at a multiple of it stores in the fewest files.
func (f *Flash) RoundToGranules(byteCount int) int64 {
	return max(1, min(int64(byteCount), f.capacityBytes/minRangeCount)/f.granuleBytes) * f.granuleBytes
}
