package gateway

import (
	"io"
	"net/http"

	"github.com/sovira/vodstore/internal/buffer"
)

// streamContent serves content that can fail. A failure before the first byte is returned, to
// become the response; a later one aborts the connection.
func streamContent(writer http.ResponseWriter, request *http.Request, content io.ReadSeeker) error {
	deferred := &deferredWriter{ResponseWriter: writer}
	serveContent(deferred, request, content)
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
	status int // 0 once sent
	err    error
}

func (w *deferredWriter) WriteHeader(status int) { w.status = status }

func (w *deferredWriter) sendHeader() {
	if w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
		w.status = 0
	}
}

func (w *deferredWriter) Write(data []byte) (int, error) {
	w.sendHeader()
	extendWriteDeadline(w.ResponseWriter, len(data))
	return w.ResponseWriter.Write(data)
}

// ReadFrom keeps the error that ServeContent discards. It fills each chunk, because the source of
// a remuxed video consists of many short extents.
func (w *deferredWriter) ReadFrom(content io.Reader) (count int64, err error) {
	chunk := buffer.Get(spoolChunkBytes)
	defer chunk.Release()
	count, w.err = io.CopyBuffer(struct{ io.Writer }{w}, fullReader{content}, chunk.Bytes())
	return count, w.err
}

type fullReader struct{ io.Reader }

func (r fullReader) Read(destination []byte) (total int, err error) {
	for total < len(destination) && err == nil {
		var count int
		count, err = r.Reader.Read(destination[total:])
		total += count
	}
	return total, err
}
