package testcluster

import (
	"flag"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// By default, `go test` runs as many packages as there are cores, and as many tests in each. An idle cluster
// takes a third of a core, so those clusters would miss their real timeouts.
var getDefaultLimiter = sync.OnceValue(func() *limiter {
	coreCount, isUnlimited := runtime.GOMAXPROCS(0), hasParallelFlag()
	return newLimiter(coreCount, func() bool { return isUnlimited || countReservedBlocks() < coreCount })
})

// hasParallelFlag reports whether the caller of `go test` has chosen the concurrency.
func hasParallelFlag() (isSet bool) {
	flag.Visit(func(set *flag.Flag) { isSet = isSet || set.Name == "test.parallel" })
	return isSet
}

// SetParentParallel replaces t.Parallel in a test whose parallel subtests share its cluster. They queue behind all
// other parallel tests, and the cluster would idle that long, so on few cores t runs before those instead.
func SetParentParallel(t *testing.T) {
	const minCoreCount = 8
	if hasParallelFlag() || runtime.GOMAXPROCS(0) >= minCoreCount {
		t.Parallel()
	}
}

// limiter delays the tests of this process while the machine has no idle core. One always runs, because a package's timeout includes its waits.
type limiter struct {
	parallelCount int // the value of -parallel
	hasIdleCore   func() bool

	queue       chan struct{} // has the element of the first waiting test
	waiterCount atomic.Int64

	mutex        sync.Mutex
	runningNames []string
}

func newLimiter(parallelCount int, hasIdleCore func() bool) *limiter {
	return &limiter{parallelCount: parallelCount, hasIdleCore: hasIdleCore, queue: make(chan struct{}, 1)}
}

// admitTest returns once t may start processes. That includes its subtests, and lasts until t ends.
func (l *limiter) admitTest(t testing.TB) {
	const pollInterval = 100 * time.Millisecond
	if slices.ContainsFunc(l.listRunningNames(), func(name string) bool { return strings.HasPrefix(t.Name()+"/", name+"/") }) {
		return
	}
	l.waiterCount.Add(1)
	l.queue <- struct{}{}
	defer func() {
		l.waiterCount.Add(-1)
		<-l.queue
	}()
	// If parallelCount tests waited, no parallel subtest of a running test could begin.
	for len(l.listRunningNames()) > 0 && int(l.waiterCount.Load()) < l.parallelCount && !l.hasIdleCore() {
		time.Sleep(pollInterval)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningNames = append(l.runningNames, t.Name())
	t.Cleanup(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.runningNames = slices.DeleteFunc(l.runningNames, func(name string) bool { return name == t.Name() })
	})
}

func (l *limiter) listRunningNames() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.runningNames)
}
