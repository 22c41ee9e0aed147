package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/transport"
	"github.com/sovira/vodstore/internal/transport/transporttest"
)

func TestSilentNodesLimitDialsOnlyBriefly(t *testing.T) {
	const slotCount, slotTimeout = 64, 500 * time.Millisecond
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, listener.SetDeadline(time.Now().Add(20*time.Second)))
	client := transport.NewClient(transport.ClientConfig{TLS: transporttest.CreateCredentials(t).NewTLSConfig()})
	defer client.Close()
	start := time.Now()
	for range slotCount + 1 {
		client.AddPeer(listener.Addr().String())
	}
	for range slotCount + 1 {
		connection, err := listener.Accept()
		require.NoError(t, err)
		defer connection.Close()
	}
	assert.GreaterOrEqual(t, time.Since(start), slotTimeout)
}
