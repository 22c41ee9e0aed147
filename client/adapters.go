package client

import (
	"hash"
	"io"
	"sync"
	"sync/atomic"
)

// progressWriter counts the bytes written to it.
type progressWriter struct {
	byteCount  int64
	onProgress func(int64)
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	if w.onProgress != nil {
		w.onProgress(w.byteCount)
	}
	return len(data), nil
}

// lockedHash may be written by the transport's goroutine and summed by the caller's.
type lockedHash struct {
	hash.Hash
	mutex sync.Mutex
}

func (h *lockedHash) Write(data []byte) (int, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.Hash.Write(data)
}

func (h *lockedHash) Sum(prefix []byte) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.Hash.Sum(prefix)
}

// singleUseReader reads source through a pipe from its first Read on. Closing the pipe ends a Read
// that source blocks, for which the transport would wait even after a cancellation.
type singleUseReader struct {
	source io.Reader
	output *io.PipeReader
	input  *io.PipeWriter
	used   atomic.Bool
}

func (r *singleUseReader) Read(buffer []byte) (int, error) {
	if !r.used.Swap(true) {
		go func() {
			_, err := io.Copy(r.input, r.source)
			r.input.CloseWithError(err)
		}()
	}
	return r.output.Read(buffer)
}
