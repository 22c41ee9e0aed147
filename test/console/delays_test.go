package console_test

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func TestDelayPage(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	record, err := f.client.Upload(t.Context(), "pilot", strings.NewReader("data"), 4, client.UploadOptions{SegmentBytes: 4})
	require.NoError(t, err)
	getPath := func(_ context.Context, path string) ([]byte, string, error) {
		response, err := http.Get(f.cluster.Gateways[0] + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return body, path, err
	}
	presentation, err := client.LoadPresentation(t.Context(), record.PlaybackPath, getPath)
	require.NoError(t, err)
	_, _, err = getPath(t.Context(), presentation.Tracks[0].Segments[0].Path+"?CMCD="+url.QueryEscape(`bs,sid="a/b <i>"`))
	require.NoError(t, err)

	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.Click(`//nav/a[.="Delays"]`), chromedp.Click(`//a[.="a/b <i>"]`))
	browser.WaitUntil(`document.querySelector("input[name=session]")?.value === "a/b <i>"`)
	browser.WaitForText("the gateway was not late with this segment")
	browser.Do(chromedp.SendKeys(`//input[@name="id"]`, "other"), chromedp.Click(`//button[.="Find"]`))
	browser.WaitForText("No request matches.")
}
