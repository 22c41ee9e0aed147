package console_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func TestStatements(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("StartingServer", f.testStartingServerIsNotUp)
	t.Run("StoppedDrainedServer", f.testStoppedDrainedServerIsDown)
	t.Run("MemberName", f.testServerWithTheNameOfAMemberIsSelected)
	t.Run("OverdueStatus", f.testOverdueStatusIsNoGatewayFailure)
	t.Run("RefusedFile", f.testCancelOfRefusedFileHasNoNotice)
}

// openWithNodes opens a console that gets no status, and nodes as the list of nodes.
func (f *fixture) openWithNodes(t *testing.T, nodes ...api.Node) *testbrowser.Browser {
	return f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/status" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		return request.URL.Path == "/v1/nodes" && json.NewEncoder(writer).Encode(api.NodeList{Nodes: nodes}) == nil
	}))
}

func (f *fixture) testStartingServerIsNotUp(t *testing.T) {
	browser := f.openWithNodes(t, api.Node{Name: "a", Role: "storage", State: api.NodeUp}, api.Node{Name: "b", Role: "storage", State: api.NodeStarting})
	browser.Do(chromedp.Click(`//a[.="Overview"]`))
	browser.WaitForText(" / 2")
	require.Regexp(t, `1 / 2\s+1 unknown`, testbrowser.Evaluate[string](browser, `document.querySelector(".statistics").innerText`))
}

func (f *fixture) testStoppedDrainedServerIsDown(t *testing.T) {
	browser := f.openWithNodes(t, api.Node{Name: "a", Role: "storage", State: api.NodeDrained, Down: true})
	browser.Do(chromedp.Click(`//a[.="Fleet"]`))
	browser.WaitForText("0 draining")
	require.Contains(t, testbrowser.Evaluate[string](browser, `document.querySelector(".legend").innerText`), "1 down")
	require.Equal(t, "a down drained", testbrowser.Evaluate[string](browser, `document.querySelector(".server h2").innerText`))
}

func (f *fixture) testOverdueStatusIsNoGatewayFailure(t *testing.T) {
	browser := f.openConsole(t, f.startProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/status" {
			<-t.Context().Done()
		}
		return request.URL.Path == "/v1/status"
	}))
	browser.Do(chromedp.Click(`//a[.="Overview"]`))
	browser.WaitForText("Not up to date. A response is overdue.")
}

func (f *fixture) testCancelOfRefusedFileHasNoNotice(t *testing.T) {
	for status, hasNotice := range map[int]bool{http.StatusUnprocessableEntity: false, http.StatusForbidden: true} {
		browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
			if request.Method == http.MethodPatch {
				_, _ = io.Copy(io.Discard, request.Body)
				writer.WriteHeader(status)
			}
			return request.Method == http.MethodPatch
		}))
		addDemoFile(t, browser, "refused.mp4")
		browser.WaitUntil(`document.querySelector(".upload .bad")`)
		require.Equal(t, hasNotice, testbrowser.Evaluate[bool](browser, `document.querySelector(".upload > button").click(), document.body.innerText.includes("Check whether it was stored")`), status)
	}
}

func (f *fixture) testServerWithTheNameOfAMemberIsSelected(t *testing.T) {
	browser := f.openWithNodes(t, api.Node{Name: "a", Role: "metadata", State: api.NodeUp}, api.Node{Name: "a", Role: "storage", State: api.NodeDrained, Down: true})
	browser.Do(chromedp.Click(`//a[.="Fleet"]`))
	browser.WaitForText("0 draining")
	testbrowser.Evaluate[bool](browser, `document.querySelector('button[title^="a:"]').click(), true`)
	require.Equal(t, "a down drained", testbrowser.Evaluate[string](browser, `document.querySelector(".server h2").innerText`))
}
