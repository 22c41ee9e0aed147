package readiness

import (
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Listener can make the kernel refuse connections, which takes none of the process's CPU time.
type Listener struct {
	net.Listener
	socket syscall.RawConn

	mutex sync.Mutex
	// resumed is nil while the socket listens. suspensionCount tells Accept whether a suspension has caused its error.
	resumed         chan struct{}
	suspensionCount int
	resumeErr       error
}

// Listen binds a TCP address. The kernel keeps only a port other than 0 through a suspension.
func Listen(address string) (*Listener, error) {
	listener, err := nonblock.Listen(address)
	if err != nil {
		return nil, err
	}
	socket, err := listener.Listener.(syscall.Conn).SyscallConn()
	return &Listener{Listener: listener, socket: socket}, err
}

// SetSuspended also resets the connections that have not been accepted. It has no effect on systems other than Linux.
func (l *Listener) SetSuspended(isSuspended bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.socket.Control(func(descriptor uintptr) { // It fails only after Close.
		switch {
		case isSuspended && l.resumed == nil && unix.Shutdown(int(descriptor), unix.SHUT_RD) == nil:
			l.resumed, l.suspensionCount = make(chan struct{}), l.suspensionCount+1
		case !isSuspended && l.resumed != nil:
			l.resumeErr = unix.Listen(int(descriptor), math.MaxUint16) // The kernel lowers the backlog to its limit.
			l.endSuspension()
		}
	})
}

func (l *Listener) endSuspension() {
	if l.resumed != nil {
		close(l.resumed)
		l.resumed = nil
	}
}

func (l *Listener) getState() (resumed <-chan struct{}, suspensionCount int, resumeErr error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.resumed, l.suspensionCount, l.resumeErr
}

// Accept waits for the end of a suspension.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		resumed, countBefore, resumeErr := l.getState()
		if resumed != nil {
			<-resumed
			continue
		} else if resumeErr != nil {
			return nil, fmt.Errorf("listen on %s again: %w", l.Addr(), resumeErr)
		}
		connection, err := l.Listener.Accept()
		if _, count, _ := l.getState(); !errors.Is(err, unix.EINVAL) || count == countBefore {
			return connection, err
		}
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.endSuspension()
	return l.Listener.Close()
}
