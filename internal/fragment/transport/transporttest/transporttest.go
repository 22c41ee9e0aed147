// Package transporttest runs servers of the read protocol in tests, behind a pausable proxy.
package transporttest

import (
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// CreateCredentials returns the credentials of a new cluster.
func CreateCredentials(t testing.TB) *credentials.Credentials {
	created, err := credentials.Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	return created
}

// StartServer serves handler until the test ends, and returns the address.
func StartServer(t testing.TB, clusterCredentials *credentials.Credentials, handler transport.Handler) string {
	logger := slog.New(slog.DiscardHandler)
	server := &http.Server{TLSConfig: clusterCredentials.NewTLSConfig(), ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	listener := transport.Register(server, createListener(t), handler, logger)
	go server.ServeTLS(listener, "", "") //nolint:errcheck // It returns ErrServerClosed.
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func createListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// Proxy forwards connections to a server. It can act as a paused or a dead one.
type Proxy struct {
	Address string

	changed     *sync.Cond
	allowance   int64 // response bytes that may still pass
	dead        bool
	connections []net.Conn
	silent      map[io.Writer]bool
}

// StartProxy forwards to target until the test ends.
func StartProxy(t testing.TB, target string) *Proxy {
	listener := createListener(t)
	proxy := &Proxy{Address: listener.Addr().String(), changed: sync.NewCond(new(sync.Mutex)), allowance: math.MaxInt64, silent: map[io.Writer]bool{}}
	t.Cleanup(proxy.Kill)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go proxy.forwardConnection(client, target)
		}
	}()
	return proxy
}

func (p *Proxy) update(change func()) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	change()
	p.changed.Broadcast()
}

// PauseAfter holds back all response bytes after the next byteCount.
func (p *Proxy) PauseAfter(byteCount int64) { p.update(func() { p.allowance = byteCount }) }

// SilenceConnections drops all further responses on the open connections. New ones work, as they do
// after a partition while TCP still delays its retransmissions on the old ones.
func (p *Proxy) SilenceConnections() {
	p.update(func() {
		for _, connection := range p.connections {
			p.silent[connection] = true
		}
	})
}

// Resume ends PauseAfter and Kill.
func (p *Proxy) Resume() { p.update(func() { p.allowance, p.dead = math.MaxInt64, false }) }

// Kill closes all connections, and each new one until Resume.
func (p *Proxy) Kill() {
	p.update(func() {
		for _, connection := range p.connections {
			connection.Close()
		}
		p.allowance, p.dead, p.connections = math.MaxInt64, true, nil
	})
}

func (p *Proxy) forwardConnection(client net.Conn, target string) {
	defer client.Close()
	var dead bool
	if p.update(func() { dead, p.connections = p.dead, append(p.connections, client) }); dead {
		return
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(pausableWriter{p, client}, server)
}

type pausableWriter struct {
	proxy  *Proxy
	output io.Writer
}

func (w pausableWriter) Write(data []byte) (written int, err error) {
	var isSilent bool
	if w.proxy.update(func() { isSilent = w.proxy.silent[w.output] }); isSilent {
		return len(data), nil
	}
	for err == nil && written < len(data) {
		var count int
		w.proxy.update(func() {
			for w.proxy.allowance == 0 {
				w.proxy.changed.Wait()
			}
			count = int(min(int64(len(data)-written), w.proxy.allowance))
			w.proxy.allowance -= int64(count)
		})
		count, err = w.output.Write(data[written:][:count])
		written += count
	}
	return written, err
}
