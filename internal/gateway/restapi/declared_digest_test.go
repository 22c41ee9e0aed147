package restapi

import (
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/tus"
)

func TestAnnouncedDigestTrailerIsRequired(t *testing.T) {
	const upload = "PUT /v1/videos/{id}"
	buffered := httptest.NewRequest(http.MethodPut, "/v1/videos/pilot", strings.NewReader("bytes"))
	buffered.Header.Set("Trailer", "expires, repr-digest") // A proxy has dropped the trailer itself.
	chunked := httptest.NewRequest(http.MethodPut, "/v1/videos/pilot", strings.NewReader("bytes"))
	chunked.ContentLength, chunked.Trailer = -1, http.Header{api.DigestHeader: nil}
	for _, request := range []*http.Request{buffered, chunked} {
		require.NoError(t, refuseUndeclaredInput(httptest.NewRecorder(), request, upload))
		require.ErrorContains(t, refuseUndeclaredInput(httptest.NewRecorder(), request, tus.BasePath), api.DigestHeader)
		_, problem := parseBodyDigest(request)
		require.NotNil(t, problem)
	}
}

func newSuffixedRequest(body io.Reader) *http.Request {
	request := httptest.NewRequest(http.MethodPut, "/v1/videos/pilot", body)
	request.Header.Set(api.DigestHeader, api.DigestSuffix)
	return request
}

func TestDigestSuffixIsSeparatedFromTheContent(t *testing.T) {
	for _, size := range []int{0, 1, spoolChunkBytes - sha256.Size, spoolChunkBytes, 3*spoolChunkBytes + 7} {
		content := strings.Repeat("content", size)[:size]
		sum := sha256.Sum256([]byte(content))
		body := iotest.DataErrReader(strings.NewReader(content + string(sum[:])))
		require.NoError(t, withDigestSuffix(func(_ http.ResponseWriter, request *http.Request) error {
			received, err := io.ReadAll(request.Body)
			require.True(t, content == string(received), "size=%d", size)
			expected, problem := parseBodyDigest(request)
			require.Nil(t, problem)
			require.EqualValues(t, sum[:], expected)
			return err
		})(nil, newSuffixedRequest(body)))
	}
	require.ErrorIs(t, withDigestSuffix(func(_ http.ResponseWriter, request *http.Request) error {
		_, err := io.ReadAll(request.Body)
		return err
	})(nil, newSuffixedRequest(strings.NewReader("short"))), io.ErrUnexpectedEOF)
}
