package response

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/spool"
)

// shortDeadlineWriter makes each write deadline 100 times shorter.
type shortDeadlineWriter struct {
	http.ResponseWriter
}

func (w shortDeadlineWriter) SetWriteDeadline(deadline time.Time) error {
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(time.Until(deadline) / 100))
}

func sendRawRequest(t *testing.T, handler http.Handler, request string) *bufio.Reader {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = io.WriteString(connection, request)
	require.NoError(t, errors.Join(err, connection.SetDeadline(time.Now().Add(30*time.Second))))
	return bufio.NewReader(connection)
}

func TestUnsentBodyDoesNotHoldTheHandler(t *testing.T) {
	for request, expectedStatus := range map[string]int{
		"GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n":                         http.StatusBadRequest,
		"HEAD / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n":               http.StatusBadRequest,
		"GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nb":                        http.StatusUnauthorized,
		"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n":                         http.StatusUnauthorized,
		"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n": http.StatusUnauthorized,
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) })
			response, err := http.ReadResponse(sendRawRequest(t, AddDeadlines(handler), request), nil)
			require.NoError(t, err, request)
			defer response.Body.Close()
			require.Equal(t, expectedStatus, response.StatusCode, request)
		})
	}
}

func TestUnreadResponseHasADefaultDeadline(t *testing.T) {
	result := make(chan error, 1)
	handler := AddDeadlines(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, err := writer.Write(make([]byte, 64<<20))
		result <- err
	}))
	sendRawRequest(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(shortDeadlineWriter{writer}, request)
	}), "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	require.Eventually(t, func() bool { return len(result) > 0 }, 30*time.Second, time.Millisecond)
	require.ErrorIs(t, <-result, os.ErrDeadlineExceeded)
}

// blockedWriter ignores deadlines, as an HTTP/2 stream does while its connection is blocked.
type blockedWriter struct {
	http.ResponseWriter
	unblocked <-chan struct{}
}

func (w blockedWriter) Write([]byte) (int, error) {
	<-w.unblocked
	return 0, net.ErrClosed
}

func TestAbortReleasesAStreamWhoseConnectionIsBlocked(t *testing.T) {
	sender := newTestSender(t)
	sender.spiller.Directory = spool.Directory(t.TempDir() + "/missing")
	sender.limits, sender.unspilledQuota.MaxBytes = Limits{}, 1
	entry, _, err := segmentcache.New(0, 1<<20).Get(t.Context(), segmentcache.Key{}, time.Now(), newConstantRead(make([]byte, 100)))
	require.NoError(t, err)
	body := sender.NewBody()
	body.AppendSlice(entry, 0, 100)
	go func() { _ = body.transmitOnStream(blockedWriter{unblocked: t.Context().Done()}, nil) }()
	require.Eventually(t, func() bool {
		sender.unspilledQuota.Reserve(1, func() {})()
		return sender.sendingBytes.Load() == 0
	}, 30*time.Second, time.Millisecond)
}

// pacedReader returns byteCount bytes after each interval.
type pacedReader struct {
	byteCount int
	interval  time.Duration
}

func (r pacedReader) Read(destination []byte) (int, error) {
	time.Sleep(r.interval)
	return min(r.byteCount, len(destination)), nil
}

func TestRequestBodyHasAMinimumRate(t *testing.T) {
	for body, expected := range map[pacedReader]error{
		{1, 59 * time.Second}: os.ErrDeadlineExceeded, {100, time.Second}: os.ErrDeadlineExceeded, {200, time.Second}: nil, {8 << 10, 59 * time.Second}: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			var err error
			AddDeadlines(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				for index := 0; index < 10 && err == nil; index++ {
					_, err = io.CopyN(io.Discard, request.Body, 8<<10)
					time.Sleep(time.Hour) // The handler's own delays do not count.
				}
			})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", body))
			require.ErrorIs(t, err, expected, body)
		})
	}
}
