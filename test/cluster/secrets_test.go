package cluster_test

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestSecretsAndAuditLog(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	record := h.upload(t, "film", generateContent(1, 100))

	t.Run("a removed signing key is refused without a valid replacement", func(t *testing.T) {
		require.NoError(t, os.WriteFile(filepath.Join(h.CredentialsDirectory, credentials.SigningKeysFile), []byte("too-short\n"), 0o600))
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			refusal := h.get(t, record.PlaybackPath)
			refusal.requireStatus(t, http.StatusServiceUnavailable)
			require.Contains(t, string(refusal.body), "has no valid key")
			require.Contains(t, string(h.get(t, "/v1/health").body), "1 gateway cannot reload its secrets")
		}, waitTimeout/3, pollInterval)
	})

	t.Run("each refused write is audited with its video", func(t *testing.T) {
		loaded, err := credentials.Load(h.CredentialsDirectory)
		require.NoError(t, err)
		token, err := loaded.AddScopedToken("website", []string{"links"})
		require.NoError(t, err)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			h.get(t, "/v1/videos/film", "Authorization", "Bearer "+token).requireStatus(t, http.StatusOK)
		}, waitTimeout, pollInterval)
		sendWithMetadata := func(method, target, id string, headers ...string) response {
			return h.send(t, method, target, nil, append(headers, "Tus-Resumable", "1.0.0", "Upload-Metadata", "id "+base64.StdEncoding.EncodeToString([]byte(id)))...)
		}
		sendWithMetadata(http.MethodDelete, "/v1/videos/film", "other", "Authorization", "Bearer "+token)
		location := sendWithMetadata(http.MethodPost, "/v1/uploads/", "film", "Upload-Length", "100").header.Get("Location")
		sendWithMetadata(http.MethodDelete, "/v1/uploads/"+path.Base(location), "other")
		for _, name := range h.ListNames(cluster.RoleMetadata) {
			h.Kill(name)
		}
		h.Kill("gateway-0")
		require.NoError(t, os.WriteFile(loaded.Path(credentials.SigningKeysFile), []byte("new-key-0123456789\n"), 0o600))
		require.NoError(t, h.Restart("gateway-0"))
		require.EventuallyWithT(t, func(t *assert.CollectT) { h.get(t, "/healthz").requireStatus(t, http.StatusOK) }, waitTimeout, pollInterval)
		h.send(t, http.MethodDelete, "/v1/videos/film", nil)

		log, err := os.ReadFile(h.GetLogPath("gateway-0"))
		require.NoError(t, err)
		type auditLine struct {
			Status int
			Video  string
		}
		var lines []auditLine
		for text := range strings.Lines(string(log)) {
			if strings.Contains(text, `"msg":"audit"`) {
				lines = append(lines, auditLine{})
				require.NoError(t, json.Unmarshal([]byte(text), &lines[len(lines)-1]))
			}
		}
		require.Equal(t, []auditLine{{201, "film"}, {403, "film"}, {201, "film"}, {204, "film"}, {503, "film"}}, lines)
	})
}
