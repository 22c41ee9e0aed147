package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

var embargo = api.Period{From: time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)}

func TestActionsOnChangedRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("UnseenTrashEntry", f.testEraseKeepsUnseenEntry)
	t.Run("RestoredTrashEntry", f.testActionsOnARestoredEntry)
	t.Run("DoubleClickOnRestore", f.testDoubleClickRestoresOneVideo)
	t.Run("DoubleClickOnCancel", f.testRepeatedKeyCancelsOnePremiere)
	t.Run("UnseenEmbargo", f.testPeriodKeepsUnseenEmbargo)
	t.Run("UnseenVideo", f.testPublishKeepsUnseenVideo)
	t.Run("CurrentAvailability", f.testAvailabilityFollowsChanges)
	t.Run("FileOfRetainedVersion", f.testFileOfRetainedVersionIsNotCalledHidden)
}

// trashVideo deletes a new version of id.
func (f *fixture) trashVideo(t *testing.T, id string) {
	f.uploadStills(t, id)
	require.NoError(t, f.client.DeleteVideo(t.Context(), id))
}

func (f *fixture) countTrashEntries(t *testing.T, prefix string) (count int) {
	for entry, err := range f.client.ListTrash(t.Context(), client.TrashOptions{}) {
		if require.NoError(t, err); strings.HasPrefix(entry.ID, prefix) {
			count++
		}
	}
	return count
}

func (f *fixture) openTrash(t *testing.T, expectedID string) *testbrowser.Browser {
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.Click(`//nav/a[.="Trash"]`), chromedp.WaitVisible(`//tr[.//span[.="`+expectedID+`"]]`))
	return browser
}

// clickButton does not use coordinates, which change while the page loads.
func clickButton(browser *testbrowser.Browser, label string) {
	button := fmt.Sprintf(`[...document.querySelectorAll("main button")].find((button) => button.textContent === %q && !button.ariaDisabled)`, label)
	browser.WaitUntil(button)
	testbrowser.Evaluate[bool](browser, button+`.click(), true`)
}

func clickRowButton(browser *testbrowser.Browser, id, label string) {
	browser.Do(chromedp.Click(`//tr[.//span[.="` + id + `"]]//button[.="` + label + `" and not(@aria-disabled)]`))
}

func confirmDialog(browser *testbrowser.Browser, label string) {
	browser.Do(chromedp.Click(`//dialog//button[.="` + label + `"]`))
}

func (f *fixture) testEraseKeepsUnseenEntry(t *testing.T) {
	f.trashVideo(t, "unseen")
	browser := f.openTrash(t, "unseen")
	f.trashVideo(t, "unseen")
	clickRowButton(browser, "unseen", "Erase")
	confirmDialog(browser, "Erase")
	browser.WaitUntil(`document.querySelector(".toast")`)
	require.Equal(t, 2, f.countTrashEntries(t, "unseen"))
	browser.WaitForText("Nothing was erased")

	clickButton(browser, "Restore listed")
	browser.WaitForText("unless they are withdrawn or outside their period. Of several deletes of one ID, the earliest is undone.")
	confirmDialog(browser, "Cancel")
	clickRowButton(browser, "unseen", "Erase")
	browser.WaitForText("Erase all 2 deleted videos")
	confirmDialog(browser, "Erase")
	browser.WaitForText("Erased unseen.")
	require.Zero(t, f.countTrashEntries(t, "unseen"))
}

func (f *fixture) testActionsOnARestoredEntry(t *testing.T) {
	f.trashVideo(t, "restored")
	erasing, restoring := f.openTrash(t, "restored"), f.openTrash(t, "restored")
	_, err := f.client.UndeleteVideo(t.Context(), "restored", "")
	require.NoError(t, err)
	clickRowButton(erasing, "restored", "Erase")
	confirmDialog(erasing, "Erase")
	erasing.WaitForText("Nothing was erased")
	clickRowButton(restoring, "restored", "Restore")
	restoring.WaitForText("restored has already been restored.")
}

// repeatActivation activates the first button with label, and the element in its position again once the list has changed.
// The second activation is that of a double click. If the list is slower than one, it is left out.
func repeatActivation(browser *testbrowser.Browser, label string) {
	testbrowser.Evaluate[bool](browser, fmt.Sprintf(`(async () => {
		const findButtons = () => [...document.querySelectorAll("td button")].filter((button) => button.textContent === %q);
		const count = findButtons().length, startedAt = performance.now();
		findButtons()[0].click();
		while (findButtons().length === count) await new Promise((resolve) => setTimeout(resolve, 5));
		await new Promise((resolve) => setTimeout(resolve, 100));
		if (performance.now() - startedAt < 450) findButtons()[0].click();
		await new Promise((resolve) => setTimeout(resolve, 1000));
		findButtons()[0]?.dispatchEvent(new MouseEvent("click", { detail: 2 }));
		await new Promise((resolve) => setTimeout(resolve, 1000));
		return true;
	})()`, label))
}

func (f *fixture) testDoubleClickRestoresOneVideo(t *testing.T) {
	for index := range 3 {
		f.trashVideo(t, fmt.Sprint("clicked-", index))
	}
	repeatActivation(f.openTrash(t, "clicked-0"), "Restore")
	require.Equal(t, 2, f.countTrashEntries(t, "clicked-"))
}

