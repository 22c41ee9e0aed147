package gateway

import (
	"context"
	"net/http"
	"time"
)

const maxConnectTime = 30 * time.Second

// connectNodes makes the gateway ready once it has connected to the storage nodes, and until ctx ends.
func (g *gateway) connectNodes(ctx context.Context) {
	select {
	case <-g.registry.Loaded():
	case <-ctx.Done():
		return
	}
	startedAt := time.Now()
	connectContext, cancel := context.WithTimeout(ctx, maxConnectTime)
	defer cancel()
	g.reader.ConnectNodes(connectContext)
	g.node.Ready.Store(true)
	close(g.nodesConnected)
	g.node.Logger.Info("gateway is ready", "connect_seconds", time.Since(startedAt).Seconds())
	<-ctx.Done()
	g.node.Ready.Store(false)
}

// waitForConnections delays playback while the gateway connects. A read that waits for a dial
// suspects the node, requests every other copy and polls the catalog, all of which takes CPU time
// from the handshakes (journal/connection-storm.md).
func (g *gateway) waitForConnections(ctx context.Context) error {
	if g.node.Ready.Load() {
		return nil
	}
	select {
	case <-g.nodesConnected:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *gateway) servePlayback(writer http.ResponseWriter, request *http.Request) error {
	if err := g.waitForConnections(request.Context()); err != nil {
		return err
	}
	return g.playback.Serve(writer, request)
}
