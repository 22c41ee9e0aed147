package cluster_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
)

func formatDigest(content []byte) string {
	sum := sha256.Sum256(content)
	return api.FormatDigest(sum[:])
}

// sendResumable returns the response to the only PATCH of a synthetic video.
func (h harness) sendResumable(t *testing.T, id string, content []byte, creationHeaders, patchHeaders []string) response {
	metadata := "segment_bytes MTAwMDA=,id " + base64.StdEncoding.EncodeToString([]byte(id))
	creationHeaders = append(creationHeaders, "Tus-Resumable", "1.0.0", "Upload-Length", strconv.Itoa(len(content)), "Upload-Metadata", metadata)
	location := h.send(t, http.MethodPost, "/v1/uploads/", nil, creationHeaders...).requireStatus(t, http.StatusCreated).header.Get("Location")
	return h.send(t, http.MethodPatch, location, content, append(patchHeaders, "Tus-Resumable", "1.0.0", "Upload-Offset", "0", "Content-Type", "application/offset+octet-stream")...)
}

func (h harness) putWithTrailer(t *testing.T, id string, content []byte, digest string) response {
	return h.putChunks(t, id, io.MultiReader(bytes.NewReader(content)), digest, http.Header{api.DigestHeader: {digest}})
}

// lateTrailer is an empty reader that sets the digest after the request's header has been sent.
type lateTrailer struct {
	fields http.Header
	digest string
}

func (l lateTrailer) Read([]byte) (int, error) {
	l.fields.Set(api.DigestHeader, l.digest)
	return 0, io.EOF
}

func (h harness) putWithUnannouncedTrailer(t *testing.T, id string, content []byte, digest string) response {
	trailer := lateTrailer{http.Header{}, digest}
	return h.putChunks(t, id, io.MultiReader(bytes.NewReader(content), trailer), digest, trailer.fields)
}

func (h harness) putChunks(t *testing.T, id string, content io.Reader, idempotencyKey string, trailer http.Header) response {
	request, err := http.NewRequest(http.MethodPut, h.gateway+"/v1/videos/"+id+"?segment_bytes=10000", content)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + h.Token}, api.IdempotencyKeyHeader: {idempotencyKey}}
	request.Trailer = trailer
	received, err := httpClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{status: received.StatusCode, header: received.Header, body: body}
}

