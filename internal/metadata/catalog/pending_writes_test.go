package catalog_test

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// pendingFixture has a video "pilot" with a retained version. The markers of writer fail, and those of reader are recorded.
type pendingFixture struct {
	*testing.T
	store             *memoryetcd.Store
	writer, reader    *catalog.Catalog
	retained, current *video.Record

	readerFails atomic.Bool
	mutex       sync.Mutex
	markers     []video.Marker
}

func runWithPendingFixture(t *testing.T, check func(*pendingFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &pendingFixture{T: t, store: memoryetcd.Start(t, 1), retained: catalogtest.NewRecord("pilot", 1), current: catalogtest.NewRecord("pilot", 1)}
		f.writer, f.reader = f.store.Connect(), f.store.Connect()
		f.writer.EnablePurgeNotices(catalog.PurgeDelay)
		require.NoError(t, catalogtest.Commit(t.Context(), f.writer, f.retained))
		require.NoError(t, catalogtest.Commit(t.Context(), f.writer, f.current))
		f.writer.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
		f.reader.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
			if time.Sleep(10 * time.Millisecond); f.readerFails.Load() {
				return catalog.ErrTooFewMarkers
			}
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.markers = append(f.markers, batch.Markers...)
			return nil
		})
		check(f)
	})
}

func (f *pendingFixture) failDelete() {
	require.ErrorIs(f, f.writer.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
}

func getError[Value any](_ Value, err error) error { return err }

func TestNoAnswerRevealsAPendingWrite(t *testing.T) {
	writes := map[string]func(context.Context, *pendingFixture) error{
		"upload": func(ctx context.Context, f *pendingFixture) error {
			return catalogtest.Commit(ctx, f.writer, catalogtest.NewRecord("pilot", 1))
		},
		"delete": func(ctx context.Context, f *pendingFixture) error { return f.writer.DeleteVideo(ctx, "pilot") },
		"rollback": func(ctx context.Context, f *pendingFixture) error {
			_, _, err := f.writer.RollBack(ctx, f.retained.Reference(), video.Precondition{}, time.Hour)
			return err
		},
		"purge": func(ctx context.Context, f *pendingFixture) error {
			return getError(f.writer.PurgeRetainedVersions(ctx, "pilot", nil, video.Precondition{}))
		},
		"public files": func(ctx context.Context, f *pendingFixture) error {
			return f.writer.SetPublicPatterns(ctx, "pilot", video.Precondition{}, []string{"poster.jpg"})
		},
	}
	reads := map[string]func(*pendingFixture) error{
		"lookup": func(f *pendingFixture) error { return getError(f.reader.GetVideo(f.Context(), "pilot")) },
		"start": func(f *pendingFixture) error {
			return getError(f.reader.GetVideoSince(f.Context(), "pilot", f.current.CreatedAt))
		},
		"version": func(f *pendingFixture) error {
			return getError(f.reader.GetVersion(f.Context(), f.retained.Reference()))
		},
		"listing": func(f *pendingFixture) error { return getError(f.reader.ListVideos(f.Context(), "", "", 10)) },
		"search":  func(f *pendingFixture) error { return getError(f.reader.SearchVideos(f.Context(), "", "PI", 10)) },
		"backup": func(f *pendingFixture) error {
			return getError(backup.Write(f.Context(), f.reader, "cluster", io.Discard))
		},
		"filter": func(f *pendingFixture) error {
			return getError(f.reader.FilterVideos(f.Context(), "", func(string, string) bool { return true }, catalog.FilterLimits{MatchCount: 10}))
		},
		"retention": func(f *pendingFixture) error {
			return f.reader.ScanPublishedReplaced(f.Context(), 0, func(*video.Record, bool) error { return nil })
		},
		"collection": func(f *pendingFixture) error {
			return getError(f.reader.ListRemovalMarkers(f.Context(), 0, []video.Reference{f.retained.Reference()}))
		},
		"precondition": func(f *pendingFixture) error {
			return f.reader.DeleteVideoIf(f.Context(), "pilot", video.Precondition{IfMatch: `"other"`})
		},
		"absent version": func(f *pendingFixture) error {
			_, _, err := f.reader.RollBack(f.Context(), video.Reference{ID: "pilot", Version: video.NewVersion()}, video.Precondition{}, time.Hour)
			return err
		},
		"receipt": func(f *pendingFixture) error {
			return getError(f.reader.ResumeWrite(catalog.WithAttempt(f.Context(), catalog.NewAttempt("key", time.Now())), "pilot"))
		},
	}
	for writeName, write := range writes {
		for readName, read := range reads {
			t.Run(writeName+"/"+readName, func(t *testing.T) {
				runWithPendingFixture(t, func(f *pendingFixture) {
					require.ErrorIs(f, write(catalog.WithAttempt(f.Context(), catalog.NewAttempt("key", time.Time{})), f), catalog.ErrTooFewMarkers)
					f.readerFails.Store(true)
					require.ErrorIs(f, read(f), kv.ErrUnavailable)
					f.readerFails.Store(false)
					require.NotErrorIs(f, read(f), kv.ErrUnavailable)
					require.NotEmpty(f, f.markers)
					require.NotNil(f, f.markers[0].Request, "the idempotency key must survive with the write")
					isPending, err := f.reader.ListPendingVideos(f.Context(), 0)
					require.NoError(f, err)
					require.Empty(f, isPending)
				})
			})
		}
	}
}

func TestListingNeedsOnlyThePendingWritesOfItsPage(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		for _, id := range []string{"pi", "pilot-2", "pilots"} {
			require.NoError(f, catalogtest.Commit(f.Context(), f.reader, catalogtest.NewRecord(id, 1)))
		}
		f.failDelete()
		listVideos := func(after, prefix string, limit int) error {
			return getError(f.writer.ListVideos(f.Context(), after, prefix, limit))
		}
		require.NoError(f, listVideos("", "", 1))
		require.NoError(f, listVideos("pilot-1", "", 10))
		require.NoError(f, listVideos("", "pilot-", 10))
		require.NoError(f, listVideos("", "pa", 10))
		require.NoError(f, getError(f.writer.GetVideo(f.Context(), "pilot-2")))
		require.ErrorIs(f, listVideos("", "", 2), catalog.ErrTooFewMarkers)
		require.ErrorIs(f, listVideos("pi", "pilot", 1), catalog.ErrTooFewMarkers)
	})
}

