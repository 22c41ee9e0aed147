// Package player tests real players against a real cluster.
package player

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// environment is the cluster and the browser that the fixtures of one test share.
type environment struct {
	cluster  *testcluster.Cluster
	store    *client.Client
	chromium *testbrowser.Process
	pageURL  string
}

func startEnvironment(t *testing.T) *environment {
	cluster := testcluster.Start(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	store, err := cluster.NewClient()
	require.NoError(t, err)
	return &environment{cluster, store, testbrowser.NewProcess(t), startPageServer(t)}
}

// runFixtures calls check for each fixture in parallel, with the path of its file.
func runFixtures(t *testing.T, fixtures []fixture, check func(t *testing.T, e *environment, f *fixture, path string)) {
	e := startEnvironment(t)
	// The limit keeps players from exhausting a large machine.
	slots := make(chan struct{}, 8)
	for _, f := range fixtures {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			check(t, e, &f, f.create(t))
		})
	}
}

// uploadedVideo is a stored fixture. hasPicture and hasSound describe the source's served streams.
type uploadedVideo struct {
	*api.Video
	playlistURL          string
	hasPicture, hasSound bool
}

// uploadPath also checks the warnings and the download.
func (e *environment) uploadPath(t *testing.T, f *fixture, path string) *api.Video {
	t.Helper()
	source := readSource(t, f, path)
	record, err := e.store.Upload(t.Context(), f.name, bytes.NewReader(source), int64(len(source)), client.UploadOptions{})
	require.NoError(t, err)
	require.Len(t, record.Warnings, len(f.warnings))
	for i, expected := range f.warnings {
		require.Contains(t, record.Warnings[i], expected)
	}
	stored, err := e.store.GetVideo(t.Context(), f.name)
	require.NoError(t, err)
	require.Equal(t, record.Warnings, stored.Warnings)
	require.Equal(t, record.DASHPath != "", stored.DASHPath != "")
	compareSource(t, e.cluster, record, source)
	return record
}

func (e *environment) upload(t *testing.T, f *fixture, path string) *uploadedVideo {
	t.Helper()
	record := e.uploadPath(t, f, path)
	video := &uploadedVideo{Video: record, playlistURL: e.cluster.Gateways[0] + record.PlaybackPath}
	for _, stream := range hashStreams(t, filepath.Join(path, f.entry), f.streams+" -c copy") {
		video.hasPicture, video.hasSound = video.hasPicture || stream.isVideo, video.hasSound || !stream.isVideo
	}
	return video
}

func TestEveryFormatPlaysAndDownloadsUnchanged(t *testing.T) {
	testcluster.SetParentParallel(t)
	runFixtures(t, fixtures, func(t *testing.T, e *environment, f *fixture, path string) {
		video := e.upload(t, f, path)
		t.Run("ffmpeg", func(t *testing.T) { compareWithFFmpeg(t, f, filepath.Join(path, f.entry), video.playlistURL) })
		t.Run("I-frames", func(t *testing.T) { e.checkIFramePlaylist(t, f, video) })
		switch {
		case f.isFFmpegOnly:
		case slices.Contains(f.warnings, "Shaka Player refuses"):
			e.openPage(t).playWithSeeks(hlsJS, video)
		default:
			e.playInAllPlayers(t, video)
		}
	})
}

func readSource(t *testing.T, f *fixture, path string) []byte {
	t.Helper()
	if f.entry == "" {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		return source
	}
	archive, err := client.OpenArchive(path)
	require.NoError(t, err)
	source, err := io.ReadAll(io.NewSectionReader(archive, 0, archive.Size()))
	require.NoError(t, err)
	return source
}

func compareSource(t *testing.T, cluster *testcluster.Cluster, record *api.Video, source []byte) {
	t.Helper()
	for byteRange, expected := range map[string][]byte{"": source, "bytes=1000-8999": source[1000:9000], "bytes=-5000": source[len(source)-5000:]} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Gateways[0]+"/v1/videos/"+record.ID+"/source", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+cluster.Token)
		request.Header.Set("Range", byteRange)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		actual, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "range %q: status %d with %d bytes differs from the source", byteRange, response.StatusCode, len(actual))
	}
}
