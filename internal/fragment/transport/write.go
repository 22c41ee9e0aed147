package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// writeBatchBytes is the size at which buffered frames are sent.
const writeBatchBytes = 192 << 10

var (
	// ErrWriteRefused means that the node is draining, full or not ready, or has deleted the key.
	ErrWriteRefused = errors.New("write refused")
	// ErrWriteTimeout means that the node sent no heartbeat for about 3 s.
	ErrWriteTimeout = errors.New("storage node stopped responding")
	// ErrWriteFinished means that Commit or Abort has been called.
	ErrWriteFinished = errors.New("write already committed or aborted")

	writeBatchPool = sync.Pool{New: func() any { return new(writeBatch) }}
)

// writeBatch is copied frames. The payload of the last one may be in shared memory instead.
type writeBatch struct {
	frames, shared []byte
	owner          *buffer.Buffer
	released       chan struct{} // optional
}

func (b *writeBatch) release() {
	if b.owner.Release(); b.released != nil {
		close(b.released)
	}
	*b = writeBatch{frames: b.frames[:0]}
	writeBatchPool.Put(b)
}

// CopyWriter uploads one whole copy. WriteBlock and Commit must be called from one goroutine at a
// time; Abort may be called from any.
type CopyWriter struct {
	ctx          context.Context
	cancel       context.CancelCauseFunc
	description  string
	pending      *writeBatch
	batches      chan *writeBatch
	committed    chan struct{}
	node         *nodeLiveness
	writeSilence atomic.Int32
}

// OpenCopyWriter returns once the node at address has accepted the copy. ctx bounds the whole
// write. The caller must call Commit or Abort.
func OpenCopyWriter(ctx context.Context, client *http.Client, address string, header CopyHeader) (*CopyWriter, error) {
	writer := &CopyWriter{
		description: fmt.Sprintf("write copy %s to %s", header.Key, address),
		batches:     make(chan *writeBatch, 1),
		committed:   make(chan struct{}),
		node:        acquireLiveness(address),
	}
	writer.ctx, writer.cancel = context.WithCancelCause(ctx)
	go func() {
		defer releaseLiveness(address)
		writer.watchHeartbeats()
	}()
	body, err := writer.sendRequest(client, "https://"+address+WriteCopyPath+"?"+header.encodeQuery())
	if err != nil {
		writer.cancel(err)
		return nil, writer.getError()
	}
	go writer.readStatuses(body)
	return writer, nil
}

func (w *CopyWriter) sendRequest(client *http.Client, url string) (io.ReadCloser, error) {
	stream := &batchStream{writer: w}
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { stream.connection.Store(nonblock.Unwrap(info.Conn)) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(w.ctx, trace), http.MethodPut, url, stream)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readRefusal(response)
	}
	return response.Body, nil
}

func readWriteFailure(body io.Reader) string {
	text, _ := bufio.NewReader(io.LimitReader(body, 1<<10)).ReadString('\n') // A partial message is still the best diagnosis.
	return strings.TrimSpace(text)
}

func (w *CopyWriter) readStatuses(body io.ReadCloser) {
	defer body.Close()
	var status [1]byte
	for {
		w.recordStatus()
		if _, err := io.ReadFull(body, status[:]); err != nil {
			w.cancel(fmt.Errorf("read status: %w", err))
			return
		}
		switch status[0] {
		case writeStatusHeartbeat:
		case writeStatusCommitted:
			_, _ = io.Copy(io.Discard, body) // Reaching the end lets the connection be reused.
			close(w.committed)
			return
		default:
			w.cancel(readFailure(status[0], body))
			return
		}
	}
}

// Context ends when the write does. Its cause is the failure, if there is one.
func (w *CopyWriter) Context() context.Context { return w.ctx }

func (w *CopyWriter) getError() error {
	return fmt.Errorf("%s: %w", w.description, context.Cause(w.ctx))
}

