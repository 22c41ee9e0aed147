package response

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

var errRevoked = errors.New("access is revoked")

func serveEndlessBody(guard *Guard, request *http.Request) (err error) {
	defer guard.Finish(&err)
	guard.Header().Set("Content-Type", "video/mp4")
	return ServeRange(guard, request, 1<<40, func(writer http.ResponseWriter, _, _ int64) (err error) {
		for chunk := make([]byte, 32<<20); err == nil; {
			_, err = TimeoutWriter{Response: writer}.Write(chunk)
		}
		return err
	})
}

func TestGuardEndsABlockedWrite(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		var isRevoked, hasEnded atomic.Bool
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			defer hasEnded.Store(true)
			_ = serveEndlessBody(NewGuard(writer, request, time.Now(), func() error {
				if isRevoked.Load() {
					return errRevoked
				}
				return nil
			}), request)
		}))
		require.NoError(t, server.Listener.Close())
		listener, err := nonblock.Listen("127.0.0.1:0")
		require.NoError(t, err)
		server.Listener, server.Config.ConnContext, server.EnableHTTP2 = listener, AddConnection, usesHTTP2
		server.StartTLS()
		t.Cleanup(server.Close)
		received, err := server.Client().Get(server.URL)
		require.NoError(t, err)
		t.Cleanup(func() { received.Body.Close() })
		isRevoked.Store(true)
		require.Eventually(t, hasEnded.Load, 30*time.Second, 10*time.Millisecond, received.Proto)
		_, err = io.Copy(io.Discard, received.Body)
		require.Error(t, err)
	}
}

func TestGuardReturnsARefusalBeforeTheFirstByte(t *testing.T) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	guard := NewGuard(recorder, request, time.Now().Add(-time.Minute), func() error { return errRevoked })
	require.ErrorIs(t, serveEndlessBody(guard, request), errRevoked)
	recorder.WriteHeader(http.StatusNotFound)
	require.Equal(t, http.StatusNotFound, recorder.Code)
	require.Zero(t, recorder.Body.Len())
}
