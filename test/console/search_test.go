package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

const listedIDs = `[...document.querySelectorAll(".library td a")].map((link) => link.innerText)`

func (f *fixture) uploadSynthetic(t *testing.T, id string) {
	_, err := f.client.UploadStream(t.Context(), id, strings.NewReader("content"), client.UploadOptions{SegmentBytes: 4})
	require.NoError(t, err)
}

func enterSearch(browser *testbrowser.Browser, text string) {
	testbrowser.Evaluate[string](browser, `document.querySelector(".library").textContent = document.querySelector("[type=search]").value = ""`)
	testbrowser.Evaluate[bool](browser, fmt.Sprintf(`document.querySelector("[type=search]").focus(), document.execCommand("insertText", false, %q)`, text))
}

func (f *fixture) testSearch(t *testing.T) {
	browser := f.openConsole(t, f.cluster.Gateways[0])
	for text, id := range map[string]string{"Penguins": "Nature-S02E07-Penguins", "Cafe": video.DeriveID("", "Café Müller.mp4", false)} {
		f.uploadSynthetic(t, id)
		enterSearch(browser, text)
		browser.WaitForText("1 video found. Searched the whole catalog")
		require.Equal(t, []string{id}, testbrowser.Evaluate[[]string](browser, listedIDs))
	}
	enterSearch(browser, "Москва")
	browser.WaitForText("No ID matches")
	require.Contains(t, testbrowser.Evaluate[string](browser, "document.body.innerText"), "search for the whole file name")
}

func (f *fixture) testSearchOfALargeCatalog(t *testing.T) {
	// The real IDs follow 6 million others.
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		after := request.URL.Query().Get("after")
		return request.URL.Path == "/v1/search" && len(after) < 6 &&
			json.NewEncoder(writer).Encode(api.SearchResult{Videos: []api.Video{}, ScannedCount: 1e6, NextAfter: after + "0"}) == nil
	}))
	enterSearch(browser, "emo")
	browser.WaitUntil(`document.body.innerText.includes("searched within the first 5,000,000 IDs, up to 00000.")`)
	browser.Do(chromedp.Click(`//button[.="Search further"]`))
	browser.WaitForText("Searched the whole catalog of 6,000,0")
	require.Equal(t, []string{"demo"}, testbrowser.Evaluate[[]string](browser, listedIDs))
}
