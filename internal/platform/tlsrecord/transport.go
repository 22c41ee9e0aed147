package tlsrecord

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// NewTransport returns a copy of base, an HTTP/1 transport to other nodes, that uses a Conn wherever one is
// possible. It resumes the sessions of base, but stores none.
func NewTransport(base *http.Transport) *http.Transport {
	transport := base.Clone()
	transport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		if base.TLSHandshakeTimeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, base.TLSHandshakeTimeout)
			defer cancel()
		}
		connection, err := nonblock.Dial(ctx, &net.Dialer{}, address)
		if err != nil {
			return nil, err
		}
		handshake := NewHandshake(connection, true)
		config := handshake.AdaptConfig(transport.TLSClientConfig)
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // The dial has parsed it.
		}
		secure := tls.Client(handshake, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			connection.Close()
			return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
		}
		if replacement := handshake.TakeOver(secure, anonymousInputBytes); replacement != nil {
			return replacement, nil
		}
		return secure, nil
	}
	return transport
}
