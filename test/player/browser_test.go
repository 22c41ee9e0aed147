package player

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

// page is hls.js with its default settings, on another origin than the gateway.
type page struct {
	*testbrowser.Browser
	t *testing.T
}

func openPage(t *testing.T, chromium *testbrowser.Process, playlistURL string) *page {
	t.Helper()
	script := testbrowser.ReadHLSScript(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/hls.js" {
			writer.Header().Set("Content-Type", "text/javascript")
			_, _ = writer.Write(script)
			return
		}
		_, _ = writer.Write([]byte(`<!doctype html><video id="video" muted autoplay></video><pre id="errors"></pre><pre id="state"></pre><script src="hls.js"></script>`))
	}))
	t.Cleanup(server.Close)
	p := &page{Browser: chromium.OpenWindow(t), t: t}
	p.Do(chromedp.Navigate(server.URL))
	p.run(`window.hls = new Hls()`)
	// A stall is expected on a slow machine, and a repeated append for audio that precedes the
	// video. Any other error, and any fatal one, is a failure.
	p.run(`hls.on(Hls.Events.ERROR, (_, e) => !e.fatal && /Stalled|Nudge|SeekOverHole|aborted|AppendNoProgress/.test(e.details) || errors.append(e.details + ": " + e.error + JSON.stringify([e.frag?.url.slice(-12), e.frag?.start, e.frag?.duration, video.currentTime]) + "\n"))`)
	p.run(`window.bufferedURLs = [], hls.on(Hls.Events.FRAG_BUFFERED, (_, e) => bufferedURLs.push(e.frag.url))`)
	p.run(`setInterval(() => state.textContent = JSON.stringify({time: video.currentTime, width: video.videoWidth, level: hls.currentLevel, readyState: video.readyState, buffered: bufferedURLs.map(url => url.slice(-16))}), 200)`)
	p.run(`video.onerror = () => errors.append(video.error.message)`)
	p.run(fmt.Sprintf(`hls.attachMedia(video), hls.loadSource(%q)`, playlistURL))
	return p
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

// playInChromium plays from the start, seeks forward and backward, and plays to the end.
func playInChromium(t *testing.T, chromium *testbrowser.Process, f *fixture, record *api.Video, playlistURL string) {
	t.Helper()
	p := openPage(t, chromium, playlistURL)
	p.waitUntil(`video.played.length && video.played.end(0) > video.played.start(0) + 0.1`)
	p.seekAndPlay(0.7)
	p.seekAndPlay(0.3)
	switch f.name {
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
	p.run(`video.currentTime = Math.max(0, video.duration - 0.6), video.play().catch(() => {})`)
	p.waitUntil(`video.ended`)
	require.InDelta(t, record.DurationSeconds, testbrowser.Evaluate[float64](p.Browser, `video.currentTime`), 1.1)
	if testbrowser.Evaluate[bool](p.Browser, `Boolean(hls.levels[0].videoCodec)`) {
		require.Positive(t, testbrowser.Evaluate[int](p.Browser, `video.webkitDecodedFrameCount`))
	}
	if testbrowser.Evaluate[bool](p.Browser, `Boolean(hls.levels[0].audioCodec)`) {
		require.Positive(t, testbrowser.Evaluate[int](p.Browser, `video.webkitAudioDecodedByteCount`))
	}
}
