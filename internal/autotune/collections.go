package autotune

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/wait"
)

const (
	heapCheckInterval = 100 * time.Millisecond
	// A collection starts when the garbage exceeds both minGarbageBytes and garbagePercent of the
	// live heap. At twice that amount the runtime's pacer takes over.
	minGarbageBytes = 32 << 20
	garbagePercent  = 60
	pacerOff        = -1
)

// ScheduleCollections starts the garbage collections until ctx ends. It is for a large heap of pointers.
//
// The runtime's pacer starts a collection shortly before the heap's goal, and makes each goroutine
// that allocates assist in marking, which stalls all requests for seconds. Without a goal nothing
// assists, so the pacer runs only while allocation outruns the collector, as in a bulk load
// (journal/catalog-tail-latency.md). GOMEMLIMIT still applies.
func ScheduleCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	gcPercent := pacerOff
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	var isCollecting atomic.Bool
	samples := []metrics.Sample{{Name: heapMetrics[liveHeap]}, {Name: "/memory/classes/heap/objects:bytes"}}
	wait.Repeat(ctx, heapCheckInterval, func() {
		metrics.Read(samples)
		isDue, nextPercent := planCollection(samples[0].Value.Uint64(), samples[1].Value.Uint64(), gcPercent)
		if nextPercent != gcPercent {
			gcPercent = nextPercent
			debug.SetGCPercent(gcPercent)
		}
		if isDue && isCollecting.CompareAndSwap(false, true) {
			go func() {
				defer isCollecting.Store(false)
				runtime.GC()
			}()
		}
	})
}

// planCollection returns whether a collection is due, and the pacer's next setting.
func planCollection(liveBytes, totalBytes uint64, gcPercent int) (isDue bool, nextPercent int) {
	garbageBytes := max(minGarbageBytes, liveBytes*garbagePercent/100)
	switch {
	case totalBytes > liveBytes+2*garbageBytes:
		return true, 2 * garbagePercent
	case totalBytes > liveBytes+garbageBytes:
		return true, gcPercent
	default:
		return false, pacerOff
	}
}
