package player

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/fstest"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

// player is a JavaScript player. Its load function takes the playlist's URL and the start position in seconds.
type player struct{ name, scriptPath, load string }

var (
	// A stall is expected on a slow machine, and a repeated append for audio that precedes the video.
	// Any other error, and any fatal one, is a failure. The buffer limit is the default at 16 Mbit/s.
	hlsJS = player{"hls.js", "hls.js/dist/hls.min.js", `(url, start) => {
		window.hls = new Hls({maxMaxBufferLength: 30, startPosition: start || -1});
		hls.on(Hls.Events.ERROR, (_, e) => !e.fatal && /Stalled|Nudge|SeekOverHole|aborted|AppendNoProgress/.test(e.details) ||
			errors.append(e.details + ": " + e.error + JSON.stringify([e.frag?.url.slice(-12), e.frag?.start, e.frag?.duration, video.currentTime]) + "\n"));
		hls.on(Hls.Events.FRAG_BUFFERED, (_, e) => bufferedURLs.push(e.frag.url));
		hls.attachMedia(video), hls.loadSource(url);
	}`}
	shaka = player{"shaka", "shaka-player/dist/shaka-player.compiled.js", `async (url, start) => {
		window.player = new shaka.Player();
		const report = (error) => errors.append(JSON.stringify([error.code, error.data?.map(String), video.currentTime]));
		player.addEventListener("error", (event) => report(event.detail));
		await player.attach(video);
		await player.load(url, start || null).catch(report);
	}`}
	players = []player{hlsJS, shaka}
)

const playedSecondsExpression = `Array.from(video.played).reduce((sum, _, i) => sum + video.played.end(i) - video.played.start(i), 0)`

// page is a player on another origin than the gateway.
type page struct {
	*testbrowser.Browser
	t   *testing.T
	url string
}

// startPageServer serves a page at /NAME/ for each player, and returns its URL.
func startPageServer(t *testing.T) string {
	t.Helper()
	files := fstest.MapFS{}
	for _, selected := range players {
		files[selected.name+"/player.js"] = &fstest.MapFile{Data: testbrowser.ReadScript(t, selected.scriptPath), ModTime: time.Unix(1e9, 0)}
		files[selected.name+"/index.html"] = &fstest.MapFile{
			Data: []byte(`<!doctype html><video id="video" muted autoplay></video><pre id="errors"></pre><pre id="state"></pre><script src="player.js"></script>`),
		}
	}
	server := httptest.NewServer(http.FileServerFS(files))
	t.Cleanup(server.Close)
	return server.URL
}

func (e *environment) openPage(t *testing.T) *page {
	t.Helper()
	return &page{Browser: e.chromium.OpenWindow(t), t: t, url: e.pageURL}
}

func (e *environment) playInAllPlayers(t *testing.T, video *uploadedVideo) {
	t.Helper()
	p := e.openPage(t)
	for _, selected := range players {
		p.playWithSeeks(selected, video)
	}
}

func (p *page) load(selected player, playlistURL string, startSeconds float64) {
	p.t.Helper()
	p.t.Logf("playing in %s from %.1f s", selected.name, startSeconds)
	p.Do(chromedp.Navigate(p.url + "/" + selected.name + "/"))
	p.run(`window.bufferedURLs = [], video.onerror = () => errors.append(video.error.message)`)
	p.run(`setInterval(() => state.textContent = JSON.stringify({time: video.currentTime, duration: video.duration, width: video.videoWidth, readyState: video.readyState,
		buffered: Array.from(video.buffered, (_, i) => [video.buffered.start(i), video.buffered.end(i)])}), 5000)`)
	p.run(fmt.Sprintf(`(%s)(%q, %g)`, selected.load, playlistURL, startSeconds))
}

func (p *page) run(expression string) {
	testbrowser.Evaluate[bool](p.Browser, "("+expression+", true)")
}

func (p *page) waitUntil(condition string) {
	p.t.Helper()
	p.WaitUntil("errors.textContent || (" + condition + ")")
	require.Empty(p.t, testbrowser.Evaluate[string](p.Browser, "errors.textContent"))
}

