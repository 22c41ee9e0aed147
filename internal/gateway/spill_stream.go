package gateway

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/buffer"
)

// streamChunkBytes is the default size of an HTTP/2 frame.
const streamChunkBytes = 16 << 10

// spillingReader reads a body, whose unread part can move to a file between two reads.
type spillingReader struct {
	mutex  sync.Mutex
	body   *body // nil once closed, because its owner reuses it
	unread net.Buffers
	file   *os.File
}

// transmitOnStream writes an HTTP/2 response and releases the body. A write keeps its argument for
// as long as the viewer likes, so each one gets a small copy.
func (b *body) transmitOnStream(writer io.Writer) error {
	reader := &spillingReader{body: b, unread: b.parts}
	defer reader.close()
	if b.gateway.exceedsSendingLimit(sendingLimit) {
		reader.spill()
	} else {
		defer time.AfterFunc(slowResponseTime, reader.spill).Stop()
	}
	b.endReservations()
	chunk := buffer.Get(streamChunkBytes)
	_, err := io.CopyBuffer(struct{ io.Writer }{writer}, reader, chunk.Bytes())
	if err == nil { // After a failed write, net/http may still be reading the chunk.
		chunk.Release()
	}
	return err
}

func (r *spillingReader) Read(destination []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		return r.file.Read(destination)
	}
	return r.unread.Read(destination)
}

func (r *spillingReader) spill() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.body == nil {
		return
	}
	file := r.body.createSpillFile()
	if file == nil {
		return
	}
	pieces := slices.Clone(r.unread)
	_, err := pieces.WriteTo(file)
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		file.Close()
		return
	}
	r.file, r.unread = file, nil
	r.body.release()
}

func (r *spillingReader) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.body.release()
	if r.body = nil; r.file != nil {
		r.file.Close()
	}
}
