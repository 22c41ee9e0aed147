package s3bucket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

func (b *testBucket) readObject(name string) (content []byte) {
	require.NoError(b.t, b.ReadObject(b.t.Context(), name, func(body io.Reader) (err error) {
		content, err = io.ReadAll(body)
		return err
	}))
	return content
}

func TestRefusedPartIsRepeatedAlone(t *testing.T) {
	var requestCount atomic.Int64
	bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := request.URL.Query().Has("partNumber") && requestCount.Add(1)%2 == 0
		if isRefused {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return isRefused
	})
	bucket.retryTimeout = 0
	content := make([]byte, 2*PartBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, bucket.PutBytes(t.Context(), "film", content, ""))
	require.EqualValues(t, 5, requestCount.Load())
	require.True(t, bytes.Equal(content, bucket.readObject("film")))
}

func TestAbortUploadsRemovesOnlyThoseOfItsPrefix(t *testing.T) {
	bucket := startBucket(t, nil)
	require.NoError(t, bucket.AbortUploads(t.Context(), "a/"))
	for _, key := range []string{"a/1", "a/2", "b/1"} {
		_, err := bucket.client.NewMultipartUpload(t.Context(), "media", key, minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	require.NoError(t, bucket.AbortUploads(t.Context(), "a/"))
	remaining, err := bucket.client.ListMultipartUploads(t.Context(), "media", "", "", "", "", 0)
	require.NoError(t, err)
	require.Len(t, remaining.Uploads, 1)
	require.Equal(t, "b/1", remaining.Uploads[0].Key)
}

func TestInterruptedReadContinuesAtItsOffset(t *testing.T) {
	const content = "0123456789abcdefghij"
	bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
		offset, _ := strconv.Atoi(strings.Trim(request.Header.Get("Range"), "bytes=-"))
		writer.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)-offset))
		writer.Header().Set("Content-Range", "bytes "+strconv.Itoa(offset)+"-19/20")
		_, _ = io.WriteString(writer, content[offset:offset+2])
		return true
	})
	bucket.retryTimeout = 0
	require.Equal(t, content, string(bucket.readObject("film")))
}

func TestRegionOfAnErrorIsUsed(t *testing.T) {
	server := startBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Has("location") {
			writer.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(writer, "<Error><Code>AccessDenied</Code></Error>")
		} else if !strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/") {
			writer.WriteHeader(http.StatusBadRequest)
			_, _ = io.WriteString(writer, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>")
		} else {
			return false
		}
		return true
	})
	server.putObject("film", "", []byte("content"))
	t.Setenv("AWS_ACCESS_KEY_ID", "local")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "local")
	var err error
	server.Bucket, err = Open("s3://media", Config{Endpoint: &url.URL{Scheme: "http", Host: server.client.EndpointURL().Host}})
	require.NoError(t, err)
	require.Len(t, server.listAll(), 1)
}
