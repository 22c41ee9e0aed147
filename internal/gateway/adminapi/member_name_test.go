package adminapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestStorageNodeWithTheNameOfAMemberCanBeRemoved(t *testing.T) {
	identity := credentials.Identity{Members: []credentials.Member{{Name: "host"}}}
	server := &Server{Catalog: memoryetcd.Start(t, 1).Connect(), Node: &node.Node{Logger: slog.New(slog.DiscardHandler), Credentials: &credentials.Credentials{Identity: identity}}}
	_, _, err := server.Catalog.JoinCluster(t.Context(), cluster.Node{Name: "host", Role: cluster.RoleStorage, Address: "host:7004"}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	setDrained := func(registered *cluster.Node) error {
		registered.Mode = cluster.ModeDrained
		return nil
	}
	_, err = server.editStorageRegistration(t.Context(), "host", setDrained)
	require.NoError(t, err)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/v1/nodes/host", nil)
	request.SetPathValue("name", "host")
	require.NoError(t, server.RemoveNode(httptest.NewRecorder(), request))

	require.ErrorContains(t, server.RemoveNode(httptest.NewRecorder(), request), "is a metadata member")
	_, err = server.editStorageRegistration(t.Context(), "host", setDrained)
	require.ErrorContains(t, err, "is a metadata member")
}
