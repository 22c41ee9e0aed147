package gateway

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
)

// ignoredRangePattern matches several ranges and an empty suffix. A server may ignore them, and must
// ignore an unknown unit (RFC 9110, section 14.2). For several ranges, ServeContent would read content
// from a goroutine that can outlive the handler, and with it the pooled buffers.
var ignoredRangePattern = regexp.MustCompile(`,|=\s*-0+$`)

// serveContent is http.ServeContent with errors that are problems, and that no cache stores.
func serveContent(writer http.ResponseWriter, request *http.Request, content io.ReadSeeker) {
	if byteRange := request.Header.Get("Range"); !strings.HasPrefix(byteRange, "bytes=") || ignoredRangePattern.MatchString(byteRange) {
		request.Header.Del("Range")
	}
	http.ServeContent(&problemWriter{ResponseWriter: writer, request: request}, request, "", time.Time{}, content)
}

// problemWriter replaces the error responses of http.ServeContent.
type problemWriter struct {
	http.ResponseWriter
	request   *http.Request
	hasFailed bool
}

func (w *problemWriter) WriteHeader(status int) {
	if w.hasFailed = status >= http.StatusBadRequest; !w.hasFailed {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	name := "Range"
	if status == http.StatusPreconditionFailed {
		name = "If-Match"
	}
	w.Header().Set("Cache-Control", "no-store")
	api.NewProblem(status, "the resource does not satisfy the header %s: %.100s", name, w.request.Header.Get(name)).Write(w.ResponseWriter)
}

func (w *problemWriter) Write(data []byte) (int, error) {
	if w.hasFailed {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}

// ReadFrom passes the copying of the body on to the wrapped writer.
func (w *problemWriter) ReadFrom(content io.Reader) (int64, error) {
	return io.Copy(w.ResponseWriter, content)
}
