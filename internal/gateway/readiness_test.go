package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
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
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/node"
)

type idleStorage struct{ transport.Handler }

func (idleStorage) GetFeedback() selection.Feedback { return selection.Feedback{} }

func TestPlaybackAndReadinessWaitForConnections(t *testing.T) {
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
	g.outage.readiness = &readiness.Monitor{Config: readiness.Config{ListNodes: func() []cluster.Node { return nil }, HasMetadata: func(time.Duration) bool { return true }, GetCPUTime: getCPUTime}}
	g.setNodes([]cluster.Node{{ID: 1, Role: cluster.RoleStorage, Address: transporttest.StartServer(t, credentials, idleStorage{})}})
	require.False(t, g.node.Ready.Load())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, g.servePlayback(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/play/", nil)), context.Canceled)

	go g.connectNodes(t.Context())
	require.ErrorContains(t, g.servePlayback(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/play/", nil)), "method POST")
	require.False(t, g.reader.GetServerState(1).ReportedAt.IsZero())
	require.True(t, g.node.Ready.Load())
}
