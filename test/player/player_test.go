// Package player tests real players against a real cluster.
package player

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestEveryFormatPlaysAndDownloadsUnchanged(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	store, err := cluster.NewClient()
	require.NoError(t, err)
	chromium := testbrowser.NewProcess(t)
	// The limit keeps players from exhausting a large machine.
	slots := make(chan struct{}, 8)
	for _, f := range fixtures {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			path := f.create(t)
			source := readSource(t, &f, path)
			record, err := store.Upload(t.Context(), f.name, bytes.NewReader(source), int64(len(source)), client.UploadOptions{})
			require.NoError(t, err)
			require.Len(t, record.Warnings, len(f.warnings))
			for i, expected := range f.warnings {
				require.Contains(t, record.Warnings[i], expected)
			}
			compareSource(t, cluster, record, source)
			playlistURL := cluster.Gateways[0] + record.PlaybackPath
			t.Run("ffmpeg", func(t *testing.T) { compareWithFFmpeg(t, &f, filepath.Join(path, f.entry), playlistURL) })
			if !f.isFFmpegOnly {
				t.Run("chromium", func(t *testing.T) { playInChromium(t, chromium, &f, record, playlistURL) })
			}
		})
	}
}

// Each refusal recommends an ffmpeg command, whose output must be accepted.
func TestRecommendedCommandFixesARefusedFile(t *testing.T) {
	for _, f := range []fixture{
		{name: "mpeg4.avi", commands: []string{picture + tone}},
		{name: "prores.mov", commands: []string{picture + "-c:v prores"}},
		{name: "mpeg2.ts", commands: []string{picture + tone}},
		{name: "odd-size.gif", commands: []string{picture + "-s 161x91"}},
		{name: "cover-art.mp3", commands: []string{tone + "-f lavfi -i testsrc2=rate=1:duration=1 -map 0 -map 1 -c:v mjpeg"}},
		{name: "vp8.webm", commands: []string{picture + tone + "-c:v libvpx -deadline realtime -c:a libvorbis"}},
		{name: "unfinished.mp4", commands: []string{standard + "-movflags frag_keyframe+empty_moov"}, edit: cutEnd},
		{name: "unfinished.mkv", commands: []string{standard + "-live 1"}, edit: cutEnd},
		{name: "pcm.mov", commands: []string{tone + "-c:a pcm_s16le"}},
	} {
		t.Run(f.name, func(t *testing.T) {
			open := func(path string) (*media.Asset, error) {
				source := readSource(t, &f, path)
				return media.Open(bytes.NewReader(source), int64(len(source)))
			}
			path := f.create(t)
			_, err := open(path)
			expected := media.ErrUnsupported
			if f.edit != nil {
				expected = media.ErrInvalid
			}
			require.ErrorIs(t, err, expected)
			_, arguments, _ := strings.Cut(err.Error(), "with: ffmpeg ")
			directory := filepath.Dir(path)
			runFFmpeg(t, directory, strings.NewReplacer("INPUT", f.name, "'", "").Replace(arguments))
			asset, err := open(filepath.Join(directory, "OUTPUT.mp4"))
			require.NoError(t, err)
			_, err = asset.Emit(t.Context(), func([]byte) error { return nil })
			require.NoError(t, err)
			require.Empty(t, asset.Warnings)
		})
	}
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
