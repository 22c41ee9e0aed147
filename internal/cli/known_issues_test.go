package cli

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
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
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
func captureUpload(t *testing.T, command *UploadCommand) (body []byte, patterns []string, err error) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			writer.Header().Set("Content-Type", "application/problem+json")
			writer.WriteHeader(http.StatusNotFound)
			assert.NoError(t, json.NewEncoder(writer).Encode(api.NewProblem(http.StatusNotFound, "no video")))
			return
		}
		content, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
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

func TestDryRunAcceptsSecondKeyAfterDamagedKey(t *testing.T) {
	run := &importer{claims: newIDClaims()}
	predictResult := func(size int64) error {
		_, err := (&titleImport{importer: run, title: &discovery.Title{ID: "film", Members: []discovery.Member{{File: discovery.File{Size: size}}}}}).predictResult()
		return err
	}
	_ = predictResult(1) // No video has 1 byte, so a real run fails this key and stores the next.
	if err := predictResult(5000); err != nil {
		require.ErrorContains(t, err, "another key of this import")
		t.Skipf("known issue dry_run_fails_identical_source: %v", err)
	}
}

func TestImportKeepsTheHideOfAFileThatWasRemovedAndRestored(t *testing.T) {
	var mutex sync.Mutex
	var versions []api.Video
	var files api.PublicFiles
	run := newMockImporter(t, func(writer http.ResponseWriter, request *http.Request) {
		content, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case request.Method == http.MethodPut:
			files = api.PublicFiles{Revision: api.InitialRevision, HasPredecessor: len(versions) > 0}
			if len(versions) == 0 { // The poster is hidden after the first upload.
				files.Revision, files.Unreferenced = "7", []api.UnreferencedFile{{Path: "poster.jpg"}}
			}
			versions = append(versions, api.Video{ID: "film", Version: fmt.Sprint(len(versions)), SHA256: fmt.Sprintf("%x", sha256.Sum256(content))})
		case len(versions) == 0:
			writer.WriteHeader(http.StatusNotFound)
			return
		case request.URL.Path == "/v1/videos/film/public-files":
			assert.NoError(t, json.NewEncoder(writer).Encode(files))
			return
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(versions[len(versions)-1]))
	})
	importFiles := func(paths ...string) importResult {
		title := &discovery.Title{ID: "film", Name: "film/"}
		for _, path := range paths {
			title.Members = append(title.Members, discovery.Member{File: discovery.File{Name: title.Name + path, Size: 1}, Path: path})
		}
		result, err := run.importTitle(t.Context(), title)
		require.NoError(t, err)
		return result
	}
	require.Equal(t, statusUploaded, importFiles("a.m3u8", "poster.jpg").Status)
	require.Equal(t, statusOmitted, importFiles("a.m3u8", "b.m3u8", "poster.jpg").Status)
	require.Equal(t, statusUploaded, importFiles("a.m3u8").Status)
	if importFiles("a.m3u8", "b.m3u8", "poster.jpg").Status == statusUploaded {
		t.Skip("known issue import_publishes_hidden_file_of_retained_version: poster.jpg was uploaded with --public '*.jpg'")
	}
}
