package response

import (
	"bytes"
	"net/http"
	"regexp"

	"github.com/klauspost/compress/gzip"
)

// minCompressedBytes is about one packet, below which compression saves no time.
const minCompressedBytes = 1024

var (
	// acceptsGzipPattern matches an Accept-Encoding header that lists gzip with a weight above 0.
	acceptsGzipPattern = regexp.MustCompile(`(?i)(^|,)\s*gzip\s*($|,|;\s*q=[0.]*[1-9])`)
	varyByEncoding     = []string{"Accept-Encoding"}
)

// NegotiateGzip sets Vary, and reports whether to compress a playlist of size bytes.
func NegotiateGzip(header http.Header, request *http.Request, size int64) bool {
	if size < minCompressedBytes {
		return false
	}
	header["Vary"] = varyByEncoding
	return request.Method == http.MethodGet && len(request.Header["Range"])+len(request.Header["If-Match"]) == 0 &&
		acceptsGzipPattern.MatchString(request.Header.Get("Accept-Encoding"))
}

// Compress replaces the body by its gzip encoding. The reservations of its entries then cover that.
func (b *Body) Compress(header http.Header) {
	var compressed bytes.Buffer
	// The level is valid, and a bytes.Buffer returns no error.
	encoder, _ := gzip.NewWriterLevel(&compressed, gzip.StatelessCompression)
	for _, part := range b.parts {
		_, _ = encoder.Write(part)
	}
	_ = encoder.Close()
	b.removeParts()
	b.AppendBytes(compressed.Bytes())
	header.Set("Content-Encoding", "gzip")
	if entityTag := header.Get("Etag"); entityTag != "" {
		header.Set("Etag", "W/"+entityTag)
	}
}
