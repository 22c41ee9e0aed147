package tus_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/tus"
)

type fixture struct {
	t           *testing.T
	directory   string
	server      *httptest.Server
	ingestCount atomic.Int32
	// nextProblem fails one ingest.
	nextProblem atomic.Pointer[api.Problem]
}

func startFixture(t *testing.T) *fixture { return startFixtureInDirectory(t, t.TempDir()) }

func startFixtureInDirectory(t *testing.T, directory string) *fixture {
	return startFixtureWithSpaceCheck(t, directory, nil)
}

func startFixtureWithSpaceCheck(t *testing.T, directory string, checkSpace func(size int64) error) *fixture {
	f := &fixture{t: t, directory: directory}
	handler, err := tus.New(t.Context(), tus.Config{Directory: f.directory, MaxUploadBytes: 8 << 20, CheckSpace: checkSpace,
		Ingest: func(_ context.Context, request ingest.Request, source io.ReaderAt, size int64) (*api.Video, error) {
			f.ingestCount.Add(1)
			if problem := f.nextProblem.Swap(nil); problem != nil {
				return nil, problem
			}
			data, err := io.ReadAll(io.NewSectionReader(source, 0, size))
			if err := request.Digest.Check(sha256.Sum256(data)); err != nil {
				return nil, err
			}
			return &api.Video{ID: request.ID, Size: size, SHA256: fmt.Sprintf("%x", sha256.Sum256(data)), SegmentCount: request.SegmentBytes}, err
		}})
	require.NoError(t, err)
	f.server = httptest.NewServer(handler)
	t.Cleanup(f.server.Close)
	return f
}

type result struct {
	status int
	header http.Header
	detail string
}

func (f *fixture) send(method, path string, header http.Header, body string) result {
	request, err := http.NewRequest(method, f.server.URL+path, bytes.NewBufferString(body))
	require.NoError(f.t, err)
	request.Header = header
	request.Header.Set("Tus-Resumable", "1.0.0")
	response, err := f.server.Client().Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	var problem api.Problem
	if response.StatusCode >= http.StatusBadRequest && method != http.MethodHead {
		require.Equal(f.t, api.ProblemContentType, response.Header.Get("Content-Type"))
		require.NoError(f.t, json.NewDecoder(response.Body).Decode(&problem))
	}
	return result{response.StatusCode, response.Header, problem.Detail}
}

func (f *fixture) create(id string, size int) result {
	return f.send(http.MethodPost, tus.BasePath, http.Header{
		"Upload-Length": {strconv.Itoa(size)}, "Upload-Metadata": {"id " + base64.StdEncoding.EncodeToString([]byte(id))}}, "")
}

func (f *fixture) patch(path string, offset int, body string) result {
	return f.send(http.MethodPatch, path, http.Header{"Upload-Offset": {strconv.Itoa(offset)}, "Content-Type": {"application/offset+octet-stream"}}, body)
}

func (f *fixture) head(path string) result { return f.send(http.MethodHead, path, http.Header{}, "") }

