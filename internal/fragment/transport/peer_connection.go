package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const (
	connectTimeout = 3 * time.Second
	// handshakeTimeout is long because the kernel of a paused node accepts connections: waiting
	// on one notices the node's return at once, and does not fill its accept queue.
	handshakeTimeout = 25 * time.Second
)

type clientConnection struct {
	socket           *socket
	stream           io.ReadWriter
	acceptsExtension bool
	acceptsQueries   bool
	// header and blockHeader belong to the receiving goroutine.
	header      [responseHeaderSize]byte
	blockHeader [erasure.BlockHeaderSize]byte
	// batch belongs to the client's sending goroutine or, while blocked is set, to the one that waits.
	batch batch
	// The peer's mutex guards the rest.
	usedAt  time.Time
	blocked bool // a goroutine is waiting for the kernel to accept the socket's output
}

// close makes the receiving goroutine exit.
func (c *clientConnection) close() { _ = c.socket.Close() }

// runConnection dials, and leaves the receiving to a new goroutine: the key exchange grows the
// stack to tens of KiB, which the next dial can then reuse.
func (p *Peer) runConnection() {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	dialed, err := nonblock.Dial(p.context, &dialer, p.address)
	if err != nil {
		p.endConnection(err)
		return
	}
	connection := &clientConnection{socket: newSocket(dialed)}
	stopWatching := context.AfterFunc(p.context, connection.close)
	fail := func(operation string, err error) {
		stopWatching()
		connection.close()
		p.endConnection(fmt.Errorf("%s %s: %w", operation, p.address, err))
	}
	greeting, err := connection.performHandshake(p.client.tlsConfig)
	if err != nil {
		fail("handshake with", err)
		return
	}
	p.activateConnection(connection, greeting.feedback)
	go func() {
		for {
			if err := p.receiveFrame(connection); err != nil {
				fail("receive from", err)
				return
			}
		}
	}()
}

func (p *Peer) endConnection(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection != nil && p.state.GetSilence(time.Now()) < selection.FailureTimeout {
		p.disconnectedAt = time.Now()
	}
	p.connection, p.running, p.unsent, p.unsentCount = nil, false, nil, 0
	p.recordFailure(cause, time.Now())
}

func (c *clientConnection) performHandshake(config *tls.Config) (greeting responseHeader, err error) {
	secure := tls.Client(c.socket, config)
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return greeting, err
	}
	if err := secure.Handshake(); err != nil {
		return greeting, err
	}
	if protocol := secure.ConnectionState().NegotiatedProtocol; protocol != config.NextProtos[0] {
		return greeting, fmt.Errorf("negotiated protocol %q, expected %q", protocol, config.NextProtos[0])
	}
	c.stream = secure
	if greeting, err = c.readHeader(); err != nil {
		return greeting, err
	}
	c.stream, c.acceptsExtension = c.socket.enableBatching(secure), c.header[27]&flagAcceptsExtension != 0
	c.acceptsQueries = c.header[27]&flagAcceptsQueries != 0
	return greeting, c.socket.SetDeadline(time.Time{})
}

func (c *clientConnection) readHeader() (responseHeader, error) {
	if _, err := io.ReadFull(c.stream, c.header[:]); err != nil {
		return responseHeader{}, err
	}
	return parseResponseHeader(&c.header)
}

// activateConnection sends the calls that have waited for the dial.
func (p *Peer) activateConnection(connection *clientConnection, feedback selection.Feedback) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connection, p.redialDelay, connection.usedAt = connection, 0, now
	p.state.Disconnected, p.state.ProbedAt = false, time.Time{}
	p.recordFrame(feedback, now)
	p.reportDialEnd()
	for _, call := range slices.SortedFunc(maps.Values(p.calls), func(a, b *Call) int { return cmp.Compare(a.id, b.id) }) {
		p.enqueueCall(call, now)
	}
}

