package takedown

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestPurgeHookIsRetriedByAnyGatewayUntilItSucceeds(t *testing.T) {
	var status atomic.Int32
	received := make(chan api.PurgeEvent, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var event api.PurgeEvent
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&event))
		received <- event
		writer.Header().Set("Location", "/other")
		writer.WriteHeader(int(status.Load()))
	}))
	defer receiver.Close()
	cluster, ctx := catalogtest.StartCredentials(t, 2), t.Context()
	newHook := func() *PurgeHook {
		return NewPurgeHook(catalogtest.Open(t, cluster), receiver.URL, slog.New(slog.DiscardHandler), func() {})
	}
	startedAt := time.Now()
	deliverAfter := func(elapsed time.Duration, responseStatus int32) (events []api.PurgeEvent) {
		status.Store(responseStatus)
		newHook().deliverDueNotices(ctx, func() time.Time { return startedAt.Add(elapsed) })
		for len(received) > 0 {
			events = append(events, <-received)
		}
		return events
	}

	store, replaced, current := newHook().catalog, catalogtest.NewRecord("pilot", 1), catalogtest.NewRecord("pilot", 1)
	require.NoError(t, catalogtest.Commit(ctx, store, replaced))
	require.NoError(t, catalogtest.Commit(ctx, store, current))
	require.NoError(t, store.SetPublicPatterns(ctx, "pilot", video.Precondition{}, []string{"*"}))
	require.NoError(t, store.SetPublicPatterns(ctx, "pilot", video.Precondition{}, []string{"poster.jpg"}))
	require.NoError(t, store.SwapPublicPatterns(ctx, current, []string{"poster.jpg"}, nil))
	require.NoError(t, store.DeleteVideo(ctx, "pilot"))
	expected := []api.PurgeEvent{
		{Event: catalog.EventFilesChanged, VideoID: "pilot", Version: current.Version.String(), PathPrefix: "/play/pilot/"},
		{Event: catalog.EventVersionPurged, VideoID: "pilot", Version: replaced.Version.String(), PathPrefix: "/play/pilot/"},
		{Event: catalog.EventVideoDeleted, VideoID: "pilot", Version: current.Version.String(), PathPrefix: "/play/pilot/"},
	}
	expected = append(expected, expected[0]) // Files were hidden twice.
	require.Empty(t, deliverAfter(purgeDelay/2, http.StatusOK), "gateways may still serve the video")
	require.ElementsMatch(t, expected, deliverAfter(time.Hour, http.StatusInternalServerError))
	require.Empty(t, deliverAfter(time.Hour+time.Second, http.StatusOK), "the retry is delayed")
	require.ElementsMatch(t, expected, deliverAfter(2*time.Hour, http.StatusFound))
	require.ElementsMatch(t, expected, deliverAfter(3*time.Hour, http.StatusNoContent))
	require.Empty(t, deliverAfter(4*time.Hour, http.StatusOK))
}

func TestRecoveredNoticeIsPostedAfterThePurgeDelay(t *testing.T) {
	var eventCount atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { eventCount.Add(1) }))
	defer receiver.Close()
	store, ctx := catalogtest.Start(t, 1), t.Context()
	require.NoError(t, store.BeginIncarnation(ctx))
	leadership, err := store.Campaign(ctx, cluster.Node{Name: "controller"})
	require.NoError(t, err)
	writer, err := leadership.NewVideoWriter(ctx, 0)
	require.NoError(t, err)
	require.NoError(t, writer.RecoverVideos(ctx, []string{"pilot"}, func(*catalog.VideoState) catalog.VideoRecovery {
		return catalog.VideoRecovery{Notices: []video.MarkerNotice{{ID: 1, Event: catalog.EventVideoDeleted}}}
	}))
	hook, now := NewPurgeHook(store, receiver.URL, slog.New(slog.DiscardHandler), func() {}), time.Now()
	for _, expectedCount := range []int32{0, 0, 1, 1, 1} {
		hook.deliverDueNotices(ctx, func() time.Time { return now })
		require.Equal(t, expectedCount, eventCount.Load())
		now = now.Add(purgeDelay - time.Second)
	}
}

// The delete may have committed at the end of the outage, long after it chose the due time of its notice.
func TestPurgeEventIsRepeatedAfterAMetadataOutage(t *testing.T) {
	var eventCount atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { eventCount.Add(1) }))
	defer receiver.Close()
	store, ctx := catalogtest.Start(t, 1), t.Context()
	canceledContext, cancel := context.WithCancel(ctx)
	cancel()
	for _, outage := range []string{"None", "FailedClaim", "SlowClaim", "GatewayRestart"} {
		t.Run(outage, func(t *testing.T) {
			hook := NewPurgeHook(store, receiver.URL, slog.New(slog.DiscardHandler), func() {})
			hook.client.Timeout = 0
			require.NoError(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord(outage, 1)))
			require.NoError(t, store.DeleteVideo(ctx, outage))
			now, claimDuration := time.Now().Add(time.Hour), time.Duration(0)
			getTime := func() time.Time {
				defer func() { now, claimDuration = now.Add(claimDuration), 0 }()
				return now
			}
			expectedCounts := []int32{1, 0, 1, 0, 0}
			switch outage {
			case "None":
				expectedCounts[2] = 0
			case "FailedClaim":
				hook.deliverDueNotices(canceledContext, getTime)
			case "SlowClaim":
				claimDuration = purgeDelay - time.Second
			case "GatewayRestart":
				hook.Run(canceledContext)
			}
			for index, expectedCount := range expectedCounts {
				hook.deliverDueNotices(ctx, getTime)
				require.Equal(t, expectedCount, eventCount.Swap(0), "events of poll %d", index)
				now = now.Add(purgeDelay - time.Second)
			}
		})
	}
}
