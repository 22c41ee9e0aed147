package readiness

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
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
	// Either reason suspends the socket.
	isSuspended, isOverloaded bool
	// queued has the descriptors that SetOverloaded has taken from the kernel's queue, for Accept.
	queued []int
}

// maxQueuedCount bounds the descriptors that no limit on connections has counted yet.
const maxQueuedCount = 512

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
	if l.isSuspended = isSuspended; isSuspended {
		l.closeQueued()
	}
	l.updateSocket()
}

// SetOverloaded is SetSuspended, but Accept still returns the connections that the kernel has established.
func (l *Listener) SetOverloaded(isOverloaded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isOverloaded = isOverloaded
	l.updateSocket()
}

func (l *Listener) updateSocket() {
	_ = l.socket.Control(func(descriptor uintptr) { // It fails only after Close.
		if l.isOverloaded && !l.isSuspended {
			l.drainKernelQueue(descriptor)
		}
		// A call of Accept that waits for the kernel notices queued only while the socket is suspended.
		switch isSuspended := l.isSuspended || l.isOverloaded || len(l.queued) > 0; {
		case isSuspended && l.resumed == nil && stopListening(descriptor):
			l.resumed, l.suspensionCount = make(chan struct{}), l.suspensionCount+1
		case !isSuspended && l.resumed != nil:
			l.resumeErr = unix.Listen(int(descriptor), math.MaxUint16) // The kernel lowers the backlog to its limit.
			l.endSuspension()
		}
	})
}

// stopListening and drainKernelQueue make raw calls, which keep the processor.
func stopListening(socket uintptr) (isStopped bool) {
	_, _, errno := unix.RawSyscall(unix.SYS_SHUTDOWN, socket, unix.SHUT_RD, 0)
	return errno == 0
}

func (l *Listener) drainKernelQueue(socket uintptr) {
	for len(l.queued) < maxQueuedCount {
		descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, socket, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if errno != 0 {
			return
		}
		l.queued = append(l.queued, int(descriptor))
	}
}

func (l *Listener) closeQueued() {
	for _, descriptor := range l.queued {
		_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(descriptor), 0, 0) // Nothing was sent.
	}
	l.queued = nil
}

// takeQueued returns nil and no error if queued is empty.
func (l *Listener) takeQueued() (net.Conn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queued) == 0 {
		return nil, nil
	}
	file := os.NewFile(uintptr(l.queued[0]), "connection")
	defer file.Close()
	if l.queued = l.queued[1:]; len(l.queued) == 0 {
		l.updateSocket()
	}
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return nonblock.NewConn(connection), nil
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
		if connection, err := l.takeQueued(); connection != nil || err != nil {
			return connection, err
		}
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
	l.closeQueued()
	return l.Listener.Close()
}
