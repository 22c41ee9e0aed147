package cluster_test

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// failureRecorder collects the failures of one attempt.
type failureRecorder struct {
	mutex    sync.Mutex
	failures []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }

// runForwardingCheck runs a subtest on three gateways. On saturated cores, a sender may take the owner for silent and
// answer a request itself, which changes exact counts. Only then does a failed check get up to two more attempts.
func (h harness) runForwardingCheck(t *testing.T, name string, check func(require.TestingT)) {
	t.Run(name, func(t *testing.T) {
		for attempt := 1; ; attempt++ {
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				paths, previous := h.startStream(t, h.upload(t, "probe", generateContent(1, 10))), h.sumCounter(t, "delegated_bytes_total")
				h.selectGateway(1).readSegments(t, paths)
				h.selectGateway(2).readSegments(t, paths)
				require.Equal(t, previous+20, h.sumCounter(t, "delegated_bytes_total"))
			}, waitTimeout, pollInterval, "the gateways know each other")
			recorder, fallbackCount := &failureRecorder{}, h.sumCounter(t, "forwarding_fallbacks_total")
			var group sync.WaitGroup
			group.Go(func() { check(recorder) })
			if group.Wait(); len(recorder.failures) == 0 || attempt == 3 || h.sumCounter(t, "forwarding_fallbacks_total") == fallbackCount {
				require.Empty(t, recorder.failures, "attempt %d", attempt)
				return
			}
			t.Log("repeated after a fallback:", recorder.failures)
		}
	})
}

func TestStreamOwners(t *testing.T) {
	t.Parallel()
	const segmentCount, gatewayCount = 60, 3
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: gatewayCount, CacheBytes: 16 << 20})
	content := generateContent(2, segmentCount*segmentBytes)
	playThrough := func(t require.TestingT, paths []string, gateways ...int) {
		var played []byte
		for index, segmentPath := range paths {
			gateway := h.selectGateway(gateways[index%len(gateways)])
			gateway.get(t, "/play-authorization", "X-Original-URI", segmentPath).requireStatus(t, http.StatusNoContent)
			played = append(played, gateway.get(t, segmentPath).requireStatus(t, http.StatusOK).body...)
		}
		require.True(t, bytes.Equal(content, played))
	}

	h.runForwardingCheck(t, "one gateway opens the version", func(t require.TestingT) {
		record := h.upload(t, "pilot", content)
		lookupCount, manifestCount := h.sumCounter(t, "catalog_lookups_total"), h.sumCounter(t, "manifest_reads_total")
		playThrough(t, h.startStream(t, record), 0, 1, 2)
		require.Equal(t, lookupCount+1, h.sumCounter(t, "catalog_lookups_total"))
		require.Equal(t, manifestCount+1, h.sumCounter(t, "manifest_reads_total"))
	})

	t.Run("a relayed response equals the owner's", func(t *testing.T) {
		playlistPath := h.listURIs(t, h.upload(t, "headers", content).PlaybackPath)[0]
		compressed := h.get(t, playlistPath, "Accept-Encoding", "gzip")
		require.Equal(t, "gzip", compressed.header.Get("Content-Encoding"))
		entityTag := compressed.header.Get("Etag")
		revalidated := h.get(t, playlistPath, "Accept-Encoding", "gzip", "If-None-Match", entityTag).requireStatus(t, http.StatusNotModified)
		require.Equal(t, entityTag, revalidated.header.Get("Etag"))
		for _, target := range []string{playlistPath, h.listURIs(t, playlistPath)[1], playlistPath + "//../missing"} {
			for _, method := range []string{http.MethodGet, http.MethodHead} {
				for _, headers := range [][]string{
					{"Accept-Encoding", "identity"}, {"Accept-Encoding", "gzip", "If-None-Match", `"other"`}, {"If-None-Match", entityTag}, {"If-Match", `"other"`},
					{"Range", "bytes=5-9"}, {"Range", "bytes=5-9", "If-Range", `"other"`}, {"Range", "bytes=99999999-"},
				} {
					expected, relayed := h.send(t, method, target, nil, headers...), h.selectGateway(1).send(t, method, target, nil, headers...)
					expected.header.Del("Date")
					relayed.header.Del("Date")
					require.Equal(t, expected, relayed, "%s %s %q", method, target, headers)
				}
			}
		}
	})

	t.Run("a crowd is served where it arrives", func(t *testing.T) {
		record := h.upload(t, "premiere", content[:segmentBytes])
		for range 4 {
			h.selectGateway(1).readSegments(t, h.selectGateway(1).startStream(t, record))
		}
		paths, previous := h.startStream(t, record), h.sumCounter(t, "forwarded_requests_total")
		require.Equal(t, content[:segmentBytes], h.selectGateway(1).readSegments(t, paths))
		require.Equal(t, previous, h.sumCounter(t, "forwarded_requests_total"))
	})

	t.Run("nginx causes no second hop, spreads a hot video and avoids a paused gateway", func(t *testing.T) {
		proxy, record := harness{gateway: h.StartProxy(t, h.Gateways[1:]...)}, h.upload(t, "proxied", content)
		listStartCounts := func() (counts []int) {
			for index := range gatewayCount {
				counts = append(counts, h.selectGateway(index).readCounter(t, "starts_total"))
			}
			return counts
		}
		// Each stream requests a range that nginx has not cached.
		requestCount := 0
		countStartingGateways := func(streamCount int) (count int) {
			previous := listStartCounts()
			for range streamCount {
				requestCount++
				require.Equal(t, content[:requestCount+1], proxy.get(t, proxy.startStream(t, record)[0], "Range", fmt.Sprint("bytes=0-", requestCount)).body)
			}
			for index, current := range listStartCounts() {
				count += min(1, current-previous[index])
			}
			return count
		}
		previous := h.sumCounter(t, "forwarded_requests_total")
		require.Equal(t, 1, countStartingGateways(10))
		require.Equal(t, gatewayCount, countStartingGateways(100))
		require.Equal(t, previous, h.sumCounter(t, "forwarded_requests_total"))

		var paths []string
		for index := range segmentCount {
			paths = append(paths, proxy.startStream(t, record)[index])
		}
		require.NoError(t, h.Signal("gateway-2", syscall.SIGSTOP))
		defer func() { require.NoError(t, h.Signal("gateway-2", syscall.SIGCONT)) }()
		pausedAt := time.Now()
		require.True(t, bytes.Equal(content, proxy.readSegments(t, paths)))
		for range 30 {
			proxy.startStream(t, record)
		}
		t.Log("120 requests with a paused gateway took", time.Since(pausedAt))
		require.Less(t, time.Since(pausedAt), 45*time.Second, "a third of the requests would each wait for a timeout")
	})

	t.Run("streams outlive a paused and a dead owner", func(t *testing.T) {
		first, second := h.startStream(t, h.upload(t, "paused", content)), h.startStream(t, h.upload(t, "dead", content))
		require.NoError(t, h.Signal("gateway-0", syscall.SIGSTOP))
		playThrough(t, first, 1, 2)
		h.Kill("gateway-0")
		playThrough(t, second, 1, 2)
	})
}

