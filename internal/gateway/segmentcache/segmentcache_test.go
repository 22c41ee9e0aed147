package segmentcache

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	objectSize   = 4096
	readingBytes = 128 << 20
)

func generateObject(index int) []byte { return bytes.Repeat([]byte{byte(index)}, objectSize) }

func newKey(index int) Key { return Key{Index: uint32(index), Length: objectSize} }

// get reads an object that takes delay to fetch, and checks its content.
func get(t *testing.T, ctx context.Context, cache *Cache, index int, slack, delay time.Duration) (Outcome, error) {
	entry, outcome, err := cache.Get(ctx, newKey(index), time.Now().Add(slack), func() (*buffer.Buffer, error) {
		select {
		case <-time.After(delay):
			return buffer.Copy(generateObject(index)), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	if err == nil {
		assert.True(t, bytes.Equal(generateObject(index), entry.Bytes()))
		entry.Release()
	}
	return outcome, err
}

func TestOnlyReadsWithCompatibleDeadlinesCoalesce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(0, readingBytes)
		var group sync.WaitGroup
		for _, request := range []struct {
			slack    time.Duration
			expected Outcome
		}{{20 * time.Second, Miss}, {25 * time.Second, Coalesced}, {time.Second, Miss}, {time.Second, Coalesced}} {
			group.Go(func() {
				outcome, err := get(t, t.Context(), cache, 1, request.slack, time.Second)
				assert.NoError(t, err)
				assert.Equal(t, request.expected, outcome)
			})
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := get(t, ctx, cache, 1, time.Second, 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		group.Wait()

		outcome, _ := get(t, t.Context(), cache, 1, time.Second, 0)
		require.Equal(t, Miss, outcome, "a cache of 0 bytes retains nothing")
	})
}

func TestWaiterRepeatsAnAbandonedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(0, readingBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() {
			_, err := get(t, ctx, cache, 1, time.Second, time.Hour)
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		}()
		synctest.Wait()
		startedAt := time.Now()
		_, err := get(t, t.Context(), cache, 1, time.Second, time.Second)
		require.NoError(t, err)
		require.Equal(t, 2*time.Second, time.Since(startedAt))
	})
}

func TestUrgentReadPassesPrefetchesAtTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, startedAt := New(0, readingBytes), time.Now()
		go func() {
			entry, _, err := cache.Get(t.Context(), Key{Length: readingBytes}, startedAt.Add(time.Minute), func() (*buffer.Buffer, error) {
				time.Sleep(time.Minute)
				return buffer.Get(1), nil
			})
			assert.NoError(t, err)
			entry.Release()
		}()
		synctest.Wait()
		for _, expected := range []time.Duration{0, time.Minute} {
			_, err := get(t, t.Context(), cache, 1, expected, 0)
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(startedAt))
		}
	})
}

func TestUnsentObjectsCountAgainstTheReadLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedCount = 6
		cache, entries := New(1<<20, readingBytes), make(chan *Entry, 20)
		for index := range cap(entries) {
			go func() {
				entry, _, err := cache.Get(t.Context(), Key{Index: uint32(index), Length: 16 << 20}, time.Now().Add(time.Minute), func() (*buffer.Buffer, error) { return buffer.Get(1), nil })
				if err == nil {
					entries <- entry
				}
			}()
		}
		for _, finish := range []func(*Entry){(*Entry).Release, (*Entry).EndReservation, (*Entry).Release} {
			synctest.Wait()
			require.Len(t, entries, expectedCount)
			finish(<-entries)
		}
	})
}

func TestEvictedEntryInUseDelaysReadsUntilItIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(readingBytes, readingBytes)
		getEntry := func(index int) *Entry {
			entry, _, err := cache.Get(t.Context(), Key{Index: uint32(index), Length: readingBytes}, time.Now().Add(time.Minute), func() (*buffer.Buffer, error) { return buffer.Get(1), nil })
			assert.NoError(t, err)
			return entry
		}
		getEntry(0).Release()
		hit, miss, startedAt := getEntry(0), getEntry(1), time.Now()
		miss.Release()
		time.AfterFunc(time.Second, hit.Release)
		getEntry(2).Release()
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}

func TestThrottledReadsStartInDeadlineOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, startedAt := New(0, 100*minThrottledBytes), time.Now()
		cache.ThrottleReads()
		var group sync.WaitGroup
		for _, rank := range []time.Duration{0, 3, 1, 2} {
			group.Go(func() {
				assert.NoError(t, cache.reading.acquire(t.Context(), minThrottledBytes, startedAt.Add(time.Hour+rank)))
				assert.Equal(t, rank*time.Second, time.Since(startedAt))
				time.Sleep(time.Second)
				cache.reading.release(minThrottledBytes)
			})
			synctest.Wait()
		}
		group.Wait()
		require.Greater(t, cache.reading.limitBytes, int64(minThrottledBytes))
	})
}

func TestFailedReadIsNotCached(t *testing.T) {
	cache, failure := New(1<<20, readingBytes), errors.New("read failed")
	_, _, err := cache.Get(t.Context(), newKey(0), time.Now(), func() (*buffer.Buffer, error) { return nil, failure })
	require.ErrorIs(t, err, failure)
	for _, expected := range []Outcome{Miss, Hit} {
		outcome, err := get(t, t.Context(), cache, 0, 0, 0)
		require.NoError(t, err)
		require.Equal(t, expected, outcome)
	}
}

func TestEvictionNeverRecyclesAnEntryInUse(t *testing.T) {
	const maxBytes = 8 * objectSize
	cache := New(maxBytes, readingBytes)
	var group sync.WaitGroup
	for seed := range uint64(8) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 3000 {
				_, err := get(t, t.Context(), cache, random.IntN(30), 0, 0)
				assert.NoError(t, err)
			}
		})
	}
	group.Wait()
	require.LessOrEqual(t, cache.CountBytes(), int64(maxBytes))
}
