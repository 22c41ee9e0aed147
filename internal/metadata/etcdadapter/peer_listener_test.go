package etcdadapter

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A peer that reads nothing stands in for a partition: the kernel must end the connection, which
// gives ETIMEDOUT. The write deadline, which needs a full send buffer, gives another error.
func TestPeerConnectionEndsWithoutAcknowledgements(t *testing.T) {
	listener, err := listenForPeers("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer peer.Close()
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	for data := make([]byte, 1<<20); err == nil; {
		_, err = connection.Write(data)
	}
	require.ErrorIs(t, err, syscall.ETIMEDOUT)
}
