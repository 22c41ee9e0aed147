package response

import (
	"net/http"
	"strconv"

	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// MinBoundedBytes is the size from which generated content needs a bound. Less fits into the memory of a connection.
const MinBoundedBytes = 16 << 10

var acceptRanges = []string{"bytes"}

// Body is a response assembled from parts of cache entries, and from other bytes.
type Body struct {
	sender  *Sender
	parts   [][]byte
	entries []*segmentcache.Entry
	size    int
	// heapBytes is the memory of the parts that belong to no entry.
	heapBytes int
}

// GetSize returns the length of the body.
func (b *Body) GetSize() int { return b.size }

// AppendBytes appends part without copying it. The caller must keep no reference to it, or a spill would free nothing.
func (b *Body) AppendBytes(part []byte) {
	b.addHeapBytes(len(part))
	b.appendPart(part)
}

func (b *Body) addHeapBytes(byteCount int) {
	if byteCount != 0 {
		b.heapBytes += byteCount
		b.sender.sendingBytes.Add(int64(byteCount))
	}
}

func (b *Body) appendPart(part []byte) {
	if len(part) > 0 {
		b.parts = append(b.parts, part)
		b.size += len(part)
	}
}

// AppendAbsent counts length bytes that another gateway will send. Transmit writes nothing for them but the header.
func (b *Body) AppendAbsent(length int) { b.parts, b.size = append(b.parts, nil), b.size+length }

// AppendSlice takes over the reference to entry.
func (b *Body) AppendSlice(entry *segmentcache.Entry, offset, length int) {
	b.entries = append(b.entries, entry)
	if entry.Senders.Add(1) == 1 {
		b.sender.sendingBytes.Add(int64(len(entry.Bytes())))
	}
	b.appendPart(entry.Bytes()[offset : offset+length])
}

// Release empties the body.
func (b *Body) Release() {
	for _, entry := range b.entries {
		if entry.Senders.Add(-1) == 0 {
			b.sender.sendingBytes.Add(-int64(len(entry.Bytes())))
		}
		entry.Release()
	}
	b.entries = nil
	b.removeParts()
}

func (b *Body) removeParts() {
	b.addHeapBytes(-b.heapBytes)
	b.parts, b.size = nil, 0
}

// selectRange drops the bytes outside a range.
func (b *Body) selectRange(offset, length int) {
	parts := b.parts
	b.parts, b.size = nil, 0
	for _, part := range parts {
		skipped := min(offset, len(part))
		offset, part = offset-skipped, part[skipped:]
		b.appendPart(part[:min(len(part), length-b.size)])
	}
}

// Send answers request, honouring HEAD, Range and conditional headers.
func (b *Body) Send(writer http.ResponseWriter, request *http.Request) {
	if header := request.Header; request.Method == http.MethodHead || len(header["Range"])+len(header["If-None-Match"])+len(header["If-Match"]) > 0 {
		_ = b.SendRange(writer, request)
		return
	}
	writer.Header()["Content-Length"] = []string{strconv.Itoa(b.size)}
	writer.Header()["Accept-Ranges"] = acceptRanges
	b.Transmit(writer, request)
}

// SendRange is Send without its fast path.
func (b *Body) SendRange(writer http.ResponseWriter, request *http.Request) error {
	return ServeRange(writer, request, int64(b.size), func(writer http.ResponseWriter, offset, length int64) error {
		b.selectRange(int(offset), int(length))
		writer.Header().Set("Content-Length", strconv.Itoa(b.size)) // ServeRange omits it for a compressed body.
		b.Transmit(writer, request)
		return nil
	})
}

// Transmit writes the body and releases it. A slow viewer holds it only within the bounds of spill.go.
func (b *Body) Transmit(writer http.ResponseWriter, request *http.Request) {
	var err error
	deadline := ExtendWriteDeadline(writer, b.size)
	if connection := request.Context().Value(connectionKey{}).(*nonblock.Conn); request.ProtoMajor == 1 {
		err = b.transmitOnConnection(writer, connection, request.TLS, deadline)
	} else {
		err = b.transmitOnStream(writer, connection)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // net/http may believe that it has sent everything.
	}
}
