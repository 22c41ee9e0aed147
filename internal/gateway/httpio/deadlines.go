package httpio

import (
	"io"
	"net/http"
	"time"
)

const (
	BodyIdleTimeout = time.Minute
)

// IdleTimeoutReader fails once Body has been silent for BodyIdleTimeout.
type IdleTimeoutReader struct {
	Writer http.ResponseWriter
	Body   io.Reader
}

func (r IdleTimeoutReader) Read(destination []byte) (int, error) {
	ExtendReadDeadline(r.Writer)
	return r.Body.Read(destination)
}

// ExtendReadDeadline allows the body another BodyIdleTimeout.
func ExtendReadDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(BodyIdleTimeout))
}

// ClearReadDeadline must follow the body: net/http cancels a request whose read deadline passes.
func ClearReadDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
}
