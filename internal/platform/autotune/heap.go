package autotune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// maxGCPercent bounds the growth of a small heap.
	maxGCPercent = 400
	// bufferGarbageDivisor applies to Config.MaxBufferGarbageBytes.
	bufferGarbageDivisor = 16
	// A process returns its free memory after settlingTime below idleCores.
	idleCores    = 0.1
	settlingTime = 3 * time.Second
	// The memory limit changes in steps of limitStepBytes.
	limitStepBytes = 8 << 20
	// Up to toleratedExcessBytes over the target, the limit leaves room for little garbage.
	toleratedExcessBytes = 64 << 20
)

// The indexes of heapMetrics.
const (
	liveHeap = iota
	scannedStacks
	scannedHeap
	allocatedTotal
	stackMemory
)

var heapMetrics = []string{"/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/heap:bytes", "/gc/heap/allocs:bytes", "/memory/classes/heap/stacks:bytes"}

// heapController sizes the garbage between collections by what a collection scans. Video buffers
// have no pointers, so the default of 100% would double a cache's memory for no saving of CPU.
type heapController struct {
	Config
	enabled         bool
	samples         []metrics.Sample
	percent         int
	limitBytes      uint64
	idleTime        time.Duration
	releasedAtBytes uint64
	// releasesAgain schedules one more release, for the pooled buffers that had not expired yet.
	releasesAgain bool
}

func newHeapController(config Config) *heapController {
	c := &heapController{Config: config, enabled: os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") == "", percent: 100}
	for _, name := range heapMetrics {
		c.samples = append(c.samples, metrics.Sample{Name: name})
	}
	return c
}

func (c *heapController) getSample(index int) uint64 { return c.samples[index].Value.Uint64() }

func (c *heapController) update(usedCores float64) {
	if !c.enabled {
		return
	}
	metrics.Read(c.samples)
	live, stacks := c.getSample(liveHeap), c.getSample(scannedStacks)
	garbageBytes := c.computeGarbageBytes(live, min(c.getSample(scannedHeap), live)+stacks)
	// Both settings stop the world, so small changes are not worth it.
	if percent := computeGCPercent(live+stacks, garbageBytes); 4*percent < 3*c.percent || 3*percent > 4*c.percent {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
	if limit := computeMemoryLimit(c.TargetBytes, live+c.getSample(stackMemory)+c.MinGarbageBytes/2, garbageBytes); c.TargetBytes > 0 && limit != c.limitBytes {
		c.limitBytes = limit
		debug.SetMemoryLimit(int64(limit))
	}
	if c.idleTime += c.Interval; usedCores > idleCores {
		c.idleTime = 0
	}
	allocated := c.getSample(allocatedTotal)
	if hasGrown := allocated-c.releasedAtBytes > c.MinGarbageBytes/8; c.idleTime >= settlingTime && (hasGrown || c.releasesAgain) {
		c.idleTime, c.releasedAtBytes, c.releasesAgain = 0, allocated, hasGrown
		runtime.GC() // sync.Pool keeps its content for one more collection.
		debug.FreeOSMemory()
	}
}

// computeGarbageBytes returns how much may accumulate between collections.
func (c *Config) computeGarbageBytes(liveBytes, scannedBytes uint64) uint64 {
	return max(c.MinGarbageBytes, scannedBytes*c.GarbagePercent/100, min(liveBytes/bufferGarbageDivisor, c.MaxBufferGarbageBytes))
}

func computeGCPercent(liveBytes, garbageBytes uint64) int {
	return int(max(1, min(maxGCPercent, 100*garbageBytes/max(liveBytes, 1))))
}

// computeMemoryLimit adds a margin to requiredBytes for fragmentation and the runtime's own data.
// Far beyond targetBytes it adds up to twice garbageBytes, because frequent collections would only cost CPU.
func computeMemoryLimit(targetBytes, requiredBytes, garbageBytes uint64) uint64 {
	excessBytes := requiredBytes - min(requiredBytes, targetBytes+toleratedExcessBytes)
	limitBytes := requiredBytes + requiredBytes/32 + min(excessBytes, 2*garbageBytes)
	return max(targetBytes, (limitBytes/limitStepBytes+1)*limitStepBytes)
}
