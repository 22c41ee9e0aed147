package console_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func (f *fixture) testAvailability(t *testing.T) {
	from := time.Date(2200, time.January, 1, 12, 0, 30, 0, time.UTC)
	_, err := f.client.UploadStream(t.Context(), "licensed", bytes.NewReader(media.GenerateDemo()), client.UploadOptions{Period: api.Period{From: from}})
	require.NoError(t, err)
	browser := f.openConsole(t, f.cluster.Gateways[0])
	testbrowser.Evaluate[string](browser, `location.hash = "#/videos/licensed"`)
	browser.WaitForText("Scheduled for")
	browser.WaitUntil(`document.querySelector("video")?.readyState >= 2`) // a preview

	testbrowser.Evaluate[string](browser, `document.querySelector("[name=until]").value = "2201-01-01T12:00"`)
	testbrowser.Evaluate[bool](browser, `(document.querySelector("form.period").requestSubmit(), true)`)
	browser.WaitForText("licensed: Scheduled for")
	stored, err := f.client.GetAvailability(t.Context(), "licensed")
	require.NoError(t, err)
	require.Equal(t, []any{from, 2201}, []any{stored.From, stored.Until.Year()})

	for _, step := range [][2]string{{"Publish now", "Available until"}, {"Withdraw", "Withdrawn"}} {
		browser = f.openConsole(t, f.cluster.Gateways[0])
		testbrowser.Evaluate[string](browser, `location.hash = "#/videos/licensed"`)
		browser.WaitForText(step[0])
		// The cards above it grow while the page loads, so a click by coordinates could miss.
		testbrowser.Evaluate[bool](browser, `([...document.querySelectorAll("button")].find((button) => button.textContent === "`+step[0]+`").click(), true)`)
		browser.Do(chromedp.Click(`//dialog//button[.="` + step[0] + `"]`))
		browser.WaitForText("licensed: " + step[1])
	}
	require.NoError(t, f.client.DeleteVideo(t.Context(), "licensed"))
}
