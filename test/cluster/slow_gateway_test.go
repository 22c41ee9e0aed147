package cluster_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestSlowGatewayPassesStartsToAPeer(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	slow, fast, content := h.selectGateway(0), h.selectGateway(1), generateContent(1, 100)
	record := h.upload(t, "clip", content)
	expected := fast.get(t, record.PlaybackPath).requireStatus(t, http.StatusOK)

	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	// A gateway recognizes a balancer without affinity from 100 forwarded requests a second, on average over 10 s.
	// A throttled one may not reach that rate, so the balancer reuses its connections and begins before the throttling.
	const clientCount, warmUpRequestCount = 32, 2000
	balancer := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: clientCount}}
	for range clientCount {
		playlistPath := fast.listURIs(t, record.PlaybackPath)[0]
		background.Go(func() {
			for index := 0; wait.Sleep(ctx, 20*time.Millisecond); index++ {
				if received, err := balancer.Get(h.Gateways[index%2] + playlistPath); err == nil {
					assert.Equal(t, http.StatusOK, received.StatusCode)
					_, _ = io.Copy(io.Discard, received.Body) // A starved gateway closes its connections.
					assert.NoError(t, received.Body.Close())
				}
			}
		})
	}
	require.Eventually(t, func() bool { return h.sumCounter(t, "forwarded_requests_total") >= warmUpRequestCount }, waitTimeout, pollInterval)
	background.Go(func() {
		// A gateway that stays overloaded may refuse starts, so the throttling lasts 3 s at a time.
		for index := 1; wait.Sleep(ctx, 30*time.Millisecond) && (index%30 > 0 || wait.Sleep(ctx, 2*time.Second)); index++ {
			assert.NoError(t, h.Signal("gateway-0", syscall.SIGSTOP))
			time.Sleep(70 * time.Millisecond)
			assert.NoError(t, h.Signal("gateway-0", syscall.SIGCONT))
		}
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		previousCount := fast.readCounter(t, "starts_total")
		relayed, paths := slow.get(t, record.PlaybackPath).requireStatus(t, http.StatusOK), slow.startStream(t, record)
		require.Equal(t, previousCount+2, fast.readCounter(t, "starts_total"))
		require.Equal(t, content, slow.readSegments(t, paths))
		for _, header := range []http.Header{expected.header, relayed.header} {
			header.Del("Date")
			header.Del("Content-Length") // It depends on the token if the playlist is compressed.
		}
		require.Equal(t, expected.header, relayed.header)
	}, waitTimeout, pollInterval)
}

func TestProxyRepeatsAStartThatAFullGatewayCannotTake(t *testing.T) {
	t.Parallel()
	const descriptorLimit, startCount = 2000, 60
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 3})
	proxy, content := harness{gateway: h.StartProxy(t, h.Gateways[1:]...)}, generateContent(1, startCount)
	record := h.upload(t, "clip", content)
	fillGateway := func(index int) {
		pid := h.GetProcess(fmt.Sprint("gateway-", index)).PID
		require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
		for range descriptorLimit * 81 / 100 {
			connection, err := net.Dial("tcp", strings.TrimPrefix(h.Gateways[index], "http://"))
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() }) // The gateway may have closed it.
			_, err = fmt.Fprint(connection, "GET /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n")
			require.NoError(t, err)
		}
		require.Eventually(t, func() bool {
			return h.selectGateway(index).get(t, record.PlaybackPath).status == http.StatusServiceUnavailable
		}, waitTimeout, pollInterval)
	}
	fillGateway(0)
	refusedCount := 0
	for index := range startCount {
		if started := proxy.get(t, record.PlaybackPath); started.status == http.StatusServiceUnavailable {
			refusedCount++
		} else {
			// The index makes each range a miss in the proxy's cache.
			lines := strings.Fields(string(started.requireStatus(t, http.StatusOK).body))
			playlistPath := path.Join(path.Dir(record.PlaybackPath), lines[len(lines)-1])
			require.Equal(t, content[:index+1], proxy.get(t, proxy.listURIs(t, playlistPath)[0], "Range", fmt.Sprint("bytes=0-", index)).body)
		}
	}
	require.Less(t, refusedCount, startCount/10, "five random keys rarely all select the full gateway")
	require.Zero(t, h.sumCounter(t, "forwarded_requests_total"), "a stream follows its start")

	fillGateway(1)
	fillGateway(2)
	require.NotEmpty(t, proxy.get(t, record.PlaybackPath).requireStatus(t, http.StatusServiceUnavailable).header.Get("Retry-After"))
}
