package tus_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/tus"
)

func TestTerminationCancelsIngest(t *testing.T) {
	for method, header := range map[string]http.Header{http.MethodDelete: {}, http.MethodPost: {"X-Http-Method-Override": {http.MethodDelete}}} {
		t.Run(method, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ingestErrors := make(chan error, 1)
				handler, err := tus.New(t.Context(), tus.Config{Directory: t.TempDir(), MaxUploadBytes: 1,
					Ingest: func(ctx context.Context, request ingest.Request, _ io.ReaderAt, _ int64) (*api.Video, error) {
						time.Sleep(time.Second)
						ingestErrors <- ctx.Err()
						return &api.Video{ID: request.ID}, ctx.Err()
					}})
				require.NoError(t, err)
				sendRequest := func(method, path string, header http.Header, body string) *httptest.ResponseRecorder {
					recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body))
					request.Header = header
					request.Header.Set("Tus-Resumable", "1.0.0")
					handler.ServeHTTP(recorder, request)
					return recorder
				}
				path := sendRequest(http.MethodPost, tus.BasePath, http.Header{"Upload-Length": {"1"}, "Upload-Metadata": {"id ZmlsbQ=="}}, "").Header().Get("Location")
				go sendRequest(http.MethodPatch, path, http.Header{"Upload-Offset": {"0"}, "Content-Type": {"application/offset+octet-stream"}}, "x")
				synctest.Wait()
				status := sendRequest(method, path, header, "").Code
				time.Sleep(time.Minute) // tusd's goroutines end 10 s after their requests.
				require.Equal(t, http.StatusNoContent, status)
				require.ErrorIs(t, <-ingestErrors, context.Canceled)
			})
		})
	}
}

func TestTerminationIsDurable(t *testing.T) {
	directory := t.TempDir()
	var durableEntries atomic.Pointer[[]os.DirEntry]
	handler, err := tus.New(t.Context(), tus.Config{Directory: directory, MaxUploadBytes: 5, SyncPaths: func(paths ...string) error {
		entries, err := os.ReadDir(directory)
		if slices.Contains(paths, directory) {
			durableEntries.Store(&entries)
		}
		return err
	}})
	require.NoError(t, err)
	f := &fixture{t: t, server: httptest.NewServer(handler)}
	defer f.server.Close()
	path := f.create("clip", 5).header.Get("Location")
	require.NotEmpty(t, *durableEntries.Load())
	require.Equal(t, http.StatusNoContent, f.send(http.MethodDelete, path, http.Header{}, "").status)
	require.Empty(t, *durableEntries.Load())
}
