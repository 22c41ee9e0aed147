package ingest

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWriteTimeoutExcludesTheClientAndGrowsWithSentObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		var stalled upload
		startedAt := time.Now()
		go stalled.enforceWriteTimeout(ctx, pausedSource{endsAt: startedAt.Add(time.Hour)}, cancel)
		time.Sleep(time.Minute)
		stalled.sentObjectCount.Add(100)
		<-ctx.Done()
		require.ErrorIs(t, context.Cause(ctx), ErrUnavailable)
		require.Equal(t, time.Hour+baseWriteTimeout+100*objectWriteTimeout, time.Since(startedAt))
	})
}

func TestCommitsOfOneIDRunInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue commitQueue
		var group sync.WaitGroup
		startedAt := time.Now()
		for _, commit := range []struct {
			id                     string
			duration, expectedWait time.Duration
		}{{"a", time.Second, 0}, {"a", time.Hour, time.Second}, {"b", 0, 0}, {"a", 0, resolveTimeout}} {
			group.Go(func() {
				defer queue.enter(t.Context(), commit.id)()
				assert.Equal(t, commit.expectedWait, time.Since(startedAt))
				time.Sleep(commit.duration)
			})
			synctest.Wait()
		}
		group.Wait()
		require.Empty(t, queue.tails)
	})
}
