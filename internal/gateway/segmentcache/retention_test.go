package segmentcache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

func load(t *testing.T, cache *Cache, index int, interval time.Duration, replicaCount int) *Entry {
	entry, _, err := cache.Get(t.Context(), newKey(index), time.Now(), func() (*buffer.Buffer, Retention, error) {
		return buffer.Copy(generateObject(index)), Retention{reuse.Forecast{Interval: interval}, replicaCount}, nil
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

func TestLongestWaitIsEvictedAndOnlyHotReplicasCompete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(2*objectSize, readingBytes)
		load(t, cache, 0, time.Second, 0)
		load(t, cache, 1, time.Second, 4)
		load(t, cache, 2, 0, 0)
		requireCached(t, cache, 0, 2)
		load(t, cache, 3, time.Minute, 0)
		load(t, cache, 4, 0, 0)
		requireCached(t, cache, 0, 3)
		load(t, cache, 5, 10*time.Millisecond, 4)
		requireCached(t, cache, 0, 5)
	})
}

func TestPinLastsUntilItIsServedOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(objectSize, readingBytes)
		load(t, cache, 0, time.Second, 0)
		part, whole := Key{Index: 1, Offset: 100, Length: 1000, IsPart: true}, load(t, cache, 1, 0, 0)
		cache.Pin(part, whole, time.Minute)
		cache.Pin(part, whole, time.Minute)
		require.Equal(t, generateObject(1)[100:1100], cache.Find(part).Bytes())
		for range 2 {
			load(t, cache, 0, time.Second, 0)
			requireCached(t, cache, 1)
			require.True(t, cache.Unpin(part))
		}
		require.False(t, cache.Unpin(part))

		cache.Pin(newKey(1), whole, time.Minute)
		load(t, cache, 0, time.Second, 0)
		requireCached(t, cache, 1)
		time.Sleep(time.Minute)
		load(t, cache, 0, time.Second, 0)
		requireCached(t, cache, 0)
	})
}

func TestReservationsShareTheCap(t *testing.T) {
	cache := New(2*objectSize, readingBytes)
	load(t, cache, 0, time.Second, 0)
	load(t, cache, 1, time.Hour, 0)
	require.True(t, cache.TryReserve(objectSize))
	requireCached(t, cache, 0)
	cache.Pin(newKey(0), load(t, cache, 0, 0, 0), time.Minute)
	require.False(t, cache.TryReserve(objectSize), "a pinned entry keeps its half")
	cache.Release(objectSize)
	load(t, cache, 1, time.Hour, 0)
	requireCached(t, cache, 0, 1)
}
