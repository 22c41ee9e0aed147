package cluster_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestProxyEndsOnlyTruncatedResponsesOfAStoredVideo(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12})
	segmentPath, truncatedPath, linkPath := h.uploadLargeFiles(t, "film", unbufferedBytes)
	gateway, err := url.Parse(h.gateway)
	require.NoError(t, err)
	relay := httputil.NewSingleHostReverseProxy(gateway)
	relay.ModifyResponse = func(received *http.Response) error {
		if received.Request.URL.Path == truncatedPath {
			received.Body = http.MaxBytesReader(nil, received.Body, 100_000)
		}
		return nil
	}
	relayServer := httptest.NewServer(relay)
	t.Cleanup(relayServer.Close)
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxyFor(t, relayServer.URL)}
	tokenProxy := harness{Cluster: h.Cluster, gateway: h.StartProxyWithTokenCheck(t)}

	t.Run("a viewer pauses within a miss", func(t *testing.T) {
		truncated, paused := proxy.openResponses(t, truncatedPath), proxy.openResponses(t, segmentPath, linkPath)
		time.Sleep(22 * time.Second)
		resumedAt := time.Now()
		assertReadResult(t, truncated, io.ErrUnexpectedEOF)
		require.Less(t, time.Since(resumedAt), 30*time.Second, "the truncated response was still open")
		assertReadResult(t, paused, nil)
	})

	t.Run("a token suffices without a gateway only with token.conf", func(t *testing.T) {
		tokenProxy.get(t, segmentPath).requireStatus(t, http.StatusOK)
		ended, kept := proxy.openResponses(t, segmentPath), tokenProxy.openResponses(t, segmentPath)
		h.Kill("gateway-0")
		time.Sleep(revocationTimeout)
		assertReadResult(t, ended, io.ErrUnexpectedEOF)
		assertReadResult(t, kept, nil)
	})
}

// The gateway cannot distinguish these faults from a partition behind which the video has just been deleted.
func TestProxyEndsCachedResponsesOfAnIsolatedGateway(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12})
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxy(t)}
	segmentPath, _, _ := h.uploadLargeFiles(t, "film", unbufferedBytes)
	proxy.get(t, segmentPath).requireStatus(t, http.StatusOK)
	responses := proxy.openResponses(t, segmentPath)
	for _, name := range append(h.ListNames(cluster.RoleMetadata), h.ListNames(cluster.RoleStorage)...) {
		require.NoError(t, h.Signal(name, syscall.SIGSTOP))
		t.Cleanup(func() { require.NoError(t, h.Signal(name, syscall.SIGCONT)) })
	}
	time.Sleep(revocationTimeout)
	assertReadResult(t, responses, io.ErrUnexpectedEOF)
}
