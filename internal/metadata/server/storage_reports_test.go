package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func TestPlanIsRecordedWithoutTheOldestNodes(t *testing.T) {
	identity, err := credentials.Create(t.TempDir(), 1, []credentials.Member{{Name: "a", Address: "127.0.0.1:1"}})
	require.NoError(t, err)
	const lastFailingID = 8
	mux := http.NewServeMux()
	control.RecordCommit.Handle(mux, func(ctx context.Context, _ *control.Commit) (*control.Empty, error) {
		if control.GetExpectedNodeID(ctx) <= lastFailingID {
			return nil, control.ErrStaleFence
		}
		return &control.Empty{}, nil
	})
	server := httptest.NewUnstartedServer(mux)
	server.TLS = identity.NewTLSConfig()
	server.StartTLS()
	defer server.Close()
	var nodes []cluster.Node
	for id := video.NodeID(1); id <= 2*lastFailingID; id++ {
		nodes = append(nodes, cluster.Node{ID: id, Name: fmt.Sprint("storage-", id), Address: server.Listener.Addr().String()})
	}
	require.NoError(t, recordCommit(t.Context(), identity, nodes, control.Commit{}))
	require.ErrorContains(t, recordCommit(t.Context(), identity, nodes[:len(nodes)-1], control.Commit{}), "8 of 15 storage nodes have failed")
}
