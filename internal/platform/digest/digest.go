// Package digest hashes a transfer on a second core. SHA-256 is slower than a read and a write
// together, so nothing else should share its goroutine (journal/upload-speed.md).
package digest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

const chunkBytes = 256 << 10

// Copy copies source to destination until source or ctx ends. When it returns, state includes
// exactly the count bytes that destination has accepted.
func Copy(ctx context.Context, destination io.Writer, state hash.Hash, source io.Reader) (count int64, err error) {
	type filledChunk struct {
		*buffer.Buffer
		length int
	}
	chunks, finished := make(chan filledChunk, 2), make(chan struct{})
	go func() {
		defer close(finished)
		for chunk := range chunks {
			state.Write(chunk.Bytes()[:chunk.length])
			chunk.Release()
		}
	}()
	var readErr error
	for readErr == nil && err == nil {
		chunk := filledChunk{Buffer: buffer.Get(chunkBytes)}
		if chunk.length, readErr = source.Read(chunk.Bytes()); chunk.length > 0 {
			chunk.length, err = destination.Write(chunk.Bytes()[:chunk.length])
		}
		count += int64(chunk.length)
		if chunks <- chunk; err == nil {
			err = context.Cause(ctx)
		}
	}
	close(chunks)
	if <-finished; err != nil || readErr == io.EOF { // A wrapped io.EOF is a failure.
		return count, err
	}
	return count, readErr
}

// Compute returns the SHA-256 of the first size bytes of source.
func Compute(ctx context.Context, source io.ReaderAt, size int64) (sum [sha256.Size]byte, err error) {
	state, section := sha256.New(), io.NewSectionReader(source, 0, size)
	var count int64
	if size <= chunkBytes {
		count, err = io.CopyBuffer(state, section, make([]byte, size+1))
	} else {
		count, err = Copy(ctx, io.Discard, state, section)
	}
	if err == nil && count != size {
		err = fmt.Errorf("the source has %d bytes, expected %d: %w", count, size, io.ErrUnexpectedEOF)
	}
	return [sha256.Size]byte(state.Sum(nil)), err
}
