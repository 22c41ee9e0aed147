// Package storeddata_test opens the directories and backups that each release has written.
package storeddata_test

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// An archive has these two files, the data directories after a crash, and the credentials without their keys.
const (
	expectationFile  = "expected.json"
	backupFile       = "catalog.backup"
	archiveSuffix    = ".tar.zst"
	storageNodeCount = 13
)

// expectation is what the release itself answered.
type expectation struct {
	HasPublicFiles bool
	// HasMarkers means that the data has writes which the backup lacks.
	HasMarkers bool
	Responses  map[string]string
}

func TestStoredData(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join("testdata", "*"+archiveSuffix))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), archiveSuffix), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			extractArchive(t, path, directory)
			addKeys(t, filepath.Join(directory, "credentials"))
			text, err := os.ReadFile(filepath.Join(directory, expectationFile))
			require.NoError(t, err)
			var expected expectation
			require.NoError(t, json.Unmarshal(text, &expected))

			started := testcluster.Start(t, localcluster.Config{Directory: directory, StorageNodes: storageNodeCount})
			requireResponses := func(phase string) {
				require.EventuallyWithT(t, func(collector *assert.CollectT) {
					gateway := gatewayClient{t: collector, url: started.Gateways[0], token: started.Token}
					responses := gateway.readResponses(expected.HasPublicFiles)
					// Up to v0.7.0 no release served trick play, but their videos get it.
					count := len(responses)
					maps.DeleteFunc(responses, func(name, _ string) bool {
						return strings.Contains(name, "keyframe-") && expected.Responses[name] == ""
					})
					require.Less(collector, len(responses), count)
					require.Equal(collector, expected.Responses, responses)
				}, time.Minute, 200*time.Millisecond, phase)
			}
			requireResponses("after the upgrade")

			stopped := started.EraseCatalog(t)
			started.RequireCatalogCommand(t, "restore", "--accept-old-backup", filepath.Join(directory, backupFile))
			started.RestartAndWait(t, stopped...)
			requireResponses("after the restore")

			if expected.HasMarkers {
				started.RestartAndWait(t, started.ReplaceCatalog(t, "")...)
				requireResponses("after a rebuild without a backup")
			}
		})
	}
}

// addKeys completes the stored credentials with new keys, certificates and tokens.
func addKeys(t *testing.T, directory string) {
	created, err := credentials.Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	require.NoError(t, os.Remove(created.Path(credentials.IdentityFile)))
	require.NoError(t, os.CopyFS(directory, os.DirFS(created.Directory)))
}

func extractArchive(t *testing.T, path, directory string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressed, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decompressed.Close()
	for reader := tar.NewReader(decompressed); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		target := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(target, 0o700))
			continue
		}
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(target, content, 0o600))
	}
}
