package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

// waitUntilInView waits until the element of selector is on the screen, and neither clipped nor covered.
func waitUntilInView(browser *testbrowser.Browser, selector string) {
	browser.WaitUntil(fmt.Sprintf(`((element, box = element?.getBoundingClientRect()) =>
		box && element.contains(document.elementFromPoint(box.right - 8, box.top + box.height / 2)))(document.querySelector(%q))`, selector))
}

func (f *fixture) testFocusAfterDialogs(t *testing.T) {
	f.uploadSynthetic(t, "focused")
	browser := f.openConsole(t, f.cluster.Gateways[0])
	enterSearch(browser, "focused")
	browser.WaitForText("1 video found")
	browser.Do(chromedp.Click(`//td/button[.="Delete"]`), chromedp.Click(`//dialog//button[.="Cancel"]`))
	browser.WaitUntil(`!document.querySelector("dialog") && document.activeElement.matches(".library td button")`)
	browser.Do(chromedp.Click(`//td/button[.="Delete"]`), chromedp.Click(`//dialog//button[.="Delete"]`))
	browser.WaitUntil(`document.activeElement.matches(".library")`)
}

func (f *fixture) testNarrowScreen(t *testing.T) {
	id := "0" + strings.Repeat("LongName", 15)
	f.uploadSynthetic(t, id)
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.EmulateViewport(390, 700))
	waitUntilInView(browser, ".library td button")
	browser.Do(chromedp.Click(`//a[.="Fleet"]`), chromedp.Click(`//button[span="storage-1"]`))
	waitUntilInView(browser, ".server h2")
	waitUntilInView(browser, ".server button.danger")

	testbrowser.Evaluate[string](browser, `location.hash = "#/videos/`+id+`"`)
	browser.WaitForText("Read replicas")
	browser.WaitForText("None is announced")
	browser.Do(chromedp.Click(`//button[.="Announce"]`))
	waitUntilInView(browser, ".announced button")
	require.LessOrEqual(t, testbrowser.Evaluate[int](browser, "document.documentElement.scrollWidth"), 390)
	require.NoError(t, f.client.DeleteVideo(t.Context(), id))
	browser.WaitForText("This video has been removed, or it never existed.")
}
