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

// YieldToCache lowers SizeFactor, because the last blocks of the cheapest window save less than their memory does
// in a full cache that serves hitRate times its size each second (journal/flash-placement.md).
func (r *BlockReport) YieldToCache(blockBytes int, hitRate float64) {
	// A last block is held for about 50 s. The cache's last bytes get about a third of its hit rate,
	// and each hit saves 1.7 transfers. Above maxMemoryCost, the rate comes from a crowd that needs little memory.
	const costSeconds, maxMemoryCost = 30, 0.3
	length := findCheapestLength(*r, float64(blockBytes), 1+min(costSeconds*hitRate, maxMemoryCost))
	r.SizeFactor = min(r.SizeFactor, float64(length)*math.Sqrt(float64(blockBytes)))
}
