package site_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/fstest"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// Each player buffers at most 8 s, so most of the video comes from the standby.
var players = []struct{ script, load string }{
	{"hls.js/dist/hls.min.js", `(url) => {
		const hls = new Hls({maxBufferLength: 8, maxMaxBufferLength: 8});
		hls.on(Hls.Events.ERROR, (_, event) => event.fatal && errors.push(event.details));
		hls.attachMedia(video), hls.loadSource(url);
	}`},
	{"shaka-player/dist/shaka-player.compiled.js", `async (url) => {
		const player = new shaka.Player();
		player.configure({streaming: {bufferingGoal: 8}});
		player.addEventListener("error", (event) => errors.push(String(event.detail.code)));
		await player.attach(video), await player.load(url).catch((error) => errors.push(String(error.code)));
	}`},
}

func TestPlayersContinueWhenThePrimaryDies(t *testing.T) {
	t.Parallel()
	files := fstest.MapFS{}
	for index, player := range players {
		files[fmt.Sprint(index, "/player.js")] = &fstest.MapFile{Data: testbrowser.ReadScript(t, player.script)}
		files[fmt.Sprint(index, "/index.html")] = &fstest.MapFile{Data: []byte(`<!doctype html><video id="video" muted autoplay></video><script src="player.js"></script>`)}
	}
	pages := httptest.NewServer(http.FileServerFS(files))
	defer pages.Close()
	primary, standby := startSites(t, localcluster.Config{})
	record := primary.upload("pilot", generateVideo(t, 30), client.UploadOptions{})
	primary.requireCommand(standby.listMirrorArguments()...)
	origin := primary.StartProxy(t, standby.Gateways...)

	var windows []*testbrowser.Browser
	for index, player := range players {
		window := testbrowser.NewProcess(t).OpenWindow(t)
		window.Do(chromedp.Navigate(fmt.Sprintf("%s/%d/", pages.URL, index)))
		// Decoding can be late on a busy machine, so a stall counts only with an empty buffer.
		testbrowser.Evaluate[bool](window, fmt.Sprintf(`window.errors = [], video.onwaiting = () => video.currentTime > 1 && video.currentTime < video.duration - 1 &&
			video.buffered.end(video.buffered.length - 1) < video.currentTime + 0.5 && errors.push("stall at " + video.currentTime), (%s)(%q), true`, player.load, origin+record.PlaybackPath))
		window.WaitUntil(`errors.length > 0 || video.currentTime > 1`)
		testbrowser.Evaluate[bool](window, `video.pause(), true`)
		windows = append(windows, window)
	}
	for _, window := range windows {
		require.Less(t, testbrowser.Evaluate[float64](window, `video.play(), video.buffered.end(0)`), 20.0)
	}
	primary.killAll()
	for _, window := range windows {
		window.WaitUntil(`errors.length > 0 || video.ended`)
		require.Empty(t, testbrowser.Evaluate[[]string](window, `errors`))
	}
}
