// Package autotune adapts the Go runtime of a server process to its load
// (journal/scheduler-wakeups.md). GOMAXPROCS in the environment caps the processor count, and GOGC
// or GOMEMLIMIT turns Run's heap tuning off.
package autotune

import (
	"context"
	"math"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const (
	// The processor count goes to its maximum above maxUtilization. It shrinks when fewer would
	// have stayed below targetUtilization for settlingIntervals.
	maxUtilization    = 0.9
	targetUtilization = 0.8
	settlingIntervals = 10
	// The count also goes to its maximum at a wake-up delay above maxWakeupDelay. Where interrupts or a
	// hypervisor take a part of each core, even saturated processors stay below maxUtilization.
	maxWakeupDelay = 20 * time.Millisecond
)

// Config holds the limits of a role.
type Config struct {
	// Interval separates the adjustments. Each costs about as much CPU as two small reads.
	Interval time.Duration
	// MinGarbageBytes may accumulate between collections, however small the heap's pointers are.
	MinGarbageBytes uint64
	// GarbagePercent of the bytes that a collection scans may accumulate, if that is more.
	GarbagePercent uint64
	// MaxBufferGarbageBytes may accumulate too, up to a sixteenth of the live heap. A cache of video bytes that is
	// small beside its turnover would otherwise cause a collection for nearly every disk operation.
	MaxBufferGarbageBytes uint64
	// TargetBytes, unless 0, is a soft memory limit. It yields when the live data needs more, so it
	// never makes the collector run continuously.
	TargetBytes uint64
}

// Run tunes the runtime until ctx ends.
func Run(ctx context.Context, config Config) {
	limit := runtime.GOMAXPROCS(0)
	processors := processorController{maxCount: limit, count: limit}
	heap := newHeapController(config)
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
		isDelayed := usedCores > idleCores && nonblock.MeasureWakeupDelay() > maxWakeupDelay
		if previous := processors.count; processors.update(usedCores, isDelayed) != previous {
			runtime.GOMAXPROCS(processors.count)
		}
		heap.update(usedCores)
	}
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// processorController keeps few processors idle, because the scheduler wakes a thread for an idle
// one whenever a goroutine becomes runnable, and moves the goroutine away from its cached data.
type processorController struct {
	maxCount, count int
	peakCores       float64
	intervalCount   int
}

// update takes the CPU use of one interval and returns the processor count.
func (c *processorController) update(usedCores float64, isDelayed bool) int {
	c.peakCores = max(c.peakCores, usedCores)
	c.intervalCount++
	switch {
	case isDelayed || usedCores > maxUtilization*float64(c.count):
		c.count = c.maxCount
	case c.intervalCount >= settlingIntervals:
		c.count = min(c.count, max(1, int(math.Ceil(c.peakCores/targetUtilization))))
	default:
		return c.count
	}
	c.peakCores, c.intervalCount = 0, 0
	return c.count
}
