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
		class, capacity := classifySize(maxSpareBytes / 2)
		for range 6 {
			list.put(&Buffer{data: make([]byte, capacity), class: class})
		}
		require.Nil(t, list.take(class+1, capacity))
		require.Equal(t, 5*capacity, list.freeBytes, "an allocation replaces as many free bytes")
		require.Nil(t, list.take(class+1, 100*capacity))
		require.Equal(t, maxSpareBytes, list.freeBytes)

		for range 10 {
			time.Sleep(trimInterval / 3)
			list.put(list.take(class, capacity))
		}
		require.NotNil(t, list.take(class, capacity), "the buffer in use stays")
		require.Nil(t, list.take(class, capacity), "the unused buffers expire")
		time.Sleep(trimInterval)
		synctest.Wait()
		require.False(t, list.trimScheduled)
	})
}
