package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// discardingConnection drops its writes once isDead is set.
type discardingConnection struct {
	net.Conn
	isDead atomic.Bool
}

func (c *discardingConnection) Write(data []byte) (int, error) {
	if c.isDead.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestRetryReplacesADeadHTTP2Connection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	connection, err := New(Config{Gateways: []string{server.URL}, IdleTimeout: 2 * time.Second})
	require.NoError(t, err)
	var newest atomic.Pointer[discardingConnection]
	transport := connection.config.HTTPClient.Transport.(*http.Transport)
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed, err := new(net.Dialer).DialContext(ctx, network, address)
		wrapped := &discardingConnection{Conn: dialed}
		newest.Store(wrapped)
		return wrapped, err
	}
	require.NoError(t, connection.DeleteVideo(t.Context(), "clip"))
	newest.Load().isDead.Store(true)
	require.NoError(t, connection.DeleteVideo(t.Context(), "clip"))
}
