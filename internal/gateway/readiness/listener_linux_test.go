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

func TestOverloadedListenerKeepsEstablishedConnections(t *testing.T) {
	reserved, err := net.Listen("tcp", "127.0.43.2:0")
	require.NoError(t, err)
	address := reserved.Addr().String()
	require.NoError(t, reserved.Close())
	listener, err := Listen(address)
	require.NoError(t, err)
	defer listener.Close()
	first, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer first.Close()
	second, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer second.Close()
	requireRefusal := func() {
		_, err := net.Dial("tcp", address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	}

	listener.SetOverloaded(true)
	listener.SetSuspended(false)
	requireRefusal()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = accepted.Write([]byte("x"))
	require.NoError(t, err)
	_, err = first.Read(make([]byte, 1))
	require.NoError(t, err)

	listener.SetSuspended(true)
	_, err = second.Read(make([]byte, 1))
	require.Error(t, err, "a suspension ends the connections that wait")
	listener.SetOverloaded(false)
	requireRefusal()
	listener.SetSuspended(false)
	third, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer third.Close()

	listener.SetOverloaded(true)
	listener.SetOverloaded(false)
	requireRefusal()
	accepted, err = listener.Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	fourth, err := net.Dial("tcp", address)
	require.NoError(t, err, "the socket listens again once no connection waits")
	require.NoError(t, fourth.Close())
}
