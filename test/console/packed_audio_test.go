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
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/watch#" + record.PlaybackPath))
	const failure = `(document.querySelector("video")?.error?.message || document.querySelector(".player-message")?.innerText || "")`
	browser.WaitUntil(`!!(window.failure = ` + failure + `) || !!document.querySelector("video")?.ended`)
	require.Empty(t, testbrowser.Evaluate[string](browser, "window.failure"))
	require.Positive(t, testbrowser.Evaluate[int](browser, `document.querySelector("video").webkitAudioDecodedByteCount`))
}
