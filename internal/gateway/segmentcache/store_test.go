package segmentcache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

func load(t *testing.T, cache *Cache, index int) *Entry {
	entry, _, err := cache.Get(t.Context(), newKey(index), time.Now(), func() (*buffer.Buffer, error) {
		return buffer.Copy(generateObject(index)), nil
	})
	require.NoError(t, err)
	t.Cleanup(entry.Release)
	return entry
}

func requireCached(t *testing.T, cache *Cache, expected ...int) {
	t.Helper()
	var indexes []int
	for key := range cache.entries {
		indexes = append(indexes, int(key.Index))
	}
	require.ElementsMatch(t, expected, indexes)
}

func TestPopularEntrySurvivesAScanUntilItsRequestsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(2*objectSize, readingBytes)
		for range 1000 {
			load(t, cache, 0)
		}
		for index := 1; index <= 2*maxRequestCount; index++ {
			time.Sleep(time.Second)
			if load(t, cache, index); index < maxRequestCount/2 {
				requireCached(t, cache, 0, index)
			}
		}
		requireCached(t, cache, 2*maxRequestCount-1, 2*maxRequestCount)
	})
}

func TestPinLastsUntilItIsServedOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(objectSize, readingBytes)
		load(t, cache, 0)
		part, whole := Key{Index: 1, Offset: 100, Length: 1000, IsPart: true}, load(t, cache, 1)
		cache.Pin(part, whole, time.Minute)
		cache.Pin(part, whole, time.Minute)
		require.Equal(t, generateObject(1)[100:1100], cache.Find(part).Bytes())
		for range 2 {
			load(t, cache, 0)
			requireCached(t, cache, 1)
			require.True(t, cache.Unpin(part))
		}
		require.False(t, cache.Unpin(part))

		cache.Pin(newKey(1), whole, time.Minute)
		load(t, cache, 0)
		requireCached(t, cache, 1)
		time.Sleep(time.Minute)
		load(t, cache, 0)
		requireCached(t, cache, 0)
	})
}
