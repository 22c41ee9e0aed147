package segmentcache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCacheLendsBeforeReadsDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(8*objectSize, 16*objectSize) // 12 reads that are not urgent fit.
		for index := range 8 {
			_, err := get(t, t.Context(), cache, index, time.Minute, 0)
			require.NoError(t, err)
		}
		cache.SetLentBytes(cache.GetLendableBytes())
		require.EqualValues(t, 4*objectSize, cache.CountBytes())
		for index := range 12 {
			go get(t, t.Context(), cache, 8+index, time.Minute, time.Second) //nolint:errcheck // The test counts the waiting reads.
		}
		synctest.Wait()
		require.Equal(t, 6, cache.CountWaitingReads())
		cache.SetLentBytes(4 * objectSize)
		require.Zero(t, cache.CountWaitingReads())
		time.Sleep(time.Minute)
		require.EqualValues(t, 4*objectSize, cache.CountBytes())
	})
}
