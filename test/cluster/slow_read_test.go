package cluster_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestProxyTimesOutNoSlowRead(t *testing.T) {
	t.Parallel()
	// Admission would refuse starts once it has measured the slow disks.
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Policy: "full,no-admission", AllowInjection: true, StorageCacheBytes: new(int64(0))})
	setReadTime := func(milliseconds int) {
		for index := range 12 {
			injection := fmt.Appendf(nil, `{"channels": 32, "shift_ms": %d}`, milliseconds)
			h.send(t, http.MethodPut, fmt.Sprintf("/v1/nodes/storage-%d/injection", index), injection).requireStatus(t, http.StatusOK)
		}
	}
	gateway, err := url.Parse(h.gateway)
	require.NoError(t, err)
	var firstPreferences, firstFailureTimes sync.Map // by request path
	observer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		firstPreferences.LoadOrStore(request.In.URL.RequestURI(), request.In.Header.Get("Prefer"))
		request.SetURL(gateway)
	}, ErrorHandler: func(writer http.ResponseWriter, request *http.Request, _ error) {
		firstFailureTimes.LoadOrStore(request.URL.RequestURI(), time.Now())
		writer.WriteHeader(http.StatusBadGateway)
	}})
	defer observer.Close()
	// On saturated cores, a 425 can arrive after the timeout. With one gateway, nginx may have no second attempt.
	proxy, content := harness{Cluster: h.Cluster, gateway: h.StartProxyFor(t, observer.URL, observer.URL, observer.URL)}, generateContent(1, segmentBytes)
	segmentPath, unopened := h.startStream(t, h.upload(t, "opened", content))[0], h.upload(t, "unopened", content)
	started := h.upload(t, "started", content)
	setReadTime(8500) // Each attempt with nginx's short timeout would fail.
	var start sync.WaitGroup
	defer start.Wait()
	sentAt := time.Now()
	start.Go(func() { assert.Equal(t, http.StatusOK, proxy.get(t, started.PlaybackPath).status) })
	require.Equal(t, content[5:10], proxy.get(t, segmentPath, "Range", "bytes=5-9").requireStatus(t, http.StatusPartialContent).body)
	start.Wait()
	// A start also succeeds after a timeout, because nginx's second attempt joins the read of the first.
	for _, path := range []string{started.PlaybackPath, segmentPath} {
		preference, _ := firstPreferences.Load(path)
		require.Equal(t, "wait=5", preference, "Prefer header of the first attempt at %s", path)
		// Further attempts would hide a timeout that precedes the 425. Saturated cores only lengthen this interval.
		if failedAt, found := firstFailureTimes.Load(path); found {
			require.Greater(t, failedAt.(time.Time).Sub(sentAt), 7500*time.Millisecond, "nginx's timeout at %s", path)
		}
	}
	setReadTime(20_000)
	h.get(t, unopened.PlaybackPath, "Prefer", "wait=5").requireProblem(t, http.StatusTooEarly, "without its Prefer header")
}
