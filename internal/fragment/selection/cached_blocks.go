package selection

import "math"

// AddCache reports the block as having residence, if it is on a disk only and countCached finds it.
// countCached returns the cached prefix of the given number of bytes from the block on.
func (r *BlockReport) AddCache(residence Residence, blockBytes int, countCached func(length int) int) {
	if r.IsResident() || blockBytes <= 0 {
		return
	}
	// Nodes that lack the range read as many blocks from their disks, so it ends where a window would.
	windowLength := max(1, min(findCheapestLength(*r, float64(blockBytes)), int(r.Allowance/math.Sqrt(float64(blockBytes)))))
	if heldBlocks := countCached(windowLength*blockBytes) / blockBytes; heldBlocks > 0 {
		r.Residence, r.HeldBlocks = residence, heldBlocks
	}
}
