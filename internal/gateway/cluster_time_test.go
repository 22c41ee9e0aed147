package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
