package nonblock

import (
	"context"
	"net"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Listener accepts connections as *Conn.
type Listener struct{ net.Listener }

// Listen binds a TCP address.
func Listen(address string) (Listener, error) {
	listener, err := net.Listen("tcp", address)
	return Listener{listener}, err
}

// ListenInCluster is Listen for connections from other nodes.
func ListenInCluster(address string) (Listener, error) {
	listener, err := (&net.ListenConfig{Control: replacePacing}).Listen(context.Background(), "tcp", address)
	return Listener{listener}, err
}

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(connection), nil
}

// Dial connects to another node, and returns a *Conn. It sets dialer.Control.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	dialer.Control = replacePacing
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return NewConn(connection), nil
}

// replacePacing replaces BBR, which arms a timer for most packets, by Reno, which every user may
// select (journal/read-cpu.md). BBR's pacing stays on if it is replaced after the TCP handshake.
func replacePacing(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { // The option affects only speed.
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
