package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/readiness"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
	"github.com/sovira/vodstore/internal/rpc/node"
)

type idleStorage struct{ transport.Handler }

func (idleStorage) GetFeedback() selection.Feedback { return selection.Feedback{} }

func TestPlaybackAndReadinessWaitForConnectionsAndTheClock(t *testing.T) {
	credentials := transporttest.CreateCredentials(t)
	g := &gateway{
		node:           &node.Node{Logger: slog.New(slog.DiscardHandler)},
		reader:         fetch.NewReader(fetch.Config{Credentials: credentials, Lazy: true}),
		playback:       &playback.Server{},
		forwarder:      forwarding.New(forwarding.Config{Client: &http.Client{Transport: &http.Transport{}}}),
		markers:        markers.NewWriter(nil, nil),
		registry:       membership.NewTable(),
		nodesConnected: make(chan struct{}),
	}
	defer g.reader.Close()
	peer := httptest.NewTLSServer(http.NotFoundHandler())
	defer peer.Close()
	g.clock = clustertime.New(clustertime.Config{
		Client: peer.Client(), ReadWallClock: time.Now, ListAddresses: func(context.Context) []string { return []string{peer.Listener.Addr().String()} },
	})
	g.spoolHangs.Directory = spool.Directory(os.TempDir()) // The probes outlast the test's own directory.
	g.outage.readiness = &readiness.Monitor{Config: readiness.Config{ListNodes: func() []cluster.Node { return nil }, HasMetadata: func(time.Duration) bool { return true }, IsSpoolHung: g.spoolHangs.IsHung, LacksSigningKey: func() bool { return false }, GetCPUTime: getCPUTime}}
	g.setNodes([]cluster.Node{{ID: 1, Role: cluster.RoleStorage, Address: transporttest.StartServer(t, credentials, idleStorage{})}})
	require.False(t, g.node.Ready.Load())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, g.servePlayback(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/play/", nil)), context.Canceled)

	go g.connectNodes(t.Context())
	require.Never(t, g.node.Ready.Load, time.Second, 10*time.Millisecond)
	go g.clock.Run(t.Context())
	require.ErrorContains(t, g.servePlayback(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/play/", nil)), "method POST")
	require.False(t, g.reader.GetServerState(1).ReportedAt.IsZero())
	require.True(t, g.node.Ready.Load())
}