// WriteBlock appends the next object's sealed block. If owner is not nil, it contains block and may
// be retained, which saves a copy. WriteBlock blocks while the node is busy, and fails when the
// node has failed or stopped responding.
func (w *CopyWriter) WriteBlock(block []byte, owner *buffer.Buffer) error {
	if err := w.appendFrame(writeFrameBlock, block, owner); err != nil || len(w.pending.frames)+len(w.pending.shared) < writeBatchBytes {
		return err
	}
	return w.sendPending()
}

// Flush returns once the writer retains no block.
func (w *CopyWriter) Flush() error {
	if err := w.appendFrame(writeFrameKeepAlive, nil, nil); err != nil {
		return err
	}
	released := make(chan struct{})
	w.pending.released = released
	if err := w.sendPending(); err != nil {
		return err
	}
	return w.waitUntilClosed(released)
}

func (w *CopyWriter) waitUntilClosed(event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-w.ctx.Done():
		return w.getError()
	}
}

// Commit appends the encoded manifest and returns once the copy is durable. After an error the
// copy may or may not exist.
func (w *CopyWriter) Commit(manifest []byte) error {
	defer w.Abort()
	if err := w.appendFrame(writeFrameCommit, manifest, nil); err != nil {
		return err
	}
	if err := w.sendPending(); err != nil {
		return err
	}
	close(w.batches)
	return w.waitUntilClosed(w.committed)
}

// Abort discards an uncommitted copy. It does nothing after Commit.
func (w *CopyWriter) Abort() { w.cancel(ErrWriteFinished) }

func (w *CopyWriter) appendFrame(kind byte, payload []byte, owner *buffer.Buffer) error {
	if len(payload) > MaxWriteFrameBytes {
		w.cancel(fmt.Errorf("frame of %d bytes exceeds the limit of %d", len(payload), MaxWriteFrameBytes))
	}
	if w.ctx.Err() != nil {
		return w.getError()
	}
	if w.pending == nil {
		w.pending = writeBatchPool.Get().(*writeBatch)
	}
	batch := w.pending
	batch.frames = binary.LittleEndian.AppendUint32(append(batch.frames, kind), uint32(len(payload)))
	if owner != nil && len(payload) >= writeBatchBytes {
		owner.Retain()
		batch.shared, batch.owner = payload, owner
	} else {
		batch.frames = append(batch.frames, payload...)
	}
	return nil
}

func (w *CopyWriter) sendPending() error {
	select {
	case w.batches <- w.pending:
		w.pending = nil
		return nil
	case <-w.ctx.Done():
		return w.getError()
	}
}

// batchStream is the request body. net/http prefers WriteTo, which sends each batch as one chunk.
type batchStream struct {
	writer     *CopyWriter
	connection atomic.Pointer[nonblock.Conn]
	batch      *writeBatch
	unread     net.Buffers
}

// fill makes unread nonempty, with a keep-alive frame if no batch arrives in time.
func (s *batchStream) fill() error {
	if len(s.unread) > 0 {
		return nil
	}
	if s.batch != nil {
		s.batch.release()
		s.batch = nil
	}
	select {
	case s.batch = <-s.writer.batches:
		if s.batch == nil {
			return io.EOF
		}
		s.unread = net.Buffers{s.batch.frames, s.batch.shared}
	case <-time.After(writeKeepAliveInterval):
		s.unread = net.Buffers{{writeFrameKeepAlive, 0, 0, 0, 0}}
	case <-s.writer.ctx.Done():
		return context.Cause(s.writer.ctx)
	}
	return nil
}

func (s *batchStream) Read(destination []byte) (int, error) {
	if err := s.fill(); err != nil {
		return 0, err
	}
	count, _ := s.unread.Read(destination) // Its io.EOF ends only this batch.
	return count, nil
}

func (s *batchStream) WriteTo(destination io.Writer) (total int64, err error) {
	for err = s.fill(); err == nil; err = s.fill() {
		size := 1 << 10 // for the headers of chunks and TLS records
		for _, piece := range s.unread {
			size += len(piece)
		}
		err := s.connection.Load().Coalesce(min(size, maxChunkBytes), nil, func() error {
			count, err := s.unread.WriteTo(destination)
			total += count
			return err
		})
		if err != nil {
			return total, err
		}
	}
	if errors.Is(err, io.EOF) {
		return total, nil
	}
	return total, err
}
