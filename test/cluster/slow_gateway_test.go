package cluster_test

import (
	"context"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	for range 32 { // A balancer without affinity.
		playlistPath := fast.listURIs(t, record.PlaybackPath)[0]
		background.Go(func() {
			for index := 0; wait.Sleep(ctx, 20*time.Millisecond); index++ {
				if received, err := http.Get(h.Gateways[index%2] + playlistPath); err == nil {
					assert.Equal(t, http.StatusOK, received.StatusCode)
					assert.NoError(t, received.Body.Close())
				}
			}
		})
	}
	background.Go(func() {
		// A gateway that stays overloaded passes no starts, so the throttling lasts 3 s at a time.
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
