package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestOverwriteRetainsReplacedVersionUntilDelete(t *testing.T) {
	client, ctx := catalogtest.Start(t, 2), t.Context()
	first, second, neighbor := catalogtest.NewRecord("pilot", 1), catalogtest.NewRecord("pilot", 5), catalogtest.NewRecord("pilot-2", 1)
	for _, record := range []*video.Record{first, second, neighbor} {
		require.NoError(t, catalogtest.Commit(ctx, client, record))
	}
	current, err := client.GetVideo(ctx, "pilot")
	require.NoError(t, err)
	require.Equal(t, *second, current.Record)
	replaced, err := client.GetVersion(ctx, first.Reference())
	require.NoError(t, err)
	require.Equal(t, first.Homes, replaced.Homes)
	require.False(t, replaced.ExpiresAt.IsZero())

	require.NoError(t, client.DeleteVideo(ctx, "pilot"))
	for _, record := range []*video.Record{first, second} {
		_, err = client.GetVersion(ctx, record.Reference())
		require.ErrorIs(t, err, kv.ErrNotFound)
	}
	require.ErrorIs(t, client.DeleteVideo(ctx, "pilot"), kv.ErrNotFound)
	_, err = client.GetVideo(ctx, "pilot-2")
	require.NoError(t, err)
}

func TestListVideosMergesShardsInOrder(t *testing.T) {
	client, ctx := catalogtest.Start(t, 3), t.Context()
	ids := []string{"a", "a-1", "a.1", "a0", "b"}
	for index := range 60 {
		ids = append(ids, fmt.Sprintf("clip-%d", index))
	}
	for index, count := 0, 0; count < 60; index++ { // a run of IDs in one shard takes several rounds
		if id := fmt.Sprintf("skewed-%d", index); client.GetShardIndex(id) == 0 {
			ids, count = append(ids, id), count+1
		}
	}
	for _, id := range ids {
		require.NoError(t, catalogtest.Commit(ctx, client, catalogtest.NewRecord(id, 1)))
	}
	slices.Sort(ids)
	for _, prefix := range []string{"", "a", "clip-1", "z"} {
		for _, limit := range []int{3, 50, 1000} {
			listed := []string{}
			for after := ""; ; after = listed[len(listed)-1] {
				page, err := client.ListVideos(ctx, after, prefix, limit)
				require.NoError(t, err)
				require.LessOrEqual(t, len(page), limit)
				for _, placement := range page {
					listed = append(listed, placement.ID)
				}
				if len(page) < limit {
					break
				}
			}
			expected := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !strings.HasPrefix(id, prefix) })
			require.Equal(t, expected, listed, "prefix %q, limit %d", prefix, limit)
		}
	}
}

func TestRollbackDoesNotReviveADeletedVideo(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	retained, current := catalogtest.NewRecord("pilot", 1), catalogtest.NewRecord("pilot", 1)
	require.NoError(t, catalogtest.Commit(ctx, client, retained))
	require.NoError(t, catalogtest.Commit(ctx, client, current))
	require.NoError(t, client.RetireVersion(ctx, current.Reference())) // the first step of DeleteVideoIf
	_, _, err := client.RollBack(ctx, retained.Reference(), video.Precondition{}, time.Hour)
	require.ErrorIs(t, err, kv.ErrNotFound)
}

func TestOnlyOneOfConcurrentRollbacksReplaces(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	retained, current := catalogtest.NewRecord("pilot", 1), catalogtest.NewRecord("pilot", 1)
	require.NoError(t, catalogtest.Commit(ctx, client, retained))
	require.NoError(t, catalogtest.Commit(ctx, client, current))
	var replacementCount atomic.Int32
	var rollbacks sync.WaitGroup
	for range 16 {
		rollbacks.Go(func() {
			if _, replaced, err := client.RollBack(ctx, retained.Reference(), video.Precondition{}, time.Hour); err == nil && replaced != nil {
				replacementCount.Add(1)
			}
		})
	}
	rollbacks.Wait()
	require.EqualValues(t, 1, replacementCount.Load())
}
