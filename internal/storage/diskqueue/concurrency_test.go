package diskqueue

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
