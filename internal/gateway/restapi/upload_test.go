package restapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/platform/digest"
)

type readerFunc func() error

func (f readerFunc) Read([]byte) (int, error) { return 0, f() }

// bodyReceiver serves PUT and tus with a store that only hashes its source, as every ingest does.
type bodyReceiver struct {
	*httptest.Server
	storedSize        atomic.Int64
	started, finished chan struct{}
}

func startBodyReceiver(t *testing.T, isHTTP2 bool) *bodyReceiver {
	r := &bodyReceiver{started: make(chan struct{}, 1), finished: make(chan struct{}, 1)}
	store := func(source io.ReaderAt, size int64) (*api.Video, error) {
		if _, err := digest.Compute(t.Context(), source, size); err != nil {
			return nil, err
		}
		r.storedSize.Store(size)
		return &api.Video{}, nil
	}
	const maxBytes = 1 << 30
	rest := &Server{Videos: service.New(service.Config{SpoolDir: spool.Directory(t.TempDir()), MaxUploadBytes: maxBytes})}
	resumable, err := tus.New(t.Context(), tus.Config{Directory: t.TempDir(), MaxUploadBytes: maxBytes,
		Ingest: func(_ context.Context, _ ingest.Request, source io.ReaderAt, size int64) (*api.Video, error) {
			return store(source, size)
		}})
	require.NoError(t, err)
	r.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			r.started <- struct{}{}
			defer func() { r.finished <- struct{}{} }()
		}
		if request.Method == http.MethodPut {
			_, _ = rest.receiveBody(writer, request, store) // storedSize shows the outcome.
		} else {
			resumable.ServeHTTP(writer, request)
		}
	}))
	r.EnableHTTP2 = isHTTP2
	r.StartTLS()
	t.Cleanup(r.Close)
	return r
}

// newRequest returns a request without a body for an upload of size bytes.
func (r *bodyReceiver) newRequest(t *testing.T, method string, size int) *http.Request {
	request, err := http.NewRequest(http.MethodPost, r.URL+tus.BasePath, nil)
	require.NoError(t, err)
	request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Upload-Length": {strconv.Itoa(size)}, "Upload-Metadata": {"id " + base64.StdEncoding.EncodeToString([]byte("clip"))}}
	if method == http.MethodPatch {
		created, err := r.Client().Do(request)
		require.NoError(t, err)
		created.Body.Close()
		request.URL.Path = created.Header.Get("Location")
		request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Upload-Offset": {"0"}, "Content-Type": {"application/offset+octet-stream"}}
	}
	request.Method = method
	return request
}

// send sends sentBytes and then the result of end. It returns the stored size, or 0.
func (r *bodyReceiver) send(request *http.Request, sentBytes int, end func(*tls.Conn) error) int64 {
	var connection atomic.Pointer[tls.Conn]
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection.Store(info.Conn.(*tls.Conn)) }}
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(make([]byte, sentBytes)), readerFunc(func() error {
		<-r.started
		return end(connection.Load())
	})))
	if response, err := r.Client().Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace))); err == nil {
		response.Body.Close()
	}
	<-r.finished
	r.Client().CloseIdleConnections()
	return r.storedSize.Swap(0)
}

func TestTruncatedBodyIsNeverStored(t *testing.T) {
	endBody := func(*tls.Conn) error { return io.EOF }
	truncations := map[string]func(*tls.Conn) error{
		"aborted request":  func(*tls.Conn) error { return net.ErrClosed },
		"TLS close_notify": func(connection *tls.Conn) error { _ = connection.Close(); return net.ErrClosed },
		"TCP close":        func(connection *tls.Conn) error { _ = connection.NetConn().Close(); return net.ErrClosed },
		"early end":        endBody,
	}
	for _, isHTTP2 := range []bool{false, true} {
		receiver := startBodyReceiver(t, isHTTP2)
		for _, method := range []string{http.MethodPut, http.MethodPatch} {
			// The first size is kept in memory, and the second is stored while it arrives.
			for _, size := range []int{64 << 10, 5 << 20} {
				for _, contentLength := range []int{size, -1} {
					send := func(sentBytes int, end func(*tls.Conn) error) int64 {
						request := receiver.newRequest(t, method, size)
						request.ContentLength = int64(contentLength)
						return receiver.send(request, sentBytes, end)
					}
					description := fmt.Sprintf("HTTP/2=%t %s size=%d Content-Length=%d", isHTTP2, method, size, contentLength)
					require.EqualValues(t, size, send(size, endBody), description)
					for name, end := range truncations {
						// Only its end tells the size of a PUT without Content-Length.
						if name != "early end" || method != http.MethodPut || contentLength >= 0 {
							require.Zero(t, send(size-1, end), "%s: %s", description, name)
						}
					}
				}
			}
		}
	}
}

// shortDeadlineWriter makes each read deadline 1,000 times shorter.
type shortDeadlineWriter struct{ http.ResponseWriter }

func (w shortDeadlineWriter) SetReadDeadline(deadline time.Time) error {
	if !deadline.IsZero() {
		deadline = time.Now().Add(time.Until(deadline) / 1000)
	}
	return http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline)
}

func TestStalledBodyGetsRequestTimeout(t *testing.T) {
	rest := &Server{Videos: service.New(service.Config{SpoolDir: spool.Directory(t.TempDir()), MaxUploadBytes: 1 << 30})}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := rest.receiveBody(shortDeadlineWriter{writer}, request, func(source io.ReaderAt, size int64) (*api.Video, error) {
			_, err := digest.Compute(t.Context(), source, size)
			return nil, err
		})
		if problem, found := errors.AsType[*api.Problem](err); found {
			problem.Write(writer)
		}
	}))
	defer server.Close()
	for _, size := range []int{1000, 2 * spoolChunkBytes} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		_, err = fmt.Fprintf(connection, "PUT / HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\nab", size)
		require.NoError(t, err)
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Contains(t, string(response), "HTTP/1.1 408")
	}
}
