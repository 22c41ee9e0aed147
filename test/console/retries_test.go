package console_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadWithALostResponseIsStoredOnce(t *testing.T) {
	f := startFixture(t)
	gateway, err := url.Parse(f.cluster.Gateways[0])
	require.NoError(t, err)
	var hasLostResponse atomic.Bool
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		switch {
		case request.Method == http.MethodHead: // Another gateway does not know the upload.
			writer.WriteHeader(http.StatusNotFound)
		case request.Method == http.MethodPatch && !hasLostResponse.Swap(true):
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(httptest.NewRecorder(), request)
			writer.WriteHeader(http.StatusBadGateway)
		default:
			return false
		}
		return true
	}))
	addDemoFile(t, browser, "retried.mp4")
	browser.WaitForText("Stored as retried")
	list, err := f.client.ListVersions(t.Context(), "retried")
	require.NoError(t, err)
	require.Len(t, list.Versions, 1)
}
