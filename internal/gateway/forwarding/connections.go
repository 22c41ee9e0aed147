package forwarding

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Each request in progress has a connection of its own, and a handshake costs more CPU time than a request.
// Without a limit, a gateway that slows down gets a handshake with every request, and stays slow. With
// one on concurrent handshakes, their rate falls as its delay rises (journal/gateway-collapse.md).
const (
	maxHandshakesPerPeer = 2
	// A request that has neither a connection nor a handshake after connectionTimeout is served locally.
	connectionTimeout = 500 * time.Millisecond
	dialTimeout       = 5 * time.Second
	// maxIdleConnections is for all peers together.
	maxIdleConnections = 2048
)

// dialKey is the context key of a request's dialFunc.
type dialKey struct{}

type dialFunc func(ctx context.Context) (net.Conn, error)

// newTransport returns a pool for peer.roundTrip. Heartbeats use base, so that they wait for no request.
func newTransport(base *http.Transport) *http.Transport {
	transport := base.Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return ctx.Value(dialKey{}).(dialFunc)(ctx)
	}
	return transport
}

// roundTrip sends request on the first connection that becomes idle or is established.
func (p *peer) roundTrip(ctx context.Context, request *http.Request) (*http.Response, error) {
	// The transport itself continues a dial that its request no longer needs.
	waiting, stopWaiting := context.WithTimeout(ctx, connectionTimeout+p.getLocalDelay())
	defer stopWaiting()
	ctx = context.WithValue(ctx, dialKey{}, dialFunc(func(ctx context.Context) (net.Conn, error) {
		if err := p.handshakes.Acquire(waiting, 1); err != nil {
			return nil, err
		}
		connection, err := nonblock.Dial(ctx, &net.Dialer{Timeout: dialTimeout}, p.address)
		if err != nil {
			p.handshakes.Release(1)
		}
		return connection, err
	}))
	return p.forwarder.transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:          func(httptrace.GotConnInfo) { stopWaiting() },
		TLSHandshakeDone: func(tls.ConnectionState, error) { p.handshakes.Release(1) }, // It follows every successful dial.
	})))
}
