package adminapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestMaintenanceEndsInTheClusterTime(t *testing.T) {
	credentials := catalogtest.StartCredentials(t, 1)
	server := &Server{Catalog: catalogtest.Open(t, credentials), Node: &node.Node{Credentials: credentials}}
	server.Videos = service.New(service.Config{Catalog: server.Catalog})
	server.Catalog.SetClock(func() time.Time { return time.Unix(1e9, 0) })
	_, _, err := server.Catalog.RegisterNode(t.Context(), cluster.Node{Name: "storage-0", Role: cluster.RoleStorage})
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodPut, "/", nil)
	request.SetPathValue("name", "storage-0")
	require.NoError(t, server.StartMaintenance(httptest.NewRecorder(), request))
	registered, err := server.Catalog.GetNode(t.Context(), "storage-0")
	require.NoError(t, err)
	require.EqualValues(t, 1_000_003_600, registered.MaintenanceEnd)
}
