package console_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

// The steps share one cluster. storage-N is in zone-(N mod 3), so zone-0 has the only spare node.
func TestConsoleOperatesAZonedFleet(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	secondDisk := filepath.Join(t.TempDir(), "disk")
	process := f.cluster.GetProcess("storage-2")
	process.Arguments = append(process.Arguments, "--data-dir", secondDisk)
	zones := f.cluster.AssignZones(t, 3)
	require.NoError(t, f.client.DeleteVideo(t.Context(), "demo"))
	_, err := f.client.EraseVideo(t.Context(), "demo") // A video in the trash would lack fragments too.
	require.NoError(t, err)
	f.uploadSynthetic(t, "pilot")
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.Click(`//a[.="Fleet"]`))
	f.requireDrainIsCheckedOnConfirmation(t, browser)

	require.NoError(t, os.Rename(secondDisk, secondDisk+".removed"))
	browser.WaitUntil(`/^storage-2: .*1 failed disk/.test(document.querySelector(".cells .disk-fault")?.title)`)
	browser.WaitUntil(healthLine + `.innerText === "Warning: 1 failed disk (storage-2)"`)
	requireMaintenanceIsControlled(browser)
	f.requireVideosAtRiskAreListed(browser, zones[1])
	f.requireFiguresWithoutAController(t, browser)
}

func (f *fixture) requireDrainIsCheckedOnConfirmation(t *testing.T, browser *testbrowser.Browser) {
	browser.Do(chromedp.Click(`//button[span="storage-1"]`), chromedp.Click(`//button[.="Drain"]`))
	browser.WaitForText("Videos will no longer survive the outage of a zone")
	require.NoError(t, f.client.DrainNode(t.Context(), "storage-0"))
	browser.Do(chromedp.Click(`//dialog//button[.="Drain"]`))
	browser.WaitUntil(`/The fleet has changed.*Uploads will stop/s.test(document.querySelector("dialog")?.innerText)`)
	browser.Do(chromedp.Click(`//dialog//button[.="Cancel"]`))
	f.uploadSynthetic(t, "sequel")
	require.NoError(t, f.client.UndrainNode(t.Context(), "storage-0"))
}

func requireMaintenanceIsControlled(browser *testbrowser.Browser) {
	const markedNames = `[...document.querySelectorAll(".cells .maintenance span")].map((name) => name.innerText).join()`
	browser.Do(chromedp.Click(`//button[.="Start maintenance"]`))
	testbrowser.Evaluate[int](browser, `document.querySelector("[name=scope]").selectedIndex = 1`)
	browser.Do(chromedp.Click(`//dialog//button[.="Start"]`))
	browser.WaitUntil(markedNames + ` === "storage-1,storage-4,storage-7,storage-10" && document.activeElement.innerText === "End maintenance"`)
	browser.Do(chromedp.Click(`//button[.="End maintenance"]`), chromedp.Click(`//dialog//button[.="End"]`))
	browser.WaitUntil(markedNames + ` === "storage-4,storage-7,storage-10"`)
	browser.Do(chromedp.Click(`//button[.="Start maintenance"]`), chromedp.Click(`//dialog//button[.="Start"]`))
	browser.WaitForText("4 in maintenance")
}

// requireVideosAtRiskAreListed kills a zone that is in maintenance, so nothing is repaired.
func (f *fixture) requireVideosAtRiskAreListed(browser *testbrowser.Browser, zone []string) {
	f.cluster.Kill(zone[0])
	browser.WaitUntil(`/^Warning: .*2 videos lack fragments/.test(` + healthLine + `.innerText)`)
	browser.Do(chromedp.Click(`//a[.="2 videos lack fragments"]`))
	browser.WaitUntil(`/pilot\s+Stops with 4 more failures\s+11 of 12\s+storage-1\s+sequel/.test(document.body.innerText)`)
	for _, name := range zone[1:] {
		f.cluster.Kill(name)
	}
	browser.WaitForText("Critical: 2 videos stop playing with one more failure")
	browser.WaitUntil(`/pilot\s+Stops with the next failure\s+8 of 12\s+storage-1, storage-4, storage-7, storage-10/.test(document.body.innerText)`)
}

func (f *fixture) requireFiguresWithoutAController(t *testing.T, browser *testbrowser.Browser) {
	for _, name := range slices.Concat(f.cluster.ListNames(cluster.RoleController), []string{"storage-5"}) {
		f.cluster.Kill(name)
	}
	browser.WaitUntil(`/^Critical: no controller leads.*1 storage node is down \(storage-5\)/.test(` + healthLine + `.innerText)`)
	browser.WaitForText("Unknown while no controller leads")
	requireLiveNodeCountAndUnknownDurability(t, browser, 8)
}

func requireLiveNodeCountAndUnknownDurability(t *testing.T, browser *testbrowser.Browser, upCount int) {
	t.Helper()
	browser.Do(chromedp.Click(`//a[.="Overview"]`))
	browser.WaitUntil(fmt.Sprintf(`/Storage nodes up\s+%d \/ 13.*Degraded videos\s+Unknown/s.test(document.body.innerText) && !document.querySelector("[data-stale]")`, upCount))
}
