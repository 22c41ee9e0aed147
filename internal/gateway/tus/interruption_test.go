package tus_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/tus"
)

// startFixtureWithMiddleware lets serveChunk wrap each PATCH.
func startFixtureWithMiddleware(t *testing.T, config tus.Config, serveChunk func(http.Handler, http.ResponseWriter, *http.Request)) *fixture {
	config.MaxUploadBytes = 1 << 20
	handler, err := tus.New(t.Context(), config)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPatch {
			serveChunk(handler, writer, request)
		} else {
			handler.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return &fixture{t: t, directory: config.Directory, server: server}
}

// deadlineInterceptor passes each read deadline through convertDeadline.
type deadlineInterceptor struct {
	http.ResponseWriter
	convertDeadline func(time.Time) time.Time
}

func (w deadlineInterceptor) SetReadDeadline(deadline time.Time) error {
	return http.NewResponseController(w.ResponseWriter).SetReadDeadline(w.convertDeadline(deadline))
}

// startStalledChunk sends one byte of a PATCH, and returns a channel for its status.
func (f *fixture) startStalledChunk(path string) <-chan int {
	body, input := io.Pipe()
	f.t.Cleanup(func() { input.Close() })
	request, err := http.NewRequest(http.MethodPatch, f.server.URL+path, io.MultiReader(bytes.NewReader([]byte{1}), body))
	require.NoError(f.t, err)
	request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Upload-Offset": {"0"}, "Content-Type": {"application/offset+octet-stream"}}
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if response, err := f.server.Client().Do(request); err == nil {
			status <- response.StatusCode
			response.Body.Close()
		}
	}()
	return status
}

func TestStalledChunkGetsRequestTimeout(t *testing.T) {
	f := startFixtureWithMiddleware(t, tus.Config{Directory: t.TempDir()}, func(next http.Handler, writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(deadlineInterceptor{writer, func(time.Time) time.Time { return time.Now().Add(100 * time.Millisecond) }}, request)
	})
	require.Equal(t, http.StatusRequestTimeout, <-f.startStalledChunk(f.create("clip", 5).header.Get("Location")))
}

func TestHeadEndsAChunkThatHasNotStartedToRead(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	// The PATCH reads the checkpoint under the upload's lock, so a pipe in its place blocks it there.
	checkpointPath := filepath.Join(f.directory, filepath.Base(path)+".checkpoint")
	require.NoError(t, syscall.Mkfifo(checkpointPath, 0o600))
	chunkStatus := f.startStalledChunk(path)
	pipe, err := os.OpenFile(checkpointPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(checkpointPath))
	time.AfterFunc(time.Second, func() { pipe.Close() })
	require.Equal(t, http.StatusOK, f.head(path).status)
	require.Equal(t, http.StatusServiceUnavailable, <-chunkStatus)
}

func TestIngestOutlastsTheTimeoutOfAProxy(t *testing.T) {
	t.Parallel()
	var ingestCount atomic.Int32
	started, data := make(chan struct{}, 100), []byte("hello")
	store := func(ctx context.Context, _ ingest.Request, _ io.ReaderAt, _ int64) (*api.Video, error) {
		if ingestCount.Add(1) > 1 {
			return nil, api.NewProblem(http.StatusBadRequest, "the ingest was restarted")
		}
		started <- struct{}{}
		select {
		case <-time.After(13 * time.Second): // tusd cancels the context 10 s after the request's end.
			return &api.Video{SHA256: fmt.Sprintf("%x", sha256.Sum256(data))}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	f := startFixtureWithMiddleware(t, tus.Config{Directory: t.TempDir(), Ingest: store}, func(next http.Handler, writer http.ResponseWriter, request *http.Request) {
		if ingestCount.Load() > 0 {
			next.ServeHTTP(writer, request)
			return
		}
		go next.ServeHTTP(httptest.NewRecorder(), request.Clone(request.Context()))
		<-started
		writer.WriteHeader(http.StatusGatewayTimeout)
	})
	uploader, err := client.New(client.Config{Gateways: []string{f.server.URL}, RetryTimeout: -1})
	require.NoError(t, err)
	_, err = uploader.UploadResumable(t.Context(), "clip", bytes.NewReader(data), 5, client.ResumableOptions{})
	require.NoError(t, err)
}
