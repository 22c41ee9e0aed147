package console_test

import (
	"bytes"
	"net/http"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const (
	videoElement  = `document.querySelector("video")`
	playerMessage = `document.querySelector(".player-message").innerText`

	transportStreamArguments = "-map 0 -map 1 -f mpegts"
	twoLanguageArguments     = "-map 0 -map 1 -map 1 -map 2 -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu -f matroska"
)

var laterSegmentPattern = regexp.MustCompile(`^[3-9]\.(m4s|ts)$`)

// uploadGeneratedClip encodes 24 s from the inputs 0 (video), 1 (audio) and 2 (subtitles).
func (f *fixture) uploadGeneratedClip(t *testing.T, outputArguments string) *api.Video {
	arguments := "-f lavfi -i testsrc2=size=160x90:duration=24 -f lavfi -i sine=duration=24 -f srt -i - -pix_fmt yuv420p -c:v libx264 -g 50 -c:a aac -c:s srt " + outputArguments + " -"
	command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...)
	command.Stdin = strings.NewReader("1\n00:00:01,000 --> 00:00:20,000\nPenguins\n")
	clip, err := command.Output()
	require.NoError(t, err)
	record, err := f.client.Upload(t.Context(), path.Base(t.Name()), bytes.NewReader(clip), int64(len(clip)), client.UploadOptions{})
	require.NoError(t, err)
	return record
}

// startInterruptedPlayer plays record, with the segments after the first 12 s failing until isRestored is set.
func (f *fixture) startInterruptedPlayer(t *testing.T, record *api.Video, hlsScript []byte) (browser *testbrowser.Browser, isRestored *atomic.Bool) {
	isRestored = new(atomic.Bool)
	origin := f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if laterSegmentPattern.MatchString(path.Base(request.URL.Path)) && !isRestored.Load() {
			panic(http.ErrAbortHandler)
		}
		return serveHLSScript(writer, request, hlsScript)
	})
	browser = f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/watch#" + record.PlaybackPath))
	browser.WaitUntil(videoElement + "?.currentTime > 0")
	testbrowser.Evaluate[int](browser, videoElement+".currentTime = 10")
	return browser, isRestored
}

func (f *fixture) testTransportStreamOutage(t *testing.T) {
	t.Parallel()
	browser, isRestored := f.startInterruptedPlayer(t, f.uploadGeneratedClip(t, transportStreamArguments), nil)
	browser.WaitForText("The connection was lost. Reconnecting")
	require.Equal(t, "native", testbrowser.Evaluate[string](browser, videoElement+".dataset.engine"))
	isRestored.Store(true)
	browser.WaitUntil(videoElement + ".currentTime > 13 && !" + playerMessage)
	require.InDelta(t, 11, testbrowser.Evaluate[float64](browser, videoElement+".played.start(0)"), 1.5, "it resumes where it stopped")
}

func (f *fixture) testDeleteDuringPlayback(t *testing.T, outputArguments string, hlsScript []byte) {
	t.Parallel()
	record := f.uploadGeneratedClip(t, outputArguments)
	require.NoError(t, f.client.AnnouncePremiere(t.Context(), record.ID, api.Premiere{StartsAt: time.Now().Add(24 * time.Hour), ExpectedViewers: 1}))
	browser, isRestored := f.startInterruptedPlayer(t, record, hlsScript)
	require.NoError(t, f.client.DeleteVideo(t.Context(), record.ID))
	_, err := f.client.GetPremiere(t.Context(), record.ID)
	require.True(t, client.HasStatus(err, http.StatusNotFound), err)

	// A gateway refuses a running stream up to 10 s after the delete.
	const isStreamRefused = `fetch(performance.getEntriesByType("resource").filter(({name}) => name.includes(".m3u8"))[1].name, {cache: "no-store"}).then(({ok}) => !ok)`
	require.Eventually(t, func() bool { return testbrowser.Evaluate[bool](browser, isStreamRefused) }, time.Minute, 200*time.Millisecond)
	isRestored.Store(true)
	browser.WaitForText("This video has been removed.")
	require.Zero(t, testbrowser.Evaluate[int](browser, videoElement+".readyState"), "no picture remains")
}

func (f *fixture) testNoticeOfUnselectableTracks(t *testing.T) {
	browser, _ := f.startInterruptedPlayer(t, f.uploadGeneratedClip(t, twoLanguageArguments), nil)
	browser.WaitForText("This video has 2 audio tracks and subtitles, which only a vodstore build with hls.js can select.")
}

func (f *fixture) testUndecodableSegments(t *testing.T, hlsScript []byte) {
	record := f.uploadGeneratedClip(t, transportStreamArguments)
	origin := f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if path.Ext(request.URL.Path) == ".ts" {
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(strings.Repeat("not media", 100)))
			return true
		}
		return serveHLSScript(writer, request, hlsScript)
	})
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/watch#" + record.PlaybackPath))
	browser.WaitForText("This browser cannot play the video.")
}
