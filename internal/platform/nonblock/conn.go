// Package nonblock makes system calls that cannot block without notifying the Go scheduler.
//
// An ordinary call wakes the runtime's monitor thread in an idle process, and in a busy one hands
// its processor to another thread after 20 µs. Either costs more CPU than a small read does
// (journal/scheduler-wakeups.md). Waiting still goes through the runtime's poller, so deadlines
// and Close work as usual.
package nonblock

import (
	"errors"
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
	unsentFile    FileRange
	vector        []unix.Iovec
	waitsForSpace bool
	writeErr      error

	collectMutex sync.Mutex
	collected    []byte // has capacity only during Coalesce
	sink         Sink
	pair         [2][]byte
	cork         corkState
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
	unsent, _, err = c.WriteVectorAndFile(pieces, FileRange{}, wait)
	return unsent, err
}

// WriteVectorAndFile is WriteVector followed by a part of a file. Unless wait is set, it also
// stops if that is not in the page cache.
func (c *Conn) WriteVectorAndFile(pieces [][]byte, file FileRange, wait bool) (unsent [][]byte, unsentFile FileRange, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.unsent, c.unsentFile, c.waitsForSpace, c.writeErr = pieces, file, wait, nil
	if err = c.raw.Write(c.writeCallback); err == nil {
		err = c.describeError("write", c.writeErr)
	}
	unsent, unsentFile = c.unsent, c.unsentFile
	c.unsent, c.unsentFile = nil, FileRange{}
	return unsent, unsentFile, err
}

func (c *Conn) writeDescriptor(descriptor uintptr) (finished bool) {
	annotateWrite(descriptor)
	for c.consumeUnsent(0); len(c.unsent) > 0 || c.unsentFile.Length > 0; {
		var err error
		if len(c.unsent) > 0 {
			err = c.sendPieces(descriptor)
		} else {
			err = c.unsentFile.sendTo(descriptor, c.waitsForSpace)
		}
		if errors.Is(err, unix.EAGAIN) {
			return !c.waitsForSpace
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			c.writeErr = os.NewSyscallError("send", err)
			break
		}
	}
	return true
}

// sendPieces makes one system call. A file that follows shares a packet with the last piece.
func (c *Conn) sendPieces(descriptor uintptr) error {
	vector, remaining := c.vector[:0], maxCallBytes
	for _, piece := range c.unsent[:min(len(c.unsent), maxVectorLength)] {
		if length := min(len(piece), remaining); length > 0 {
			vector = append(vector, unix.Iovec{Base: &piece[0]})
			vector[len(vector)-1].SetLen(length)
			remaining -= length
		}
	}
	message, flags := unix.Msghdr{Iov: &vector[0]}, uintptr(unix.MSG_NOSIGNAL)
	if message.SetIovlen(len(vector)); c.unsentFile.Length > 0 {
		flags |= unix.MSG_MORE
	}
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), flags)
	clear(vector)
	if c.vector = vector; errno != 0 {
		return errno
	}
	c.consumeUnsent(int(count))
	return nil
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
