package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const (
	readBufferBytes = 64 << 10
	// Reads of at least directReadBytes bypass the read buffer on a plaintext connection.
	directReadBytes = 16 << 10
)

// socket is a TCP connection below TLS. It reads many frames or TLS records in each system call,
// and holds a read buffer only while that contains data, so an idle connection costs little memory.
type socket struct {
	*nonblock.Conn
	raw syscall.RawConn
	// batching and plaintext are set by enableBatching.
	batching, plaintext bool

	input             *buffer.Buffer
	unread            []byte
	inputBytes        int // the size of the next input buffer
	followsDirectRead bool
	readError         error
	fillInput         func(descriptor uintptr) bool

	// output is what Write has accepted while batching. It needs a mutex because TLS writes alerts
	// from the receiving goroutine.
	outputMutex sync.Mutex
	output      []byte
}

func newSocket(connection net.Conn) *socket {
	s := &socket{Conn: nonblock.NewConn(connection)}
	s.raw, _ = s.SyscallConn()    // It fails only for a zero TCPConn.
	s.fillInput = s.readAvailable // Bound once, not for each call.
	return s
}

// socketListener lets the read protocol reach the socket below an accepted TLS connection.
type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newSocket(connection), nil
}

// enableBatching makes Write collect output for swapOutput. It returns the stream that carries
// frames after the handshake.
func (s *socket) enableBatching(secure *tls.Conn) io.ReadWriter {
	s.batching = true
	if s.plaintext = secure.ConnectionState().NegotiatedProtocol == plaintextProtocol; s.plaintext {
		return s
	}
	return secure
}

func (s *socket) Read(output []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.plaintext && len(output) >= directReadBytes {
			s.followsDirectRead = true
			return s.Conn.Read(output)
		}
		// A large frame is usually followed by another, whose payload should not be copied twice.
		if s.inputBytes = readBufferBytes; s.followsDirectRead {
			s.inputBytes, s.followsDirectRead = len(output)+responseHeaderSize+erasure.BlockHeaderSize, false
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
	input := buffer.Get(s.inputBytes)
	count, err := nonblock.ReadDescriptor(descriptor, input.Bytes())
	if count > 0 {
		s.input, s.unread = input, input.Bytes()[:count]
		return true
	}
	input.Release()
	s.readError = err
	return err != nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.batching {
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output = append(s.output, data...)
	return len(data), nil
}

// swapOutput returns the collected output, and provides the memory for later writes.
func (s *socket) swapOutput(memory []byte) (output []byte) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output, s.output = s.output, memory
	return output
}

// limitUnsentBytes keeps waiting responses in the process, where an urgent one can pass them,
// instead of in the kernel's send buffer.
func (s *socket) limitUnsentBytes() {
	_ = s.raw.Control(func(descriptor uintptr) { // The option affects only latency.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*maxChunkBytes)
	})
}
