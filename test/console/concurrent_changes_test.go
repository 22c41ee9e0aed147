package console_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func (f *fixture) waitForMaintenanceEnd(t *testing.T, name string, expected time.Time) {
	require.Eventually(t, func() bool {
		nodes, _ := f.client.ListNodes(t.Context())
		return slices.ContainsFunc(nodes, func(node api.Node) bool {
			return node.Name == name && node.MaintenanceUntil.Sub(expected).Abs() < 30*time.Minute
		})
	}, time.Minute, 50*time.Millisecond)
}

func (f *fixture) testConcurrentMaintenanceIsNotShortened(t *testing.T) {
	var hasExtended atomic.Bool
	browser := f.openConsole(t, f.startProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut && !hasExtended.Swap(true) {
			_, err := f.client.StartNodeMaintenance(t.Context(), "storage-2", 48*time.Hour)
			assert.NoError(t, err)
		}
		return false
	}))
	browser.Do(chromedp.Click(`//a[.="Fleet"]`), chromedp.Click(`//button[span="storage-2"]`))
	browser.WaitUntil(`document.querySelector(".server h2")?.innerText.includes("storage-2")`)
	browser.Do(chromedp.Click(`//button[.="Start maintenance"]`), chromedp.Click(`//dialog//button[.="Start"]`))
	browser.WaitForText("1 server in maintenance until")
	f.waitForMaintenanceEnd(t, "storage-2", time.Now().Add(48*time.Hour))

	browser.Do(chromedp.Click(`//button[.="Extend"]`), chromedp.Click(`//dialog//button[.="Start"]`), chromedp.Click(`//dialog//button[.="Shorten"]`))
	f.waitForMaintenanceEnd(t, "storage-2", time.Now().Add(time.Hour))
	require.NoError(t, f.client.EndNodeMaintenance(t.Context(), "storage-2"))
}

func (f *fixture) testConcurrentPremiereIsKept(t *testing.T) {
	f.uploadStills(t, "contended")
	var writeCount atomic.Int32
	origin := f.startProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut || request.Method == http.MethodDelete {
			premiere := api.Premiere{StartsAt: time.Now().Add(time.Hour), RampSeconds: 60, ExpectedViewers: 770 + int(writeCount.Add(1))}
			assert.NoError(t, f.client.AnnouncePremiere(t.Context(), "contended", premiere))
		}
		return false
	})
	for index, step := range []struct{ shownText, label string }{{"None is announced", "Announce"}, {"771", "Announce"}, {"772", "Cancel"}} {
		browser := f.openConsole(t, origin)
		browser.Do(chromedp.Click(`//a[.="contended"]`))
		browser.WaitUntil(`document.querySelector(".announced")?.innerText.includes("` + step.shownText + `")`)
		clickPremiereButton(browser, step.label)
		browser.WaitUntil(`/Someone else has changed|Cancelled the premiere|Announced 1/.test(document.body.innerText)`)
		premiere, err := f.client.GetPremiere(t.Context(), "contended")
		require.NoError(t, err)
		require.Equal(t, 771+index, premiere.ExpectedViewers)
	}
}

// clickPremiereButton uses no coordinates, because the schedule card moves the button when it loads.
func clickPremiereButton(browser *testbrowser.Browser, label string) {
	testbrowser.Evaluate[bool](browser, `[...document.querySelectorAll(".premiere button, .announced button")].find((button) => button.textContent === "`+label+`").click(), true`)
}
