package takedown

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// maxEventDelay allows for one poll before the timer and one after it.
const maxEventDelay = catalog.PurgeDelay + 2*purgePollInterval

type purgeFixture struct {
	*testing.T
	etcd   *memoryetcd.Store
	store  *catalog.Catalog
	status atomic.Int32
	events chan api.PurgeEvent
}

func runWithPurgeFixture(t *testing.T, shardCount int, test func(*purgeFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &purgeFixture{T: t, etcd: memoryetcd.Start(t, shardCount), events: make(chan api.PurgeEvent, 1000)}
		f.store = f.etcd.Connect()
		f.store.EnablePurgeNotices(catalog.PurgeDelay)
		f.status.Store(http.StatusOK)
		test(f)
	})
}

func (f *purgeFixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var event api.PurgeEvent
	assert.NoError(f, json.NewDecoder(request.Body).Decode(&event))
	f.events <- event
	writer.Header().Set("Location", "/other")
	writer.WriteHeader(int(f.status.Load()))
}

func (f *purgeFixture) newHook() *PurgeHook {
	return NewPurgeHook(f.store, "http://receiver", slog.New(slog.DiscardHandler), func() {})
}

// runHook returns the events that a new gateway posts within duration.
func (f *purgeFixture) runHook(duration time.Duration) (events []api.PurgeEvent) {
	ctx, cancel := context.WithTimeout(f.Context(), duration+time.Millisecond)
	defer cancel()
	hook := f.newHook()
	hook.client.Transport = handlerTransport{f}
	for hook.Run(ctx); len(f.events) > 0; {
		events = append(events, <-f.events)
	}
	return events
}

func (f *purgeFixture) commitVersion(id string) *video.Record {
	record := catalogtest.NewRecord(id, 1)
	require.NoError(f, catalogtest.Commit(f.Context(), f.store, record))
	return record
}

// requireTimedEvent expects the timer of the only notice to start now.
func (f *purgeFixture) requireTimedEvent() {
	require.Empty(f, f.runHook(catalog.PurgeDelay-time.Second), "gateways may still serve the video")
	require.Len(f, f.runHook(3*time.Second), 1)
	require.Empty(f, f.runHook(time.Minute))
}

func TestPurgeHookIsRetriedByAnyGatewayUntilItSucceeds(t *testing.T) {
	runWithPurgeFixture(t, 2, func(f *purgeFixture) {
		replaced, current := f.commitVersion("pilot"), f.commitVersion("pilot")
		require.NoError(f, f.store.SetPublicPatterns(f.Context(), "pilot", video.Precondition{}, []string{"*"}))
		require.NoError(f, f.store.SetPublicPatterns(f.Context(), "pilot", video.Precondition{}, []string{"poster.jpg"}))
		require.NoError(f, f.store.DeleteVideo(f.Context(), "pilot"))
		expected := []api.PurgeEvent{
			{Event: catalog.EventFilesChanged, VideoID: "pilot", Version: current.Version.String(), PathPrefix: "/play/pilot/"},
			{Event: catalog.EventVersionPurged, VideoID: "pilot", Version: replaced.Version.String(), PathPrefix: "/play/pilot/"},
			{Event: catalog.EventVideoDeleted, VideoID: "pilot", Version: current.Version.String(), PathPrefix: "/play/pilot/"},
		}
		f.status.Store(http.StatusInternalServerError)
		require.ElementsMatch(f, expected, f.runHook(maxEventDelay))
		require.Empty(f, f.runHook(purgeTimeout/2), "the retry is delayed")
		f.status.Store(http.StatusFound)
		require.ElementsMatch(f, expected, f.runHook(purgeTimeout))
		f.status.Store(http.StatusNoContent)
		require.ElementsMatch(f, expected, f.runHook(2*maxRetryDelay))
	})
}

func TestRecoveredNoticeIsPostedAfterThePurgeDelay(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		require.NoError(f, f.store.BeginIncarnation(f.Context()))
		leadership, err := f.store.Campaign(f.Context(), cluster.Node{Name: "controller"})
		require.NoError(f, err)
		writer, err := leadership.NewVideoWriter(f.Context(), 0)
		require.NoError(f, err)
		require.NoError(f, writer.RecoverVideos(f.Context(), []string{"pilot"}, func(*catalog.VideoState) catalog.VideoRecovery {
			return catalog.VideoRecovery{Notices: []video.MarkerNotice{{ID: 1, Event: catalog.EventVideoDeleted}}}
		}))
		f.requireTimedEvent()
	})
}

// The clock stands for a transaction that was prepared long before its commit.
func TestPurgeTimerOfALateCommitStartsAtItsObservation(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		f.commitVersion("pilot")
		writer := f.etcd.Connect()
		writer.EnablePurgeNotices(catalog.PurgeDelay)
		writer.SetClock(func() time.Time { return time.Now().Add(-time.Minute) })
		require.NoError(f, writer.DeleteVideo(f.Context(), "pilot"))
		f.requireTimedEvent()
	})
}

// A gateway without metadata serves the video until the delete has markers.
func TestPurgeTimerStartsAfterTheMarkersOfAFailedDelete(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		f.commitVersion("pilot")
		f.commitVersion("other")
		f.store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
			if batch.VideoID == "pilot" {
				return catalog.ErrTooFewMarkers
			}
			return nil
		})
		require.ErrorIs(f, f.store.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		require.NoError(f, f.store.DeleteVideo(f.Context(), "other"))
		events := f.runHook(time.Minute)
		require.Len(f, events, 1)
		require.Equal(f, "other", events[0].VideoID)

		f.store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return nil })
		time.Sleep(purgeTimeout)
		f.requireTimedEvent()
	})
}

func TestBlockedPollOfOneShardDelaysNoPurgeEventOfAnother(t *testing.T) {
	for blockedIndex := range 2 {
		runWithPurgeFixture(t, 2, func(f *purgeFixture) {
			videoID := "pilot"
			for shardIndex := range f.store.ShardCount() {
				for f.store.GetShardIndex(videoID) != shardIndex {
					videoID += "0"
				}
				f.commitVersion(videoID)
				require.NoError(f, f.store.DeleteVideo(f.Context(), videoID))
			}
			// The call timeout cannot end this sleep.
			f.etcd.BeforeCall.Store(new(func(shardIndex int) {
				if shardIndex == blockedIndex {
					time.Sleep(time.Minute)
				}
			}))
			defer time.Sleep(time.Minute) // Abandoned calls must end before the bubble does.
			events := f.runHook(maxEventDelay)
			require.Len(f, events, 1)
			require.NotEqual(f, blockedIndex, f.store.GetShardIndex(events[0].VideoID))
		})
	}
}

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request.WithContext(context.Background()))
	return recorder.Result(), nil
}
