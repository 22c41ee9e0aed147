package console_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func (f *fixture) testCorruptedUploadIsNotStored(t *testing.T) {
	var hasCorrupted atomic.Bool
	browser := f.openConsole(t, f.startProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPatch && !hasCorrupted.Swap(true) {
			body, _ := io.ReadAll(request.Body)
			body[len(body)-1] ^= 1
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		return false
	}))
	addDemoFile(t, browser, "corrupted.mp4")
	browser.WaitUntil(`/Stored as|damaged in transit/.test(document.body.innerText)`)
	_, err := f.client.GetVideo(t.Context(), "corrupted")
	require.True(t, client.HasStatus(err, http.StatusNotFound), "err=%v, expected status 404", err)
	browser.Do(chromedp.Click(`//button[.="Upload"]`))
	browser.WaitForText("Stored as corrupted")
}

func (f *fixture) testRedirectIsNoSuccess(t *testing.T) {
	f.uploadStills(t, "redirected")
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodDelete {
			http.Redirect(writer, request, "/login", http.StatusSeeOther)
		}
		return request.Method == http.MethodDelete || request.URL.Path == "/login"
	}))
	browser.Do(chromedp.Click(`//a[.="redirected"]`))
	browser.WaitForText("SHA-256")
	browser.Do(chromedp.Click(`//button[.="Delete"]`), chromedp.Click(`//dialog//button[.="Delete"]`))
	browser.WaitUntil(`/has redirected|Deleted redirected/.test(document.body.innerText)`)
	require.NotContains(t, testbrowser.Evaluate[string](browser, `document.body.innerText`), "Deleted redirected")
}

func (f *fixture) testDigestAtBlockBoundaries(t *testing.T) {
	const chunkBytes = 4 << 20
	browser := f.openConsole(t, f.cluster.Gateways[0])
	for _, size := range []int{0, 1, 55, 56, 63, 64, 65, chunkBytes - 9, chunkBytes - 8, chunkBytes, 2*chunkBytes + 1} {
		content := make([]byte, size)
		for index := range content {
			content[index] = byte(index % 251)
		}
		testbrowser.Evaluate[bool](browser, fmt.Sprintf(`window.digest = "", import("/assets/digest.js")
			.then((module) => module.computeDigest(new Blob([new Uint8Array(%d).map((_, index) => index %% 251)]), new AbortController().signal))
			.then((result) => (digest = result)), true`, size))
		browser.WaitUntil("digest")
		expected := sha256.Sum256(content)
		require.Equal(t, fmt.Sprintf("%x", expected), testbrowser.Evaluate[string](browser, "digest"), "size=%d", size)
	}
}
