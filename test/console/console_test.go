// Package console_test drives the web console in Chromium against a real cluster.
package console_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

type fixture struct {
	cluster  *testcluster.Cluster
	client   *client.Client
	demo     *api.Video
	chromium *testbrowser.Process
}

func startFixture(t *testing.T) *fixture { return startFixtureWithExecutable(t, "") }

func startFixtureWithExecutable(t *testing.T, executable string) *fixture {
	testcluster.RequireProgram(t, "chromium")
	f := &fixture{cluster: testcluster.Start(t, localcluster.Config{StorageNodes: 13, Executable: executable}), chromium: testbrowser.NewProcess(t)}
	var err error
	f.client, err = client.New(client.Config{Gateways: f.cluster.Gateways, Token: f.cluster.Token})
	require.NoError(t, err)
	clip := media.GenerateDemo()
	f.demo, err = f.client.Upload(t.Context(), "demo", bytes.NewReader(clip), int64(len(clip)), client.UploadOptions{})
	require.NoError(t, err)
	return f
}

func TestConsole(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("Library", f.testLibrary)
	t.Run("UploadEditing", f.testUploadEditing)
	t.Run("Replacement", f.testReplacement)
	t.Run("Availability", f.testAvailability)
	t.Run("BuiltInPlayer", func(t *testing.T) { f.testPlayer(t, "built-in", nil) })
	t.Run("HLSPlayer", func(t *testing.T) { f.testPlayer(t, "hls.js", testbrowser.ReadHLSScript(t)) })
	t.Run("AudioMenu", f.testAudioMenu)
	t.Run("VideoPageAndOverview", f.testVideoPageAndOverview)
	t.Run("Drain", f.testDrain)
	t.Run("LargeFleet", f.testLargeFleet)
	t.Run("ReadReplicas", f.testReadReplicas)
	t.Run("Search", f.testSearch)
	t.Run("SearchOfALargeCatalog", f.testSearchOfALargeCatalog)
	t.Run("FocusAfterDialogs", f.testFocusAfterDialogs)
	t.Run("NarrowScreen", f.testNarrowScreen)
	t.Run("NoticeOfUnselectableTracks", f.testNoticeOfUnselectableTracks)
	t.Run("UndecodableInNativePlayer", func(t *testing.T) { f.testUndecodableSegments(t, nil) })
	t.Run("UndecodableInHLSPlayer", func(t *testing.T) { f.testUndecodableSegments(t, testbrowser.ReadHLSScript(t)) })
	t.Run("QualityMenu", f.testQualityMenuKeepsAudio)
	t.Run("PackageWithoutHLS", f.testPackageWithoutHLS)
	t.Run("PackedAudio", f.testPackedAudio)
}

func TestInterruptedPlayback(t *testing.T) {
	testcluster.SetParentParallel(t)
	f := startFixture(t)
	t.Run("BuiltInPlayer", func(t *testing.T) { f.testNetworkOutage(t, nil) })
	t.Run("HLSPlayer", func(t *testing.T) { f.testNetworkOutage(t, testbrowser.ReadHLSScript(t)) })
	t.Run("NativePlayer", f.testTransportStreamOutage)
	t.Run("DeleteInBuiltInPlayer", func(t *testing.T) { f.testDeleteDuringPlayback(t, twoLanguageArguments, nil) })
	t.Run("DeleteInHLSPlayer", func(t *testing.T) { f.testDeleteDuringPlayback(t, twoLanguageArguments, testbrowser.ReadHLSScript(t)) })
	t.Run("DeleteInNativePlayer", func(t *testing.T) { f.testDeleteDuringPlayback(t, transportStreamArguments, nil) })
}

