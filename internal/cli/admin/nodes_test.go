package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestDrainWaitEndsWhenTheDrainIsCancelled(t *testing.T) {
	states := []api.NodeState{api.NodeUp, api.NodeDraining, api.NodeUp, api.NodeDrained}
	var listCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			writer.WriteHeader(http.StatusAccepted)
			return
		}
		_ = json.NewEncoder(writer).Encode(api.NodeList{Nodes: []api.Node{{Name: "a", State: states[listCount.Add(1)-1]}}})
	}))
	defer server.Close()
	connection, err := client.New(client.Config{Gateways: []string{server.URL}, Token: "token"})
	require.NoError(t, err)

	stderr, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	defer func(original *os.File) { os.Stderr = original }(os.Stderr)
	os.Stderr = stderr

	command := nodeDrainCommand{Target: nodeTarget{Name: "a"}, Wait: true}
	require.ErrorContains(t, command.Run(t.Context(), connection), "the drain of node a was cancelled")
	require.EqualValues(t, 3, listCount.Load(), "the state before the drain is no cancellation")
	progress, err := os.ReadFile(stderr.Name())
	require.NoError(t, err)
	require.Equal(t, "a is up with 0 copies\na is draining with 0 copies\n", string(progress))
}

func TestDrainWaitIgnoresAMemberWithTheSameName(t *testing.T) {
	var listCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var list api.NodeList
		if request.Method == http.MethodGet && listCount.Add(1) == 1 {
			list.Nodes = []api.Node{{Name: "a", Role: "metadata", State: api.NodeUp}, {Name: "a", Role: "storage", State: api.NodeDrained}}
		}
		_ = json.NewEncoder(writer).Encode(list)
	}))
	defer server.Close()
	connection, err := client.New(client.Config{Gateways: []string{server.URL}, Token: "token"})
	require.NoError(t, err)
	require.NoError(t, (&nodeDrainCommand{Target: nodeTarget{Name: "a"}, Wait: true}).Run(t.Context(), connection))
}
