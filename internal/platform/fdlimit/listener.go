// Package fdlimit keeps accepted connections from taking a process's last file descriptors.
package fdlimit

import (
	"log/slog"
	"net"
	"syscall"
	"time"
)

// refusalDelay slows the clients' repetitions, by leaving them in the kernel's queue.
const refusalDelay = 10 * time.Millisecond

type limitedListener struct {
	net.Listener
	maxShare float64
	logger   *slog.Logger
}

// LimitListener returns a listener that closes a new connection if maxShare of the limit on open files is in use.
//
// The kernel assigns the lowest free descriptor, so the connection's own number tells that. All listeners of a process
// therefore share the limit, and the higher numbers remain for its files and its own calls.
func LimitListener(listener net.Listener, maxShare float64, logger *slog.Logger) net.Listener {
	return limitedListener{listener, maxShare, logger}
}

func getLimit() uint64 {
	limit := syscall.Rlimit{Cur: 1 << 62}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return limit.Cur
}

// Accept implements net.Listener.
func (l limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		limit := getLimit()
		if float64(getDescriptor(connection)) < l.maxShare*float64(limit) {
			return connection, nil
		}
		connection.Close()
		l.logger.Warn("refusing connections near the limit on open files; raise it", "limit", limit, "address", l.Addr().String())
		time.Sleep(refusalDelay)
	}
}

// getDescriptor returns 0 for a connection that has none.
func getDescriptor(connection net.Conn) (number uintptr) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { number = descriptor })
		}
	}
	return number
}