// sendFrames writes the unsent frames without blocking, and returns their number.
func (p *Peer) sendFrames() (frameCount int) {
	p.mutex.Lock()
	connection := p.connection
	p.scheduled = false
	if connection == nil || connection.blocked || len(p.unsent) == 0 {
		p.mutex.Unlock()
		return 0
	}
	frames, frameCount := &connection.batch, p.unsentCount
	p.unsentCount = 0
	frames.pieces, p.unsent = append(frames.pieces, append(frames.allocate(len(p.unsent)), p.unsent...)), p.unsent[:0]
	p.mutex.Unlock()

	if frames.seal(connection.socket, connection.stream) != nil || frames.send(connection.socket, false) != nil {
		connection.close()
	} else if len(frames.unsent) > 0 {
		p.setBlocked(connection, true)
		go func() {
			if frames.send(connection.socket, true) != nil {
				connection.close()
				return
			}
			frames.reset()
			p.setBlocked(connection, false)
		}()
		return frameCount
	}
	frames.reset()
	return frameCount
}

func (p *Peer) setBlocked(connection *clientConnection, blocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connection.blocked = blocked
	p.scheduleSend()
}

// receiveFrame reads a chunk directly into its call's destination. The mutex is not held while
// it waits for the network, so a call can be cancelled then; the destination stays referenced.
func (p *Peer) receiveFrame(connection *clientConnection) error {
	header, err := connection.readHeader()
	if err != nil {
		return err
	}
	now := time.Now()
	owner, blockHeader, destination, err := p.beginChunk(connection, &header, now)
	if err != nil {
		return err
	}
	if owner == nil {
		_, err := io.CopyN(io.Discard, connection.stream, int64(header.chunkBytes))
		return err
	}
	if _, err = io.ReadFull(connection.stream, blockHeader); err == nil {
		_, err = io.ReadFull(connection.stream, destination)
	}
	owner.Release()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if call := p.receiving; call != nil && err == nil {
		copy(call.Header[:], blockHeader)
		if call.receivedBytes += header.chunkBytes; call.receivedBytes == header.totalBytes {
			p.finishCall(call, StatusOK, now)
		}
	}
	p.receiving = nil
	return err
}

// beginChunk returns a reference to the buffer that contains destination, or nil if the chunk
// is to be discarded.
func (p *Peer) beginChunk(connection *clientConnection, header *responseHeader, now time.Time) (owner *buffer.Buffer, blockHeader, destination []byte, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordFrame(header.feedback, now)
	call := p.calls[header.id]
	switch {
	case call == nil:
		return nil, nil, nil, nil
	case header.status != StatusOK:
		p.finishCall(call, header.status, now)
		return nil, nil, nil, nil
	case !call.isBlock() && call.Buffer == nil:
		call.Buffer = buffer.Get(header.totalBytes)
		call.Data = call.Buffer.Bytes()
	}
	start, end, size := call.receivedBytes, call.receivedBytes+header.chunkBytes, len(call.Data)
	if header.totalBytes != size && !call.isBlock() || header.totalBytes != size+erasure.BlockHeaderSize && call.isBlock() {
		p.finishCall(call, StatusCorrupt, now)
		return nil, nil, nil, nil
	}
	if call.isBlock() {
		if start == 0 {
			blockHeader = connection.blockHeader[:]
		}
		start, end = max(start-erasure.BlockHeaderSize, 0), end-erasure.BlockHeaderSize
	}
	if end < start || end > size {
		return nil, nil, nil, fmt.Errorf("chunk of %d bytes at offset %d does not fit a response of %d bytes", header.chunkBytes, call.receivedBytes, header.totalBytes)
	}
	p.receiving = call
	call.Buffer.Retain()
	return call.Buffer, blockHeader, call.Data[start:end], nil
}

func (p *Peer) recordFrame(feedback selection.Feedback, now time.Time) {
	p.state.RecordFrame(feedback, now)
	p.prefersWindows.Store(feedback.PrefersWindows)
}

func (p *Peer) finishCall(call *Call, status Status, now time.Time) {
	p.removeCall(call)
	if status == StatusOK && !call.Background && !call.Report && call.query == nil {
		p.state.RecordResponse(now.Sub(call.sentAt))
	}
	call.complete(status)
}
