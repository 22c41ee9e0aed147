package nonblock

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Each goroutine makes its own descriptor ready and waits for it, so all of them are always queued.
func TestWakeupDelayIncludesEventsQueuedInKernel(t *testing.T) {
	const descriptorCount, sampleCount = 800, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var eventCount atomic.Int64
	var started, ended sync.WaitGroup
	defer ended.Wait()
	for range descriptorCount {
		descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
		require.NoError(t, err)
		file := os.NewFile(uintptr(descriptor), "eventfd")
		defer file.Close()
		raw, err := file.SyscallConn()
		require.NoError(t, err)
		started.Add(1)
		markStarted := sync.OnceFunc(started.Done)
		ended.Go(func() {
			_ = raw.Read(func(uintptr) bool { // It ends when file is closed.
				markStarted()
				eventCount.Add(1)
				_, err := unix.Write(descriptor, []byte{0, 0, 0, 1, 0, 0, 0, 0})
				return err != nil
			})
		})
	}
	started.Wait()
	eventCount.Store(0)
	for range sampleCount {
		MeasureWakeupDelay()
	}
	assert.Greater(t, eventCount.Load(), int64(sampleCount*descriptorCount/2))
}
