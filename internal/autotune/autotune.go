// Package autotune adapts the Go runtime of a server process to its load
// (journal/scheduler-wakeups.md). GOMAXPROCS in the environment caps the processor count, and GOGC
// turns the heap tuning off.
package autotune

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The processor count goes to its maximum above maxUtilization. It shrinks when fewer would
	// have stayed below targetUtilization for settlingTime.
	maxUtilization    = 0.7
	targetUtilization = 0.5
	settlingTime      = 3 * time.Second

	// maxGCPercent bounds the growth of a small heap.
	maxGCPercent = 400
	// A process returns its free memory after settlingTime below idleCores.
	idleCores = 0.1
)

// Config holds the limits of a role.
type Config struct {
	// Interval separates the adjustments. Each costs about as much CPU as two small reads.
	Interval time.Duration
	// MinGarbageBytes may accumulate between collections, however small the heap's pointers are.
	MinGarbageBytes uint64
}

// Run tunes the runtime until ctx ends.
func Run(ctx context.Context, config Config) {
	limit := runtime.GOMAXPROCS(0)
	processors := processorController{maxCount: limit, count: limit}
	heap := newHeapController(config.MinGarbageBytes)
	ticker := time.NewTicker(config.Interval)
	defer ticker.Stop()
	for previousAt, previousCPU := time.Now(), getCPUTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, cpu := time.Now(), getCPUTime()
		usedCores := (cpu - previousCPU).Seconds() / max(now.Sub(previousAt), config.Interval).Seconds()
		previousAt, previousCPU = now, cpu
		if previous := processors.count; processors.update(usedCores, config.Interval) != previous {
			runtime.GOMAXPROCS(processors.count)
		}
		heap.update(usedCores, config.Interval)
	}
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// processorController keeps few processors idle, because the scheduler wakes a thread for an idle
// one whenever a goroutine becomes runnable.
type processorController struct {
	maxCount, count int
	peakCores       float64
	observedTime    time.Duration
}

// update takes the CPU use of one interval and returns the processor count.
func (c *processorController) update(usedCores float64, interval time.Duration) int {
	c.peakCores = max(c.peakCores, usedCores)
	c.observedTime += interval
	switch {
	case usedCores > maxUtilization*float64(c.count):
		c.count = c.maxCount
	case c.observedTime >= settlingTime:
		c.count = min(c.count, max(1, int(math.Ceil(c.peakCores/targetUtilization))))
	default:
		return c.count
	}
	c.peakCores, c.observedTime = 0, 0
	return c.count
}

// heapController sizes the garbage between collections by what a collection scans. Video buffers
// have no pointers, so the default of 100% would double a cache's memory for no saving of CPU.
type heapController struct {
	minGarbageBytes uint64
	enabled         bool
	samples         []metrics.Sample
	percent         int
	idleTime        time.Duration
	releasedAtBytes uint64
}

func newHeapController(minGarbageBytes uint64) *heapController {
	return &heapController{
		minGarbageBytes: minGarbageBytes, enabled: os.Getenv("GOGC") == "", percent: 100,
		samples: []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}},
	}
}

func (c *heapController) update(usedCores float64, interval time.Duration) {
	if !c.enabled {
		return
	}
	metrics.Read(c.samples)
	live, stacks, pointers, allocated := c.samples[0].Value.Uint64(), c.samples[1].Value.Uint64(), c.samples[2].Value.Uint64(), c.samples[3].Value.Uint64()
	// SetGCPercent stops the world, so small changes are not worth it.
	if percent := computeGCPercent(live+stacks, min(pointers, live)+stacks, c.minGarbageBytes); 4*percent < 3*c.percent || 3*percent > 4*c.percent {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
	if c.idleTime += interval; usedCores > idleCores {
		c.idleTime = 0
	}
	if c.idleTime >= settlingTime && allocated-c.releasedAtBytes > c.minGarbageBytes/4 {
		c.idleTime, c.releasedAtBytes = 0, allocated
		runtime.GC() // sync.Pool keeps its content for one more collection.
		debug.FreeOSMemory()
	}
}

// computeGCPercent returns the GOGC value that allows half of scannedBytes as garbage.
func computeGCPercent(liveBytes, scannedBytes, minGarbageBytes uint64) int {
	return int(max(1, min(maxGCPercent, 100*max(minGarbageBytes, scannedBytes/2)/max(liveBytes, 1))))
}
