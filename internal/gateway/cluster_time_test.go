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
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestMaintenanceEndsInTheClusterTime(t *testing.T) {
	credentials := catalogtest.StartCredentials(t, 1)
	g := &gateway{catalog: catalogtest.Open(t, credentials), node: &node.Node{Credentials: credentials}}
	g.catalog.SetClock(func() time.Time { return time.Unix(1e9, 0) })
	_, _, err := g.catalog.RegisterNode(t.Context(), cluster.Node{Name: "storage-0", Role: cluster.RoleStorage})
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodPut, "/", nil)
	request.SetPathValue("name", "storage-0")
	require.NoError(t, g.startMaintenance(httptest.NewRecorder(), request))
	registered, err := g.catalog.GetNode(t.Context(), "storage-0")
	require.NoError(t, err)
	require.EqualValues(t, 1_000_003_600, registered.MaintenanceEnd)
}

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
