package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestHealthNamesStorageNodesThatOnlyTheLeaderReaches(t *testing.T) {
	for unreachableCount, expectedLevel := range map[int]api.HealthLevel{0: api.HealthOK, 3: api.HealthWarning, 4: api.HealthCritical} {
		mux := http.NewServeMux()
		server := httptest.NewTLSServer(mux)
		t.Cleanup(server.Close)
		address := server.Listener.Addr().String()
		registered := &nodeSnapshot{nodes: []cluster.Node{{Role: cluster.RoleController, Address: address}}}
		var observed api.NodeList
		var expectedNames []string
		for index := range 6 {
			name, state := fmt.Sprint("storage-", index), api.NodeUp
			if index < unreachableCount {
				expectedNames = append(expectedNames, name)
			} else {
				state = []api.NodeState{api.NodeDown, api.NodeDrained}[index%2]
			}
			registered.nodes = append(registered.nodes, cluster.Node{Name: name, Role: cluster.RoleStorage, ID: video.NodeID(index + 1), Address: address})
			observed.Nodes = append(observed.Nodes, api.Node{Name: name, State: state, Down: state == api.NodeDown})
		}
		control.ListNodes.Handle(mux, func(context.Context, *control.Empty) (*api.NodeList, error) { return &observed, nil })
		g := &gateway{node: &node.Node{Client: server.Client()}, reader: fetch.NewReader(fetch.Config{Credentials: transporttest.CreateCredentials(t)})}
		t.Cleanup(g.reader.Close)
		g.registry.Store(registered)

		health := control.NewHealth(g.listConnectionConditions(t.Context(), statusTimeout))
		require.Equal(t, expectedLevel, health.Level)
		for _, condition := range health.Conditions {
			require.Equal(t, expectedNames, condition.Nodes)
		}
	}
}
