package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/digest"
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

// singleUseReader reads source through a pipe from its first Read on. Closing the pipe ends a Read
// that source blocks, for which the transport would wait even after a cancellation.
type singleUseReader struct {
	ctx    context.Context
	source io.Reader
	output *io.PipeReader
	input  *io.PipeWriter
	used   atomic.Bool
	// sum receives the SHA-256 of source before Read returns its end.
	sum chan []byte
	// suffix gets the digest at the same time, and so does trailer unless it has been cleared.
	suffix  bytes.Buffer
	trailer http.Header
}

func (r *singleUseReader) Read(buffer []byte) (int, error) {
	if !r.used.Swap(true) {
		go func() {
			state := sha256.New()
			_, err := digest.Copy(r.ctx, r.input, state, r.source)
			if len(r.trailer) > 0 {
				r.trailer.Set(api.DigestHeader, api.FormatDigest(state.Sum(nil)))
			}
			r.suffix.Write(state.Sum(nil))
			r.sum <- state.Sum(nil)
			r.input.CloseWithError(err)
		}()
	}
	return r.output.Read(buffer)
}