func TestPendingDeleteKeepsThePremiere(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		require.NoError(f, f.reader.PutPremiere(f.Context(), video.Premiere{VideoID: "pilot", ExpectedViewers: 1, VideoCreatedAt: f.current.CreatedAt}))
		for range 2 {
			f.failDelete()
			require.NoError(f, getError(f.reader.GetPremiere(f.Context(), "pilot")))
		}
		require.ErrorIs(f, f.reader.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
		require.ErrorIs(f, getError(f.reader.GetPremiere(f.Context(), "pilot")), kv.ErrNotFound)
	})
}

func TestConcurrentReadersSendTheMarkersOnce(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		require.ErrorIs(f, catalogtest.Commit(f.Context(), f.writer, catalogtest.NewRecord("pilot", 1)), catalog.ErrTooFewMarkers)
		var readers sync.WaitGroup
		for range 50 {
			readers.Go(func() { assert.NoError(f, getError(f.reader.GetVideo(f.Context(), "pilot"))) })
		}
		readers.Wait()
		require.Len(f, f.markers, 1)
	})
}

func TestReaderRefusesAWriteThatARecoveryMayHaveMissed(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		before := f.store.GetHistory()
		f.failDelete()
		f.reader.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error {
			f.store.Reset(before)
			f.store.CloseShards()
			return nil
		})
		require.ErrorIs(f, getError(f.reader.GetVideo(f.Context(), "pilot")), kv.ErrUnavailable)
	})
}

