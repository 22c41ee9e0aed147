package descriptors

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts the connections of dial.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}
func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) dial() net.Conn {
	client, server := net.Pipe()
	l <- server
	return client
}

// startServer allows 2 connections. A request for /blocked ends when released is closed.
func startServer(t *testing.T, released chan struct{}) pipeListener {
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/blocked" {
			<-released
		}
	})}
	ctx, cancel := context.WithCancel(t.Context())
	listener := make(pipeListener, 10)
	limited := LimitConnections(ctx, listener, newPool(ctx, func() Usage { return Usage{OpenCount: 20, Limit: 20} }))
	server.ConnState = limited.RecordState
	go func() { _ = server.Serve(limited) }()
	t.Cleanup(func() { cancel(); server.Close() })
	synctest.Wait()
	return listener
}

func sendRequest(t *testing.T, connection net.Conn, path string) {
	_, err := io.WriteString(connection, "GET "+path+" HTTP/1.1\r\nHost: gateway\r\n\r\n")
	require.NoError(t, err)
}

func requireResponse(t *testing.T, connection net.Conn) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func TestNewConnectionReplacesTheOneThatHasBeenIdleForLongest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startServer(t, nil)
		reused, unused := listener.dial(), listener.dial()
		time.Sleep(minIdleDuration)
		sendRequest(t, reused, "/")
		requireResponse(t, reused)
		startedAt := time.Now()
		for _, connection := range []net.Conn{listener.dial(), reused} {
			sendRequest(t, connection, "/")
			requireResponse(t, connection)
		}
		require.Zero(t, time.Since(startedAt))
		_ = unused.SetReadDeadline(time.Now().Add(time.Second)) // It fails on a closed pipe.
		_, err := unused.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestNewConnectionWaitsWhileAllOthersHaveRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		listener := startServer(t, released)
		active := []net.Conn{listener.dial(), listener.dial()}
		for _, connection := range active {
			sendRequest(t, connection, "/blocked")
		}
		waiting, startedAt := listener.dial(), time.Now()
		time.AfterFunc(time.Minute, func() { close(released) })
		go func() {
			for _, connection := range active {
				requireResponse(t, connection)
			}
		}()
		sendRequest(t, waiting, "/")
		requireResponse(t, waiting)
		require.InDelta(t, time.Minute+minIdleDuration, time.Since(startedAt), float64(2*retryInterval))
	})
}

func TestShutDownConnectionsEndsAWaitingRequest(t *testing.T) {
	pool := NewPool(t.Context())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		pool.SetShuttingDown(true)
		pool.ContinueShutdown(nil)
		<-request.Context().Done()
	}))
	limited := LimitConnections(t.Context(), server.Listener, pool)
	server.Listener, server.Config.ConnState = limited, limited.RecordState
	server.StartTLS()
	defer server.Close()
	if response, err := server.Client().Get(server.URL); err == nil {
		require.NoError(t, response.Body.Close())
		t.Fatalf("status=%d, expected no response", response.StatusCode)
	}
}

// exhaustedListener fails as without descriptors, failureCount times.
type exhaustedListener struct {
	pipeListener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.failureCount--; l.failureCount >= 0 {
		return nil, &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.EMFILE)}
	}
	return l.pipeListener.Accept()
}

func TestAcceptOutlastsALackOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &exhaustedListener{make(pipeListener, 1), 3}
		listener.dial()
		_, err := LimitConnections(t.Context(), listener, NewFixedPool(1)).Accept()
		require.NoError(t, err)
	})
}

func TestIdleConnectionsYieldToOtherDescriptorsWithoutANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var openCount atomic.Int64
		pool := newPool(t.Context(), func() Usage { return Usage{OpenCount: int(openCount.Load()), Limit: 100} })
		synctest.Wait()
		for range 80 {
			_, server := net.Pipe()
			pool.recordState(server, http.StateNew)
		}
		countConnections := func() int {
			synctest.Wait()
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			return len(pool.connections)
		}
		openCount.Store(90)
		time.Sleep(2 * SampleInterval)
		require.Equal(t, 80, countConnections())
		openCount.Store(97)
		time.Sleep(SampleInterval)
		require.Equal(t, 73, countConnections())
	})
}
