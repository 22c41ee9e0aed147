package gateway

import (
	"io"
	"net/http"
)

// rangeSender writes length bytes of a representation, starting at offset.
type rangeSender func(writer http.ResponseWriter, offset, length int64) error

// serveRange evaluates the Range and conditional headers, and calls send if the response has a
// body. A failure before the first byte is returned, to become the response; a later one aborts
// the connection. Content-Type must be set.
func serveRange(writer http.ResponseWriter, request *http.Request, size int64, send rangeSender) error {
	deferred := &deferredWriter{ResponseWriter: writer, send: send, position: io.NewSectionReader(nil, 0, size)}
	serveContent(deferred, request, deferred.position)
	switch {
	case deferred.err == nil:
		deferred.sendHeader()
	case deferred.status == 0:
		panic(http.ErrAbortHandler)
	}
	return deferred.err
}

// deferredWriter withholds the status line until the first byte of the body.
type deferredWriter struct {
	http.ResponseWriter
	send     rangeSender
	position io.ReadSeeker // only seeks
	status   int           // 0 once sent
	err      error
}

func (w *deferredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *deferredWriter) WriteHeader(status int) { w.status = status }

func (w *deferredWriter) sendHeader() {
	if w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
		w.status = 0
	}
}

func (w *deferredWriter) Write(data []byte) (int, error) {
	w.sendHeader()
	return w.ResponseWriter.Write(data)
}

// ReadFrom receives the range that ServeContent has selected, and keeps the error that it discards.
func (w *deferredWriter) ReadFrom(content io.Reader) (int64, error) {
	offset, _ := w.position.Seek(0, io.SeekCurrent) // The arguments are valid.
	length := content.(*io.LimitedReader).N
	w.err = w.send(w, offset, length)
	return length, w.err
}