func (f *fixture) testNetworkOutage(t *testing.T, hlsScript []byte) {
	t.Parallel()
	const servedCount, outageDuration = 5, 40 * time.Second // The playlists and the init segments are served.
	var requestCount, failureCount atomic.Int32
	getOutageStart := sync.OnceValue(time.Now)
	origin := f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if strings.HasPrefix(request.URL.Path, "/play/") && requestCount.Add(1) > servedCount && time.Since(getOutageStart()) < outageDuration {
			failureCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		return serveHLSScript(writer, request, hlsScript)
	})
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/watch#" + f.demo.PlaybackPath))
	require.Eventually(t, func() bool { return failureCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
	time.Sleep(outageDuration)
	browser.WaitUntil(`document.querySelector("video").currentTime > 5 && !document.querySelector(".player-message").innerText`)
}

// serveHLSScript reports whether it has answered request.
func serveHLSScript(writer http.ResponseWriter, request *http.Request, script []byte) bool {
	if request.URL.Path != "/assets/hls.min.js" {
		return false
	}
	http.ServeContent(writer, request, "hls.min.js", time.Time{}, bytes.NewReader(script))
	return true
}

// startProxy returns the URL of a proxy to the gateway. intercept reports whether it has answered.
func (f *fixture) startProxy(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(f.cluster.Gateways[0])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (f *fixture) openConsole(t *testing.T, origin string) *testbrowser.Browser {
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/#token=" + f.cluster.Token))
	browser.WaitUntil(`location.hash === "#/" && document.querySelector(".library td")`)
	return browser
}

func (f *fixture) testLibrary(t *testing.T) {
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(f.cluster.Gateways[0]), chromedp.SendKeys(chromedp.CSS("[name=token]"), "wrong\r"))
	browser.WaitForText("The token is wrong")
	testbrowser.Evaluate[string](browser, `document.querySelector("[name=token]").value = ""`)
	browser.Do(chromedp.SendKeys(chromedp.CSS("[name=token]"), f.cluster.Token+"\r"))
	browser.WaitForText("demo")

	path := filepath.Join(t.TempDir(), "My clip.mp4")
	require.NoError(t, os.WriteFile(path, media.GenerateDemo(), 0o600))
	browser.Do(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
	browser.WaitForText("Stored as My-clip")
	record, err := f.client.GetVideo(t.Context(), "My-clip")
	require.NoError(t, err)
	require.Equal(t, f.demo.SHA256, record.SHA256)

	testbrowser.Evaluate[bool](browser, `{
		const dataTransfer = new DataTransfer();
		dataTransfer.items.add(new File(["this is not a video"], "<b>notes.mp4"));
		dispatchEvent(new DragEvent("drop", { dataTransfer }));
	}`)
	browser.WaitUntil(`document.querySelector(".upload .bad")`)
	browser.WaitForText("<b>notes.mp4")

	browser.Do(chromedp.SendKeys(chromedp.CSS("[type=search]"), "My"))
	browser.WaitUntil(`document.querySelector(".library tbody").rows.length === 1`)
	browser.Do(chromedp.Click(`//tr[td="My-clip"]//button`), chromedp.Click(`//dialog//button[.="Delete"]`))
	browser.WaitForText("Deleted My-clip")
	_, err = f.client.GetVideo(t.Context(), "My-clip")
	require.True(t, client.HasStatus(err, http.StatusNotFound))
}

func (f *fixture) testPlayer(t *testing.T, engine string, hlsScript []byte) {
	var mutex sync.Mutex
	var startTimes []time.Time
	var deadlineCount int
	origin := f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case serveHLSScript(writer, request, hlsScript):
			return true
		case request.URL.Path == f.demo.PlaybackPath:
			if startTimes = append(startTimes, time.Now()); len(startTimes) == 1 {
				writer.Header().Set("Retry-After", "3")
				api.NewProblem(http.StatusServiceUnavailable, "overloaded").Write(writer)
				return true
			}
		case cmcd.Read(request).Deadline > 0:
			deadlineCount++
		}
		return false
	})
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/watch#" + f.demo.PlaybackPath))
	browser.WaitForText("The service is busy")
	const video = `document.querySelector("video")`
	browser.WaitUntil(video + ".currentTime > 0.5 && " + video + ".getVideoPlaybackQuality().totalVideoFrames > 3")
	require.Equal(t, engine, testbrowser.Evaluate[string](browser, video+".dataset.engine"))
	testbrowser.Evaluate[float64](browser, fmt.Sprintf("%s.currentTime = %f", video, f.demo.DurationSeconds-1))
	browser.WaitUntil(video + ".ended")
	require.Less(t, testbrowser.Evaluate[float64](browser, video+".played.end(0)"), f.demo.DurationSeconds-1, "the seek skips a part")

	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, startTimes, 2, "one refused and one admitted start")
	require.GreaterOrEqual(t, startTimes[1].Sub(startTimes[0]), 3*time.Second)
	require.Positive(t, deadlineCount, "segment requests carry CMCD")
}

func (f *fixture) testAudioMenu(t *testing.T) {
	arguments := "-f lavfi -i testsrc2=size=160x90:duration=10 -f lavfi -i sine=duration=10 -map 0 -map 1 -map 1 -pix_fmt yuv420p -c:v libx264 -g 50 " +
		"-c:a:0 aac -c:a:1 libopus -metadata:s:a:0 title=Original -metadata:s:a:1 title=Commentary -f matroska -"
	clip, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	record, err := f.client.Upload(t.Context(), "two-codecs", bytes.NewReader(clip), int64(len(clip)), client.UploadOptions{})
	require.NoError(t, err)
	hlsScript := testbrowser.ReadHLSScript(t)
	var hasLoadedCommentary atomic.Bool
	origin := f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/2/init.mp4") {
			hasLoadedCommentary.Store(true)
		}
		if strings.HasSuffix(request.URL.Path, ".m4s") { // On a slow network, hls.js prefers the variant with the other audio.
			time.Sleep(300 * time.Millisecond)
		}
		return serveHLSScript(writer, request, hlsScript)
	})
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(origin + "/watch#" + record.PlaybackPath))
	const video, menu = `document.querySelector("video")`, `document.querySelector("[name=Audio]")`
	browser.WaitUntil(video + "?.currentTime > 0 && " + menu + `?.value === "Original"`)
	require.False(t, hasLoadedCommentary.Load())
	require.False(t, testbrowser.Evaluate[bool](browser, `Boolean(document.querySelector("[name=Quality]"))`), "both variants have the same video")
	testbrowser.Evaluate[bool](browser, menu+`.value = "Commentary"; `+menu+`.dispatchEvent(new Event("change"))`)
	browser.WaitUntil(video + ".ended && " + menu + `.value === "Commentary"`)
	require.True(t, hasLoadedCommentary.Load())
}

