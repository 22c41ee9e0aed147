package metadata_test

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// commitVideos commits enough new videos to reach every shard.
func (g *memberGroup) commitVideos() []*video.Record {
	g.t.Helper()
	var records []*video.Record
	for reached := map[int]bool{}; len(reached) < g.client.ShardCount(); {
		record := catalogtest.NewRecord(rand.Text(), 1)
		require.NoError(g.t, catalogtest.Commit(g.t.Context(), g.client, record))
		records, reached[g.client.GetShardIndex(record.ID)] = append(records, record), true
	}
	return records
}

func (g *memberGroup) requireVideos(expected []*video.Record) {
	g.t.Helper()
	require.NotEmpty(g.t, expected)
	for _, record := range expected {
		placement, err := g.client.GetVideo(g.t.Context(), record.ID)
		require.NoError(g.t, err)
		require.Equal(g.t, *record, placement.Record)
	}
}

// workloadResult is what the clients of a workload observed.
type workloadResult struct {
	acknowledged     []*video.Record
	unavailableCount int
	slowestRead      time.Duration
}

// startWorkload commits videos and reads earlier ones, from clients that each have their own
// connections, until stop is called. Any answer but the right one or ErrUnavailable fails the test.
func (g *memberGroup) startWorkload() (stop func() workloadResult) {
	var (
		mutex  sync.Mutex
		result = workloadResult{acknowledged: g.commitVideos()}
		group  sync.WaitGroup
	)
	running, cancel := context.WithCancel(g.t.Context())
	ctx := context.WithoutCancel(running)
	record := func(err error, onSuccess func()) {
		mutex.Lock()
		defer mutex.Unlock()
		if errors.Is(err, kv.ErrUnavailable) {
			result.unavailableCount++
		} else if assert.NoError(g.t, err) {
			onSuccess()
		}
	}
	repeat := func(task func()) {
		group.Go(func() {
			for ; running.Err() == nil; time.Sleep(pollInterval) {
				task()
			}
		})
	}
	for range 3 {
		client := catalogtest.Open(g.t, g.identity)
		repeat(func() {
			next := catalogtest.NewRecord(rand.Text(), 1)
			record(catalogtest.Commit(ctx, client, next), func() { result.acknowledged = append(result.acknowledged, next) })
		})
		repeat(func() {
			mutex.Lock()
			newest := result.acknowledged[len(result.acknowledged)-1]
			mutex.Unlock()
			startedAt := time.Now()
			placement, err := client.GetVideo(ctx, newest.ID)
			duration := time.Since(startedAt)
			record(err, func() {
				assert.Equal(g.t, *newest, placement.Record)
				result.slowestRead = max(result.slowestRead, duration)
			})
		})
	}
	stop = func() workloadResult {
		cancel()
		group.Wait()
		return result
	}
	g.t.Cleanup(func() { stop() })
	return stop
}
