package response

import (
	"cmp"
	"net/http"
	"time"
)

const (
	// A response must be received within sendTimeout plus the time it takes at minSendRate.
	sendTimeout = time.Minute
	minSendRate = 16 << 10 // bytes per second
)

// ExtendWriteDeadline allows the time to send size bytes, and returns the deadline.
func ExtendWriteDeadline(writer http.ResponseWriter, size int) time.Time {
	deadline := time.Now().Add(sendTimeout + time.Duration(size/minSendRate)*time.Second)
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline) // Every ResponseWriter of net/http supports deadlines.
	return deadline
}

// TimeoutWriter sends each write at once, with a deadline of its own.
type TimeoutWriter struct{ Response http.ResponseWriter }

func (w TimeoutWriter) Write(data []byte) (int, error) {
	ExtendWriteDeadline(w.Response, len(data))
	count, err := w.Response.Write(data)
	return count, cmp.Or(err, http.NewResponseController(w.Response).Flush())
}
