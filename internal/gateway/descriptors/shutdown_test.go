package descriptors

import (
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// openConnections returns the clients' ends of idle connections of pool, and the server's.
func openConnections(t *testing.T, pool *Pool, count int) (clients, accepted []net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for range count {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { client.Close(); server.Close() })
		require.NoError(t, client.SetDeadline(time.Now().Add(10*time.Second)))
		pool.recordState(server, http.StateNew)
		clients, accepted = append(clients, client), append(accepted, server)
	}
	return clients, accepted
}

// The goroutine that has begun the shutdown never runs again.
func TestAnyConnectionCompletesAShutdown(t *testing.T) {
	pool := NewFixedPool(10)
	listener := LimitConnections(t.Context(), nil, pool)
	clients, accepted := openConnections(t, pool, 3)
	pool.SetShuttingDown(true)
	listener.RecordState(accepted[0], http.StateActive)
	lateClients, lateAccepted := openConnections(t, pool, 2)
	listener.RecordState(lateAccepted[0], http.StateActive)
	for _, client := range append(clients, lateClients[0]) {
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}

	pool.SetShuttingDown(false)
	listener.RecordState(lateAccepted[1], http.StateActive)
	_, err := lateAccepted[1].Write([]byte("x"))
	require.NoError(t, err)
}

func TestShutdownBeginsWithTheConnectionsWhoseClientsWait(t *testing.T) {
	pool := NewFixedPool(100)
	clients, accepted := openConnections(t, pool, 50)
	pool.recordState(accepted[10], http.StateActive)
	_, err := clients[20].Write([]byte("GET"))
	require.NoError(t, err)
	_, err = accepted[20].Read(make([]byte, 1)) // The rest has then arrived too.
	require.NoError(t, err)
	getDescriptor := func(socket syscall.RawConn) (result uintptr) {
		require.NoError(t, socket.Control(func(descriptor uintptr) { result = descriptor }))
		return result
	}
	queue := *pool.listSockets()
	require.Len(t, queue, len(accepted))
	for _, index := range []int{10, 20} {
		require.Equal(t, getDescriptor(getSocket(accepted[index])), getDescriptor(<-queue))
	}
}
