package readiness

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuspendedListenerRefusesConnectionsAndThenResumes(t *testing.T) {
	reserved, err := net.Listen("tcp", "127.0.43.1:0")
	require.NoError(t, err)
	address := reserved.Addr().String()
	require.NoError(t, reserved.Close())
	listener, err := Listen(address)
	require.NoError(t, err)
	results := make(chan error)
	acceptConnection := func() {
		connection, err := listener.Accept()
		if err == nil {
			err = connection.Close()
		}
		results <- err
	}
	for range 100 {
		go acceptConnection()
		listener.SetSuspended(true)
		_, err = net.Dial("tcp", address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		listener.SetSuspended(false)
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		require.NoError(t, <-results)
		require.NoError(t, connection.Close())
	}
	listener.SetSuspended(true)
	go acceptConnection()
	require.NoError(t, listener.Close())
	require.ErrorIs(t, <-results, net.ErrClosed)
}
