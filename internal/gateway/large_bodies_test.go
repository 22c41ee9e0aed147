package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestOnlyLargeBodiesWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{config: Config{MemoryBytes: minMemoryBytes}}
		require.NoError(t, g.config.ResolveMemory())
		g.bodyMemory = semaphore.NewWeighted(divideMemory(&g.config).bodies)
		for _, isChunked := range []bool{false, true} {
			sendBody := func(byteCount int, runInHandler func()) error {
				request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(strings.Repeat(" ", byteCount)))
				if isChunked {
					request.ContentLength = -1
				}
				return g.limitBodyMemory(maxPatternsBodyBytes, func(_ http.ResponseWriter, request *http.Request) error {
					receivedBytes, err := io.Copy(io.Discard, request.Body)
					require.EqualValues(t, byteCount, receivedBytes)
					runInHandler()
					return err
				})(httptest.NewRecorder(), request)
			}
			require.NoError(t, sendBody(2*minLargeBodyBytes, func() {
				require.NoError(t, sendBody(minLargeBodyBytes-1, func() {}))
				err := sendBody(2*minLargeBodyBytes, func() {})
				require.Error(t, err)
				require.Equal(t, http.StatusServiceUnavailable, toProblem(err).Status)
			}))
		}
	})
}
