package console_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

const dialogText = `document.querySelector("dialog")?.innerText`

func TestChangesByAnotherClient(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("DeleteCountsRetainedVersions", f.testDeleteCountsRetainedVersions)
	t.Run("PurgeCountsVersions", f.testStoppedPurgeCountsVersions)
	t.Run("DeletedRow", f.testRowOfDeletedVideoIsRemoved)
	t.Run("RefusedUpload", f.testCancelClosesRefusedUpload)
	t.Run("NoPlaybackPath", f.testRecordWithoutAPlaybackPath)
	t.Run("OriginalName", f.testOriginalNameIsShown)
}

func (f *fixture) rollBack(t *testing.T, id, version string) {
	_, err := f.client.RollBack(t.Context(), id, version, client.Precondition{})
	require.NoError(t, err)
}

func (f *fixture) testDeleteCountsRetainedVersions(t *testing.T) {
	displayed := f.uploadStills(t, "counted")
	browser := f.openVideoPage(t, "counted", "SHA-256")
	f.uploadStills(t, "counted")
	f.rollBack(t, "counted", displayed.Version)
	browser.Do(chromedp.Click(`//button[.="Delete"]`))
	browser.WaitUntil(dialogText)
	require.Contains(t, testbrowser.Evaluate[string](browser, dialogText), "and 1 retained version?")

	f.uploadStills(t, "counted")
	f.rollBack(t, "counted", displayed.Version)
	browser.Do(chromedp.Click(`//dialog//button[.="Delete"]`))
	browser.WaitUntil(`/Someone else has changed|Deleted counted/.test(document.body.innerText)`)
	_, err := f.client.GetVideo(t.Context(), "counted")
	require.NoError(t, err, "the dialog did not count the third version")
}

func (f *fixture) testStoppedPurgeCountsVersions(t *testing.T) {
	oldest := f.uploadStills(t, "purged")
	f.uploadStills(t, "purged")
	f.uploadStills(t, "purged")
	browser := f.openVideoPage(t, "purged", "2 retained")
	require.Contains(t, testbrowser.Evaluate[string](browser, "document.body.innerText"), oldest.Version[:8], "a row names its version")
	f.rollBack(t, "purged", oldest.Version)
	browser.Do(chromedp.Click(`//button[.="Purge all"]`), chromedp.Click(`//dialog//button[.="Purge all"]`))
	browser.WaitForText("Purged 1 of 2 versions. The purge stopped at version " + oldest.Version[:8])
}

func (f *fixture) testRowOfDeletedVideoIsRemoved(t *testing.T) {
	f.uploadStills(t, "before-dialog")
	f.uploadStills(t, "during-dialog")
	browser := f.openConsole(t, f.cluster.Gateways[0])
	require.NoError(t, f.client.DeleteVideo(t.Context(), "before-dialog"))
	browser.Do(chromedp.Click(`//tr[td="before-dialog"]//button`))
	browser.WaitForText("before-dialog had already been deleted")
	browser.Do(chromedp.Click(`//tr[td="during-dialog"]//button`))
	browser.WaitUntil(dialogText)
	require.NoError(t, f.client.DeleteVideo(t.Context(), "during-dialog"))
	browser.Do(chromedp.Click(`//dialog//button[.="Delete"]`))
	browser.WaitForText("during-dialog had already been deleted")
	browser.WaitUntil(`!document.querySelector(".library").innerText.includes("-dialog")`)
}

func (f *fixture) testCancelClosesRefusedUpload(t *testing.T) {
	browser := f.openConsole(t, f.startProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPatch {
			f.uploadStills(t, "contested")
		}
		return false
	}))
	addDemoFile(t, browser, "contested.mp4")
	browser.WaitForText("Someone else has changed")
	browser.Do(chromedp.Click(chromedp.CSS(".upload > button")))
	browser.WaitUntil(`!document.querySelector(".upload")`)
	require.NotContains(t, testbrowser.Evaluate[string](browser, "document.body.innerText"), "Check whether")
}

func (f *fixture) testOriginalNameIsShown(t *testing.T) {
	browser := f.openConsole(t, f.cluster.Gateways[0])
	addDemoFile(t, browser, "日本語.mp4")
	browser.WaitUntil(`document.querySelector(".library").innerText.includes("日本語")`)
	browser.Do(chromedp.Click(chromedp.CSS(".upload a")))
	browser.WaitUntil(`/Original name\s+日本語/.test(document.body.innerText)`)
}

func (f *fixture) testRecordWithoutAPlaybackPath(t *testing.T) {
	record := *f.demo
	record.PlaybackPath, record.PlaybackExpiresAt = "", time.Time{}
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/videos/demo" && json.NewEncoder(writer).Encode(record) == nil
	}))
	browser.Do(chromedp.Click(`//a[.="demo"]`))
	browser.WaitForText("This token cannot play videos.")
	require.NotRegexp(t, "Public player page|Watch link", testbrowser.Evaluate[string](browser, "document.body.innerText"))
}
