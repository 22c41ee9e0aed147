package buffer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFreeListIsBoundedAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var list freeList
		class, capacity := classifySize(maxFreeBytes / 4)
		for range 6 {
			list.put(&Buffer{data: make([]byte, capacity), class: class})
		}
		require.Equal(t, maxFreeBytes, list.freeBytes)

		for range 10 {
			time.Sleep(trimInterval / 3)
			list.put(list.take(class))
		}
		require.NotNil(t, list.take(class), "the buffer in use stays")
		require.Nil(t, list.take(class), "the unused buffers expire")
		time.Sleep(trimInterval)
		synctest.Wait()
		require.False(t, list.trimScheduled)
	})
}