func TestCreationIsValidatedAndBounded(t *testing.T) {
	f := startFixture(t)
	first := f.create("first", 8<<20)
	require.Equal(t, http.StatusCreated, first.status)
	for _, test := range []struct {
		id             string
		size, status   int
		expectedDetail string
	}{
		{"../x", 1, http.StatusBadRequest, "invalid video ID"},
		{"empty", 0, http.StatusUnprocessableEntity, "empty"},
		{"large", 8<<20 + 1, http.StatusRequestEntityTooLarge, "8388608"},
	} {
		refusal := f.create(test.id, test.size)
		require.Equal(t, test.status, refusal.status, test.id)
		require.Contains(t, refusal.detail, test.expectedDetail)
	}

	firstPath, past := first.header.Get("Location"), time.Now().Add(-25*time.Hour)
	require.NoError(t, os.Chtimes(filepath.Join(f.directory, filepath.Base(firstPath)), past, past))
	f = startFixtureInDirectory(t, f.directory) // A start removes expired uploads.
	second := f.create("second", 3<<20)
	require.Equal(t, http.StatusCreated, second.status)
	require.Equal(t, http.StatusNotFound, f.head(firstPath).status)
	require.Equal(t, http.StatusNoContent, f.send(http.MethodDelete, second.header.Get("Location"), http.Header{}, "").status)
	entries, err := os.ReadDir(f.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestCreationBelowTheLimitsReadsNoOtherUpload(t *testing.T) {
	f := startFixture(t)
	expiredPath, past := filepath.Join(f.directory, filepath.Base(f.create("clip", 5).header.Get("Location"))), time.Now().Add(-25*time.Hour)
	require.NoError(t, os.Chtimes(expiredPath, past, past))
	require.Equal(t, http.StatusCreated, f.create("clip", 5).status)
	require.FileExists(t, expiredPath, "a scan of the directory would have removed it")
}

func TestOffsetIsCompleteOnlyAfterIngest(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	require.Equal(t, http.StatusConflict, f.patch(path, 1, "x").status)
	f.nextProblem.Store(api.NewProblem(http.StatusServiceUnavailable, "11 servers are up"))
	refusal := f.patch(path, 0, "hello")
	require.Equal(t, "11 servers are up", refusal.detail)
	require.Equal(t, "1", refusal.header.Get("Retry-After"))
	require.Equal(t, "4", f.head(path).header.Get("Upload-Offset"))
	require.Equal(t, http.StatusNotFound, f.send(http.MethodGet, path, http.Header{}, "").status)

	require.Equal(t, http.StatusNoContent, f.patch(path, 4, "o").status)
	require.Equal(t, "5", f.head(path).header.Get("Upload-Offset"))
	require.Equal(t, http.StatusOK, f.send(http.MethodGet, path, http.Header{}, "").status)
	require.Equal(t, http.StatusNoContent, f.patch(path, 5, "").status)
	require.EqualValues(t, 2, f.ingestCount.Load(), "a finished upload is not ingested again")
}

func TestBytesThatWereNeverSyncedAreRequestedAgain(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 10).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "hello").status)
	// A power loss during a later request leaves the file's size without its content.
	require.NoError(t, os.Truncate(filepath.Join(f.directory, filepath.Base(path)), 8))
	require.Equal(t, "5", f.head(path).header.Get("Upload-Offset"))

	require.Equal(t, http.StatusNoContent, f.patch(path, 5, "world").status)
	record, err := os.ReadFile(filepath.Join(f.directory, filepath.Base(path)+".record"))
	require.NoError(t, err)
	require.Contains(t, string(record), fmt.Sprintf("%x", sha256.Sum256([]byte("helloworld"))))
}

func TestLimitsAreAnnounced(t *testing.T) {
	f := startFixture(t)
	options := f.send(http.MethodOptions, tus.BasePath, http.Header{}, "").header
	require.Equal(t, "8388608", options.Get("Tus-Max-Size"))
	require.Equal(t, "creation,creation-with-upload,termination,expiration", options.Get("Tus-Extension"))
	created := f.create("clip", 10)
	for _, header := range []http.Header{created.header, f.patch(created.header.Get("Location"), 0, "hello").header} {
		expiresAt, err := http.ParseTime(header.Get("Upload-Expires"))
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(24*time.Hour), expiresAt, time.Minute)
	}
}

func TestUnsupportedVersionNamesTheSupportedOne(t *testing.T) {
	f := startFixture(t)
	response, err := f.server.Client().Post(f.server.URL+tus.BasePath, "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusPreconditionFailed, response.StatusCode)
	require.Equal(t, "1.0.0", response.Header.Get("Tus-Version"))
}

func TestInterruptedCreationIsNotFound(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	require.NoError(t, os.Truncate(filepath.Join(f.directory, filepath.Base(path)+".info"), 0))
	require.Equal(t, http.StatusNotFound, f.head(path).status)
}

func TestFailingSpoolDiskIsUnavailableAndKeepsNoBytes(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 10).header.Get("Location")
	checkpointPath := filepath.Join(f.directory, filepath.Base(path)+".checkpoint")
	require.NoError(t, os.Mkdir(checkpointPath, 0o700)) // A file cannot be renamed to a directory.
	refusal := f.patch(path, 0, "hello")
	require.Equal(t, http.StatusServiceUnavailable, refusal.status)
	require.Contains(t, refusal.detail, "cannot spool")
	require.NoError(t, os.Remove(checkpointPath))
	require.Equal(t, "0", f.head(path).header.Get("Upload-Offset"))
}

func TestEmptyUploadsBlockNoOther(t *testing.T) {
	f := startFixture(t)
	for range 1010 {
		require.Equal(t, http.StatusCreated, f.create("empty", 8<<20).status)
	}
}

func TestRejectedUploadIsRemoved(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	f.nextProblem.Store(api.NewProblem(http.StatusUnsupportedMediaType, "not a video"))
	require.Equal(t, http.StatusUnsupportedMediaType, f.patch(path, 0, "hello").status)
	require.Equal(t, http.StatusNotFound, f.head(path).status)
}

// failingSource fails at and after failureOffset while streaming, but lets the checksum pass read on.
type failingSource struct {
	*bytes.Reader
	failureOffset int64
}

func (s failingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= s.failureOffset && len(buffer) < 256<<10 {
		return 0, errors.New("injected read error")
	}
	return s.Reader.ReadAt(buffer, offset)
}

