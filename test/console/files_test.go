package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func TestFilesCard(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("RetainedVersion", f.testSaveKeepsFilesOfRetainedVersion)
	t.Run("HideElsewhere", f.testSaveRefreshesAfterHide)
	t.Run("RemovedLine", f.testRemovedLineHidesItsFiles)
	t.Run("InvalidRange", f.testInvalidRangeHasPlainMessage)
}

func savePatterns(browser *testbrowser.Browser, text string) {
	testbrowser.Evaluate[string](browser, fmt.Sprintf(`document.querySelector("textarea").value = %q`, text))
	browser.Do(chromedp.Click(`//button[.="Save"]`))
}

func (f *fixture) testSaveKeepsFilesOfRetainedVersion(t *testing.T) {
	first := f.uploadStills(t, "retained", "still 1.jpg")
	f.uploadStills(t, "retained")
	browser := f.openVideoPage(t, "retained", "Viewers can fetch 0 of 3")
	savePatterns(browser, "poster.jpg")
	browser.WaitForText("Viewers can fetch 1 of 3")
	_, err := f.client.RollBack(t.Context(), "retained", first.Version, client.Precondition{})
	require.NoError(t, err)
	f.requirePatterns(t, "retained", "still 1.jpg")
}

func (f *fixture) testSaveRefreshesAfterHide(t *testing.T) {
	f.uploadStills(t, "refreshed", "poster.jpg")
	browser := f.openVideoPage(t, "refreshed", "Viewers can fetch 1 of 3")
	_, err := f.client.HideFiles(t.Context(), "refreshed", []string{"poster.jpg"})
	require.NoError(t, err)
	savePatterns(browser, "*.jpg")
	browser.WaitForText("Viewers can fetch 0 of 3")
	f.requirePatterns(t, "refreshed")
	savePatterns(browser, "still 1.jpg")
	browser.WaitForText("Viewers can fetch 1 of 3")
	f.requirePatterns(t, "refreshed", "still 1.jpg")
}

func (f *fixture) testRemovedLineHidesItsFiles(t *testing.T) {
	f.uploadStills(t, "narrowed", "*.jpg")
	browser := f.openVideoPage(t, "narrowed", "Viewers can fetch 3 of 3")
	savePatterns(browser, "still [1].jpg\nposter.*")
	browser.WaitForText("until published: still 1.jpg")
	f.uploadStills(t, "narrowed", "*.jpg")
	f.requirePatterns(t, "narrowed", "poster.jpg", `still \[1].jpg`)
}

func (f *fixture) testInvalidRangeHasPlainMessage(t *testing.T) {
	f.uploadStills(t, "range")
	browser := f.openVideoPage(t, "range", "Viewers can fetch 0 of 3")
	savePatterns(browser, "poster-[b-a].jpg")
	browser.WaitForText("“poster-[b-a].jpg” has an invalid range")
}
