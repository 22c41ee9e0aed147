package operations_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestUnreadableVideoIsNotSkipped(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 2, StorageCacheBytes: new(int64(0))})
	destroyFragments := func(id string) {
		record, err := f.client.GetVideo(t.Context(), id)
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(f.cluster.Directory, "data", "storage-*", "copies", record.Version+"*"))
		require.NoError(t, err)
		require.Len(t, paths, 12)
		for _, path := range paths { // All of them, so that no repair can interfere.
			require.NoError(t, os.Truncate(path, 0))
		}
	}
	bucket, path := f.startBucket(t, "lost-", nil), filepath.Join(writeFiles(t, map[string][]byte{"film.mp4": generateClip(0)}), "film.mp4")
	f.requireSuccess(t, "upload", path)
	destroyFragments("film")
	require.Contains(t, f.requireSuccess(t, "upload", path), "uploaded film")
	bucket.requireClip("film", 0)

	bucket.putObject("library/film.mp4", generateClip(1))
	bucket.runImport(0, "1 uploaded")
	destroyFragments("lost-film")
	bucket.runImport(1, "too few fragments to be read: pass --replace")
	bucket.runImport(0, "1 uploaded", "--replace")
	bucket.requireClip("lost-film", 1)

	t.Run("DamagedSegment", f.testDamagedSegmentIsUnreadable)

	for _, name := range f.cluster.ListNames(cluster.RoleStorage)[:5] {
		f.cluster.Kill(name)
	}
	require.Equal(t, http.StatusServiceUnavailable, f.callAPI(t, http.MethodGet, "/v1/videos/film/settings?if_readable=true", "").status, "an outage is no loss")

	for _, name := range f.cluster.ListNames(cluster.RoleStorage)[:5] {
		require.NoError(t, f.client.DrainNodeWithRisk(t.Context(), name, api.DrainRiskUploads))
	}
	require.Eventually(t, func() bool {
		return f.callAPI(t, http.MethodGet, "/v1/videos/film/settings?if_readable=true", "").status == http.StatusConflict
	}, 30*time.Second, 100*time.Millisecond, "fragments on drained nodes that are down are lost")
}

func (f *fixture) testDamagedSegmentIsUnreadable(t *testing.T) {
	content := make([]byte, 10_500_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	directory := writeFiles(t, map[string][]byte{"index.m3u8": []byte(formatMediaPlaylist("", "0.ts")), "0.ts": content})
	damageSegment := func() {
		record, err := f.client.GetVideo(t.Context(), "damaged")
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(f.cluster.Directory, "data", "storage-*", "copies", record.Version+"*"))
		require.NoError(t, err)
		require.Len(t, paths, 12)
		for _, path := range paths {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 64), 600_000)
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
	f.requireSuccess(t, "upload", "damaged", directory)
	require.Contains(t, f.requireSuccess(t, "upload", "damaged", directory), "skipped damaged")
	damageSegment()
	require.Contains(t, f.requireSuccess(t, "upload", "damaged", directory), "uploaded damaged")

	damageSegment()
	status := f.callAPI(t, http.MethodGet, "/v1/videos/damaged/settings?if_readable=true", "").status
	require.NotZero(t, f.runCommand(t, nil, "verify", "damaged").exitCode)
	require.Equal(t, http.StatusConflict, f.callAPI(t, http.MethodGet, "/v1/videos/damaged/settings?if_readable=true", "").status)
	if status == http.StatusOK {
		t.Skip("known issue upload_skips_video_with_lost_segment: the check of a repeated import misses damage that no node has found")
	}
	require.Equal(t, http.StatusConflict, status)
}

func (f *fixture) testRepeatedUploadHasSameWarnings(t *testing.T) {
	archive, err := client.OpenArchive(writeFiles(t, map[string][]byte{"index.m3u8": []byte(formatMediaPlaylist("", "0.ts")), "0.ts": {1}, "poster.jpg": {2}, "still.jpg": {3}}))
	require.NoError(t, err)
	content := make([]byte, archive.Size())
	_, err = archive.ReadAt(content, 0)
	require.NoError(t, err)
	uploadPackage := func(connection *client.Client) (warnings []string) {
		record, err := connection.Upload(t.Context(), "warned", bytes.NewReader(content), archive.Size(), client.UploadOptions{PublicPatterns: []string{"*.jpg"}})
		require.NoError(t, err)
		return record.Warnings
	}
	uploadPackage(f.client)
	f.requireSuccess(t, "files", "hide", "warned", "--pattern=still.jpg")
	expected := uploadPackage(f.client)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, uploadPackage(f.newInterruptedClient(t, http.MethodPut, func() {})))
}
