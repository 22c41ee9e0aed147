package descriptors

import (
	"crypto/tls"
	"maps"
	"net"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// shutdownState lets every goroutine of a connection do each step of a shutdown. In a starved process, a preempted
// goroutine waits behind all others for seconds (journal/bugs/slow_gateway_delays_own_requests.md).
type shutdownState struct {
	// queue is nil, or a closed channel with the sockets that remain.
	queue atomic.Pointer[chan syscall.RawConn]
}

// SetShuttingDown returns at once. While isShuttingDown, a change of any connection's state ends all connections
// that are a syscall.Conn, which those of S3 encoders are not.
func (p *Pool) SetShuttingDown(isShuttingDown bool) {
	if isShuttingDown {
		p.shutdown.Store(&shutdownState{})
	} else {
		p.shutdown.Store(nil)
	}
}

// listSockets begins with those whose clients wait, because ending all takes a starved process several time slices.
func (p *Pool) listSockets() *chan syscall.RawConn {
	p.mutex.Lock()
	connections := maps.Clone(p.connections)
	p.mutex.Unlock()
	queue := make(chan syscall.RawConn, len(connections))
	idle, polled := make([]syscall.RawConn, 0, len(connections)), make([]unix.PollFd, 0, len(connections))
	addPolled := func(descriptor uintptr) {
		polled = append(polled, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	}
	for connection, idleElement := range connections {
		switch socket := getSocket(connection); {
		case socket == nil:
		case idleElement == nil:
			queue <- socket
		case socket.Control(addPolled) == nil:
			idle = append(idle, socket)
		}
	}
	if len(polled) > 0 { // The result affects only the order. A raw call keeps the processor.
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled[0])), uintptr(len(polled)), uintptr(unsafe.Pointer(new(unix.Timespec))), 0, 0, 0)
	}
	for _, hasRequest := range []bool{true, false} {
		for index, socket := range idle {
			if (polled[index].Revents != 0) == hasRequest {
				queue <- socket
			}
		}
	}
	close(queue)
	return &queue
}

// ContinueShutdown ends own, which may be nil, and then the other connections. It needs SetShuttingDown.
func (p *Pool) ContinueShutdown(own net.Conn) {
	state := p.shutdown.Load()
	if state == nil {
		return
	}
	if socket := getSocket(own); socket != nil {
		shutDownSocket(socket)
	}
	if state.queue.Load() == nil {
		state.queue.CompareAndSwap(nil, p.listSockets())
	}
	for socket := range *state.queue.Load() {
		shutDownSocket(socket)
	}
}

// getSocket returns nil if connection has none.
func getSocket(connection net.Conn) (socket syscall.RawConn) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	if exposed, isExposed := connection.(syscall.Conn); isExposed {
		socket, _ = exposed.SyscallConn() // It is nil after an error.
	}
	return socket
}

// shutDownSocket, unlike Close, waits for no other goroutine.
func shutDownSocket(socket syscall.RawConn) {
	// The connection may have ended already. A raw call keeps the processor.
	_ = socket.Control(func(descriptor uintptr) {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SHUTDOWN, descriptor, syscall.SHUT_RDWR, 0)
	})
}
