package segmentcache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
