package catalog_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// readChanges follows the log to its end, in pages of limit.
func readChanges(t *testing.T, store *catalog.Catalog, cursor string, filter changelog.Filter, limit int) (changes []videostate.Change, end string) {
	for page := (changelog.Page{Cursor: cursor, HasMore: true}); ; {
		var err error
		page, err = store.ListChanges(t.Context(), page.Cursor, filter, limit)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Changes), limit)
		if changes = append(changes, page.Changes...); !page.HasMore {
			return changes, page.Cursor
		}
	}
}

func TestConcurrentReadersSeeEachWriteOnceInCommitOrder(t *testing.T) {
	t.Parallel()
	const writerCount, versionCount = 8, 12
	credentials := catalogtest.StartCredentials(t, 2)
	store := catalogtest.Open(t, credentials)
	store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return nil })
	var mutex sync.Mutex
	var group sync.WaitGroup
	expected := map[string][]video.Version{}
	for writer := range writerCount {
		group.Go(func() {
			for range versionCount {
				record := commitNewVersion(t, store, fmt.Sprint("video-", writer))
				mutex.Lock()
				expected[record.ID] = append(expected[record.ID], record.Version)
				mutex.Unlock()
			}
		})
	}
	results := make([]map[string][]video.Version, 3)
	for index := range results {
		group.Go(func() {
			results[index] = map[string][]video.Version{}
			for cursor, count := "", 0; count < writerCount*versionCount; {
				var changes []videostate.Change
				changes, cursor = readChanges(t, store, cursor, changelog.Filter{}, 1+6*index)
				for _, change := range changes {
					results[index][change.ID], count = append(results[index][change.ID], change.Version), count+1
				}
			}
		})
	}
	group.Wait()
	for _, actual := range results {
		require.Equal(t, expected, actual)
	}
}

func TestBacklogOfOneVideoKeepsItsOrderAndFiltersApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		var expected []video.Version
		for index := range 700 { // They exceed one page of new entries.
			commitNewVersion(t, store, fmt.Sprint("video-", index))
			expected = append(expected, commitNewVersion(t, store, "video-2-busy").Version)
		}
		time.Sleep(time.Minute)
		require.NoError(t, store.DeleteVideo(catalog.WithActor(t.Context(), video.Actor{TokenName: "script"}), "video-7"))

		changes, _ := readChanges(t, store, "", changelog.Filter{ID: "video-2-busy"}, 300)
		require.Len(t, changes, len(expected))
		for index, change := range changes {
			require.Equal(t, expected[index], change.Version, "entry %d", index)
		}
		for _, filter := range []changelog.Filter{{TokenName: "script"}, {Operations: []videostate.Operation{videostate.OperationDelete}}, {Since: time.Now()}} {
			changes, _ = readChanges(t, store, "", filter, 1)
			require.Len(t, changes, 1)
			require.Equal(t, []any{"video-7", "script"}, []any{changes[0].ID, changes[0].Actor.TokenName})
		}
	})
}

func TestPendingWriteIsNotLoggedAndDelaysNoOtherVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		commitNewVersion(t, store, "pilot")
		store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
			if batch.VideoID == "pilot" {
				return catalog.ErrTooFewMarkers
			}
			return nil
		})
		require.ErrorIs(t, store.DeleteVideo(t.Context(), "pilot"), catalog.ErrTooFewMarkers)
		commitNewVersion(t, store, "other")
		changes, cursor := readChanges(t, store, "", changelog.Filter{}, 10)
		require.Len(t, changes, 2)
		require.Equal(t, "other", changes[1].ID)

		store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return nil })
		require.NoError(t, store.PublishPendingWrites(t.Context(), "pilot"))
		changes, _ = readChanges(t, store, cursor, changelog.Filter{}, 10)
		require.Len(t, changes, 1)
		require.Equal(t, videostate.OperationDelete, changes[0].Operation)
	})
}

func TestCursorExpiresWithItsNextEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ctx := memoryetcd.Start(t, 1).Connect(), t.Context()
		leadership, err := store.Campaign(ctx, cluster.Node{Name: "controller"})
		require.NoError(t, err)
		var cursors []string
		for range 5 {
			_, cursor := readChanges(t, store, changelog.CursorNow, changelog.Filter{}, 1)
			cursors = append(cursors, cursor)
			commitNewVersion(t, store, "pilot")
		}
		_, end := readChanges(t, store, changelog.CursorNow, changelog.Filter{}, 1)
		requireCounts := func(expiredCount int) {
			for index, cursor := range append(cursors, end) {
				page, err := store.ListChanges(ctx, cursor, changelog.Filter{}, 10)
				if index < expiredCount {
					require.ErrorIs(t, err, changelog.ErrCursorExpired, "cursor %d", index)
				} else if require.NoError(t, err, "cursor %d", index); len(page.Changes) != len(cursors)-index {
					t.Errorf("cursor %d has %d entries", index, len(page.Changes))
				}
			}
			oldest, _ := readChanges(t, store, "", changelog.Filter{}, 10)
			require.Len(t, oldest, len(cursors)-expiredCount)
		}
		require.NoError(t, leadership.ExpireChanges(ctx, 0, time.Now().Add(changelog.Retention), 5))
		requireCounts(0)
		require.NoError(t, leadership.ExpireChanges(ctx, 0, time.Now(), 3))
		requireCounts(2)
		require.NoError(t, leadership.ExpireChanges(ctx, 0, time.Now().Add(changelog.Retention+time.Second), 3))
		requireCounts(5)

		_, err = store.ListChanges(ctx, end[1:], changelog.Filter{}, 10)
		require.ErrorIs(t, err, changelog.ErrInvalidCursor)
		require.NoError(t, store.BeginIncarnation(ctx))
		_, err = store.ListChanges(ctx, end, changelog.Filter{}, 10)
		require.ErrorIs(t, err, registry.ErrRebuilding)
		catalogtest.CompleteRebuild(t, store)
		_, err = store.ListChanges(ctx, end, changelog.Filter{}, 10)
		require.ErrorIs(t, err, changelog.ErrCursorExpired)
	})
}

func TestDeleteThatAnEarlierReleaseQueuedIsFinished(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	store := catalogtest.Open(t, credentials)
	replaced := commitNewVersion(t, store, "pilot")
	require.NoError(t, store.RetireVersion(ctx, commitNewVersion(t, store, "pilot").Reference()))
	_, err := store.Shards[0].Txn(ctx).Then(clientv3.OpDelete(schema.NewChangePrefix, clientv3.WithPrefix())).Commit()
	require.NoError(t, err)
	require.NoError(t, store.Shards[0].SetValue(ctx, "deleting/pilot/+notices", schema.EncodeValue(time.Now())))
	finishDeletes(t, store)
	_, err = store.GetVersion(ctx, replaced.Reference())
	require.ErrorIs(t, err, kv.ErrNotFound)
	require.Equal(t, []string{catalog.EventVersionPurged}, listDueEvents(t, store))
}

func TestPurgeOfAVersionInTheTrashIsRefused(t *testing.T) {
	t.Parallel()
	store := catalogtest.Open(t, catalogtest.StartCredentials(t, 1))
	store.SetTrashRetention(time.Hour)
	replaced := commitNewVersion(t, store, "pilot")
	commitNewVersion(t, store, "pilot")
	require.NoError(t, store.DeleteVideo(t.Context(), "pilot"))
	_, err := store.PurgeRetainedVersions(t.Context(), "pilot", &replaced.Version, video.Precondition{})
	require.ErrorIs(t, err, catalog.ErrVersionTrashed)
}

func TestCursorOfAnEarlierInstallationHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stores := []*catalog.Catalog{memoryetcd.Start(t, 1).Connect(), memoryetcd.Start(t, 1).Connect()}
		for _, store := range stores {
			_, err := store.Shards[0].Txn(t.Context()).Then(clientv3.OpDelete(schema.ShardCountKey)).Commit()
			require.NoError(t, err)
			_, err = store.Shards[0].Txn(t.Context()).Then(registry.MarkOpened(1)).Commit()
			require.NoError(t, err)
			commitNewVersion(t, store, "pilot")
		}
		_, cursor := readChanges(t, stores[0], "", changelog.Filter{}, 10)
		_, err := stores[1].ListChanges(t.Context(), cursor, changelog.Filter{}, 10)
		require.ErrorIs(t, err, changelog.ErrCursorExpired)

		_, err = stores[0].Shards[0].Txn(t.Context()).Then(registry.MarkOpened(1)).Commit()
		require.NoError(t, err)
		_, err = stores[0].ListChanges(t.Context(), cursor, changelog.Filter{}, 10)
		require.NoError(t, err)
	})
}
