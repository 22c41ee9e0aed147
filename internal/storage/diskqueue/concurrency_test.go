package diskqueue

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChannelCountFollowsTheDisk(t *testing.T) {
	for name, test := range map[string]struct {
		parallelism, expectedChannels int
		readTime                      time.Duration
	}{
		"hard disk":    {1, 1, 10 * time.Millisecond},
		"array":        {8, parallelChannels, 20 * time.Millisecond},
		"serial flash": {1, parallelChannels, 500 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue, heads := New(1, 0), make(chan struct{}, test.parallelism)
				var readTime atomic.Int64
				readTime.Store(int64(test.readTime))
				startLoad(t, queue, [classCount]int{16}, callbackTask{execute: func() {
					heads <- struct{}{}
					time.Sleep(time.Duration(readTime.Load()))
					<-heads
				}})
				require.Equal(t, test.expectedChannels, measureFor(queue, 3).Model.Positioning.Channels)
				readTime.Store(int64(time.Millisecond))
				require.Equal(t, parallelChannels, measureFor(queue, 3).Model.Positioning.Channels)
			})
		})
	}
}

// startRealDisk returns a function that reads byteCount bytes from one of headCount heads with 50 ms of positioning and 50 MB/s.
func startRealDisk(t *testing.T, queue *Queue, headCount int) (read func(byteCount int)) {
	heads := make(chan struct{}, headCount)
	return func(byteCount int) {
		assert.NoError(t, queue.Run(t.Context(), Operation{Bytes: byteCount}, func(*Access) {
			heads <- struct{}{}
			time.Sleep(50*time.Millisecond + time.Duration(byteCount)*20*time.Nanosecond)
			<-heads
		}))
	}
}

func TestDiskWithLargeReadsIsMeasured(t *testing.T) {
	for name, test := range map[string]struct{ headCount, singleCount, expectedChannels int }{
		"hard disk":               {1, 40, 1},
		"hard disk without pause": {1, 0, 1},
		"array":                   {8, 40, parallelChannels},
		"array without pause":     {8, 0, parallelChannels},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue, sizes := New(1, 0), []int{100_000, 8_000_000, 2_000_000, 14_000_000}
				read := startRealDisk(t, queue, test.headCount)
				for index := range test.singleCount {
					read(sizes[index%len(sizes)])
				}
				if queue.Measure(); test.singleCount > 0 {
					require.Equal(t, 1, queue.GetStatistics().Model.Positioning.Channels, "admission must not count on untested channels")
				}
				var isStopped atomic.Bool
				var group sync.WaitGroup
				for first := range 12 {
					group.Go(func() {
						for index := first; !isStopped.Load(); index++ {
							read(sizes[index%len(sizes)])
						}
					})
				}
				measureFor(queue, 10)
				for range 100 {
					fitted := measureFor(queue, 1).Model
					assert.Equal(t, test.expectedChannels, fitted.Positioning.Channels)
					if test.headCount == 1 {
						assert.InEpsilon(t, 0.05, fitted.Positioning.Mean(), 0.1)
						assert.InEpsilon(t, 20e-9, fitted.SecondsPerByte, 0.1)
					}
				}
				isStopped.Store(true)
				group.Wait()
			})
		})
	}
}

func TestResetDiskFreesStuckChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, resume := New(1, 1), make(chan struct{})
		require.NoError(t, queue.Submit(&Operation{Class: Background, Task: callbackTask{execute: func() { <-resume }}}))
		measureFor(queue, 11)
		require.True(t, queue.IsHung(0))
		queue.ResetDisk(0)
		require.NoError(t, queue.Run(t.Context(), Operation{Class: Background}, func(*Access) {}))
		close(resume)
		require.EqualValues(t, 1, measureFor(queue, 1).Operations[Background])
		require.NoError(t, queue.Run(t.Context(), Operation{Class: Background}, func(*Access) {}))
	})
}

func TestHiccupsLeaveADiskItsChannels(t *testing.T) {
	const readTime, hiccupTime = 12 * time.Millisecond, 1950 * time.Millisecond // It ends just before a measurement.
	for name, test := range map[string]struct {
		headCount, singleCount, expectedChannels int
		stallsHalf                               bool
	}{
		"array":                 {8, 40, parallelChannels, false},
		"array without pause":   {8, 0, parallelChannels, false},
		"array with slow heads": {8, 40, parallelChannels, true},
		"hard disk":             {1, 40, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue, heads := New(1, 0), make(chan struct{}, test.headCount)
				var stalledReadCount atomic.Int64
				task := func() {
					heads <- struct{}{}
					if stalledReadCount.Add(-1) >= 0 {
						time.Sleep(hiccupTime)
					}
					time.Sleep(readTime)
					<-heads
				}
				for range test.singleCount {
					require.NoError(t, queue.Run(t.Context(), Operation{}, func(*Access) { task() }))
				}
				startLoad(t, queue, [classCount]int{16}, callbackTask{execute: task})
				measureFor(queue, 5)
				for range 5 {
					if stalledReadCount.Store(int64(test.headCount)); test.stallsHalf {
						stalledReadCount.Store(4)
					}
					for range 4 {
						require.Equal(t, test.expectedChannels, measureFor(queue, 1).Model.Positioning.Channels)
					}
				}
			})
		})
	}
}
