package adminapi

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
	"github.com/sovira/vodstore/internal/gateway/membership"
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
		registered := []cluster.Node{{Role: cluster.RoleController, Address: address}}
		var observed api.NodeList
		var expectedNames []string
		for index := range 6 {
			name, state := fmt.Sprint("storage-", index), api.NodeUp
			if index < unreachableCount {
				expectedNames = append(expectedNames, name)
			} else {
				state = []api.NodeState{api.NodeDown, api.NodeDrained}[index%2]
			}
			registered = append(registered, cluster.Node{Name: name, Role: cluster.RoleStorage, ID: video.NodeID(index + 1), Address: address})
			observed.Nodes = append(observed.Nodes, api.Node{Name: name, State: state, Down: state == api.NodeDown})
		}
		control.ListNodes.Handle(mux, func(context.Context, *control.Empty) (*api.NodeList, error) { return &observed, nil })
		admin := &Server{Nodes: membership.NewTable(), Fence: &membership.Fence{}, Node: &node.Node{Client: server.Client()}, Reader: fetch.NewReader(fetch.Config{Credentials: transporttest.CreateCredentials(t)})}
		t.Cleanup(admin.Reader.Close)
		admin.Nodes.Set(registered)

		health := control.NewHealth(admin.listConnectionConditions(t.Context(), statusTimeout))
		require.Equal(t, expectedLevel, health.Level)
		for _, condition := range health.Conditions {
			require.Equal(t, expectedNames, condition.Nodes)
		}
	}
}
