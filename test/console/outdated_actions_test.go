package console_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func TestOutdatedActions(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("OldCard", f.testOldCardKeepsResumedUpload)
	t.Run("UnknownOutcome", f.testUploadWithUnknownOutcome)
	t.Run("LongIngest", f.testLongIngestOutlastsAttempts)
	t.Run("Maintenance", f.testMaintenanceIsNotShortened)
	t.Run("RemovedServer", f.testRemovedServerIsNotSubstituted)
	t.Run("Premiere", f.testCancelKeepsOtherPremiere)
	t.Run("ConcurrentMaintenance", f.testConcurrentMaintenanceIsNotShortened)
	t.Run("ConcurrentPremiere", f.testConcurrentPremiereIsKept)
	t.Run("CorruptedUpload", f.testCorruptedUploadIsNotStored)
	t.Run("Redirect", f.testRedirectIsNoSuccess)
	t.Run("Digest", f.testDigestAtBlockBoundaries)
}

func (f *fixture) testOldCardKeepsResumedUpload(t *testing.T) {
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPatch {
			writer.WriteHeader(http.StatusForbidden)
		}
		return request.Method == http.MethodPatch
	}))
	addDemoFile(t, browser, "twice.mp4")
	addDemoFile(t, browser, "twice.mp4")
	browser.WaitUntil(`document.querySelectorAll(".upload .bad").length === 2`)
	const uploadCount = `Object.keys(localStorage).length`
	require.Equal(t, 1, testbrowser.Evaluate[int](browser, uploadCount))
	require.Equal(t, 1, testbrowser.Evaluate[int](browser, `document.querySelector(".upload > button").click(), `+uploadCount))
	require.Zero(t, testbrowser.Evaluate[int](browser, `document.querySelector(".upload > button").click(), `+uploadCount))
}

func (f *fixture) testUploadWithUnknownOutcome(t *testing.T) {
	var hasRefusedResult, hasFailedHead atomic.Bool
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		switch {
		case request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/v1/uploads/") && !hasRefusedResult.Swap(true):
			writer.WriteHeader(http.StatusForbidden)
		case request.Method == http.MethodHead && !hasFailedHead.Swap(true):
			writer.WriteHeader(http.StatusBadGateway)
		default:
			return false
		}
		return true
	}))
	addDemoFile(t, browser, "unconfirmed.mp4")
	browser.WaitUntil(`document.querySelector(".upload .bad")`)
	assert.Contains(t, testbrowser.Evaluate[string](browser, `document.querySelector(".upload .bad").innerText`), "may have been stored")
	require.NoError(t, f.client.DeleteVideo(t.Context(), "unconfirmed"))
	browser.Do(chromedp.Click(`//button[.="Upload"]`))
	browser.WaitForText("Stored as unconfirmed")
	_, err := f.client.GetVideo(t.Context(), "unconfirmed")
	require.NoError(t, err)
}

func (f *fixture) testLongIngestOutlastsAttempts(t *testing.T) {
	const maxAttemptCount = 10
	var headCount atomic.Int32
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		switch {
		case request.Method == http.MethodPatch:
			f.forwardWithoutResponse(request)
			writer.WriteHeader(http.StatusGatewayTimeout)
		case request.Method == http.MethodHead && headCount.Add(1) <= maxAttemptCount:
			writer.Header().Set("Upload-Storing", "true")
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			return false
		}
		return true
	}))
	addDemoFile(t, browser, "slow.mp4")
	browser.WaitForText("Stored as slow")
}

func (f *fixture) testMaintenanceIsNotShortened(t *testing.T) {
	browser := f.openConsole(t, f.cluster.Gateways[0])
	browser.Do(chromedp.Click(`//a[.="Fleet"]`), chromedp.Click(`//button[span="storage-1"]`), chromedp.Click(`//button[.="Start maintenance"]`))
	_, err := f.client.StartNodeMaintenance(t.Context(), "storage-1", 48*time.Hour)
	require.NoError(t, err)
	browser.WaitForText("Extend") // The list of nodes follows a write asynchronously.
	browser.Do(chromedp.Click(`//dialog//button[.="Start"]`))
	browser.WaitUntil(`/Shorten|1 server in maintenance until/.test(document.body.innerText)`)
	assert.Contains(t, testbrowser.Evaluate[string](browser, `document.body.innerText`), "Shorten the maintenance of storage-1")
	require.NoError(t, f.client.EndNodeMaintenance(t.Context(), "storage-1"))
}

func (f *fixture) testRemovedServerIsNotSubstituted(t *testing.T) {
	nodes, err := f.client.ListNodes(t.Context())
	require.NoError(t, err)
	var remaining api.NodeList
	for _, node := range nodes {
		if node.Name != "storage-1" {
			remaining.Nodes = append(remaining.Nodes, node)
		}
	}
	var isRemoved atomic.Bool
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/nodes" && isRemoved.Load() && json.NewEncoder(writer).Encode(remaining) == nil
	}))
	browser.Do(chromedp.Click(`//a[.="Fleet"]`), chromedp.Click(`//button[span="storage-1"]`))
	isRemoved.Store(true)
	browser.WaitForText("12 storage nodes")
	require.Equal(t, "No match", testbrowser.Evaluate[string](browser, `document.querySelector(".server h2").innerText`))
}

func (f *fixture) testCancelKeepsOtherPremiere(t *testing.T) {
	premiere := api.Premiere{StartsAt: time.Now().Add(time.Hour), RampSeconds: 60, ExpectedViewers: 1}
	require.NoError(t, f.client.AnnouncePremiere(t.Context(), "demo", premiere))
	browser := f.openVideoPage(t, "demo", "Premiere")
	// The copy keeps the first premiere's handler however soon the page refreshes.
	browser.WaitUntil(`window.cancelFirst = document.querySelector(".announced button")?.onclick`)
	premiere.StartsAt = premiere.StartsAt.Add(time.Hour)
	require.NoError(t, f.client.AnnouncePremiere(t.Context(), "demo", premiere))
	testbrowser.Evaluate[bool](browser, `cancelFirst({ currentTarget: {} }), true`)
	browser.WaitUntil(`/Someone else has changed|Cancelled the premiere/.test(document.body.innerText)`)
	_, err := f.client.GetPremiere(t.Context(), "demo")
	require.NoError(t, err)
}
