package gateway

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
	g := &gateway{catalog: memoryetcd.Start(t, 1).Connect(), node: &node.Node{Credentials: &credentials.Credentials{Identity: identity}}}
	_, _, err := g.catalog.JoinCluster(t.Context(), cluster.Node{Name: "host", Role: cluster.RoleStorage, Address: "host:7004"}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	setDrained := func(registered *cluster.Node) error {
		registered.Mode = cluster.ModeDrained
		return nil
	}
	_, err = g.editStorageRegistration(t.Context(), "host", setDrained)
	require.NoError(t, err)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/v1/nodes/host", nil)
	request.SetPathValue("name", "host")
	require.NoError(t, g.removeNode(httptest.NewRecorder(), request))

	require.ErrorContains(t, g.removeNode(httptest.NewRecorder(), request), "is a metadata member")
	_, err = g.editStorageRegistration(t.Context(), "host", setDrained)
	require.ErrorContains(t, err, "is a metadata member")
}