func TestRemovalThatMissesItsRangeIsVisibleButNotAcknowledged(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		removalCount := 0
		f.writer.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
			if !slices.ContainsFunc(batch.Markers, func(marker video.Marker) bool { return marker.IsDeleted }) {
				return nil
			}
			removalCount++
			return catalog.ErrTooFewInRange
		})
		f.failDelete()
		removalCount = 0
		require.ErrorIs(f, getError(f.writer.GetVideo(f.Context(), "pilot")), kv.ErrNotFound)
		require.NoError(f, catalogtest.Commit(f.Context(), f.writer, catalogtest.NewRecord("pilot", 1)))
		require.Zero(f, removalCount, "a reader or an upload must not wait for the range")
		require.ErrorIs(f, f.writer.PublishPendingWrites(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		require.ErrorIs(f, getError(f.writer.PurgeRetainedVersions(f.Context(), "pilot", nil, video.Precondition{})), catalog.ErrTooFewMarkers)

		var keys map[string]bool
		for range 3 {
			var err error
			keys, err = f.reader.PublishAbandonedWrites(f.Context(), 0, keys)
			require.NoError(f, err)
		}
		require.Empty(f, keys)
		require.True(f, f.markers[0].IsDeleted)
	})
}

func TestHideThatMissesItsRangeIsVisibleButNotAcknowledged(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		f.writer.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewInRange })
		for range 2 { // The second call changes nothing.
			require.ErrorIs(f, f.writer.SetPublicPatterns(f.Context(), "pilot", video.Precondition{}, []string{"poster.jpg"}), catalog.ErrTooFewInRange)
		}
		_, current, err := f.writer.GetCurrentPatterns(f.Context(), "pilot")
		require.NoError(f, err)
		require.Equal(f, []string{"poster.jpg"}, current.Patterns)
		require.ErrorIs(f, f.writer.HideDuringRebuild(f.Context(), "pilot", []string{"poster.jpg"}), catalog.ErrTooFewInRange)
	})
}

func TestControllerPublishesAnAbandonedDeleteAndItsPurges(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		f.store.LosesNextResponse.Store(new(func(context.Context) bool {
			cancel()
			return true
		}))
		require.Error(f, f.writer.DeleteVideo(ctx, "pilot"))
		keys, err := f.reader.PublishAbandonedWrites(f.Context(), 0, nil)
		require.NoError(f, err)
		require.Empty(f, f.markers, "the gateway may still be sending them")
		require.NoError(f, getError(f.reader.PublishAbandonedWrites(f.Context(), 0, keys)))
		require.Len(f, f.markers, 1)
		require.Equal(f, catalog.EventVideoDeleted, f.markers[0].Notice.Event)

		time.Sleep(3 * time.Second)
		leadership, err := f.reader.Campaign(f.Context(), cluster.Node{Name: "controller"})
		require.NoError(f, err)
		require.NoError(f, leadership.FinishDeletes(f.Context(), 0))
		require.Len(f, f.markers, 2)
		require.Equal(f, catalog.EventVersionPurged, f.markers[1].Notice.Event)
	})
}

func TestErasureIsNotAcknowledgedBeforeTheDeleteHasReachedItsRange(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		f.writer.SetTrashRetention(time.Hour)
		f.writer.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewInRange })
		f.failDelete()
		require.ErrorIs(f, getError(f.writer.EraseTrash(f.Context(), "pilot")), catalog.ErrTooFewInRange)
		require.NoError(f, getError(f.reader.EraseTrash(f.Context(), "pilot")))
	})
}

// Only a drain and a removal can end a write that waits for dead nodes.
func TestPendingWriteDoesNotStopTheScanOfADrain(t *testing.T) {
	runWithPendingFixture(t, func(f *pendingFixture) {
		f.failDelete()
		var visited []string
		isSelected := func(string) bool { return true }
		require.NoError(f, f.writer.ScanWitnessMarkers(f.Context(), 0, isSelected, func(id string, _ []video.Marker) { visited = append(visited, id) }))
		require.Contains(f, visited, "pilot")
	})
}
