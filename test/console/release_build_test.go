package console_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func runProgram(t *testing.T, directory, name string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, name), arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// buildReleaseExecutable embeds the files of `npm run embed`, as deploy/release.sh does, without changing the source tree.
func buildReleaseExecutable(t *testing.T) string {
	testbrowser.ReadHLSScript(t) // It skips the test without the npm packages.
	const assetsPath = "static/assets"
	directory, consoleDirectory := t.TempDir(), filepath.Join(testcluster.GetModuleDirectory(), "internal/gateway/console")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, assetsPath), 0o700))
	for _, name := range []string{"package.json", "node_modules"} {
		require.NoError(t, os.Symlink(filepath.Join(consoleDirectory, name), filepath.Join(directory, name)))
	}
	runProgram(t, directory, "npm", "run", "embed")
	files, err := os.ReadDir(filepath.Join(directory, assetsPath))
	require.NoError(t, err)
	replacements := map[string]string{}
	for _, file := range files {
		replacements[filepath.Join(consoleDirectory, assetsPath, file.Name())] = filepath.Join(directory, assetsPath, file.Name())
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "vodstore")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	runProgram(t, testcluster.GetModuleDirectory(), "go", "build", "-overlay", overlayPath, "-ldflags=-s -w", "-o", executable, "./cmd/vodstore")
	return executable
}

func TestReleaseBuildPlaysWithItsHLSScript(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it builds and starts a cluster")
	}
	f := startFixtureWithExecutable(t, buildReleaseExecutable(t))
	playToEnd := func(t *testing.T, browser *testbrowser.Browser) {
		browser.WaitUntil(videoElement + "?.currentTime > 0")
		require.Equal(t, "hls.js", testbrowser.Evaluate[string](browser, videoElement+".dataset.engine"))
		testbrowser.Evaluate[float64](browser, videoElement+".currentTime = "+videoElement+".duration - 0.9")
		browser.WaitUntil(videoElement + ".ended")
		require.Positive(t, testbrowser.Evaluate[int](browser, videoElement+".webkitDecodedFrameCount"))
	}
	watch := func(t *testing.T, playbackPath string) {
		browser := f.chromium.OpenWindow(t)
		browser.Do(chromedp.Navigate(f.cluster.Gateways[0] + "/watch#" + playbackPath))
		playToEnd(t, browser)
		require.Positive(t, testbrowser.Evaluate[int](browser, videoElement+".webkitAudioDecodedByteCount"))
	}
	t.Run("VideoPage", func(t *testing.T) { playToEnd(t, f.openVideoPage(t, "demo", "SHA-256")) })
	t.Run("TransportStream", func(t *testing.T) { watch(t, f.uploadGeneratedClip(t, transportStreamArguments).PlaybackPath) })
	// Chromium's own HLS player fails on such a package.
	t.Run("PackedMP3BesideTransportStream", func(t *testing.T) {
		directory := t.TempDir()
		const multivariant = "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",DEFAULT=YES,URI=\"audio.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=200000,AUDIO=\"a\"\nvideo.m3u8\n"
		require.NoError(t, os.WriteFile(filepath.Join(directory, "master.m3u8"), []byte(multivariant), 0o600))
		runProgram(t, directory, "ffmpeg", strings.Fields("-f lavfi -i sine=duration=1 -f segment -segment_time 0.6 -segment_list audio.m3u8 %d.mp3")...)
		runProgram(t, directory, "ffmpeg", strings.Fields("-f lavfi -i testsrc2=size=96x64:duration=1 -c:v libx264 -muxdelay 0 -hls_playlist_type vod video.m3u8")...)
		archive, err := client.OpenArchive(directory)
		require.NoError(t, err)
		record, err := f.client.Upload(t.Context(), "packed-mp3", archive, archive.Size(), client.UploadOptions{})
		require.NoError(t, err)
		watch(t, record.PlaybackPath)
	})
}
