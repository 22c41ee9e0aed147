package upload

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

const oneSegmentPlaylist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"

func writeArchive(t *testing.T, contentByPath map[string]string) (archivePath string) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(writeDirectory(t, contentByPath))))
	require.NoError(t, writer.Close())
	archivePath = filepath.Join(t.TempDir(), "film.tar")
	require.NoError(t, os.WriteFile(archivePath, archive.Bytes(), 0o600))
	return archivePath
}

// captureUpload runs command against an empty mock gateway, and returns the body and the public patterns of its upload.
func captureUpload(t *testing.T, command *Command) (body []byte, patterns []string, err error) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			writer.Header().Set("Content-Type", "application/problem+json")
			writer.WriteHeader(http.StatusNotFound)
			assert.NoError(t, json.NewEncoder(writer).Encode(api.NewProblem(http.StatusNotFound, "no video")))
			return
		}
		content, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		if request.Header.Get(api.DigestHeader) == api.DigestSuffix {
			content = content[:len(content)-sha256.Size]
		}
		body, patterns = content, request.URL.Query()["public"]
		assert.NoError(t, json.NewEncoder(writer).Encode(api.Video{SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}))
	}))
	connection, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	command.IDOrPath, command.ResumableBytes = "film", 1<<20
	err = command.Run(t.Context(), connection)
	gateway.Close() // It waits for the handler.
	return body, patterns, err
}
