package tus_test

import (
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/tus"
)

func TestMetadataThatWouldBeDroppedIsRefused(t *testing.T) {
	f, bound := startFixture(t), base64.StdEncoding.EncodeToString([]byte("2200-01-31T20:00:00Z"))
	for pairs, expectedDetail := range map[string]string{
		"available_from " + bound + ", filename YQ==,is_confidential,": "",
		"available_from " + bound[:len(bound)-1]:                       "base64",
		"available_from 2200-01-31T20:00:00Z":                          "base64",
		"available_from  " + bound:                                     "base64",
		"available_from":                                               "empty",
		"if_not_deleted ":                                              "empty",
		"available-from " + bound:                                      "not supported",
		"if_non_match Kg==":                                            "not supported",
		"id YQ==":                                                      "twice",
	} {
		response := f.send(http.MethodPost, tus.BasePath, http.Header{"Upload-Length": {"5"}, "Upload-Metadata": {"id Y2xpcA==," + pairs}}, "")
		assert.Equal(t, expectedDetail == "", response.status == http.StatusCreated, pairs)
		assert.Contains(t, response.detail, expectedDetail, pairs)
	}
}

func TestEveryDigestOfAChunkIsAppliedOrRefused(t *testing.T) {
	f, sum := startFixture(t), sha256.Sum256([]byte("hello"))
	digest := api.FormatDigest(sum[:])
	for _, test := range []struct {
		name, value, chunk, rest string
		expected                 int
	}{
		{"Content-Digest", digest, "hello", "", http.StatusNoContent},
		{"Content-Digest", digest, "jello", "", http.StatusUnprocessableEntity},
		{"Content-Digest", digest, "he", "", http.StatusBadRequest},
		{api.DigestHeader, "sha-512=:AAAA:", "hello", "", http.StatusBadRequest},
		{api.DigestHeader, digest, "he", "llo", http.StatusNoContent},
		{api.DigestHeader, digest, "je", "llo", http.StatusUnprocessableEntity},
	} {
		path := f.create("clip", 5).header.Get("Location")
		response := f.send(http.MethodPatch, path, http.Header{"Upload-Offset": {"0"}, "Content-Type": {"application/offset+octet-stream"}, test.name: {test.value}}, test.chunk)
		if test.rest != "" {
			require.Equal(t, http.StatusNoContent, response.status, response.detail)
			response = f.patch(path, len(test.chunk), test.rest)
		}
		assert.Equal(t, test.expected, response.status, "%+v: %s", test, response.detail)
	}
}
