package replica

const (
	// SpareFraction of the bytes of all its files stays unused on a server that receives replicas.
	SpareFraction = 0.03
	// The controller assigns these fractions of a node's flash, and of the memory that windows leave. The
	// node's own cache keeps the rest, for sudden demand.
	AssignedFlashFraction, AssignedMemoryFraction = 0.98, 0.95
	// The windows of a saturated disk hold what it transfers in windowSeconds.
	windowSeconds = 10
)

// EstimateWindowBytes returns the memory for the windows of saturated disks that transfer bytesPerSecond together.
func EstimateWindowBytes(bytesPerSecond float64) int64 { return int64(windowSeconds * bytesPerSecond) }

// ComputeCacheBytes returns the size of a node's assignment. memoryBytes is for windows and cache together.
// Flash also holds what is in memory, so the larger of the two counts.
func ComputeCacheBytes(flashBytes, memoryBytes int64, diskBytesPerSecond float64) int64 {
	return int64(max(AssignedFlashFraction*float64(flashBytes), AssignedMemoryFraction*float64(memoryBytes-EstimateWindowBytes(diskBytesPerSecond))))
}
