package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
)

func TestImportOutlastsErrorsOfALoadBalancer(t *testing.T) {
	statuses := []int{http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusRequestTimeout, http.StatusNotFound}
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statuses[requestCount.Add(1)-1]) }))
	defer server.Close()
	connection, err := client.New(client.Config{Gateways: []string{server.URL}, RetryTimeout: -1})
	require.NoError(t, err)
	run := &titleImport{importer: &importer{display: &progress{stderr: io.Discard}}, title: &discovery.Title{}}
	require.ErrorContains(t, run.retryWhileBusy(t.Context(), func() error {
		_, err := connection.GetVideo(t.Context(), "film")
		return err
	}), "HTTP 404")
}
