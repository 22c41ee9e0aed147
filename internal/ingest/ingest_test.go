package ingest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteTimeoutGrowsWithSentObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		var stalled upload
		startedAt := time.Now()
		go stalled.enforceWriteTimeout(ctx, cancel)
		time.Sleep(time.Minute)
		stalled.sentObjectCount.Add(100)
		<-ctx.Done()
		require.ErrorIs(t, context.Cause(ctx), ErrUnavailable)
		require.Equal(t, baseWriteTimeout+100*objectWriteTimeout, time.Since(startedAt))
	})
}
