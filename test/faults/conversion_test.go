package faults_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func buildLadder() fstest.MapFS {
	files := fstest.MapFS{"master.m3u8": {Data: []byte("#EXTM3U\n")}, "poster.jpg": {Data: []byte("poster")}}
	for rendition := range 2 {
		files["master.m3u8"].Data = fmt.Appendf(files["master.m3u8"].Data, "#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"avc1\"\n%d.m3u8\n", rendition)
		playlist := []byte("#EXTM3U\n")
		for segment := range 5 {
			name := fmt.Sprintf("%d-%d.ts", rendition, segment)
			files[name], playlist = &fstest.MapFile{Data: bytes.Repeat([]byte(name), 5000)}, fmt.Appendf(playlist, "#EXTINF:4,\n%s\n", name)
		}
		files[fmt.Sprintf("%d.m3u8", rendition)] = &fstest.MapFile{Data: append(playlist, "#EXT-X-ENDLIST\n"...)}
	}
	return files
}

func fetchURL(t require.TestingT, url string) (status int, entityTag, body string) {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header.Get("Etag"), string(content)
}

// TestPackageConversion needs v0.4.0 as -old-executable, because later releases store packages in the new layout.
func TestPackageConversion(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("-old-executable is not set")
	}
	ctx, executable, files := t.Context(), testcluster.BuildExecutable(t), buildLadder()
	started := testcluster.Start(t, localcluster.Config{Executable: *oldExecutable, StorageNodes: 12, Gateways: 1})
	store, err := started.NewClient()
	require.NoError(t, err)
	startStream := func(t require.TestingT, record *api.Video) (prefix string) {
		status, _, playlist := fetchURL(t, started.Gateways[0]+record.PlaybackPath)
		require.Equal(t, http.StatusOK, status, playlist)
		return started.Gateways[0] + path.Dir(record.PlaybackPath) + "/" + path.Dir(strings.Fields(playlist)[2]) + "/"
	}
	requireFiles := func(t require.TestingT, record *api.Video, prefix string) {
		require.Contains(t, prefix, "/"+record.ID+"/"+record.Version+"/")
		for name, file := range files {
			_, entityTag, body := fetchURL(t, prefix+name)
			require.Equal(t, string(file.Data), body, name)
			require.Equal(t, `"`+record.Version+`"`, entityTag)
		}
	}
	upgrade := func(roles ...cluster.Role) {
		var names []string
		for _, role := range roles {
			for _, name := range started.ListNames(role) {
				started.Kill(name)
				started.GetProcess(name).Arguments[0], names = executable, append(names, name)
			}
		}
		started.RestartAndWait(t, names...)
	}
	convertAll := func() string {
		output, _ := exec.CommandContext(ctx, executable, "convert", "--gateway", started.Gateways[0], "--token", started.Token).CombinedOutput()
		return string(output)
	}

	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(files))
	require.NoError(t, writer.Close())
	records, earlierStreams := map[string]*api.Video{}, map[string]string{}
	for _, id := range []string{"retained", "purged", "overwritten"} {
		records[id], err = store.Upload(ctx, id, bytes.NewReader(archive.Bytes()), int64(archive.Len()), client.UploadOptions{})
		require.NoError(t, err)
		earlierStreams[id] = startStream(t, records[id])
	}
	upgrade(cluster.RoleMetadata, cluster.RoleStorage, cluster.RoleGateway)
	require.Contains(t, convertAll(), "cannot read converted videos")
	upgrade(cluster.RoleController)
	for id := range records {
		require.NoError(t, store.SetPublicFiles(ctx, id, []string{"poster.jpg"}, client.Precondition{}))
	}
	backupPath := filepath.Join(t.TempDir(), "catalog.backup")
	started.RequireCatalogCommand(t, "backup", backupPath)

	require.Contains(t, convertAll(), "3 converted, 0 failed")
	require.Contains(t, convertAll(), "0 converted, 0 failed")
	convertedStreams := map[string]string{}
	for id, record := range records {
		convertedStreams[id] = startStream(t, record)
		requireFiles(t, record, earlierStreams[id])
		requireFiles(t, record, convertedStreams[id])
		status, _, _ := fetchURL(t, strings.Replace(convertedStreams[id], record.Version, strings.Repeat("1", 32), 1)+"0-0.ts")
		require.Equal(t, http.StatusForbidden, status, "the signature covers the version that caches use as their key")
	}
	_, err = store.PurgeVersion(ctx, "purged", records["purged"].Version)
	require.NoError(t, err)
	overwritten := records["overwritten"]
	_, err = store.Upload(ctx, overwritten.ID, strings.NewReader("new"), 3, client.UploadOptions{SegmentBytes: 3, Precondition: client.Precondition{IfVersion: overwritten.Version}})
	require.NoError(t, err)
	_, err = store.RollBack(ctx, overwritten.ID, overwritten.Version, client.Precondition{})
	require.NoError(t, err)

	started.RestartAndWait(t, started.ReplaceCatalog(t, backupPath)...)
	for id, record := range records {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			requireFiles(collector, record, convertedStreams[id])
			requireFiles(collector, record, startStream(collector, record))
		}, time.Minute, 200*time.Millisecond, id)
	}
	require.Contains(t, convertAll(), "3 videos examined, 0 converted, 0 failed")

	hidden, err := store.HideFiles(ctx, overwritten.ID, []string{"poster.jpg"})
	require.NoError(t, err)
	require.Len(t, hidden, 1)
	for _, stream := range []string{earlierStreams[overwritten.ID], convertedStreams[overwritten.ID]} {
		status, _, _ := fetchURL(t, stream+"poster.jpg")
		require.Equal(t, http.StatusForbidden, status)
	}
}