// testFurtherTrailers sends unannounced ones, beside a correct digest suffix or alone.
func (h harness) testFurtherTrailers(t *testing.T) {
	content := generateContent(11, 1000)
	sum := sha256.Sum256(content)
	for _, test := range []struct {
		hasSuffix      bool
		trailer        string
		expectedStatus int
	}{
		{false, "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==", http.StatusBadRequest},
		{true, "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==", http.StatusBadRequest},
		{true, "Content-Digest: " + formatDigest(nil), http.StatusBadRequest},
		{true, "Repr-Digest: " + formatDigest(nil), http.StatusBadRequest},
		{true, "Content-Digest: " + formatDigest(content), http.StatusCreated},
	} {
		body, header := content, ""
		if test.hasSuffix {
			body, header = slices.Concat(content, sum[:]), api.DigestHeader+": "+api.DigestSuffix+"\r\n"
		}
		connection, err := net.Dial("tcp", strings.TrimPrefix(h.gateway, "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "PUT /v1/videos/further?segment_bytes=10000 HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n%s\r\n%x\r\n%s\r\n0\r\n%s\r\n\r\n",
			h.Token, header, len(body), body, test.trailer)
		require.NoError(t, err)
		received, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		require.NoError(t, connection.Close())
		assert.Equal(t, test.expectedStatus, received.StatusCode, "%+v", test)
	}
}

func TestUploadIsCheckedBeforeItsCommit(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	put := func(suffix, header string) func(*testing.T, string, []byte, string) response {
		return func(t *testing.T, id string, content []byte, digest string) response {
			return h.send(t, http.MethodPut, "/v1/videos/"+id+suffix, content, header, digest)
		}
	}
	for id, test := range map[string]struct {
		content []byte
		send    func(t *testing.T, id string, content []byte, digest string) response
	}{
		"small":     {generateContent(1, 1000), put("?segment_bytes=10000", "Content-Digest")},
		"large":     {generateContent(2, 10<<20), put("?segment_bytes=2500000", api.DigestHeader)},
		"subtitles": {[]byte("WEBVTT\n"), put("/tracks/de.vtt", api.DigestHeader)},
		"rendition": {append(bytes.Clone(media.GenerateDemo()), "\x00\x00\x00\x08free"...), put("/tracks/main.mp4", api.DigestHeader)},
		"trailer":   {generateContent(6, 1000), h.putWithTrailer},
		"late":      {generateContent(10, 1000), h.putWithUnannouncedTrailer},
		"suffix": {generateContent(9, 1000), func(t *testing.T, id string, content []byte, digest string) response {
			sum, err := base64.StdEncoding.DecodeString(strings.TrimSuffix(digest[strings.Index(digest, "sha-256=:")+len("sha-256=:"):], ":"))
			require.NoError(t, err)
			return h.send(t, http.MethodPut, "/v1/videos/"+id+"?segment_bytes=10000", slices.Concat(content, sum), api.DigestHeader, api.DigestSuffix)
		}},
		"creation": {generateContent(3, 1000), func(t *testing.T, id string, content []byte, digest string) response {
			return h.sendResumable(t, id, content, []string{api.DigestHeader, digest}, nil)
		}},
		"patch": {generateContent(4, 1000), func(t *testing.T, id string, content []byte, digest string) response {
			return h.sendResumable(t, id, content, nil, []string{api.DigestHeader, digest})
		}},
	} {
		t.Run(id, func(t *testing.T) {
			previous := h.send(t, http.MethodPut, "/v1/videos/"+id, media.GenerateDemo()).requireStatus(t, http.StatusCreated)
			refusal := test.send(t, id, test.content, formatDigest(test.content[1:])).requireStatus(t, http.StatusUnprocessableEntity)
			require.True(t, decodeBody[api.Problem](t, refusal).DigestMismatch)
			require.Equal(t, previous.header.Get("Etag"), h.get(t, "/v1/videos/"+id).header.Get("Etag"))
			require.Equal(t, 2, test.send(t, id, test.content, "sha-512=:AAAA:, "+formatDigest(test.content)).status/100)
		})
	}
	t.Run("invalid digest", func(t *testing.T) {
		for _, digest := range []string{"5741ab", "sha-256=:AAAA:", "sha-256", formatDigest(nil) + "," + formatDigest([]byte{1})} {
			put("?segment_bytes=10000", api.DigestHeader)(t, "invalid", []byte{1}, digest).requireProblem(t, http.StatusBadRequest, "digest")
		}
	})
	t.Run("further trailers", h.testFurtherTrailers)
	t.Run("public revision", func(t *testing.T) {
		content, send := generateContent(7, 1000), put("?segment_bytes=10000", api.IfPublicRevisionHeader)
		h.upload(t, "revised", content)
		send(t, "revised", content, "1").requireProblem(t, http.StatusPreconditionFailed, "public files")
		h.sendResumable(t, "revised", content, []string{api.IfPublicRevisionHeader, "1"}, nil).requireProblem(t, http.StatusPreconditionFailed, "public files")
		send(t, "revised", content, api.InitialRevision).requireStatus(t, http.StatusCreated)
	})
	t.Run("shell negation", func(t *testing.T) {
		const path, advice = "/v1/videos/negated", "write [^"
		content, update := generateContent(8, 1000), []byte(`{"patterns":["[!s]*"]}`)
		h.upload(t, "negated", content)
		h.send(t, http.MethodPut, path+"?segment_bytes=10000&public=%5B!s%5D*", content).requireProblem(t, http.StatusBadRequest, advice)
		metadata := "id bmVnYXRlZA==,public " + base64.StdEncoding.EncodeToString([]byte("[!s]*"))
		h.send(t, http.MethodPost, "/v1/uploads/", nil, "Tus-Resumable", "1.0.0", "Upload-Length", "1000", "Upload-Metadata", metadata).requireProblem(t, http.StatusBadRequest, advice)
		h.send(t, http.MethodPut, path+"/public-files", update).requireProblem(t, http.StatusBadRequest, advice)
		h.send(t, http.MethodPost, path+"/hidden-files", update).requireProblem(t, http.StatusBadRequest, advice)
	})
	t.Run("deleted ID", func(t *testing.T) {
		content, send := generateContent(5, 1000), put("?segment_bytes=10000", api.IfNotDeletedHeader)
		send(t, "deleted", content, "yes").requireProblem(t, http.StatusBadRequest, api.IfNotDeletedHeader)
		send(t, "deleted", content, "true").requireStatus(t, http.StatusCreated)
		h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
		send(t, "deleted", content, "true").requireProblem(t, http.StatusPreconditionFailed, "was deleted")
		h.sendResumable(t, "deleted", content, []string{api.IfNotDeletedHeader, "true"}, nil).requireProblem(t, http.StatusPreconditionFailed, "was deleted")
		h.get(t, "/v1/videos/deleted").requireStatus(t, http.StatusNotFound)
		h.upload(t, "deleted", content)
		send(t, "deleted", content, "true").requireStatus(t, http.StatusCreated)
	})
}
