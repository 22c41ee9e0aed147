package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestPlacementsOfFullClusterLoadWithinFiveSeconds(t *testing.T) {
	// A linearizable read takes two round trips of 33 ms, and returns 40 versions from each of 16 shards.
	const videoCount, readTime, versionsPerRead = 300_000, 66 * time.Millisecond, 40 * 16
	synctest.Test(t, func(t *testing.T) {
		var loadedCount atomic.Int64
		loader := placementLoader{loadBatch: func(_ context.Context, references []video.Reference) {
			time.Sleep(readTime * time.Duration(1+len(references)/versionsPerRead))
			loadedCount.Add(int64(len(references)))
		}}
		var group sync.WaitGroup
		startedAt := time.Now()
		loader.startLoading(t.Context(), &group, make([]video.Reference, videoCount))
		assert.True(t, loader.isLoading.Load())
		group.Wait()
		assert.False(t, loader.isLoading.Load())
		assert.EqualValues(t, videoCount, loadedCount.Load())
		assert.Less(t, time.Since(startedAt), 5*time.Second)
	})
}
