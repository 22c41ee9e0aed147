package transport

import (
	"io"

	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// batch is the bytes of one write on a connection.
type batch struct {
	pieces [][]byte
	// unsent is the suffix of pieces that the kernel has not accepted.
	unsent [][]byte
	// file is the unsent part of what follows the pieces. The batch holds a reference to it.
	file nonblock.FileRange
	// buffers holds a reference to each pooled buffer that pieces point into.
	buffers []*buffer.Buffer
}

// allocate returns empty memory that is valid until reset.
func (b *batch) allocate(capacity int) []byte {
	memory := buffer.Get(capacity)
	b.buffers = append(b.buffers, memory)
	return memory.Bytes()[:0]
}

func (b *batch) reset() {
	for _, memory := range b.buffers {
		memory.Release()
	}
	if b.file.File != nil {
		b.file.File.Release()
		b.file = nonblock.FileRange{}
	}
	clear(b.pieces)
	clear(b.buffers)
	b.pieces, b.unsent, b.buffers = b.pieces[:0], nil, b.buffers[:0]
}

// seal sets unsent to the pieces or, on an encrypted connection, to their TLS records.
func (b *batch) seal(socket *socket, stream io.Writer) error {
	if b.unsent = b.pieces; socket.plaintext || len(b.pieces) == 0 {
		return nil
	}
	totalBytes, smallBytes := 0, 0
	for _, piece := range b.pieces {
		if totalBytes += len(piece); len(piece) < directReadBytes {
			smallBytes += len(piece)
		}
	}
	// The margin is for record headers and tags; append handles any excess.
	socket.swapOutput(append(b.allocate(totalBytes+totalBytes/32+256), socket.swapOutput(nil)...))
	// Small pieces are joined, because each Write starts a TLS record.
	joined := b.allocate(smallBytes)
	for _, piece := range b.pieces {
		if len(piece) < directReadBytes {
			joined = append(joined, piece...)
			continue
		}
		_, _ = stream.Write(joined) // The error is permanent, so the last Write returns it.
		_, _ = stream.Write(piece)
		joined = joined[:0]
	}
	_, err := stream.Write(joined)
	clear(b.pieces)
	b.pieces = append(b.pieces[:0], socket.swapOutput(nil))
	b.unsent = b.pieces
	return err
}

// send writes the unsent bytes: all of them if wait is set, and otherwise those that the kernel
// accepts at once.
func (b *batch) send(socket *socket, wait bool) (err error) {
	if !b.isSent() {
		b.unsent, b.file, err = socket.WriteVectorAndFile(b.unsent, b.file, wait)
	}
	return err
}

func (b *batch) isSent() bool { return len(b.unsent) == 0 && b.file.Length == 0 }
