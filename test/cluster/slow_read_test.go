package cluster_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestProxyTimesOutNoSlowRead(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, AllowInjection: true, StorageCacheBytes: new(int64(0))})
	gateway, err := url.Parse(h.gateway)
	require.NoError(t, err)
	var timeoutCount atomic.Int32
	observer := httputil.NewSingleHostReverseProxy(gateway)
	observer.ErrorHandler = func(writer http.ResponseWriter, request *http.Request, _ error) {
		if writer.WriteHeader(http.StatusBadGateway); strings.HasPrefix(request.URL.Path, "/play/") {
			timeoutCount.Add(1)
		}
	}
	observed := httptest.NewServer(observer)
	defer observed.Close()
	proxy, content := harness{Cluster: h.Cluster, gateway: h.StartProxyFor(t, observed.URL)}, generateContent(1, segmentBytes)
	segmentPath, unopened := h.startStream(t, h.upload(t, "opened", content))[0], h.upload(t, "unopened", content)
	for index := range 12 {
		h.send(t, http.MethodPut, "/v1/nodes/storage-"+strconv.Itoa(index)+"/injection", []byte(`{"channels": 32, "shift_ms": 8500}`)).requireStatus(t, http.StatusOK)
	}
	var start sync.WaitGroup
	start.Go(func() { assert.Equal(t, http.StatusOK, proxy.get(t, unopened.PlaybackPath).status) })
	assert.Equal(t, content[5:10], proxy.get(t, segmentPath, "Range", "bytes=5-9").body)
	start.Wait()
	require.Zero(t, timeoutCount.Load(), "nginx counts each timeout as a failure of the gateway")
}
