package response

import (
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Each write to an HTTP/2 stream costs several goroutine switches, so the chunks are large while
// those of all streams take at most 1/chunkMemoryDivisor of the limit on responses.
const (
	smallChunkBytes    = 32 << 10
	largeChunkBytes    = 256 << 10
	chunkMemoryDivisor = 4
)

// spillingReader reads a body, whose unread part can move to a file between two reads.
type spillingReader struct {
	mutex        sync.Mutex
	transmission // its body is nil once closed, because the owner reuses it
	unread       net.Buffers
	spilled      io.Reader // replaces unread while file is open
}

// transmitOnStream writes an HTTP/2 response and releases the body. A write keeps its argument for
// as long as the viewer likes, so each one gets a copy.
func (b *Body) transmitOnStream(writer http.ResponseWriter, connection *nonblock.Conn) error {
	if b.size > smallChunkBytes {
		connection.Cork() // Each frame would cost two system calls and two packets.
		defer connection.Uncork()
	}
	reader, unsentBytes := &spillingReader{unread: b.parts}, b.size
	reader.body, reader.abort = b, func() {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Unix(1, 0))
		go reader.close() // The deadline ends no write while the connection is blocked. The caller holds the quota's lock.
	}
	defer reader.close()
	if b.sender.ExceedsMemoryLimit() {
		reader.spill()
	} else {
		defer time.AfterFunc(slowResponseTime, reader.spill).Stop()
	}
	reader.mutex.Lock()
	b.endReservations()
	reader.mutex.Unlock()
	streamCount := &b.sender.sendingStreams
	streamCount.Add(1)
	defer streamCount.Add(-1)
	for unsentBytes > 0 {
		chunkBytes := smallChunkBytes
		if streamCount.Load()*largeChunkBytes <= b.sender.limits.MemoryBytes/chunkMemoryDivisor {
			chunkBytes = largeChunkBytes
		}
		chunk := buffer.Get(min(chunkBytes, unsentBytes))
		if _, err := io.ReadFull(reader, chunk.Bytes()); err != nil {
			return err
		}
		if _, err := writer.Write(chunk.Bytes()); err != nil {
			return err // net/http may still be reading the chunk, so it is not reused.
		}
		unsentBytes -= len(chunk.Bytes())
		chunk.Release()
	}
	return nil
}

func (r *spillingReader) Read(destination []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		return r.spilled.Read(destination)
	}
	return r.unread.Read(destination)
}

func (r *spillingReader) spill() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.body == nil {
		return
	}
	if r.openSpillFile(); r.file == nil {
		return
	}
	if r.file.Append(r.unread...) != nil {
		r.closeFile()
		r.reserve(&r.body.sender.unspilledQuota)
		return
	}
	r.unread, r.spilled = nil, r.file.NewReader()
	r.body.Release()
}

func (r *spillingReader) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.body != nil {
		r.body.Release()
		r.body, r.unread = nil, nil
		r.finish()
	}
}
