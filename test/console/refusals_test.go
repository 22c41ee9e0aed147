package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func TestRefusalsAndUnknownStates(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("ScopedToken", f.testScopedToken)
	t.Run("UnavailableLink", f.testLinkOfUnavailableVideo)
	t.Run("SignOut", f.testSignOutCancelsUploads)
	t.Run("TruncatedLists", f.testTruncatedLists)
	t.Run("WideTables", f.testTablesFitALaptop)
	t.Run("UnknownFigures", f.testFiguresWithoutACatalog)
	t.Run("Standby", f.testStandbyIsNamed) // It is the last, because it demotes the cluster.
}

func (f *fixture) testScopedToken(t *testing.T) {
	command := exec.CommandContext(t.Context(), f.cluster.Config.Executable, "credentials", "token", "add", "editor", "--scope=delete,erase")
	command.Env = append(os.Environ(), "VODSTORE_CREDENTIALS="+f.cluster.CredentialsDirectory)
	output, err := command.Output()
	require.NoError(t, err)
	token := strings.TrimSpace(string(output))
	scoped, err := client.New(client.Config{Gateways: f.cluster.Gateways, Token: token})
	require.NoError(t, err)
	require.Eventually(t, func() bool { _, err := scoped.GetVideo(t.Context(), "demo"); return err == nil }, time.Minute, 100*time.Millisecond)
	f.uploadStills(t, "scoped")
	f.uploadStills(t, "scoped")

	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(f.cluster.Gateways[0]), chromedp.SendKeys(chromedp.CSS("[name=token]"), token+"\r"))
	browser.WaitForText("This token cannot see the cluster's health.")
	testbrowser.Evaluate[string](browser, `location.hash = "#/videos/scoped"`)
	for _, step := range [][2]string{{"Withdraw", "scoped: Withdrawn"}, {"Purge", "Purged the version."}} {
		clickButton(browser, step[0])
		confirmDialog(browser, step[0])
		browser.WaitForText(step[1])
		time.Sleep(time.Second) // The cards have been loaded again.
		require.Contains(t, testbrowser.Evaluate[string](browser, `document.querySelector(".toast")?.innerText ?? "`+step[1]+`"`), step[1])
	}
}

func (f *fixture) testLinkOfUnavailableVideo(t *testing.T) {
	record := f.uploadStills(t, "scheduled")
	_, err := f.client.SetPeriod(t.Context(), "scheduled", embargo)
	require.NoError(t, err)
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(f.cluster.Gateways[0] + "/watch#" + record.PlaybackPath))
	browser.WaitForText("This video is not available yet.")
}

func (f *fixture) testSignOutCancelsUploads(t *testing.T) {
	started, ended := make(chan struct{}, 8), make(chan struct{}, 8)
	browser := f.openConsole(t, f.startProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/v1/videos/unfinished" {
			return false
		}
		started <- struct{}{}
		<-request.Context().Done()
		ended <- struct{}{}
		return true
	}))
	addDemoFile(t, browser, "unfinished.mp4")
	<-started
	browser.Do(chromedp.Click(`//button[.="Sign out"]`))
	select {
	case <-ended:
	case <-time.After(10 * time.Second): // The console's own timeout is 15 s.
		t.Fatal("the upload's request is still open, expected its cancellation")
	}
}

// openWithAnswers returns a console whose gateway answers each path of answers with its value.
func (f *fixture) openWithAnswers(t *testing.T, hash string, answers map[string]any) *testbrowser.Browser {
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		answer, found := answers[request.URL.Path]
		return found && json.NewEncoder(writer).Encode(answer) == nil
	}))
	browser.Do(chromedp.EmulateViewport(1280, 800))
	browser.WaitUntil(`!document.querySelector(".health.muted")`)
	testbrowser.Evaluate[string](browser, fmt.Sprintf("location.hash = %q", hash))
	return browser
}

func (f *fixture) testTruncatedLists(t *testing.T) {
	changes := make([]api.Change, 225)
	browser := f.openWithAnswers(t, "#/trash", map[string]any{"/v1/changes": map[string]any{"changes": changes}})
	browser.WaitForText("The newest 50 of 225 writes")
	browser.Do(chromedp.SendKeys(chromedp.CSS("[name=id]"), "dem\r"))
	browser.WaitForText("The filter needs the whole ID.")
	testbrowser.Evaluate[string](browser, `location.hash = "#/delays/kind=foo"`)
	browser.WaitForText(`kind is "foo"`)
}

func (f *fixture) testTablesFitALaptop(t *testing.T) {
	const isEveryTableVisible = `[...document.querySelectorAll(".wrapping .scroll")].every((table) => table.scrollWidth <= table.clientWidth)`
	delay := api.Delay{Kind: api.DelayStall, VideoID: "demo", Cause: strings.Repeat("storage-1 did not answer; ", 10), Servers: []api.ServerDelay{{Node: "storage-1"}, {Node: "storage-12"}}}
	browser := f.openWithAnswers(t, "#/delays", map[string]any{"/v1/delays": api.DelayList{Delays: []api.Delay{delay}}})
	browser.WaitForText("did not answer")
	require.True(t, testbrowser.Evaluate[bool](browser, isEveryTableVisible))
	browser.WaitForText("storage-12")

	f.uploadStills(t, "wide")
	f.uploadStills(t, "wide")
	testbrowser.Evaluate[string](browser, `location.hash = "#/videos/wide"`)
	browser.WaitForText("Roll back")
	for _, width := range []int64{1280, 1366, 1440} {
		browser.Do(chromedp.EmulateViewport(width, 800))
		require.True(t, testbrowser.Evaluate[bool](browser, isEveryTableVisible), "width=%d", width)
	}
}

func (f *fixture) testFiguresWithoutACatalog(t *testing.T) {
	drained := api.Node{Name: "storage-0", Role: "storage", State: api.NodeUp, Disks: []api.Disk{{State: api.DiskDrained}}}
	browser := f.openWithAnswers(t, "#/overview", map[string]any{
		"/v1/health": api.Health{Level: api.HealthCritical, CatalogUnavailable: true}, "/v1/nodes": api.NodeList{Nodes: []api.Node{drained}}, "/v1/status": api.Status{},
	})
	browser.WaitUntil(`/Degraded videos\s+Unknown/.test(document.body.innerText)`)
	browser.WaitUntil(`/Announced premieres\s+Unknown/i.test(document.body.innerText)`)
	testbrowser.Evaluate[string](browser, `location.hash = "#/fleet"`)
	browser.WaitUntil(`document.querySelector(".cells .cell")`)
	require.False(t, testbrowser.Evaluate[bool](browser, `Boolean(document.querySelector(".cells .disk-fault"))`))
}

func (f *fixture) testStandbyIsNamed(t *testing.T) {
	_, err := f.client.DemoteSite(t.Context(), api.StandbyUpdate{})
	require.NoError(t, err)
	browser := f.openVideoPage(t, "demo", "This site is a standby.")
	clickButton(browser, "Withdraw")
	confirmDialog(browser, "Withdraw")
	browser.WaitForText("The gateway refused that: this cluster is a standby")
}
