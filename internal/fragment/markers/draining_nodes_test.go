package markers

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestDrainingNodesStoreMarkersUntilTheRosterHasTheNewNodes(t *testing.T) {
	const rosterLimit = 12
	// Nodes 1 to 12 are draining, 13 to 24 are new, and those from firstUp to lastUp accept markers.
	writeMarkers := func(firstUp, lastUp video.NodeID) error {
		mux := http.NewServeMux()
		control.WriteMarkers.Handle(mux, func(ctx context.Context, _ *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
			if id := control.GetExpectedNodeID(ctx); id < firstUp || id > lastUp {
				return nil, errors.New("no disk is writable")
			}
			return &control.WriteMarkersResult{}, nil
		})
		server := httptest.NewTLSServer(mux)
		defer server.Close()
		var nodes []cluster.Node
		for id := video.NodeID(1); id <= 2*rosterLimit; id++ {
			node := cluster.Node{ID: id, Role: cluster.RoleStorage, Mode: cluster.ModeActive, Address: server.Listener.Addr().String()}
			if id <= rosterLimit {
				node.Mode = cluster.ModeDraining
			}
			nodes = append(nodes, node)
		}
		return NewWriter(server.Client(), nodes).Write(t.Context(), catalog.MarkerBatch{VideoID: "pilot", RosterLimit: rosterLimit})
	}
	require.NoError(t, writeMarkers(8, 17))
	require.ErrorIs(t, writeMarkers(9, 24), catalog.ErrTooFewMarkers, "a rebuild would wait for only 4 of the holders")
	require.ErrorIs(t, writeMarkers(1, 16), catalog.ErrTooFewMarkers, "only 4 of the holders would remain after the drains")
}
