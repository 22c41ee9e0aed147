package segmentcache

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

func TestSecondReadOfARequestDoesNotWaitForTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		cache, secondKey := New(0, 100), Key{Index: 1, Length: 100}
		read := func() (*buffer.Buffer, error) { return buffer.Copy([]byte{1}), nil }
		first, _, err := cache.Get(ctx, Key{Length: 100}, time.Now(), read)
		require.NoError(t, err)
		defer first.Release()
		go func() { _, _, _ = cache.Get(ctx, secondKey, time.Now(), read) }()
		synctest.Wait()
		require.Equal(t, 1, cache.CountWaitingReads())
		second, _, err := cache.Get(ctx, secondKey, ImmediateDeadline, read)
		require.NoError(t, err)
		second.Release()
	})
}

func TestGatewaysThatWaitForEachOthersReadsDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		caches, errs := []*Cache{New(0, 100), New(0, 100)}, make(chan error)
		for index, owner := range caches {
			go func() {
				audio, _, err := owner.GetRemote(ctx, Key{Length: 100, IsPart: true}, time.Now(), func() (*buffer.Buffer, error) {
					time.Sleep(time.Millisecond)
					object, _, err := caches[1-index].Get(ctx, Key{Length: 100}, time.Now(), func() (*buffer.Buffer, error) { return buffer.Copy([]byte{1}), nil })
					if err != nil {
						return nil, err
					}
					defer object.Release()
					return buffer.Copy(object.Bytes()), nil
				})
				if err == nil {
					audio.Release()
				}
				errs <- err
			}()
		}
		require.Equal(t, []error{nil, nil}, []error{<-errs, <-errs})
		require.Zero(t, caches[0].reading.usedBytes+caches[1].reading.usedBytes)
	})
}

// The gateway has the documented sizing and real segment sizes. Its congestion lasts until the limit is at its minimum.
func TestThrottledLimitRecoversWithinTheViewersBuffers(t *testing.T) {
	const viewerCount, segmentBytes, readTime, bufferTime = 2650, 2_500_000, 300 * time.Millisecond, 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		cache, startedAt := New(0, 3e9), time.Now()
		cache.ThrottleReads()
		var group sync.WaitGroup
		delays := make([]time.Duration, viewerCount)
		for viewer := range viewerCount {
			group.Go(func() {
				for offset := video.SegmentDuration * time.Duration(viewer) / viewerCount; offset < 40*time.Second; offset += video.SegmentDuration {
					dueAt := startedAt.Add(offset)
					time.Sleep(time.Until(dueAt))
					assert.NoError(t, cache.reading.acquire(t.Context(), segmentBytes, dueAt.Add(bufferTime)))
					time.Sleep(readTime)
					cache.reading.release(segmentBytes)
					delays[viewer] = max(delays[viewer], time.Since(dueAt))
				}
			})
		}
		group.Wait()
		require.Less(t, slices.Max(delays), bufferTime/2)
	})
}
