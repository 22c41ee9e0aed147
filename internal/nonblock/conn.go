// Package nonblock makes system calls that cannot block without notifying the Go scheduler.
//
// An ordinary call wakes the runtime's monitor thread in an idle process, and in a busy one hands
// its processor to another thread after 20 µs. Either costs more CPU than a small read does
// (journal/scheduler-wakeups.md). Waiting still goes through the runtime's poller, so deadlines
// and Close work as usual.
package nonblock

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxCallBytes bounds the time for which a call cannot be preempted.
	maxCallBytes = 1 << 20
	// maxVectorLength is IOV_MAX.
	maxVectorLength = 1024
)

// Conn is a TCP connection whose Read and Write use raw system calls.
type Conn struct {
	*net.TCPConn
	raw syscall.RawConn

	// The callbacks are bound once and take their arguments from fields, so no call allocates.
	readMutex    sync.Mutex
	readCallback func(descriptor uintptr) bool
	destination  []byte
	readCount    int
	readErr      error

	writeMutex    sync.Mutex
	writeCallback func(descriptor uintptr) bool
	unsent        [][]byte
	vector        []unix.Iovec
	waitsForSpace bool
	writeErr      error

	collectMutex sync.Mutex
	collected    []byte // has capacity only during Coalesce
	sink         Sink
	pair         [2][]byte
}

// NewConn wraps a connection that net.Dial or Accept returned for the network "tcp". It
// returns a *Conn unchanged.
func NewConn(connection net.Conn) *Conn {
	if wrapped, found := connection.(*Conn); found {
		return wrapped
	}
	c := &Conn{TCPConn: connection.(*net.TCPConn)}
	c.raw, _ = c.SyscallConn() // It fails only for a zero TCPConn.
	c.readCallback, c.writeCallback = c.readDescriptor, c.writeDescriptor
	return c
}

// Listener accepts connections as *Conn.
type Listener struct{ net.Listener }

// Listen binds a TCP address.
func Listen(address string) (Listener, error) {
	listener, err := net.Listen("tcp", address)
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

// Dial connects to a TCP address, and returns a *Conn.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return NewConn(connection), nil
}

// ReadDescriptor reads from a non-blocking descriptor. It returns 0 and no error if the read
// would block, and io.EOF at the end of the stream. destination must not be empty.
func ReadDescriptor(descriptor uintptr, destination []byte) (int, error) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&destination[0])), uintptr(min(len(destination), maxCallBytes)))
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	annotateRead(descriptor)
	return int(count), nil
}

// Read implements net.Conn.
func (c *Conn) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.destination = destination
	err := c.raw.Read(c.readCallback)
	if c.destination = nil; err != nil {
		return 0, err
	}
	return c.readCount, c.describeError("read", c.readErr)
}

func (c *Conn) readDescriptor(descriptor uintptr) (finished bool) {
	c.readCount, c.readErr = ReadDescriptor(descriptor, c.destination)
	return c.readCount > 0 || c.readErr != nil
}

// WriteVector sends pieces, whose elements it modifies, and returns those that are unsent. Unless
// wait is set, it stops when the kernel's send buffer is full.
func (c *Conn) WriteVector(pieces [][]byte, wait bool) (unsent [][]byte, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.unsent, c.waitsForSpace, c.writeErr = pieces, wait, nil
	if err = c.raw.Write(c.writeCallback); err == nil {
		err = c.describeError("write", c.writeErr)
	}
	unsent, c.unsent = c.unsent, nil
	return unsent, err
}

func (c *Conn) writeDescriptor(descriptor uintptr) (finished bool) {
	annotateWrite(descriptor)
	for c.consumeUnsent(0); len(c.unsent) > 0; {
		vector, remaining := c.vector[:0], maxCallBytes
		for _, piece := range c.unsent[:min(len(c.unsent), maxVectorLength)] {
			if length := min(len(piece), remaining); length > 0 {
				vector = append(vector, unix.Iovec{Base: &piece[0]})
				vector[len(vector)-1].SetLen(length)
				remaining -= length
			}
		}
		count, _, errno := unix.RawSyscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vector[0])), uintptr(len(vector)))
		clear(vector)
		c.vector = vector
		switch errno {
		case 0:
			c.consumeUnsent(int(count))
		case unix.EAGAIN:
			return !c.waitsForSpace
		default:
			c.writeErr = os.NewSyscallError("writev", errno)
			return true
		}
	}
	return true
}

// consumeUnsent removes count bytes and the empty pieces that follow them.
func (c *Conn) consumeUnsent(count int) {
	for len(c.unsent) > 0 && len(c.unsent[0]) <= count {
		count -= len(c.unsent[0])
		c.unsent[0], c.unsent = nil, c.unsent[1:]
	}
	if count > 0 {
		c.unsent[0] = c.unsent[0][count:]
	}
}

// describeError wraps the failure of a system call as package net does.
func (c *Conn) describeError(operation string, err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // ReadDescriptor does not wrap io.EOF.
		return err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}
