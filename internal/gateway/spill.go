package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/sovira/vodstore/internal/nonblock"
)

const (
	// maxSendingBytes bounds the objects that responses hold in memory. Beyond it the rest of a
	// response that has to wait goes to a temporary file, so slow viewers cost disk space instead.
	maxSendingBytes = 96 << 20
	// Responses older than slowResponseTime spill beyond maxSlowSendingBytes, which leaves the rest
	// of the memory to fast viewers.
	slowResponseTime    = 500 * time.Millisecond
	maxSlowSendingBytes = 32 << 20

	// coalescedHeaderBytes is the size of the write buffer of net/http.
	coalescedHeaderBytes = 4 << 10
	coalescedRecordBytes = 32 << 10
)

// connectionKey is the context key of a request's *nonblock.Conn.
type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, nonblock.Unwrap(connection))
}

// spillingSink receives the bytes of one HTTP/1 response below net/http and TLS.
type spillingSink struct {
	gateway          *gateway
	connection       *nonblock.Conn
	slowAt, deadline time.Time
	file             *os.File // the bytes that follow those sent; nil until the response spills
}

// sendSpilling calls write, which produces the response from memory, and then release. It waits
// for a slow viewer only after that.
func (g *gateway) sendSpilling(request *http.Request, connection *nonblock.Conn, deadline time.Time, write func() error, release func()) error {
	sink := &spillingSink{gateway: g, connection: connection, slowAt: time.Now().Add(slowResponseTime), deadline: deadline}
	capacity := coalescedHeaderBytes
	if request.TLS != nil {
		capacity = coalescedRecordBytes
	}
	err := connection.Coalesce(capacity, sink.consume, write)
	release()
	return errors.Join(err, sink.sendFile())
}

func (s *spillingSink) consume(pieces [][]byte) (err error) {
	if s.file == nil {
		if pieces, err = s.sendWhileFast(pieces); err != nil || len(pieces) == 0 {
			return err
		}
		if s.gateway.sendingBytes.Load() > maxSlowSendingBytes {
			if s.file, err = s.gateway.createSpoolFile(); err == nil {
				s.gateway.metrics.spilledResponses.Inc()
			}
		}
	}
	if s.file != nil {
		if _, err := (*net.Buffers)(&pieces).WriteTo(s.file); err == nil {
			return nil
		}
		// A full spool disk must not fail playback; the response then stays in memory.
		if err := s.sendFile(); err != nil {
			return err
		}
	}
	_, err = s.connection.WriteVector(pieces, true)
	return err
}

// sendWhileFast returns what is unsent at slowAt or, if the memory is used up, without waiting.
func (s *spillingSink) sendWhileFast(pieces [][]byte) (unsent [][]byte, err error) {
	if unsent, err = s.connection.WriteVector(pieces, false); err != nil || len(unsent) == 0 || s.gateway.sendingBytes.Load() > maxSendingBytes {
		return unsent, err
	}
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
