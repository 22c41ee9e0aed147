package s3bucket

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

// Decoded content is limited to minDecodedLimitBytes plus maxCompressionRatio times the stored size.
const (
	minDecodedLimitBytes = 64 << 20
	maxCompressionRatio  = 100
)

// stickyReader retains the error of its source, to tell a failed transfer from damaged content.
type stickyReader struct {
	source io.Reader
	err    error
}

func (r *stickyReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil {
		count, r.err = r.source.Read(buffer)
	}
	return count, r.err
}

// copyDecoded writes what a browser would read from an object, because gateways store no Content-Encoding.
// Unless transferErr is set, it has read all of stored.
func copyDecoded(destination io.Writer, stored io.Reader, header http.Header, storedBytes int64) (decodeErr, transferErr error) {
	source := &stickyReader{source: stored}
	var content io.Reader = source
	for _, coding := range slices.Backward(strings.Split(strings.Join(header.Values("Content-Encoding"), ","), ",")) {
		if content, decodeErr = newDecoder(content, strings.ToLower(strings.TrimSpace(coding))); decodeErr != nil {
			break
		}
	}
	if limit := minDecodedLimitBytes + maxCompressionRatio*storedBytes; decodeErr == nil {
		var byteCount int64
		if byteCount, decodeErr = io.Copy(destination, io.LimitReader(content, limit)); byteCount == limit {
			decodeErr = cmp.Or(decodeErr, fmt.Errorf("%d stored bytes expand to at least %d", storedBytes, limit))
		}
	}
	if errors.As(decodeErr, new(*fs.PathError)) {
		return nil, decodeErr
	}
	_, transferErr = io.Copy(io.Discard, source)
	return decodeErr, transferErr
}

// newDecoder ignores the values that tools store by mistake, such as aws-chunked, utf-8, or gzip for plain bytes.
func newDecoder(encoded io.Reader, coding string) (io.Reader, error) {
	buffered := bufio.NewReader(encoded)
	signature, _ := buffered.Peek(4) // The next read repeats the error.
	switch {
	case (coding == "gzip" || coding == "x-gzip") && bytes.HasPrefix(signature, []byte("\x1f\x8b")):
		return gzip.NewReader(buffered)
	case coding == "zstd":
		return zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1)) // It starts no goroutine, so it needs no Close.
	case coding == "br":
		return brotli.NewReader(buffered), nil
	case coding == "deflate" && len(signature) > 0 && signature[0]&0x0f == 8:
		return zlib.NewReader(buffered)
	case coding == "deflate":
		return flate.NewReader(buffered), nil
	}
	return buffered, nil
}
