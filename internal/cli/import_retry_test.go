package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/receipts"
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

func TestMissingDownloadScopeFailsOnlyOneTitle(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	connection, err := client.New(client.Config{Gateways: []string{server.URL}})
	require.NoError(t, err)
	run := &titleImport{
		importer: &importer{ImportCommand: &ImportCommand{}, client: connection, workspace: &importWorkspace{workDirectory: t.TempDir()}},
		title:    &discovery.Title{ID: "show"}, stored: &api.Video{ID: "show", Size: 1}, previous: &receipts.Receipt{},
		receipt: receipts.Receipt{SourceURL: "s3://media/show/", EntryURLs: []string{"s3://media/show/index"}},
	}
	err = run.checkOldReceipt(t.Context())
	require.False(t, isBatchError(err))
	require.ErrorContains(t, err, "scope download")
}

func TestDryRunComparesAnotherKeyThatMayHaveTheStoredContent(t *testing.T) {
	predictResult := func(member discovery.Member) (importResult, error) {
		return (&titleImport{title: &discovery.Title{Members: []discovery.Member{member}}, stored: &api.Video{Size: 5000}, others: []receipts.Receipt{{}}}).predictResult()
	}
	for _, member := range []discovery.Member{{File: discovery.File{Size: 5000}}, {File: discovery.File{Size: 1000}, Path: "archived.mp4"}} {
		result, err := predictResult(member)
		require.NoError(t, err)
		require.Equal(t, statusCompare, result.Status)
		require.Contains(t, result.Reason, "belongs to")
	}
	for _, member := range []discovery.Member{{File: discovery.File{Size: 1000}}, {File: discovery.File{Size: 6000}, Path: "archived.mp4"}} {
		_, err := predictResult(member)
		require.ErrorContains(t, err, "belongs to")
	}
}
