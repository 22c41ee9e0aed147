package selection

import "math"

// AddCache reports the block as being at location, if it is on a disk only and countCached finds it.
// countCached returns the cached prefix of the given number of bytes from the block on.
func (r *BlockReport) AddCache(location BlockLocation, blockBytes int, countCached func(length int) int) {
	if r.IsResident() || blockBytes <= 0 {
		return
	}
	// Nodes that lack the range read as many blocks from their disks, so it ends where a window would.
	windowLength := max(1, min(findCheapestLength(*r, float64(blockBytes), 1), int(r.SizeFactor/math.Sqrt(float64(blockBytes)))))
	if heldBlocks := countCached(windowLength*blockBytes) / blockBytes; heldBlocks > 0 {
		r.Location, r.HeldBlocks = location, heldBlocks
	}
}

// YieldToCache lowers SizeFactor, because the last blocks of the cheapest window save less than
// their memory does in a full cache (journal/flash-placement.md).
func (r *BlockReport) YieldToCache(blockBytes int) {
	const minSaving = 1.3
	r.SizeFactor = min(r.SizeFactor, float64(findCheapestLength(*r, float64(blockBytes), minSaving))*math.Sqrt(float64(blockBytes)))
}
