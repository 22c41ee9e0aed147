package console_test

import (
	"bytes"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func (f *fixture) testPackedAudio(t *testing.T) {
	const arguments = "-f lavfi -i testsrc2=size=96x64:duration=1 -f lavfi -i sine=duration=1 -c:v libx264 -c:a libmp3lame -f matroska -"
	source, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	record, err := f.client.Upload(t.Context(), "packed-audio", bytes.NewReader(source), int64(len(source)), client.UploadOptions{})
	require.NoError(t, err)
	origin := f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		return serveHLSScript(writer, request, nil)
	})
	playVideo := func(playbackPath string) (failureMessage string) {
		browser := f.chromium.OpenWindow(t)
		browser.Do(chromedp.Navigate(origin + "/watch#" + playbackPath))
		const failure = `(document.querySelector("video")?.error?.message || document.querySelector(".player-message")?.innerText || "")`
		browser.WaitUntil(`!!(window.failure = ` + failure + `) || !!document.querySelector("video")?.ended`)
		if failureMessage = testbrowser.Evaluate[string](browser, "window.failure"); failureMessage == "" {
			require.Positive(t, testbrowser.Evaluate[int](browser, `document.querySelector("video").webkitAudioDecodedByteCount`))
		}
		return failureMessage
	}
	require.Empty(t, playVideo(record.PlaybackPath))

	directory := t.TempDir()
	uploadPackage := func(id, ffmpegArguments string) (playbackPath string) {
		command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(ffmpegArguments)...)
		command.Dir = directory
		require.NoError(t, command.Run())
		archive, err := client.OpenArchive(directory)
		require.NoError(t, err)
		record, err := f.client.Upload(t.Context(), id, archive, archive.Size(), client.UploadOptions{})
		require.NoError(t, err)
		return record.PlaybackPath
	}
	require.Empty(t, playVideo(uploadPackage("packed-audio-playlist", "-f lavfi -i sine=duration=1 -f segment -segment_time 0.6 -segment_list audio.m3u8 %d.mp3")))
}