func (f *fixture) testVideoPageAndOverview(t *testing.T) {
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.Click(`//a[.="demo"]`))
	browser.WaitUntil(`document.querySelector("video")?.currentTime > 0 && document.querySelector(".schedule tbody")?.rows.length === 12`)
	require.InDelta(t, 8, testbrowser.Evaluate[float64](browser, `[...document.querySelectorAll(".schedule progress")].reduce((sum, bar) => sum + bar.value, 0)`), 1e-3)
	browser.Do(chromedp.Click(`//button[.="Verify"]`))
	browser.WaitForText("12 of 12 fragments are healthy")
	browser.Do(chromedp.Click(`//button[.="Announce"]`))
	browser.WaitForText("Announced 1,000 viewers")
	browser.Do(chromedp.Reload())
	browser.WaitUntil(`/Links expire\s+\w.*10 min\s+1,000/s.test(document.body.innerText)`)

	browser.Do(chromedp.Click(`//a[.="Overview"]`))
	browser.WaitForText("13 / 13")
	browser.Do(chromedp.Click(`//tr[td="demo"]//button[.="Cancel"]`))
	browser.WaitForText("Cancelled the premiere of demo")
	_, err := f.client.GetPremiere(t.Context(), "demo")
	require.True(t, client.HasStatus(err, http.StatusNotFound))
	browser.WaitUntil(`/Viewers [1-9]/.test(document.querySelector(".chart")?.innerText) && document.querySelector(".chart path").getAttribute("d").includes("L")`)
}

func (f *fixture) testReadReplicas(t *testing.T) {
	record := *f.demo
	record.Replicas, record.ReplicaBytes = []string{"storage-3", "storage-7"}, 5e6
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/videos/demo" && json.NewEncoder(writer).Encode(record) == nil
	}))
	browser.Do(chromedp.Click(`//a[.="demo"]`))
	browser.WaitUntil(`/Read replicas\s+5 MB on storage-3, storage-7/.test(document.body.innerText)`)
}

func (f *fixture) testDrain(t *testing.T) {
	browser := f.openConsole(t, f.cluster.Gateways[0])
	server := f.demo.Fragments[0][0]
	browser.Do(chromedp.Click(`//a[.="Fleet"]`), chromedp.Click(`//button[span="`+server+`"]`), chromedp.Click(`//button[.="Drain"]`), chromedp.Click(`//dialog//button[.="Drain"]`))
	browser.WaitUntil(`/^` + server + `: drain/.test(document.querySelector(".cells [aria-pressed=true]").title)`)
	browser.Do(chromedp.Click(`//button[.="Undrain"]`))
	browser.WaitUntil(`document.querySelectorAll(".cells .up").length === 13`)
}

func (f *fixture) testLargeFleet(t *testing.T) {
	var list api.NodeList
	for index := range 1800 {
		list.Nodes = append(list.Nodes, api.Node{Name: fmt.Sprint("storage-", index), Role: "storage", State: api.NodeUp, Zone: fmt.Sprint("zone-", index%6),
			Utilization: float64(index) / 1800, ServiceModel: api.ServiceModel{Channels: 4, ShiftMS: 5, ExpMeanMS: 10},
			Quantiles: []api.Quantile{{Probability: 0.5, Milliseconds: 12}, {Probability: 0.9, Milliseconds: 28}}})
	}
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/nodes" && json.NewEncoder(writer).Encode(list) == nil
	}))
	browser.Do(chromedp.Click(`//a[.="Fleet"]`))
	browser.WaitForText("1,800 storage nodes")
	require.Equal(t, 1800, testbrowser.Evaluate[int](browser, `[...document.querySelectorAll(".cells .cell")].map((cell) => cell.getBoundingClientRect())
		.filter((box) => box.width >= 12 && box.bottom <= innerHeight).length`), "every cell is large enough and on the first screen")
	require.True(t, strings.HasPrefix(testbrowser.Evaluate[string](browser, `document.querySelector(".server h2").innerText`), "storage-1799"), "the busiest server is selected")
	browser.Do(chromedp.SendKeys(chromedp.CSS("[type=search]"), "storage-42"))
	browser.WaitUntil(`document.querySelector(".server h2").innerText.startsWith("storage-42 ") && document.querySelector(".server path.dots")`)
}
