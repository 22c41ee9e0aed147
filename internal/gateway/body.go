package gateway

import (
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/nonblock"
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
	b.entries, b.parts, b.size = nil, nil, 0
}

// selectRange drops the bytes outside a range.
func (b *body) selectRange(offset, length int) {
	parts := b.parts
	b.parts, b.size = nil, 0
	for _, part := range parts {
		skipped := min(offset, len(part))
		offset, part = offset-skipped, part[skipped:]
		b.appendBytes(part[:min(len(part), length-b.size)])
	}
}

// send answers request, honouring Range and conditional headers.
func (b *body) send(writer http.ResponseWriter, request *http.Request) {
	if header := request.Header; len(header["Range"])+len(header["If-None-Match"])+len(header["If-Match"]) > 0 {
		_ = serveRange(writer, request, int64(b.size), func(writer http.ResponseWriter, offset, length int64) error {
			b.selectRange(int(offset), int(length))
			b.transmit(writer, request)
			return nil
		})
		return
	}
	writer.Header()["Content-Length"] = []string{strconv.Itoa(b.size)}
	writer.Header()["Accept-Ranges"] = acceptRanges
	b.transmit(writer, request)
}

// transmit writes the body and releases it. A slow viewer holds it only within the bounds of spill.go.
func (b *body) transmit(writer http.ResponseWriter, request *http.Request) {
	var err error
	deadline := extendWriteDeadline(writer, b.size)
	if connection := request.Context().Value(connectionKey{}).(*nonblock.Conn); request.ProtoMajor == 1 {
		err = b.transmitOnConnection(writer, connection, request.TLS != nil, deadline)
	} else {
		err = b.transmitOnStream(writer, connection)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // net/http may believe that it has sent everything.
	}
}

func extendWriteDeadline(writer http.ResponseWriter, size int) time.Time {
	deadline := time.Now().Add(sendTimeout + time.Duration(size/minSendRate)*time.Second)
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline) // Every ResponseWriter of net/http supports deadlines.
	return deadline
}
