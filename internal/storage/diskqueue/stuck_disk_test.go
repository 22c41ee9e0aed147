package diskqueue

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestDiskIsStuckWhileALateReadBlocksIt(t *testing.T) {
	for class, expected := range map[Class]bool{Foreground: true, Upload: false} {
		synctest.Test(t, func(t *testing.T) {
			queue, resume := New(1, 1), make(chan struct{})
			require.NoError(t, queue.Submit(&Operation{Class: class, Task: callbackTask{execute: func() { <-resume }}}))
			measureFor(queue, 1)
			assert.False(t, queue.GetFeedback().AreDisksStuck)
			measureFor(queue, 2)
			assert.Equal(t, expected, queue.GetFeedback().AreDisksStuck)
			assert.Equal(t, expected, queue.GetStatistics().Disks[0].IsStuck)
			close(resume)
			synctest.Wait()
			assert.False(t, queue.GetFeedback().AreDisksStuck)
		})
	}
}

func TestOverloadedDiskIsNotStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newInjectedQueue(cluster.Injection{Channels: 1, ShiftMS: 100})
		startLoad(t, queue, [classCount]int{Foreground: 100}, callbackTask{})
		measureFor(queue, 15)
		assert.False(t, queue.GetFeedback().AreDisksStuck)
	})
}
