package transport_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
)

func TestConnectPeersIsNotBlockedByPausedOrDeadNodes(t *testing.T) {
	credentials := transporttest.CreateCredentials(t)
	address := transporttest.StartServer(t, credentials, &manualHandler{})
	paused, dead := transporttest.StartProxy(t, address), transporttest.StartProxy(t, address)
	paused.PauseAfter(0)
	dead.Kill()
	// A lazy client starts no dial of its own.
	client := transport.NewClient(transport.ClientConfig{TLS: credentials.NewResumingTLSConfig(), Lazy: true})
	defer client.Close()
	var running []*transport.Peer
	for range 40 { // More than the initial window.
		running = append(running, client.AddPeer(address))
		client.AddPeer(paused.Address)
		client.AddPeer(dead.Address)
	}
	client.ConnectPeers(t.Context())
	require.EqualValues(t, 120, client.Dials.Load())
	for _, peer := range running {
		require.False(t, peer.GetState().ReceivedAt.IsZero())
	}
}

func TestOwnLackOfCPUTimeIsNoEvidenceAgainstANode(t *testing.T) {
	f := newReadFixture(t, false)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stopped atomic.Bool
	defer stopped.Store(true)
	for range 20 { // Each runs for 10 ms or more before it is preempted.
		go func() {
			for !stopped.Load() {
			}
		}()
	}
	isTolerant := func(state *selection.Server) bool { return state.GetPauseTimeout() > 500*time.Millisecond }
	f.waitForState(t, isTolerant)
	stopped.Store(true)
	f.waitForState(t, func(state *selection.Server) bool { return !isTolerant(state) })
}