func TestClientResumes(t *testing.T) {
	f := startFixture(t)
	data := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	uploader, err := client.New(client.Config{Gateways: []string{f.server.URL}})
	require.NoError(t, err)
	options := client.ResumableOptions{UploadOptions: client.UploadOptions{SegmentBytes: 7}}
	var uploadURL string
	options.OnCreate = func(created string) { uploadURL = created }
	_, err = uploader.UploadResumable(t.Context(), "clip", failingSource{bytes.NewReader(data), 4 << 20}, int64(len(data)), options)
	require.ErrorContains(t, err, "injected read error")

	var firstProgress atomic.Int64
	options.UploadURL, options.OnProgress = uploadURL, func(sent int64) { firstProgress.CompareAndSwap(0, sent) }
	f.nextProblem.Store(api.NewProblem(http.StatusServiceUnavailable, "try again"))
	record, err := uploader.UploadResumable(t.Context(), "clip", bytes.NewReader(data), int64(len(data)), options)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(data)), record.SHA256)
	require.Equal(t, 7, record.SegmentCount)
	require.Equal(t, options.UploadURL, uploadURL, "no second upload is created")
	require.Greater(t, firstProgress.Load(), int64(64<<10), "the second call does not start from offset 0")

	ingestCount := f.ingestCount.Load()
	_, err = uploader.UploadResumable(t.Context(), "clip", bytes.NewReader(data), int64(len(data)), options)
	require.NoError(t, err)
	require.Equal(t, ingestCount+1, f.ingestCount.Load(), "the record of a finished upload may be out of date")
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// On HTTP/1.1, an aborted request can reach the gateway after its client has read the offset again.
func TestClientContinuesAfterADelayedRequest(t *testing.T) {
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, expectedStatus := range []int{http.StatusConflict, http.StatusServiceUnavailable} {
		f, patchCount := startFixture(t), 0
		var delayed sync.WaitGroup
		transport := roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if request.Method != http.MethodPatch {
				return f.server.Client().Transport.RoundTrip(request)
			}
			if patchCount++; patchCount > 1 {
				require.NotEqual(t, "0", request.Header.Get("Upload-Offset"))
				return f.server.Client().Transport.RoundTrip(request)
			}
			path := request.URL.Path
			if expectedStatus == http.StatusConflict { // A complete chunk precedes this one.
				require.Equal(t, http.StatusNoContent, f.patch(path, 0, string(data[:1000])).status)
				request.Body, request.ContentLength = http.NoBody, 0
			} else { // A HEAD interrupts this one, whose second half is never sent.
				reader, writer := io.Pipe()
				request.Body = reader
				defer writer.Close()
				delayed.Go(func() {
					_, _ = writer.Write(data[:len(data)/2])
					assert.Eventually(t, func() bool {
						file, err := os.Stat(filepath.Join(f.directory, filepath.Base(path)))
						return err == nil && file.Size() > 0
					}, time.Minute, time.Millisecond)
					assert.Equal(t, http.StatusOK, f.head(path).status)
				})
			}
			response, err := f.server.Client().Transport.RoundTrip(request)
			delayed.Wait()
			require.NoError(t, err)
			require.Equal(t, expectedStatus, response.StatusCode)
			return response, nil
		})
		uploader, err := client.New(client.Config{Gateways: []string{f.server.URL}, HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		record, err := uploader.UploadResumable(t.Context(), "clip", bytes.NewReader(data), int64(len(data)), client.ResumableOptions{})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(data)), record.SHA256)
		require.EqualValues(t, 1, f.ingestCount.Load())
	}
}

// lateAbortContext reports a cancellation from its second check on, which follows the upload's lock.
type lateAbortContext struct {
	context.Context
	checkCount atomic.Int32
}

func (c *lateAbortContext) Err() error {
	if c.checkCount.Add(1) > 1 {
		return context.Canceled
	}
	return nil
}

// A busy gateway may run the handler of an aborted request after that of the client's next one.
func TestAbortedChunkDoesNotChangeAReportedOffset(t *testing.T) {
	f := startFixture(t)
	aborted, abort := context.WithCancel(t.Context())
	abort()
	for _, ctx := range []context.Context{aborted, &lateAbortContext{Context: context.Background()}} {
		path := f.create("clip", 5).header.Get("Location")
		require.Equal(t, "0", f.head(path).header.Get("Upload-Offset"))
		request := httptest.NewRequestWithContext(ctx, http.MethodPatch, path, bytes.NewBufferString("he"))
		request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Upload-Offset": {"0"}, "Content-Type": {"application/offset+octet-stream"}}
		f.server.Config.Handler.ServeHTTP(httptest.NewRecorder(), request)
		require.Equal(t, http.StatusNoContent, f.patch(path, 0, "hello").status)
	}
}
