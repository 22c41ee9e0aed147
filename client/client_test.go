package client_test

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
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
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

// startClient returns a client whose gateways are the handlers, in order.
func startClient(t *testing.T, config client.Config, handlers ...http.HandlerFunc) *client.Client {
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Gateways = append(config.Gateways, server.URL)
	}
	created, err := client.New(config)
	require.NoError(t, err)
	return created
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func describeBytes(data []byte) *api.Video {
	return &api.Video{ID: "clip", Version: "v1", Size: int64(len(data)), SHA256: fmt.Sprintf("%x", sha256.Sum256(data))}
}

func serveSource(version string, data []byte) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"`+version+`"`)
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(data))
	}
}

func storeUpload(writer http.ResponseWriter, request *http.Request) {
	data, _ := readUpload(request)
	_ = json.NewEncoder(writer).Encode(describeBytes(data))
}

// readUpload returns a nil digestSuffix for a body without one.
func readUpload(request *http.Request) (data, digestSuffix []byte) {
	data, _ = io.ReadAll(request.Body)
	if size := len(data) - sha256.Size; size >= 0 && request.Header.Get(api.DigestHeader) == api.DigestSuffix {
		return data[:size], data[size:]
	}
	return data, nil
}

func failAfterBody(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	api.NewProblem(http.StatusServiceUnavailable, "11 servers are up").Write(writer)
}

func hang(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestInvalidGatewayURL(t *testing.T) {
	for _, gateway := range []string{"", "localhost:8080", "ftp://host", "http://host/v1"} {
		_, err := client.New(client.Config{Gateways: []string{gateway}})
		require.ErrorContains(t, err, "invalid gateway URL", gateway)
	}
}

func TestPermanentErrorIsNotRetried(t *testing.T) {
	var requestCount atomic.Int32
	refuse := func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		api.NewProblem(http.StatusNotFound, "no such video").Write(writer)
	}
	_, err := startClient(t, client.Config{}, refuse, refuse).GetVideo(t.Context(), "clip")
	require.True(t, client.HasStatus(err, http.StatusNotFound))
	require.ErrorContains(t, err, "no such video")
	require.EqualValues(t, 1, requestCount.Load())
}

func TestUploadIsRepeatedAfterARequestTimeout(t *testing.T) {
	timeOut := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusRequestTimeout) }
	data := generateBytes(100)
	record, err := startClient(t, client.Config{}, timeOut, storeUpload).Upload(t.Context(), "clip", bytes.NewReader(data), int64(len(data)), client.UploadOptions{})
	require.NoError(t, err)
	require.Equal(t, describeBytes(data), record)
}

func TestUpload(t *testing.T) {
	data := generateBytes(3 << 20)
	record, err := startClient(t, client.Config{}, failAfterBody, storeUpload).Upload(t.Context(), "clip", bytes.NewReader(data), int64(len(data)), client.UploadOptions{})
	require.NoError(t, err)
	require.Equal(t, describeBytes(data), record)

	_, err = startClient(t, client.Config{}, failAfterBody, storeUpload).UploadStream(t.Context(), "clip", bytes.NewReader(data), client.UploadOptions{})
	require.ErrorContains(t, err, "11 servers are up", "a consumed stream must not be sent again")

	_, err = startClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.CopyN(io.Discard, request.Body, 1)
		storeUpload(writer, request)
	}).UploadStream(t.Context(), "clip", bytes.NewReader(data), client.UploadOptions{})
	require.ErrorIs(t, err, client.ErrChecksumMismatch)
}

func TestCancellationEndsUploadOfBlockedStream(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	blocked, input := io.Pipe()
	defer input.Close()
	_, err := startClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		go func() {
			_, _ = input.Write([]byte("data"))
			cancel()
		}()
		storeUpload(writer, request)
	}).UploadStream(ctx, "clip", blocked, client.UploadOptions{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestDownload(t *testing.T) {
	data := generateBytes(1 << 20)
	record := describeBytes(data)
	sendHalfAndHang := func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Range") == "bytes=0-" { // A later range arrives if the next gateway exceeds IdleTimeout.
			writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
			_, _ = writer.Write(data[:len(data)/2])
		}
		hang(writer, request)
	}
	config := client.Config{IdleTimeout: 500 * time.Millisecond}
	var output bytes.Buffer
	require.NoError(t, startClient(t, config, hang, sendHalfAndHang, serveSource("v1", data)).Download(t.Context(), record, &output, client.DownloadOptions{}))
	require.Equal(t, data, output.Bytes())

	output.Reset()
	healthy := startClient(t, client.Config{}, serveSource("v1", data))
	require.NoError(t, healthy.Download(t.Context(), record, &output, client.DownloadOptions{Prefix: bytes.NewReader(data[:1000])}))
	require.Equal(t, data[1000:], output.Bytes())

	err := healthy.Download(t.Context(), record, io.Discard, client.DownloadOptions{Prefix: strings.NewReader("corrupt")})
	require.ErrorIs(t, err, client.ErrChecksumMismatch)
	err = startClient(t, client.Config{}, serveSource("v2", data)).Download(t.Context(), record, io.Discard, client.DownloadOptions{})
	require.ErrorIs(t, err, client.ErrVersionChanged)
}

func TestListVideosFetchesPages(t *testing.T) {
	lister := startClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		after, _ := strconv.Atoi(request.FormValue("after"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		var page api.VideoList
		for number := after + 1; number <= min(after+limit, 2000); number++ {
			page.Videos = append(page.Videos, api.Video{ID: strconv.Itoa(number)})
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(page))
	})
	for limit, expectedCount := range map[int]int{0: 2000, 3: 3, 1500: 1500} {
		count := 0
		for record, err := range lister.ListVideos(t.Context(), client.ListOptions{Limit: limit}) {
			require.NoError(t, err)
			count++
			require.Equal(t, strconv.Itoa(count), record.ID)
		}
		require.Equal(t, expectedCount, count)
	}
}

func TestArchiveIsDeterministicTar(t *testing.T) {
	files := map[string][]byte{"master.m3u8": []byte("#EXTM3U\n"), "empty": {}, "720p/" + strings.Repeat("é", 100): generateBytes(1024), "720p/0.ts": generateBytes(1500)}
	var archives [][]byte
	for run := range 2 {
		directory := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(directory, "720p"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, ".hidden"), []byte{byte(run)}, 0o600))
		for name, data := range files {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600|os.FileMode(run)))
			require.NoError(t, os.Chtimes(filepath.Join(directory, name), time.Time{}, time.Unix(int64(run), 0)))
		}
		archive, err := client.OpenArchive(directory)
		require.NoError(t, err)
		encoded, err := io.ReadAll(io.NewSectionReader(archive, 0, archive.Size()))
		require.NoError(t, err)
		require.NoError(t, iotest.TestReader(io.NewSectionReader(archive, 0, archive.Size()), encoded))
		archives = append(archives, encoded)
	}
	require.Equal(t, archives[0], archives[1])

	extracted, reader := map[string][]byte{}, tar.NewReader(bytes.NewReader(archives[0]))
	for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
		require.NoError(t, err)
		extracted[header.Name], err = io.ReadAll(reader)
		require.NoError(t, err)
	}
	require.Equal(t, files, extracted)
}
