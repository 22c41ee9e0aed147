package console_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func TestTrashPage(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, id := range []string{"kept", "erased", "bulk"} {
		_, err := f.client.Upload(t.Context(), id, strings.NewReader(id), int64(len(id)), client.UploadOptions{SegmentBytes: 4})
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(f.client.DeleteVideo(t.Context(), "erased"), f.client.DeleteVideo(t.Context(), "bulk")))
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.Click(`//tr[.//a[.="kept"]]//button[.="Delete"]`))
	browser.WaitForText("it can be restored from the trash until")
	browser.Do(chromedp.Click(`//dialog//button[.="Delete"]`))
	browser.WaitForText("Deleted kept.")

	browser.Do(chromedp.Click(`//nav/a[.="Trash"]`), chromedp.Click(`//tr[.//span[.="kept"]]//button[.="Restore"]`))
	browser.WaitForText("Restored kept.")
	browser.WaitForText("undelete")
	browser.Do(chromedp.Click(`//tr[.//span[.="erased"]]//button[.="Erase"]`), chromedp.Click(`//dialog//button[.="Erase"]`))
	browser.WaitForText("Erased erased.")
	browser.Do(chromedp.WaitNotPresent(`//tr[.//span[.="erased"]]//button`)) // The notice precedes the reload of the list.
	browser.Do(chromedp.Click(`//button[.="Restore listed"]`), chromedp.Click(`//dialog//button[.="Restore"]`))
	browser.WaitForText("Restored 1 of 1 video.")
	browser.WaitForText("No deleted video matches.")

	var ids []string
	for record, err := range f.client.ListVideos(t.Context(), client.ListOptions{}) {
		require.NoError(t, err)
		ids = append(ids, record.ID)
	}
	require.Subset(t, ids, []string{"bulk", "kept"})
	require.NotContains(t, ids, "erased")
}
