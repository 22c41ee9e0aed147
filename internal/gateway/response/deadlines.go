package response

import (
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
)

// These bound a request body that no handler reads.
const (
	discardTimeout    = 5 * time.Second
	maxDiscardedBytes = 64 << 10
)

// A request body fails unless each minProgressBytes arrive within progressTimeout of waiting, which is about 1 kbit/s.
const (
	minProgressBytes = 16 << 10
	progressTimeout  = 2 * time.Minute
)

// AddDeadlines bounds the waits for a client that handlers do not bound themselves: for a response without a write deadline,
// for a request body that is slow but never idle, and for an unread request body, which net/http discards within the first write.
func AddDeadlines(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		bounded := &deadlineWriter{ResponseWriter: writer}
		defer bounded.setDeadlines()
		if request.ContentLength != 0 {
			bounded.body = &trackedBody{ReadCloser: request.Body}
			request = request.WithContext(request.Context()) // net/http inspects the type of the original Body.
			request.Body = bounded.body
			// These handlers hold decoded objects during their first write.
			if (request.Method == http.MethodGet || request.Method == http.MethodHead) && !discardBody(bounded, request.Body) {
				return
			}
		}
		next.ServeHTTP(bounded, request)
	})
}

// discardBody answers the request if it returns false.
func discardBody(writer http.ResponseWriter, body io.Reader) bool {
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(discardTimeout))
	if _, err := io.CopyN(io.Discard, body, maxDiscardedBytes); errors.Is(err, io.EOF) {
		_ = controller.SetReadDeadline(time.Time{})
		return true
	}
	writer.Header().Set("Connection", "close")
	api.NewProblem(http.StatusBadRequest, "the request declares a body, expected none for GET and HEAD").Write(writer)
	return false
}

type trackedBody struct {
	io.ReadCloser
	isComplete atomic.Bool
	// These count from the last minProgressBytes.
	byteCount int
	waitTime  time.Duration
}

func (b *trackedBody) Read(destination []byte) (int, error) {
	if b.waitTime > progressTimeout && !b.isComplete.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	startedAt := time.Now()
	count, err := b.ReadCloser.Read(destination)
	if b.byteCount, b.waitTime = b.byteCount+count, b.waitTime+time.Since(startedAt); b.byteCount >= minProgressBytes {
		b.byteCount, b.waitTime = 0, 0
	}
	if errors.Is(err, io.EOF) {
		b.isComplete.Store(true)
	}
	return count, err
}

type deadlineWriter struct {
	http.ResponseWriter
	body             *trackedBody // nil without a request body
	hasStarted       bool
	hasWriteDeadline atomic.Bool
}

func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *deadlineWriter) SetWriteDeadline(deadline time.Time) error {
	w.hasWriteDeadline.Store(!deadline.IsZero())
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

func (w *deadlineWriter) WriteHeader(status int) {
	if status >= http.StatusOK {
		w.setDeadlines()
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	w.setDeadlines()
	return w.ResponseWriter.Write(data)
}

func (w *deadlineWriter) setDeadlines() {
	if !w.hasWriteDeadline.Load() {
		ExtendWriteDeadline(w, 0)
	}
	if !w.hasStarted && w.body != nil && !w.body.isComplete.Load() {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardTimeout))
	}
	w.hasStarted = true
}
