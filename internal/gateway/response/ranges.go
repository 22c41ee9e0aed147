package response

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
)

// ignoredRangePattern matches several ranges and an empty suffix. A server may ignore them, and must
// ignore an unknown unit (RFC 9110, section 14.2).
var ignoredRangePattern = regexp.MustCompile(`,|=\s*-0+$`)

// rangeSender writes length bytes of a representation, starting at offset.
type rangeSender func(writer http.ResponseWriter, offset, length int64) error

// ServeRange evaluates the Range and conditional headers, and calls send if the response has a
// body. A failure before the first byte is returned, to become the response; a later one aborts
// the connection. Content-Type must be set.
func ServeRange(writer http.ResponseWriter, request *http.Request, size int64, send rangeSender) (err error) {
	status := evaluateHeaders(writer, request, size)
	if status >= http.StatusBadRequest {
		name := "Range"
		if status == http.StatusPreconditionFailed {
			name = "If-Match"
		}
		writer.Header().Set("Cache-Control", "no-store")
		api.NewProblem(status, "the resource does not satisfy the header %s: %.100s", name, request.Header.Get(name)).Write(writer)
		return nil
	}
	first, last := int64(0), size-1
	if status == http.StatusPartialContent {
		_, err = fmt.Sscanf(writer.Header().Get("Content-Range"), "bytes %d-%d/", &first, &last)
	}
	deferred := &deferredWriter{ResponseWriter: writer, status: status}
	if err == nil && request.Method != http.MethodHead && status != http.StatusNotModified {
		err = send(deferred, first, last+1-first)
	}
	if err == nil {
		deferred.sendHeader()
	} else if deferred.status == 0 {
		panic(http.ErrAbortHandler)
	}
	return err
}

// evaluateHeaders sets the headers of http.ServeContent's answer to a HEAD request, and returns its status.
func evaluateHeaders(writer http.ResponseWriter, request *http.Request, size int64) (status int) {
	if byteRange := request.Header.Get("Range"); !strings.HasPrefix(byteRange, "bytes=") || ignoredRangePattern.MatchString(byteRange) {
		request.Header.Del("Range")
	}
	recorder := &StatusRecorder{ResponseWriter: writer}
	http.ServeContent(recorder, &http.Request{Method: http.MethodHead, Header: request.Header}, "", time.Time{}, io.NewSectionReader(nil, 0, size))
	return recorder.Status
}

// deferredWriter withholds the status line until the first byte of the body.
type deferredWriter struct {
	http.ResponseWriter
	status int // 0 once sent
}

func (w *deferredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *deferredWriter) sendHeader() {
	if w.status != 0 {
		w.WriteHeader(w.status)
		w.status = 0
	}
}

func (w *deferredWriter) Write(data []byte) (int, error) {
	w.sendHeader()
	return w.ResponseWriter.Write(data)
}

// StatusRecorder keeps the status and the headers of a response, and discards its body.
type StatusRecorder struct {
	http.ResponseWriter
	Status int
}

func (r *StatusRecorder) WriteHeader(status int)         { r.Status = status }
func (r *StatusRecorder) Write(data []byte) (int, error) { return len(data), nil }
