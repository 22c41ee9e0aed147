package autotune

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	heapCheckInterval = 100 * time.Millisecond
	markCheckInterval = time.Millisecond
	// A collection starts when the garbage exceeds both minGarbageBytes and garbagePercent of the live heap.
	minGarbageBytes = 32 << 20
	garbagePercent  = 60
	pacerOff        = -1
)

var isReleaseRequested atomic.Bool

// creditAllocation makes an allocation escape to the heap.
var creditAllocation atomic.Pointer[[64]byte]

// ScheduleCollections starts the garbage collections until ctx ends. It is for a large heap of
// pointers, in which the mark assists of the runtime's own collections stall all requests for seconds
// (journal/catalog-tail-latency.md). GOGC in the environment turns it off; GOMEMLIMIT still applies.
func ScheduleCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(pacerOff))
	samples := []metrics.Sample{{Name: heapMetrics[liveHeap]}, {Name: "/memory/classes/heap/objects:bytes"}}
	wait.Repeat(ctx, heapCheckInterval, func() {
		metrics.Read(samples)
		liveBytes, totalBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		garbageBytes := max(minGarbageBytes, liveBytes*garbagePercent/100)
		gcPercent := computeGCPercent(liveBytes, 2*garbageBytes)
		if isReleaseRequested.Swap(false) {
			collectWithoutAssists(ctx, gcPercent, debug.FreeOSMemory)
		} else if totalBytes > liveBytes+garbageBytes {
			collectWithoutAssists(ctx, gcPercent, runtime.GC)
		}
	})
}

// RequestRelease makes ScheduleCollections collect once and return the free memory. A direct call of
// debug.FreeOSMemory would overlap its collections, and so cause a second one with assists.
func RequestRelease() { isReleaseRequested.Store(true) }

// collectWithoutAssists leaves one collection to the background workers, which get at least a quarter
// of the processors. The pacer must be off. It runs with gcPercent until the sweep has ended, so it
// starts the next collection if allocation outruns this one, as in a bulk load.
//
// Even without a heap goal, each goroutine that allocates must first mark 64 KiB, unless the shared
// credit covers that. A goroutine that has done so may allocate almost without limit, and at its exit
// the runtime adds that allowance to the shared credit, at the exchange rate of the heap goal that
// applies then. One exit after setting a goal therefore covers the whole collection.
func collectWithoutAssists(ctx context.Context, gcPercent int, collect func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	pauseCount := countGCPauses()
	group.Go(func() {
		for wait.Sleep(ctx, markCheckInterval) {
			if isMarking := countGCPauses() > pauseCount; isMarking {
				creditAllocation.Store(new([64]byte))
				debug.SetGCPercent(gcPercent)
				return
			}
		}
	})
	collect()
	cancel()
	group.Wait()
	debug.SetGCPercent(pacerOff)
}

func countGCPauses() (pauseCount uint64) {
	samples := []metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}}
	metrics.Read(samples)
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		pauseCount += count
	}
	return pauseCount
}