// seekAndPlay waits until playback has advanced from a fraction of the duration.
func (p *page) seekAndPlay(fraction float64) {
	p.t.Helper()
	p.run(fmt.Sprintf(`video.currentTime = window.target = %g * video.duration, video.play().catch(() => {})`, fraction))
	p.waitUntil(`!video.seeking && video.currentTime > target + 0.1`)
}

// waitForEnd also checks that the expected tracks were decoded.
func (p *page) waitForEnd(video *uploadedVideo) {
	p.t.Helper()
	p.waitUntil(`video.ended`)
	require.InDelta(p.t, video.DurationSeconds, testbrowser.Evaluate[float64](p.Browser, `video.currentTime`), 1.1)
	require.Equal(p.t, []bool{video.hasPicture, video.hasSound},
		testbrowser.Evaluate[[]bool](p.Browser, `[video.webkitDecodedFrameCount > 0, video.webkitAudioDecodedByteCount > 0]`), "decoded video and audio")
}

// playWithSeeks plays from the start, seeks forward and backward, and plays the end.
func (p *page) playWithSeeks(selected player, video *uploadedVideo) {
	p.t.Helper()
	p.load(selected, video.playlistURL, 0)
	p.waitUntil(playedSecondsExpression + ` > 0.1`)
	p.seekAndPlay(0.7)
	p.seekAndPlay(0.3)
	if selected == hlsJS {
		p.checkRenditions(video.ID)
	}
	p.run(`video.currentTime = Math.max(0, video.duration - 0.6), video.play().catch(() => {})`)
	p.waitForEnd(video)
}

// playContinuously plays everything from startSeconds on. A seek would hide a position that a player cannot pass.
func (p *page) playContinuously(selected player, video *uploadedVideo, startSeconds float64) {
	p.t.Helper()
	p.load(selected, video.playlistURL, startSeconds)
	p.waitUntil(`video.played.length`)
	p.run(`video.playbackRate = 8`)
	p.waitForEnd(video)
	require.InDelta(p.t, video.DurationSeconds-startSeconds, testbrowser.Evaluate[float64](p.Browser, playedSecondsExpression), 1.1)
}

// checkRenditions has the checks that apply to single fixtures, in hls.js.
func (p *page) checkRenditions(fixtureName string) {
	t := p.t
	switch fixtureName {
	case "ladder":
		for _, level := range []struct{ index, width int }{{0, 160}, {1, 320}} {
			// Chromium may keep the old size if the buffer is replaced during a seek, from any server.
			p.run(fmt.Sprintf(`video.pause(), bufferedURLs.length = 0, hls.currentLevel = %d`, level.index))
			p.waitUntil(fmt.Sprintf(`bufferedURLs.some(url => url.endsWith("/v%d/media4.m4s"))`, level.index))
			p.seekAndPlay(0.1)
			p.waitUntil(fmt.Sprintf(`video.videoWidth === %d`, level.width))
		}
		p.run(`hls.subtitleTrack = 0`)
		p.waitUntil(fmt.Sprintf(`[...video.textTracks].some(track => track.cues?.[0]?.text === %q)`, subtitleText))
	case "tags-in-names.mkv":
		require.Greater(t, testbrowser.Evaluate[int](p.Browser, `hls.levels[0].bitrate`), 1, "a track's name has become a variant")
	case "aac-opus.mkv":
		require.Equal(t, "en", testbrowser.Evaluate[string](p.Browser, `hls.audioTracks[hls.audioTrack].lang`))
	case "two-audio.mp4", "two-audio.mov", "two-audio.mkv":
		require.Equal(t, []string{"en", "de"}, testbrowser.Evaluate[[]string](p.Browser, `hls.audioTracks.map(track => track.lang)`))
		p.run(`hls.audioTrack = 1`)
		p.waitUntil(`bufferedURLs.some(url => /\/2\/\d+\.m4s$/.test(url))`)
	case "rotated.mp4":
		require.Equal(t, []int{90, 160}, testbrowser.Evaluate[[]int](p.Browser, `[video.videoWidth, video.videoHeight]`))
	}
}