func (f *fixture) testRepeatedKeyCancelsOnePremiere(t *testing.T) {
	for index := range 3 {
		id := f.uploadStills(t, fmt.Sprint("announced-", index)).ID
		require.NoError(t, f.client.AnnouncePremiere(t.Context(), id, api.Premiere{StartsAt: time.Now().Add(time.Hour), RampSeconds: 60, ExpectedViewers: 1}))
	}
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.Click(`//a[.="Overview"]`))
	browser.Do(chromedp.WaitVisible(`//tr[td="announced-2"]//button[.="Cancel"]`))
	repeatActivation(browser, "Cancel")
	premieres, err := f.client.ListPremieres(t.Context())
	require.NoError(t, err)
	require.Len(t, premieres, 2)
}

// openFrozenPage returns a video's page whose polls fail, so that it misses every change.
func (f *fixture) openFrozenPage(t *testing.T, id string) *testbrowser.Browser {
	var readCount atomic.Int32
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		isPoll := request.URL.Path == "/v1/videos/"+id && readCount.Add(1) > 1
		if isPoll {
			writer.WriteHeader(http.StatusBadGateway)
		}
		return isPoll
	}))
	testbrowser.Evaluate[string](browser, `location.hash = "#/videos/`+id+`"`)
	browser.WaitForText("Set period")
	return browser
}

func (f *fixture) requireEmbargo(t *testing.T, browser *testbrowser.Browser, id string) {
	browser.WaitUntil(`document.querySelector(".toast")`)
	availability, err := f.client.GetAvailability(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, embargo.From, availability.From)
	browser.WaitForText("Someone else has changed this video or its availability")
}

func (f *fixture) testPeriodKeepsUnseenEmbargo(t *testing.T) {
	browser := f.openFrozenPage(t, f.uploadStills(t, "embargoed").ID)
	_, err := f.client.SetPeriod(t.Context(), "embargoed", embargo)
	require.NoError(t, err)
	testbrowser.Evaluate[string](browser, `document.querySelector("[name=until]").value = "2201-01-01T12:00"`)
	clickButton(browser, "Set period")
	f.requireEmbargo(t, browser, "embargoed")
}

func (f *fixture) testPublishKeepsUnseenVideo(t *testing.T) {
	_, err := f.client.SetPeriod(t.Context(), f.uploadStills(t, "successor").ID, embargo)
	require.NoError(t, err)
	browser := f.openFrozenPage(t, "successor")
	clickButton(browser, "Publish now")
	require.NoError(t, f.client.DeleteVideo(t.Context(), "successor"))
	_, err = f.client.UploadStream(t.Context(), "successor", strings.NewReader("other"), client.UploadOptions{SegmentBytes: 4, Period: embargo})
	require.NoError(t, err)
	confirmDialog(browser, "Publish now")
	f.requireEmbargo(t, browser, "successor")
}

func (f *fixture) testAvailabilityFollowsChanges(t *testing.T) {
	browser := f.openVideoPage(t, f.uploadStills(t, "followed").ID, "Viewers can fetch")
	testbrowser.Evaluate[string](browser, `document.querySelector("textarea").value = "unsaved.jpg"`)
	_, err := f.client.SetPeriod(t.Context(), "followed", api.Period{Until: time.Now().Add(3 * time.Second)})
	require.NoError(t, err)
	browser.WaitForText("Expired on")
	_, err = f.client.WithdrawVideo(t.Context(), "followed")
	require.NoError(t, err)
	browser.WaitForText("Withdrawn: viewers cannot play it.")

	testbrowser.Evaluate[string](browser, `document.querySelector("[name=from]").value = "2200-01-01T12:00"`)
	clickButton(browser, "Set period")
	browser.WaitForText("The gateway refused that: ")
	testbrowser.Evaluate[string](browser, `document.querySelector("[name=until]").value = ""`)
	clickButton(browser, "Set period")
	browser.WaitForText("followed: Withdrawn")
	time.Sleep(time.Second) // A reload would have ended.
	require.Equal(t, "unsaved.jpg", testbrowser.Evaluate[string](browser, `document.querySelector("textarea").value`))
}

func (f *fixture) testFileOfRetainedVersionIsNotCalledHidden(t *testing.T) {
	f.uploadStills(t, "poster", "poster.jpg")
	f.uploadStills(t, "poster")
	browser := f.openVideoPage(t, "poster", "Viewers can fetch 0 of 3")
	require.Regexp(t, `poster\.jpg\s+1 B\s+Not public in this version`, testbrowser.Evaluate[string](browser, "document.body.innerText"))
	savePatterns(browser, "")
	browser.WaitForText("The list is unchanged.")

	browser = f.openVideoPage(t, "poster", "Viewers can fetch 0 of 3")
	require.NoError(t, f.client.SetPublicFiles(t.Context(), "poster", []string{"still 1.jpg"}, client.Precondition{}))
	savePatterns(browser, "")
	browser.WaitForText("Someone else has changed this video or its public files")
}
