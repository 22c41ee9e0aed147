package cluster_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestTokenRevocationEndsOpenDownloads(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	h.uploadLargeFiles(t, "film", unbufferedBytes)
	loaded, err := credentials.Load(h.CredentialsDirectory)
	require.NoError(t, err)
	keptToken, err := loaded.AddScopedToken("kept", []string{"download"})
	require.NoError(t, err)
	h.Token, err = loaded.AddScopedToken("archive", []string{"download", "mirror"})
	require.NoError(t, err)
	waitForStatus := func(expected int) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			h.get(t, "/v1/videos/film/source", "Range", "bytes=0-0").requireStatus(t, expected)
		}, waitTimeout, pollInterval)
	}
	waitForStatus(http.StatusPartialContent)
	received := h.openResponses(t, "/v1/videos/film/source", h.getMirrorPath(t, "film"))
	require.NoError(t, loaded.RevokeScopedToken("archive"))
	waitForStatus(http.StatusUnauthorized)
	h.Token = keptToken
	kept := h.openResponses(t, "/v1/videos/film/source")
	time.Sleep(revocationTimeout)
	assertReadResult(t, received, io.ErrUnexpectedEOF)
	assertReadResult(t, kept, nil)
}
