package s3bucket

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

// isolateCredentials returns the path of the only AWS configuration file.
func isolateCredentials(t *testing.T) string {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	path := filepath.Join(t.TempDir(), "config")
	t.Setenv("AWS_CONFIG_FILE", path)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path+"-absent")
	return path
}

type testBucket struct {
	*Bucket
	t       *testing.T
	backend *s3mem.Backend
}

// startBucket passes each request to intercept, which reports whether it has responded.
func startBucket(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) *testBucket {
	isolateCredentials(t)
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("media"))
	handler := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept == nil || !intercept(writer, request) {
			handler.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	bucket, err := Open("s3://media", Config{Endpoint: &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}, Region: "test", RetryTimeout: time.Minute})
	require.NoError(t, err)
	return &testBucket{bucket, t, backend}
}

func (b *testBucket) putObject(key, contentEncoding string, content []byte) {
	_, err := b.backend.PutObject("media", key, map[string]string{"Content-Encoding": contentEncoding, "Last-Modified": time.Unix(1e9, 0).UTC().Format(http.TimeFormat)}, bytes.NewReader(content), int64(len(content)), nil)
	require.NoError(b.t, err)
}

func (b *testBucket) listAll() (files []discovery.File) {
	for file, err := range b.ListFiles(b.t.Context(), "", true) {
		require.NoError(b.t, err)
		files = append(files, file)
	}
	return files
}

func compressText[W io.WriteCloser](t *testing.T, newWriter func(io.Writer) W, text string) []byte {
	var output bytes.Buffer
	writer := newWriter(&output)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func TestDownloadDecodesContentEncoding(t *testing.T) {
	const text = "WEBVTT\n\n00:01.000 --> 00:02.000\nHello\n"
	bucket, gzipped, localPath := startBucket(t, nil), compressText(t, gzip.NewWriter, text), filepath.Join(t.TempDir(), "file")
	for contentEncoding, content := range map[string][]byte{
		"gzip": gzipped, "GZIP, aws-chunked": gzipped, "x-gzip": []byte(text), "utf-8": []byte(text),
		"br": compressText(t, brotli.NewWriter, text), "deflate": compressText(t, zlib.NewWriter, text), "zstd": zstd.EncodeTo(nil, []byte(text)),
	} {
		bucket.putObject("en.vtt", contentEncoding, content)
		require.NoError(t, bucket.DownloadFile(t.Context(), bucket.listAll()[0], localPath, func(int64) {}), contentEncoding)
		actual, err := os.ReadFile(localPath)
		require.NoError(t, err)
		require.Equal(t, text, string(actual), contentEncoding)
	}
	bucket.putObject("en.vtt", "gzip", gzipped[:len(gzipped)-1])
	require.ErrorContains(t, bucket.DownloadFile(t.Context(), bucket.listAll()[0], localPath, func(int64) {}), `decode the Content-Encoding "gzip"`)
}

func TestTransientFailuresAreRetried(t *testing.T) {
	failures := []http.HandlerFunc{
		func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		},
		func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, "<ListBucketResult><Contents><Key>1000</Key></Contents><Cont")
		},
		func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")
		},
	}
	var pageCount, downloadCount atomic.Int32
	bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
		index := len(failures)
		if request.URL.Query().Has("continuation-token") {
			index = int(pageCount.Add(1)) - 1
		} else if request.URL.Path == "/media/0000" && downloadCount.Add(1) <= minAttemptCount {
			index = 0
		}
		if index < len(failures) {
			failures[index](writer, request)
		}
		return index < len(failures)
	})
	for index := range 1001 {
		bucket.putObject(fmt.Sprintf("%04d", index), "", []byte("content"))
	}
	files := bucket.listAll()
	require.Len(t, files, 1001)
	start, err := bucket.ReadStart(t.Context(), files[0], 4)
	require.NoError(t, err)
	require.Equal(t, "cont", string(start))
}

func TestRefusalIsNotRetried(t *testing.T) {
	var requestCount atomic.Int32
	bucket := startBucket(t, func(writer http.ResponseWriter, _ *http.Request) bool {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusForbidden)
		return true
	})
	_, err := bucket.ReadStart(t.Context(), discovery.File{Name: "a", Size: 1}, 1)
	require.ErrorContains(t, err, "had no credentials")
	require.EqualValues(t, 1, requestCount.Load())
}

func TestFailingCredentialProviderIsAnError(t *testing.T) {
	for name, test := range map[string]struct{ config, variable, expectedError string }{
		"no file":            {},
		"no default profile": {config: "[profile other]\nregion = test"},
		"failing process":    {config: "[default]\ncredential_process = cat /absent-token", expectedError: "/absent-token"},
		"missing process":    {config: "[default]\ncredential_process = /absent-program x", expectedError: "/absent-program"},
		"damaged file":       {config: "[default", expectedError: "unclosed section"},
		"missing profile":    {config: "[default]", variable: "AWS_PROFILE", expectedError: `profile "value"`},
		"missing secret":     {variable: "AWS_ACCESS_KEY_ID", expectedError: "only one of"},
	} {
		t.Run(name, func(t *testing.T) {
			if path := isolateCredentials(t); test.config != "" {
				require.NoError(t, os.WriteFile(path, []byte(test.config), 0o600))
			}
			if test.variable != "" {
				t.Setenv(test.variable, "value")
			}
			keys, err := loadCredentials(false)
			if require.Nil(t, keys); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestInvalidExpiresHeaderIsIgnored(t *testing.T) {
	bucket := startBucket(t, func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.Header().Set("Expires", "0")
		return false
	})
	bucket.retryTimeout = 0
	bucket.putObject("index.m3u8", "", []byte("#EXTM3U"))
	content, err := bucket.ReadStart(t.Context(), bucket.listAll()[0], 100)
	require.NoError(t, err)
	require.Equal(t, "#EXTM3U", string(content))
}
