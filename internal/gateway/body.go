package gateway

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/sovira/vodstore/internal/nonblock"
	"github.com/sovira/vodstore/internal/segmentcache"
)

const (
	// A response must be received within sendTimeout plus the time it takes at minSendRate.
	sendTimeout = time.Minute
	minSendRate = 16 << 10 // bytes per second
)

var acceptRanges = []string{"bytes"}

// body is a response assembled from parts of cache entries.
type body struct {
	gateway *gateway
	parts   [][]byte
	entries []*segmentcache.Entry
	size    int
}

func (b *body) appendBytes(part []byte) {
	if len(part) > 0 {
		b.parts = append(b.parts, part)
		b.size += len(part)
	}
}

// appendSlice takes over the reference to entry.
func (b *body) appendSlice(entry *segmentcache.Entry, offset, length int) {
	b.entries = append(b.entries, entry)
	if entry.Senders.Add(1) == 1 {
		b.gateway.sendingBytes.Add(int64(len(entry.Bytes())))
	}
	b.appendBytes(entry.Bytes()[offset : offset+length])
}

func (b *body) release() {
	for _, entry := range b.entries {
		if entry.Senders.Add(-1) == 0 {
			b.gateway.sendingBytes.Add(-int64(len(entry.Bytes())))
		}
		entry.Release()
	}
	b.entries, b.parts = nil, nil
}

func (b *body) writeTo(writer io.Writer) error {
	for _, part := range b.parts {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// send answers request, honouring Range and conditional headers.
func (b *body) send(writer http.ResponseWriter, request *http.Request) {
	deadline := extendWriteDeadline(writer, b.size)
	if connection, _ := request.Context().Value(connectionKey{}).(*nonblock.Conn); connection != nil && request.ProtoMajor == 1 {
		if b.gateway.sendSpilling(request, connection, deadline, func() error { return b.serve(writer, request) }, b.release) != nil {
			panic(http.ErrAbortHandler) // net/http may believe that it has sent everything.
		}
		return
	}
	// HTTP/2 responses share their connection, so they spill whole and in advance.
	if len(b.entries) > 0 && b.gateway.sendingBytes.Load() > maxSendingBytes {
		// A full spool disk must not fail playback; the response then stays in memory.
		if file, err := b.spill(); err == nil {
			defer file.Close()
			serveContent(writer, request, file)
			return
		}
	}
	_ = b.serve(writer, request) // An error means that the viewer has gone.
}

func (b *body) serve(writer http.ResponseWriter, request *http.Request) error {
	header := request.Header
	if len(header["Range"])+len(header["If-None-Match"])+len(header["If-Match"]) > 0 {
		// The wrapper hides ReadFrom, which would bypass the connection's Write.
		serveContent(struct{ http.ResponseWriter }{writer}, request, bytes.NewReader(b.join()))
		return nil
	}
	// ServeContent would copy the body through a 32 KiB buffer.
	writer.Header()["Content-Length"] = []string{strconv.Itoa(b.size)}
	writer.Header()["Accept-Ranges"] = acceptRanges
	return b.writeTo(writer)
}

func (b *body) join() []byte {
	if len(b.parts) == 1 {
		return b.parts[0]
	}
	return bytes.Join(b.parts, nil)
}

func (b *body) spill() (*os.File, error) {
	file, err := b.gateway.createSpoolFile()
	if err != nil {
		return nil, err
	}
	if err := b.writeTo(file); err != nil {
		file.Close()
		return nil, err
	}
	b.gateway.metrics.spilledResponses.Inc()
	b.release()
	return file, nil
}

func extendWriteDeadline(writer http.ResponseWriter, size int) time.Time {
	deadline := time.Now().Add(sendTimeout + time.Duration(size/minSendRate)*time.Second)
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline) // Every ResponseWriter of net/http supports deadlines.
	return deadline
}
