package console_test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func (f *fixture) testQualityMenuKeepsAudio(t *testing.T) {
	arguments := "-f lavfi -i testsrc2=size=320x180:duration=60:rate=5 -f lavfi -i sine=duration=60 " +
		"-map 0 -g 10 180p.mp4 -map 0 -g 10 -s 160x90 90p.mp4 -map 1 en.m4a -map 1 -c:a libopus it.mka"
	command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...)
	command.Dir = t.TempDir()
	require.NoError(t, command.Run())
	archive, err := client.OpenArchive(command.Dir)
	require.NoError(t, err)
	record, err := f.client.Upload(t.Context(), "two-ladders", archive, archive.Size(), client.UploadOptions{})
	require.NoError(t, err)
	hlsScript := testbrowser.ReadHLSScript(t)
	origin := f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		return serveHLSScript(writer, request, hlsScript)
	})
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/watch#" + record.PlaybackPath))
	const qualityMenu, audioMenu = `document.querySelector("[name=Quality]")`, `document.querySelector("[name=Audio]")`
	selectOption := func(menu, assignment string) {
		testbrowser.Evaluate[bool](browser, menu+assignment+"; "+menu+`.dispatchEvent(new Event("change")); window.selectedAt = `+videoElement+".currentTime; true")
		browser.WaitUntil(videoElement + ".currentTime > selectedAt + 0.5")
	}
	browser.WaitUntil(videoElement + "?.currentTime > 0 && " + audioMenu)
	assert.Equal(t, "Auto,90p,180p", testbrowser.Evaluate[string](browser, "[..."+qualityMenu+".options].map(({text}) => text).join()"))
	for audioIndex := range 2 {
		if audioIndex > 0 {
			selectOption(audioMenu, ".selectedIndex = 1")
		}
		for _, height := range []string{"90", "180"} {
			selectOption(qualityMenu, `.value = "`+height+`p"`)
			browser.WaitUntil(videoElement + ".videoHeight === " + height)
			require.Equal(t, audioIndex, testbrowser.Evaluate[int](browser, audioMenu+".selectedIndex"), "height=%s", height)
		}
		selectOption(qualityMenu, `.value = "Auto"`)
		require.Equal(t, audioIndex, testbrowser.Evaluate[int](browser, audioMenu+".selectedIndex"))
	}

	// hls.js starts loading again when its new MediaSource opens, if the position has changed by 0.1 s since the last timeupdate.
	selectOption(audioMenu, ".selectedIndex = 0")
	selectOption(qualityMenu, `.value = "180p"`)
	testbrowser.Evaluate[bool](browser, `const createObjectURL = URL.createObjectURL;
		const selectLowQuality = () => { `+qualityMenu+`.value = "90p"; `+qualityMenu+`.dispatchEvent(new Event("change")); };
		URL.createObjectURL = (source) => {
			source.addEventListener?.("sourceopen", () => setTimeout(selectLowQuality));
			return createObjectURL(source);
		}; true`)
	selectOption(audioMenu, ".selectedIndex = 1; window.previousMenu = "+audioMenu+"; "+videoElement+".currentTime += 1")
	browser.WaitUntil(videoElement + ".videoHeight === 90 && " + audioMenu + " !== previousMenu") // The completed switch replaces the menu.
	require.Equal(t, 1, testbrowser.Evaluate[int](browser, audioMenu+".selectedIndex"), "a quality was selected during the audio switch")
}
