package tlsrecord

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"time"
)

// A peer that has sent part of a record holds the input buffer, so it is large only for those with a certificate.
const (
	anonymousInputBytes = 36 << 10
	// TrustedInputBytes is the size for other nodes of the cluster.
	TrustedInputBytes = 256 << 10
)

// ServeHTTPS is server.ServeTLS with a Conn wherever one is possible. It modifies server, whose TLSConfig must have
// a certificate, and whose ReadHeaderTimeout bounds a handshake. The TLSConfig's GetConfigForClient can only refuse a client.
// A function in TLSNextProto gets a connection on a *Handshake, and should call TakeOver.
func ServeHTTPS(server *http.Server, listener net.Listener) error {
	if server.Protocols == nil || server.Protocols.HTTP2() {
		server.TLSConfig.NextProtos = append(server.TLSConfig.NextProtos, "h2")
		server.Protocols = new(http.Protocols)
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetHTTP2(true)
		server.Protocols.SetUnencryptedHTTP2(true) // net/http takes a Conn for an unencrypted connection.
	}
	server.TLSConfig.NextProtos = append(server.TLSConfig.NextProtos, "http/1.1")
	config, checkClient := server.TLSConfig.Clone(), server.TLSConfig.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if checkClient != nil {
			if _, err := checkClient(hello); err != nil {
				return nil, err
			}
		}
		return hello.Conn.(*Handshake).AdaptConfig(config), nil
	}
	addConnectionState(server)
	secure := &httpsListener{Listener: listener, config: config, timeout: server.ReadHeaderTimeout, accepted: make(chan acceptResult)}
	secure.context, secure.cancel = context.WithCancel(context.Background())
	go secure.acceptConnections()
	return server.Serve(secure)
}

// httpsConn has no method ConnectionState, with which net/http would not recognize HTTP/2.
type httpsConn struct {
	*Conn
	state *tls.ConnectionState
}

func (c *httpsConn) getState() *tls.ConnectionState { return c.state }

type stateKey struct{}

// addConnectionState sets the field TLS of the requests on an httpsConn.
func addConnectionState(server *http.Server) {
	handler, addConnection := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if secure, found := connection.(interface{ getState() *tls.ConnectionState }); found {
			ctx = context.WithValue(ctx, stateKey{}, secure.getState())
		}
		if addConnection != nil {
			ctx = addConnection(ctx, connection)
		}
		return ctx
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS == nil {
			request.TLS, _ = request.Context().Value(stateKey{}).(*tls.ConnectionState)
		}
		handler.ServeHTTP(writer, request)
	})
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// httpsListener returns connections whose handshakes have ended.
type httpsListener struct {
	net.Listener
	config   *tls.Config
	timeout  time.Duration
	accepted chan acceptResult
	context  context.Context
	cancel   context.CancelFunc
}

func (l *httpsListener) acceptConnections() {
	for l.context.Err() == nil {
		if connection, err := l.Listener.Accept(); err != nil {
			l.deliver(acceptResult{err: err}) // net/http paces its calls of Accept after a temporary error.
		} else {
			go func() { l.deliver(acceptResult{connection: l.performHandshake(connection)}) }()
		}
	}
}

// performHandshake returns the *tls.Conn after a failure, which net/http then reports.
func (l *httpsListener) performHandshake(connection net.Conn) net.Conn {
	handshake := NewHandshake(connection, false)
	secure := tls.Server(handshake, l.config)
	if l.timeout > 0 {
		_ = connection.SetDeadline(time.Now().Add(l.timeout)) // The handshake reports a closed connection.
	}
	if secure.HandshakeContext(l.context) != nil || connection.SetDeadline(time.Time{}) != nil {
		return secure
	}
	state, inputBytes := secure.ConnectionState(), anonymousInputBytes
	if !slices.Contains([]string{"", "http/1.1", "h2"}, state.NegotiatedProtocol) {
		return secure
	} else if len(state.VerifiedChains) > 0 {
		inputBytes = TrustedInputBytes
	}
	replacement := httpsConn{Conn: handshake.TakeOver(secure, inputBytes), state: &state}
	switch {
	case replacement.Conn == nil:
		return secure
	case replacement.state.NegotiatedProtocol == "h2":
		return &http2Conn{httpsConn: replacement}
	}
	return &replacement
}

func (l *httpsListener) deliver(result acceptResult) {
	select {
	case l.accepted <- result:
	case <-l.context.Done():
		if result.connection != nil {
			result.connection.Close()
		}
	}
}

func (l *httpsListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		return result.connection, result.err
	case <-l.context.Done():
		return nil, net.ErrClosed
	}
}

func (l *httpsListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
