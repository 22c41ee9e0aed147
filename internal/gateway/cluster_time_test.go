package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
)

func TestPurgeHookWaitsForTheClusterTime(t *testing.T) {
	g := &gateway{catalog: catalogtest.Start(t, 1), clock: clustertime.New(clustertime.Config{})}
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("an event was posted by the wall clock") }))
	defer server.Close()
	hook := takedown.NewPurgeHook(g.catalog, server.URL, slog.New(slog.DiscardHandler), func() {})
	require.NoError(t, catalogtest.Commit(t.Context(), g.catalog, catalogtest.NewRecord("pilot", 1)))
	require.NoError(t, g.catalog.DeleteVideo(t.Context(), "pilot"))
	g.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	g.runPurgeHook(ctx, hook)
}

func TestReadsOfVideosWaitForTheClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{clock: clustertime.New(clustertime.Config{}), registry: membership.NewTable()}
		g.responder = httpio.NewResponder(g.registry, slog.New(slog.DiscardHandler), nil)
		g.wasCatalogComplete.Store(true)
		for target, expected := range map[string]int{
			"/play/pilot/token.mp4": http.StatusServiceUnavailable, "/play-authorization": http.StatusServiceUnavailable,
			"/v1/videos/pilot/link": http.StatusServiceUnavailable, "/v1/health": http.StatusOK,
		} {
			recorder := httptest.NewRecorder()
			g.addRebuildGate(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
			require.Equal(t, expected, recorder.Code, target)
		}
	})
}
