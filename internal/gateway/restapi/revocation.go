package restapi

import (
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/response"
)

// serveUntilRevocation ends an authorized request once its token no longer allows pattern, whatever its handler waits for.
func (s *Server) serveUntilRevocation(writer http.ResponseWriter, request *http.Request, pattern string, next http.Handler) {
	authorization := request.Header.Get("Authorization")
	checkToken := func() error {
		if caller, found := s.findPrincipal(authorization); !found || pattern != "" && !caller.isAllowed(pattern) {
			return api.NewProblem(http.StatusForbidden, "the API token has been revoked")
		}
		return nil
	}
	body := &revocableBody{ReadCloser: request.Body, checkToken: checkToken}
	ctx, stopWatching := s.Secrets.WatchAccess(request.Context(), checkToken, func() {
		// Outside of a body, the deadline would fail the server's background read, and so cancel every later request of the connection.
		if body.isReading.Load() {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now()) // It fails only for a closed connection.
		}
	})
	defer stopWatching()
	if !isWriteMethod(request.Method) {
		if err := serveGuarded(writer, request.WithContext(ctx), checkToken, next); err != nil {
			s.Responder.WriteError(writer, request, err)
		}
		return
	}
	// The response to a write tells its outcome, so it is sent in any case.
	if request = request.WithContext(ctx); request.ContentLength != 0 {
		request.Body = body
	}
	next.ServeHTTP(writer, request)
}

func serveGuarded(writer http.ResponseWriter, request *http.Request, checkToken func() error, next http.Handler) (err error) {
	guard := response.NewGuard(writer, request, time.Now(), checkToken)
	defer guard.Finish(&err)
	next.ServeHTTP(guard, request)
	return nil
}

// revocableBody drops the bytes that arrive after a revocation, so a client cannot keep a write open beyond it.
type revocableBody struct {
	io.ReadCloser
	checkToken func() error
	isReading  atomic.Bool
}

func (b *revocableBody) Read(destination []byte) (int, error) {
	b.isReading.Store(true) // A revocation either finds this, or precedes the check.
	if err := b.checkToken(); err != nil {
		b.isReading.Store(false)
		return 0, err
	}
	count, err := b.ReadCloser.Read(destination)
	b.isReading.Store(false)
	if err := b.checkToken(); err != nil {
		return 0, err
	}
	return count, err
}
