package response

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const (
	slowResponseTime = 500 * time.Millisecond
	// coalescedHeaderBytes is the size of the write buffer of net/http.
	coalescedHeaderBytes = 4 << 10
	coalescedRecordBytes = 32 << 10
	// coalescedPeerBytes is for other gateways, which read too fast to hold it for long (journal/gateway-saturation.md).
	coalescedPeerBytes = 128 << 10
)

// endReservations moves the body from the limit on reads to that on responses.
func (b *Body) endReservations() {
	for _, entry := range b.entries {
		entry.EndReservation()
	}
}

// transmission bounds what one response holds while it waits for its viewer.
type transmission struct {
	body *Body
	file *spool.SpillFile // the unsent bytes; nil until the response spills
	// abort fails the response's writes. The quotas call it for the oldest responses.
	abort        func()
	releaseQuota func()
}

// openSpillFile does nothing if the response may stay in memory.
func (t *transmission) openSpillFile() {
	sender := t.body.sender
	isSmall := len(t.body.entries) == 0 && t.body.heapBytes < MinBoundedBytes
	if isSmall || t.releaseQuota != nil || sender.sendingBytes.Load() <= sender.limits.SlowMemoryBytes {
		return
	}
	if sender.isSaturated.Load() && !sender.ExceedsMemoryLimit() {
		return
	}
	var err error
	if t.file, err = sender.spiller.CreateFile(); err != nil {
		t.reserve(&sender.unspilledQuota) // A full or hung spool disk must not fail playback.
		return
	}
	sender.spilledResponses.Inc()
	t.reserve(sender.spillQuota)
}

// reserve replaces any earlier reservation.
func (t *transmission) reserve(quota *spool.Quota) {
	if t.releaseQuota != nil {
		t.releaseQuota()
	}
	t.releaseQuota = quota.Reserve(int64(t.body.size), t.abort)
}

func (t *transmission) closeFile() {
	if t.file != nil {
		t.file.Close()
		t.file = nil
	}
}

func (t *transmission) finish() {
	if t.closeFile(); t.releaseQuota != nil {
		t.releaseQuota()
	}
}

// ExceedsMemoryLimit reports whether responses that have to wait go to files.
func (s *Sender) ExceedsMemoryLimit() bool { return s.sendingBytes.Load() > s.limits.MemoryBytes }

// connectionKey is the context key of a request's *nonblock.Conn.
type connectionKey struct{}

// AddConnection is the ConnContext of a server that sends a Body.
func AddConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, nonblock.Unwrap(connection))
}

// spillingSink receives the bytes of one HTTP/1 response below net/http and TLS.
type spillingSink struct {
	transmission
	connection       *nonblock.Conn
	slowAt, deadline time.Time
}

// transmitOnConnection writes the whole HTTP/1 response from memory, and releases the body. It
// waits for a slow viewer only after that.
func (b *Body) transmitOnConnection(writer io.Writer, connection *nonblock.Conn, encryption *tls.ConnectionState, deadline time.Time) error {
	sink := &spillingSink{connection: connection, slowAt: time.Now().Add(slowResponseTime), deadline: deadline}
	sink.body, sink.abort = b, func() { go connection.Close() }
	defer sink.finish()
	capacity := coalescedHeaderBytes
	if encryption != nil && len(encryption.PeerCertificates) > 0 {
		capacity = coalescedPeerBytes
	} else if encryption != nil {
		capacity = coalescedRecordBytes
	}
	err := connection.Coalesce(capacity, sink.consume, func() error {
		for _, part := range b.parts {
			if _, err := writer.Write(part); err != nil {
				return err
			}
		}
		return nil
	})
	b.Release()
	return errors.Join(err, sink.sendFile())
}

func (s *spillingSink) consume(pieces [][]byte) (err error) {
	if s.file == nil {
		if pieces, err = s.sendWhileFast(pieces); err != nil || len(pieces) == 0 {
			return err
		}
		s.openSpillFile()
	}
	if s.file != nil {
		if s.file.Append(pieces...) == nil {
			return nil
		}
		s.reserve(&s.body.sender.unspilledQuota)
	}
	s.body.endReservations()
	if err := s.sendFile(); err != nil {
		return err
	}
	_, err = s.connection.WriteVector(pieces, true)
	return err
}

// sendWhileFast returns what is unsent at slowAt or, if the memory is used up, without waiting.
func (s *spillingSink) sendWhileFast(pieces [][]byte) (unsent [][]byte, err error) {
	if unsent, err = s.connection.WriteVector(pieces, false); err != nil || len(unsent) == 0 || s.body.sender.ExceedsMemoryLimit() {
		return unsent, err
	}
	s.body.endReservations()
	_ = s.connection.SetWriteDeadline(s.slowAt) // The write reports a closed connection.
	if unsent, err = s.connection.WriteVector(unsent, true); errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return unsent, errors.Join(err, s.connection.SetWriteDeadline(s.deadline))
}

func (s *spillingSink) sendFile() error {
	if s.file == nil {
		return nil
	}
	defer s.closeFile()
	_, err := s.connection.ReadFrom(s.file.NewReader())
	return err
}
