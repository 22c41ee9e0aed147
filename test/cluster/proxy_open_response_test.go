package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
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
	// The relay pauses with this process, which would fail the checks of the responses that must remain open.
	truncatingProxy := harness{Cluster: h.Cluster, gateway: h.StartProxyFor(t, relayServer.URL)}
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxy(t)}
	tokenProxy := harness{Cluster: h.Cluster, gateway: h.StartProxyWithTokenCheck(t)}

	t.Run("a viewer pauses within a miss", func(t *testing.T) {
		h.uploadLargeFiles(t, "draft", unbufferedBytes)
		h.uploadLargeFiles(t, "deleted", unbufferedBytes)
		getPreviewSegment := func(id string) string {
			return h.startStream(t, api.Video{PlaybackPath: h.getLinkPath(t, id, "preview=true")})[0]
		}
		truncated := slices.Concat(truncatingProxy.openResponses(t, truncatedPath), proxy.openResponses(t, getPreviewSegment("deleted")))
		paused := proxy.openResponses(t, segmentPath, linkPath, getPreviewSegment("draft"))
		h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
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

// Every check gets 503, so nginx sends two, repeats each, and ends the response after 4 s.
func TestProxySendsALinksChecksToOneGateway(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var origins []string
	gatewayIndexesByPath := map[string][]int{}
	for gatewayIndex := range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if path := request.URL.Path; request.Method == http.MethodHead {
				mutex.Lock()
				defer mutex.Unlock()
				gatewayIndexesByPath[path] = append(gatewayIndexesByPath[path], gatewayIndex)
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else if path != "/readyz" {
				writer.Header().Set("Content-Length", "1000000")
				_ = http.NewResponseController(writer).Flush() // A failure also ends the context.
				<-request.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		origins = append(origins, server.URL)
	}
	mocks := testcluster.Cluster{Cluster: &localcluster.Cluster{}}
	origin := mocks.StartProxyFor(t, origins...)

	// After a timeout, nginx avoids a gateway for 5 s. Round robin matches in no attempt.
	var indexes []int
	for attempt := range 5 {
		path, startedAt := fmt.Sprint("/play/film/file/token/", attempt), time.Now()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, origin+path, nil)
		require.NoError(t, err)
		if received, err := httpClient.Do(request); err == nil { // nginx may end the response before it sends the header.
			_, _ = io.Copy(io.Discard, received.Body)
			received.Body.Close()
		}
		mutex.Lock()
		indexes = gatewayIndexesByPath[path]
		mutex.Unlock()
		if len(indexes) == 4 && indexes[0] == indexes[2] && indexes[1] != indexes[3] {
			return
		} else if elapsed := time.Since(startedAt); elapsed > 4500*time.Millisecond {
			t.Skipf("the response ended after %s, so nginx's timers may have changed its checks: %v", elapsed, indexes)
		}
	}
	t.Errorf("the checks reached the gateways %v, expected the same for both checks, and different ones for their repetitions", indexes)
}
