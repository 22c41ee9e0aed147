package response

import (
	"net/http"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Aborter ends requests without a response while it is enabled. Proxies and players then try another
// gateway at once, which nginx does not do after a 503. The zero value is disabled.
type Aborter struct {
	mutex     sync.Mutex
	isEnabled bool
	writers   map[*http.Request]http.ResponseWriter // of the requests in progress
}

// SetEnabled also aborts the requests in progress if isEnabled.
func (a *Aborter) SetEnabled(isEnabled bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isEnabled = isEnabled; isEnabled {
		for request, writer := range a.writers {
			abortResponse(writer, request)
		}
	}
}

// Wrap applies a to the requests of next.
func (a *Aborter) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !a.addRequest(writer, request) {
			panic(http.ErrAbortHandler)
		}
		defer a.removeRequest(request)
		next.ServeHTTP(writer, request)
	})
}

func (a *Aborter) addRequest(writer http.ResponseWriter, request *http.Request) (isAdded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isEnabled {
		return false
	}
	if a.writers == nil {
		a.writers = map[*http.Request]http.ResponseWriter{}
	}
	a.writers[request] = writer
	return true
}

func (a *Aborter) removeRequest(request *http.Request) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.writers, request)
}

// abortResponse also ends a blocked write, and cancels the request. Its handler must not have returned.
func abortResponse(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor == 1 {
		go request.Context().Value(connectionKey{}).(*nonblock.Conn).Close()
	} else {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Unix(1, 0)) // It resets the stream.
	}
}
