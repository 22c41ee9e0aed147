package console_test

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

const healthLine = `document.querySelector(".health")`

// The steps share one cluster, and each leaves it worse.
func TestConsoleDuringFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.WaitForText("Healthy")
	browser.Do(chromedp.Click(`//a[.="Fleet"]`))
	requireRefreshKeepsFocusAndScrolling(t, browser)
	f.requirePausedGatewayIsShown(t, browser)
	f.requireDeadDrainingServerIsShown(t, browser)
	f.requireMetadataOutageIsShown(t, browser)
}

func requireRefreshKeepsFocusAndScrolling(t *testing.T, browser *testbrowser.Browser) {
	const table, refreshCount = `document.querySelector(".fleet .scroll")`, `performance.getEntriesByName(location.origin + "/v1/nodes").length`
	browser.Do(chromedp.EmulateViewport(390, 800), chromedp.Focus(chromedp.CSS("td button")))
	testbrowser.Evaluate[int](browser, table+".scrollLeft = 10; window.firstCount = "+refreshCount)
	browser.WaitUntil(refreshCount + " >= firstCount + 2")
	require.Equal(t, 10, testbrowser.Evaluate[int](browser, table+".scrollLeft"))
	require.True(t, testbrowser.Evaluate[bool](browser, `document.activeElement.matches("td button")`))
	browser.Do(chromedp.EmulateViewport(1440, 900))
}

func (f *fixture) requirePausedGatewayIsShown(t *testing.T, browser *testbrowser.Browser) {
	require.NoError(t, f.cluster.Signal("gateway-0", syscall.SIGSTOP))
	browser.WaitUntil(`/The gateway does not answer. The figures are \d+ s old/.test(document.body.innerText) && !document.body.innerText.includes("Healthy")`)
	require.NoError(t, f.cluster.Signal("gateway-0", syscall.SIGCONT))
	browser.WaitForText("Healthy")
}

func (f *fixture) requireDeadDrainingServerIsShown(t *testing.T, browser *testbrowser.Browser) {
	first, second := f.demo.Fragments[0][0], f.demo.Fragments[1][0]
	require.NoError(t, f.client.DrainNode(t.Context(), first))
	browser.WaitForText("1 drained")
	browser.Do(chromedp.Click(`//button[span="`+second+`"]`), chromedp.Click(`//button[.="Drain"]`))
	browser.WaitForText("Uploads will stop and the drain cannot finish: only 11 other servers")
	browser.Do(chromedp.Click(`//dialog//button[.="Drain"]`))
	browser.WaitForText("1 drain cannot finish (" + second + ")")

	f.cluster.Kill(second)
	browser.WaitForText("1 down")
	browser.WaitUntil(`/last known values.*Fragments\s+1\s/s.test(document.querySelector(".server").innerText)`)
	browser.Do(chromedp.SendKeys(chromedp.CSS("[type=search]"), "storage-99"))
	browser.WaitUntil(`document.querySelector(".server h2").innerText === "No match" && !document.querySelector(".server button, .cell[aria-pressed=true]")`)
	browser.Do(chromedp.Click(`//a[.="Overview"]`))
	browser.WaitUntil(`document.querySelector(".statistic.warning")?.innerText.includes("12 / 13")`)
}

func (f *fixture) requireMetadataOutageIsShown(t *testing.T, browser *testbrowser.Browser) {
	const expected = "uploads and deletes fail with 2 of 3 metadata members down (metadata-0, metadata-1)"
	runStatus := func() string {
		command := exec.CommandContext(t.Context(), f.cluster.Config.Executable, "status")
		command.Env = []string{"VODSTORE_GATEWAY=" + f.cluster.Gateways[0], "VODSTORE_TOKEN=" + f.cluster.Token}
		output, _ := command.CombinedOutput() // It fails without a controller.
		return string(output)
	}
	f.cluster.Kill("metadata-0")
	f.cluster.Kill("metadata-1")
	browser.WaitForText("Critical: " + expected)
	require.Contains(t, runStatus(), "critical: "+expected)
	f.cluster.Kill(f.demo.Fragments[2][0])
	browser.WaitForText("the videos at risk cannot be counted; 2 storage nodes are down")
	requireLiveNodeCountAndUnknownDurability(t, browser, 11)
	require.Regexp(t, "Durability +unknown", runStatus())

	f.cluster.Kill("controller-0")
	f.cluster.Kill("controller-1")
	browser.WaitUntil(healthLine + `.innerText.includes("no controller leads")`)
	require.Contains(t, runStatus(), "critical: "+expected+"; 2 more storage nodes are needed for uploads; no controller leads")
	browser.Do(chromedp.Click(`//a[.="metadata-1"]`))
	browser.WaitUntil(`document.querySelector(".server h2")?.innerText === "metadata-1 down"`)
}