// The gateways notice the outage at different times.
func TestNoForwardedRequestFailsWhenMetadataIsLost(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	h.Kill("gateway-1")
	h.RestartAndWait(t, "gateway-1") // This shifts its polls.
	var paths [2]string
	for index := range paths {
		paths[index] = h.selectGateway(index).startStream(t, h.upload(t, fmt.Sprint("clip-", index), generateContent(1, 100)))[0]
	}
	readThroughOtherGateways := func() {
		for index, segmentPath := range paths {
			h.selectGateway(1-index).get(t, "/play-authorization", "X-Original-URI", segmentPath).requireStatus(t, http.StatusNoContent)
			h.selectGateway(1-index).get(t, segmentPath).requireStatus(t, http.StatusOK)
			h.selectGateway(index).get(t, segmentPath).requireStatus(t, http.StatusOK) // This prevents a handover.
		}
	}
	readThroughOtherGateways()
	for _, name := range h.ListNames(cluster.RoleMetadata) {
		h.Kill(name)
	}
	for killedAt := time.Now(); time.Since(killedAt) < 8*time.Second; time.Sleep(10 * time.Millisecond) {
		readThroughOtherGateways()
	}
}

// A handover, like a congested or late owner, leaves a request to a gateway that has not noticed the outage yet.
func TestOwnerServesAStreamThatTheSenderCannotOpen(t *testing.T) {
	t.Parallel()
	const requestCount = 20 // A handover follows 16.
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	segmentPath := h.selectGateway(0).startStream(t, h.upload(t, "clip", generateContent(1, 100)))[0]
	for _, name := range h.ListNames(cluster.RoleMetadata) {
		h.Kill(name)
	}
	for range requestCount {
		h.selectGateway(1).get(t, segmentPath).requireStatus(t, http.StatusOK)
	}
}
