package adminapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestLargeClusterIsListedWithoutProbingStorageNodes(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer server.Close()
	admin := &Server{Node: &node.Node{Client: server.Client()}, Reader: fetch.NewReader(fetch.Config{Credentials: transporttest.CreateCredentials(t)})}
	defer admin.Reader.Close()
	var registered []cluster.Node
	for index := range maxProbedNodes + 1 {
		registered = append(registered, cluster.Node{
			Name: fmt.Sprint("storage-", index), Role: cluster.RoleStorage, ID: video.NodeID(index + 1), Address: server.Listener.Addr().String(),
		})
	}

	assert.Len(t, admin.describeNodes(t.Context(), registered), len(registered))
	assert.Zero(t, requestCount.Load())
	assert.Len(t, admin.describeNodes(t.Context(), registered[:2]), 2)
	assert.EqualValues(t, 2, requestCount.Load())
}
