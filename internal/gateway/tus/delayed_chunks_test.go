package tus_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

// serveChunk calls the handler directly, so the request's context does not end with its body.
func (f *fixture) serveChunk(ctx context.Context, path string, offset int, body io.Reader) (status int) {
	request, recorder := httptest.NewRequestWithContext(ctx, http.MethodPatch, path, body), httptest.NewRecorder()
	request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Upload-Offset": {strconv.Itoa(offset)}, "Content-Type": {"application/offset+octet-stream"}}
	f.server.Config.Handler.ServeHTTP(recorder, request)
	return recorder.Code
}

func (f *fixture) requireIngested(path, expected string) {
	record, err := os.ReadFile(filepath.Join(f.directory, filepath.Base(path)+".record"))
	require.NoError(f.t, err)
	require.Contains(f.t, string(record), fmt.Sprintf("%x", sha256.Sum256([]byte(expected))))
}

// callbackReader is an empty reader that calls itself.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func newInterruptedBody(prefix string) io.Reader {
	return io.MultiReader(strings.NewReader(prefix), iotest.ErrReader(io.ErrUnexpectedEOF))
}

func TestDelayedChunkLeavesAReportedOffsetValid(t *testing.T) {
	for name, newBody := range map[string]func(abort func()) io.Reader{
		"interrupted": func(func()) io.Reader { return newInterruptedBody("xxxxx") },
		"complete":    func(abort func()) io.Reader { return io.MultiReader(strings.NewReader("xxxxx"), callbackReader(abort)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			path := f.create("clip", 10).header.Get("Location")
			for _, chunk := range []struct {
				offset int
				body   string
			}{{0, "he"}, {2, "ll"}, {4, "oworld"}} {
				require.Equal(t, strconv.Itoa(chunk.offset), f.head(path).header.Get("Upload-Offset"))
				ctx, abort := context.WithCancel(t.Context())
				f.serveChunk(ctx, path, chunk.offset, newBody(abort))
				require.Equal(t, http.StatusNoContent, f.patch(path, chunk.offset, chunk.body).status)
				require.Equal(t, http.StatusConflict, f.serveChunk(t.Context(), path, chunk.offset, newInterruptedBody("x")), "acknowledged bytes stay")
			}
			f.requireIngested(path, "helloworld")
		})
	}
}

func TestBytesOfAnInterruptedChunkStayOnceReported(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 10).header.Get("Location")
	f.serveChunk(t.Context(), path, 0, newInterruptedBody("hello"))
	require.Equal(t, "5", f.head(path).header.Get("Upload-Offset"))
	require.Equal(t, http.StatusConflict, f.patch(path, 0, "xx").status)
	require.Equal(t, http.StatusNoContent, f.patch(path, 5, "world").status)
	f.requireIngested(path, "helloworld")
}

func TestCheckpointDoesNotCoverBytesThatAreWrittenAgain(t *testing.T) {
	f, crashedDirectory := startFixture(t), t.TempDir()
	path := f.create("clip", 10).header.Get("Location")
	f.serveChunk(t.Context(), path, 0, newInterruptedBody("hello"))
	var err error
	f.serveChunk(t.Context(), path, 0, callbackReader(func() { err = os.CopyFS(crashedDirectory, os.DirFS(f.directory)) }))
	require.NoError(t, err)
	// A power loss during the second chunk leaves the file's size without its content.
	require.NoError(t, os.RemoveAll(f.directory))
	require.NoError(t, os.Rename(crashedDirectory, f.directory))
	require.NoError(t, os.Truncate(filepath.Join(f.directory, filepath.Base(path)), 4))
	require.Equal(t, "0", startFixtureInDirectory(t, f.directory).head(path).header.Get("Upload-Offset"))
}

func TestDelayedChunkDoesNotInterruptItsSuccessor(t *testing.T) {
	f := startFixture(t)
	path, delayedStatus := f.create("clip", 10).header.Get("Location"), make(chan int, 1)
	sendDelayedChunk := callbackReader(func() {
		go func() { delayedStatus <- f.serveChunk(t.Context(), path, 0, newInterruptedBody("xx")) }()
		time.Sleep(100 * time.Millisecond)
	})
	require.Equal(t, http.StatusNoContent, f.serveChunk(t.Context(), path, 0, io.MultiReader(sendDelayedChunk, strings.NewReader("hello"), strings.NewReader("world"))))
	require.Equal(t, http.StatusConflict, <-delayedStatus)
	f.requireIngested(path, "helloworld")
}

func TestDelayedChunkWithAnUnnoticedDisconnectLeavesAReportedOffsetValid(t *testing.T) {
	for _, chunks := range [][]string{{"hello", "world"}, {"he", "l", "lowo", "rld"}, {"helloworld"}} {
		for _, hasLength := range []bool{true, false} {
			f, offset := startFixture(t), 0
			path := f.create("clip", 10).header.Get("Location")
			require.Equal(t, "0", f.head(path).header.Get("Upload-Offset"))
			f.serveChunk(t.Context(), path, 0, strings.NewReader("hello")) // The client abandoned it before the HEAD.
			require.Equal(t, http.StatusConflict, f.patch(path, 0, "hellxworld").status)
			for _, chunk := range chunks {
				if hasLength {
					require.Equal(t, strconv.Itoa(offset+len(chunk)), f.patch(path, offset, chunk).header.Get("Upload-Offset"), chunks)
				} else {
					require.Equal(t, http.StatusNoContent, f.serveChunk(t.Context(), path, offset, iotest.OneByteReader(strings.NewReader(chunk))), chunks)
				}
				offset += len(chunk)
			}
			f.requireIngested(path, "helloworld")
		}
	}
}
