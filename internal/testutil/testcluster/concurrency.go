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
	created := newLimiter(runtime.GOMAXPROCS(0), func() bool { return countReservedBlocks() < runtime.GOMAXPROCS(0) })
	flag.Visit(func(set *flag.Flag) {
		if set.Name == "test.parallel" { // The caller has chosen the concurrency.
			created.hasIdleCore = func() bool { return true }
		}
	})
	return created
})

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
