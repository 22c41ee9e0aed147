package console_test

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func addDemoFile(t *testing.T, browser *testbrowser.Browser, name string) {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, media.GenerateDemo(), 0o600))
	browser.Do(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
}

func (f *fixture) testUploadEditing(t *testing.T) {
	var isFailing, hasDiscarded atomic.Bool
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodDelete {
			hasDiscarded.Store(true)
		} else if request.Method == http.MethodPatch && isFailing.Load() {
			panic(http.ErrAbortHandler)
		}
		return false
	}))
	browser.Do(chromedp.Click(`//a[.="Library"]`))
	browser.WaitUntil(`location.hash === "#/videos" && document.querySelector(".library td")`)
	addDemoFile(t, browser, "demo.mp4")
	browser.WaitForText("demo exists")
	testbrowser.Evaluate[bool](browser, "history.back(), true")
	browser.WaitForText("demo was not replaced")

	isFailing.Store(true)
	browser.Do(chromedp.Click(`//button[.="Upload"]`), chromedp.Click(`//dialog//button[.="Replace"]`))
	browser.WaitForText("The gateway does not answer. Retrying: attempt")
	// The observer focuses the ID as soon as it appears, however slow the machine is.
	testbrowser.Evaluate[bool](browser, `new MutationObserver(() => document.querySelectorAll(".upload input")[1]?.focus())
		.observe(document.querySelector(".uploads"), { subtree: true, childList: true }), true`)
	addDemoFile(t, browser, "Our Summer Holiday.mp4")
	browser.WaitForText("Press Upload when the ID is right")
	browser.Do(chromedp.Click(`//div[strong="demo.mp4"]/button[.="Cancel"]`))
	require.Eventually(t, hasDiscarded.Load, time.Minute, 10*time.Millisecond)

	isFailing.Store(false)
	testbrowser.Evaluate[string](browser, `document.querySelector(".upload input").value += "_2030"`)
	browser.Do(chromedp.Click(`//button[.="Upload"]`))
	browser.WaitForText("Stored as Our-Summer-Holiday_2030")
	browser.Do(chromedp.SendKeys(chromedp.CSS("[type=search]"), "our summer"))
	browser.WaitUntil(`document.querySelector(".library tbody")?.rows.length === 1 && document.querySelector(".library td").innerText === "Our-Summer-Holiday_2030"`)
	record, err := f.client.GetVideo(t.Context(), "demo")
	require.NoError(t, err)
	require.Equal(t, f.demo.Version, record.Version)
}
