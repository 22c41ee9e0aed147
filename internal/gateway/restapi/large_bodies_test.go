package restapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/spool"
)

func TestOnlyLargeBodiesWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rest := &Server{BodyMemoryBytes: 2 * minLargeBodyBytes, Videos: service.New(service.Config{})}
		var nextHandler httpio.HandlerFunc
		newRoute := func() httpio.HandlerFunc {
			return rest.limitBodyMemory(maxPatternsBodyBytes, func(writer http.ResponseWriter, request *http.Request) error { return nextHandler(writer, request) })
		}
		route, otherRoute := newRoute(), newRoute()
		for _, isChunked := range []bool{false, true} {
			sendBody := func(route httpio.HandlerFunc, byteCount int, runInHandler func()) error {
				request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(strings.Repeat(" ", byteCount)))
				if isChunked {
					request.ContentLength = -1
				}
				nextHandler = func(_ http.ResponseWriter, request *http.Request) error {
					receivedBytes, err := io.Copy(io.Discard, request.Body)
					require.EqualValues(t, byteCount, receivedBytes)
					runInHandler()
					return err
				}
				return route(httptest.NewRecorder(), request)
			}
			require.NoError(t, sendBody(route, 2*minLargeBodyBytes, func() {
				require.NoError(t, sendBody(route, minLargeBodyBytes-1, func() {}))
				require.NoError(t, sendBody(otherRoute, 2*minLargeBodyBytes, func() {}))
				err := sendBody(route, 2*minLargeBodyBytes, func() {})
				require.Error(t, err)
				require.Equal(t, http.StatusServiceUnavailable, service.ToProblem(err).Status)
			}))
		}
	})
}

func TestBodyThatWaitsForMemoryDoesNotBlockItsHTTP2Connection(t *testing.T) {
	rest := &Server{BodyMemoryBytes: 2 * minLargeBodyBytes, Videos: service.New(service.Config{SpoolDir: spool.Directory(t.TempDir())})}
	expected := strings.Repeat("abc", minLargeBodyBytes)
	handler := rest.limitBodyMemory(maxPatternsBodyBytes, func(writer http.ResponseWriter, request *http.Request) error {
		body, err := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
		return err
	})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _ = handler(writer, request) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client := server.Client()
	client.Timeout, client.Transport.(*http.Transport).MaxConnsPerHost = time.Minute, 1
	var requests errgroup.Group
	bodies := make([][]byte, 6)
	for index := range bodies {
		requests.Go(func() error {
			response, err := client.Post(server.URL, "", strings.NewReader(expected))
			if err == nil {
				defer response.Body.Close()
				bodies[index], err = io.ReadAll(response.Body)
			}
			return err
		})
	}
	require.NoError(t, requests.Wait())
	for _, body := range bodies {
		require.Zero(t, strings.Compare(expected, string(body)), "the handler received %d bytes", len(body))
	}
}
