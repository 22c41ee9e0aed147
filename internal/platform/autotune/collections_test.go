package autotune

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type treeNode struct{ left, right *treeNode }

func buildTree(depth int) *treeNode {
	if depth == 0 {
		return nil
	}
	return &treeNode{buildTree(depth - 1), buildTree(depth - 1)}
}

// retained makes allocations escape to the heap.
var retained atomic.Pointer[treeNode]

func readMetric(name string) metrics.Value {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value
}

func isPacerOff() bool { return readMetric("/gc/gogc:percent").Uint64() == math.MaxUint64 }

// It fails with a Go release that accounts for assists differently. Without the shared credit, the
// goroutines do about half of the collection's work.
func TestNewGoroutinesDoNotAssist(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(pacerOff))
	tree := buildTree(24)
	defer runtime.KeepAlive(tree)
	readSeconds := func() (assist, total float64) {
		return readMetric("/cpu/classes/gc/mark/assist:cpu-seconds").Float64(), readMetric("/cpu/classes/gc/total:cpu-seconds").Float64()
	}
	runtime.GC()
	assistBefore, totalBefore := readSeconds()
	collecting, endCollection := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for isPacerOff() && collecting.Err() == nil {
			time.Sleep(markCheckInterval)
		}
		for range 4000 {
			group.Go(func() {
				retained.Store(&treeNode{})
				<-collecting.Done()
			})
		}
	})
	collectWithoutAssists(t.Context(), 100, runtime.GC)
	endCollection()
	group.Wait()
	assist, total := readSeconds()
	require.Less(t, assist-assistBefore, (total-totalBefore)/10)
	require.True(t, isPacerOff())
}

func TestScheduleCollectionsReplacesPacer(t *testing.T) {
	t.Setenv("GOGC", "")
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { ScheduleCollections(ctx) })
	require.Eventually(t, isPacerOff, time.Minute, time.Millisecond)
	countCycles := func() uint64 { return readMetric("/gc/cycles/forced:gc-cycles").Uint64() }
	cycleCount := countCycles()
	RequestRelease()
	require.Eventually(t, func() bool { return countCycles() > cycleCount }, time.Minute, time.Millisecond)
	cycleCount = countCycles()
	require.Eventually(t, func() bool {
		retained.Store(buildTree(16)) // 1 MiB
		return countCycles() > cycleCount
	}, time.Minute, time.Millisecond)
}
