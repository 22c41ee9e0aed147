package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

var (
	// sendingLimit bounds the objects that responses hold in memory. Beyond it the rest of a
	// response that has to wait goes to a temporary file, so slow viewers cost disk space instead.
	sendingLimit = segmentcache.Limit{MaxBytes: 96 << 20, MinBytes: 24 << 20}
	// Responses older than slowResponseTime spill beyond slowSendingLimit, which leaves the rest
	// of the memory to fast viewers.
	slowSendingLimit = segmentcache.Limit{MaxBytes: 32 << 20, MinBytes: 8 << 20}
)

const (
	slowResponseTime = 500 * time.Millisecond
	// coalescedHeaderBytes is the size of the write buffer of net/http.
	coalescedHeaderBytes = 4 << 10
	coalescedRecordBytes = 32 << 10
)

// exceedsSendingLimit reports whether the objects that responses hold are more than limit.
func (g *gateway) exceedsSendingLimit(limit segmentcache.Limit) bool {
	return g.sendingBytes.Load() > g.cache.GetLimitBytes(limit)
}

// endReservations moves the body from the limit on reads to that on responses.
func (b *body) endReservations() {
	for _, entry := range b.entries {
		entry.EndReservation()
	}
}

// createSpillFile returns nil if the response may or must stay in memory: a full spool disk must
// not fail playback.
func (b *body) createSpillFile() *os.File {
	if len(b.entries) == 0 || !b.gateway.exceedsSendingLimit(slowSendingLimit) {
		return nil
	}
	file, err := b.gateway.createSpoolFile()
	if err == nil {
		b.gateway.metrics.spilledResponses.Inc()
	}
	return file
}

func (g *gateway) countConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		g.cache.Connections.Add(1)
	case http.StateClosed, http.StateHijacked:
		g.cache.Connections.Add(-1)
	}
}

// connectionKey is the context key of a request's *nonblock.Conn.
type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, nonblock.Unwrap(connection))
}

// spillingSink receives the bytes of one HTTP/1 response below net/http and TLS.
type spillingSink struct {
	body             *body
	connection       *nonblock.Conn
	slowAt, deadline time.Time
	file             *os.File // the bytes that follow those sent; nil until the response spills
}

// transmitOnConnection writes the whole HTTP/1 response from memory, and releases the body. It
// waits for a slow viewer only after that.
func (b *body) transmitOnConnection(writer io.Writer, connection *nonblock.Conn, isEncrypted bool, deadline time.Time) error {
	sink := &spillingSink{body: b, connection: connection, slowAt: time.Now().Add(slowResponseTime), deadline: deadline}
	capacity := coalescedHeaderBytes
	if isEncrypted {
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
	b.release()
	return errors.Join(err, sink.sendFile())
}

func (s *spillingSink) consume(pieces [][]byte) (err error) {
	if s.file == nil {
		if pieces, err = s.sendWhileFast(pieces); err != nil || len(pieces) == 0 {
			return err
		}
		s.file = s.body.createSpillFile()
	}
	if s.file != nil {
		if _, err := (*net.Buffers)(&pieces).WriteTo(s.file); err == nil {
			return nil
		}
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
	if unsent, err = s.connection.WriteVector(pieces, false); err != nil || len(unsent) == 0 || s.body.gateway.exceedsSendingLimit(sendingLimit) {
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
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	defer file.Close()
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, err := s.connection.ReadFrom(file)
	return err
}
