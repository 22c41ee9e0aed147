package response

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const accessCheckInterval = time.Second

// Guard is a ResponseWriter that ends its response once the client's access is revoked, even within a blocked write.
type Guard struct {
	http.ResponseWriter
	// OnStart, unless nil, is called before the first check, when the headers are final.
	OnStart     func()
	request     *http.Request
	checkAccess func() error
	grantedAt   time.Time
	hasStarted  bool
	refusal     error // before the first byte
	// LimitWait sets these.
	waitTimer  *time.Timer
	timeoutErr error

	mutex sync.Mutex
	timer *time.Timer // nil unless the response is being sent
}

// NewGuard returns a Guard for a request whose access was checked after grantedAt. The handler must defer
// Finish. Calls of checkAccess are not concurrent, but the last one may outlast the handler.
func NewGuard(writer http.ResponseWriter, request *http.Request, grantedAt time.Time, checkAccess func() error) *Guard {
	return &Guard{ResponseWriter: writer, request: request, checkAccess: checkAccess, grantedAt: grantedAt}
}

// LimitWait returns a request that is canceled unless the response starts within timeout. The handler's result is then timeoutErr.
func (g *Guard) LimitWait(timeout time.Duration, timeoutErr error) *http.Request {
	ctx, cancel := context.WithCancelCause(g.request.Context())
	g.waitTimer, g.timeoutErr = time.AfterFunc(timeout, func() { cancel(timeoutErr) }), timeoutErr
	return g.request.WithContext(ctx)
}

func (g *Guard) stopWaitTimer() (hasExpired bool) {
	hasExpired, g.waitTimer = g.waitTimer != nil && !g.waitTimer.Stop(), nil
	return hasExpired
}

// Unwrap serves http.ResponseController.
func (g *Guard) Unwrap() http.ResponseWriter { return g.ResponseWriter }

// WriteHeader implements http.ResponseWriter.
func (g *Guard) WriteHeader(status int) {
	if g.startResponse() == nil {
		g.ResponseWriter.WriteHeader(status)
	}
}

func (g *Guard) Write(data []byte) (int, error) {
	if err := g.startResponse(); err != nil {
		return 0, err
	}
	return g.ResponseWriter.Write(data)
}

// FlushError serves http.ResponseController.
func (g *Guard) FlushError() error {
	if err := g.startResponse(); err != nil {
		return err
	}
	return http.NewResponseController(g.ResponseWriter).Flush()
}

func (g *Guard) startResponse() error {
	if g.hasStarted {
		return g.refusal
	}
	g.hasStarted = true
	if g.OnStart != nil {
		g.OnStart()
	}
	delay := accessCheckInterval - time.Since(g.grantedAt)
	if g.stopWaitTimer() {
		g.refusal = g.timeoutErr
	} else if delay <= 0 {
		g.refusal, delay = g.checkAccess(), accessCheckInterval
	}
	if g.refusal == nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.timer = time.AfterFunc(delay, g.repeatCheck)
	}
	return g.refusal
}

func (g *Guard) repeatCheck() {
	err := g.checkAccess()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.timer == nil:
	case err == nil:
		g.timer.Reset(accessCheckInterval)
	case g.request.ProtoMajor == 1:
		go g.request.Context().Value(connectionKey{}).(*nonblock.Conn).Close()
	default:
		_ = http.NewResponseController(g.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // It resets the stream.
	}
}

// Finish makes a refusal before the first byte the handler's result. A proxy would take an
// aborted connection without a response for a failure of the gateway.
func (g *Guard) Finish(result *error) {
	if g.stopWaitTimer() && *result != nil {
		*result = g.timeoutErr
	}
	if g.refusal != nil {
		if value := recover(); value != nil && value != any(http.ErrAbortHandler) {
			panic(value)
		}
		g.Header().Del("Content-Encoding")
		*result = g.refusal
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.timer != nil {
		g.timer.Stop()
		g.timer = nil
	}
}
