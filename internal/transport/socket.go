package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/buffer"
)

const (
	readBufferBytes = 64 << 10
	// Reads of at least directReadBytes bypass the read buffer on a plaintext connection.
	directReadBytes = 16 << 10
)

// socket is a TCP connection below TLS. Until enableBatching it passes everything through.
// Afterwards it combines many frames or TLS records in each system call, and holds a read buffer
// only while that contains data, so an idle connection costs little memory.
type socket struct {
	*net.TCPConn
	raw       syscall.RawConn // set by enableBatching
	plaintext bool

	input     *buffer.Buffer
	unread    []byte
	readError error
	fillInput func(descriptor uintptr) bool

	// output is what Write has accepted and no flush has sent yet. It needs a mutex because TLS
	// writes alerts from the receiving goroutine.
	outputMutex sync.Mutex
	output      []byte
	writeOutput func(descriptor uintptr) bool
}

// socketListener lets the read protocol reach the socket below an accepted TLS connection.
type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{TCPConn: connection.(*net.TCPConn)}, nil
}

// enableBatching returns the stream that carries frames after the handshake.
func (s *socket) enableBatching(secure *tls.Conn) (stream io.ReadWriter, err error) {
	s.fillInput, s.writeOutput = s.readAvailable, s.writeAvailable // Bound once, not for each call.
	s.raw, err = s.SyscallConn()
	if s.plaintext = secure.ConnectionState().NegotiatedProtocol == plaintextProtocol; s.plaintext {
		return s, err
	}
	return secure, err
}

func (s *socket) Read(output []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.raw == nil || (s.plaintext && len(output) >= directReadBytes) {
			return s.TCPConn.Read(output)
		}
		if err := s.raw.Read(s.fillInput); err != nil {
			return 0, err
		}
		if s.readError != nil {
			return 0, s.readError
		}
	}
	count := copy(output, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		s.input.Release()
		s.input, s.unread = nil, nil
	}
	return count, nil
}

// readAvailable returns false to wait until the descriptor is readable.
func (s *socket) readAvailable(descriptor uintptr) bool {
	input := buffer.Get(readBufferBytes)
	count, err := syscall.Read(int(descriptor), input.Bytes())
	if count > 0 {
		s.input, s.unread = input, input.Bytes()[:count]
		return true
	}
	input.Release()
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	if s.readError = err; err == nil {
		s.readError = io.EOF
	}
	return true
}

// Write only appends to the output once batching is enabled.
func (s *socket) Write(data []byte) (int, error) {
	if s.raw == nil {
		return s.TCPConn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output = append(s.output, data...)
	return len(data), nil
}

// setOutput provides the memory for later writes.
func (s *socket) setOutput(memory []byte) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output = memory
}

// tryFlush sends what the kernel accepts without blocking, and reports whether that was all.
// After a failure it returns false, and flush then returns the error.
func (s *socket) tryFlush() bool {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return s.raw.Write(s.writeOutput) == nil && len(s.output) == 0
}

func (s *socket) writeAvailable(descriptor uintptr) bool {
	if count, _ := syscall.Write(int(descriptor), s.output); count > 0 {
		s.output = s.output[:copy(s.output, s.output[count:])]
	}
	return true
}

// flush blocks until the output is sent.
func (s *socket) flush() error {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	_, err := s.TCPConn.Write(s.output)
	s.output = s.output[:0]
	return err
}

// limitUnsentBytes keeps waiting responses in the process, where an urgent one can pass them,
// instead of in the kernel's send buffer.
func limitUnsentBytes(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) { // The option affects only latency.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*maxChunkBytes)
	})
}
