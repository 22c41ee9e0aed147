package etcdadapter

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"
)

// acknowledgementTimeout ends a peer's connection on which sent data stays unacknowledged.
const acknowledgementTimeout = 2 * time.Second

// listenForPeers returns the listener on whose connections the replica sends its Raft messages.
// etcd's read timeout for those streams has no effect, so without TCP_USER_TIMEOUT a stream stays
// silent after a partition until TCP's next retransmission (journal/catalog-tail-latency.md).
func listenForPeers(address string) (net.Listener, error) {
	return transport.NewListenerWithOpts(address, "http", transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout),
		func(options *transport.ListenerOptions) { options.ListenConfig.Control = setUserTimeout }) // Accepted connections inherit it.
}

func setUserTimeout(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
	return cmp.Or(err, optionErr)
}
