package client_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestEveryUploadDeclaresItsDigest(t *testing.T) {
	data := generateBytes(1000)
	sum := sha256.Sum256(data)
	uploader := startClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		declared := request.Header.Get(api.DigestHeader)
		if _, suffix := readUpload(request); suffix != nil {
			declared = api.FormatDigest(suffix)
		}
		if match := regexp.MustCompile(`repr_digest ([^,]+)`).FindStringSubmatch(request.Header.Get("Upload-Metadata")); match != nil {
			decoded, _ := base64.StdEncoding.DecodeString(match[1])
			declared = string(decoded)
		}
		(&api.Problem{Status: http.StatusUnprocessableEntity, Detail: "refused", DigestMismatch: declared == api.FormatDigest(sum[:])}).Write(writer)
	})
	results := map[string]error{}
	_, results["PUT"] = uploader.Upload(t.Context(), "clip", bytes.NewReader(data), 1000, client.UploadOptions{})
	_, results["stream"] = uploader.UploadStream(t.Context(), "clip", bytes.NewReader(data), client.UploadOptions{})
	_, results["tus"] = uploader.UploadResumable(t.Context(), "clip", bytes.NewReader(data), 1000, client.ResumableOptions{})
	_, results["track"] = uploader.UploadTrack(t.Context(), "clip", "a.mp4", bytes.NewReader(data), 1000, client.TrackOptions{})
	for name, err := range results {
		assert.ErrorIs(t, err, client.ErrChecksumMismatch, name)
	}
}

// shrinkingSource loses the second half of its data after the first read.
type shrinkingSource struct {
	data    []byte
	wasRead atomic.Bool
}

func (s *shrinkingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.wasRead.Swap(true) {
		return bytes.NewReader(s.data[:len(s.data)/2]).ReadAt(buffer, offset)
	}
	return bytes.NewReader(s.data).ReadAt(buffer, offset)
}

func TestShrinkingSourceIsNoFailureOfTheGateway(t *testing.T) {
	_, err := startClient(t, client.Config{RetryTimeout: -1}, storeUpload).UploadTrack(t.Context(), "clip", "a.mp4", &shrinkingSource{data: generateBytes(200_000)}, 200_000, client.TrackOptions{})
	require.ErrorContains(t, err, "100000 bytes before")
	require.NotErrorIs(t, err, client.ErrUnreachable)
}
