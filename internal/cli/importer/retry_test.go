package importer

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
)

func TestImportOutlastsErrorsOfALoadBalancer(t *testing.T) {
	statuses := []int{http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusRequestTimeout, http.StatusNotFound}
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statuses[requestCount.Add(1)-1]) }))
	defer server.Close()
	connection, err := client.New(client.Config{Gateways: []string{server.URL}, RetryTimeout: -1})
	require.NoError(t, err)
	run := &importer{display: &command.Progress{Stderr: io.Discard}}
	require.ErrorContains(t, run.retryWhileBusy(t.Context(), "film", func() error {
		_, err := connection.GetVideo(t.Context(), "film")
		return err
	}), "HTTP 404")
}

func TestDryRunComparesAnotherKeyThatMayHaveTheStoredContent(t *testing.T) {
	predictResult := func(member discovery.Member) (importResult, error) {
		return (&titleImport{title: &discovery.Title{Members: []discovery.Member{member}}, stored: &api.Video{Size: 5000}, others: []checkpoint.Receipt{{}}}).predictResult()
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

func TestExclusionSelectsBothReadingsOfBrackets(t *testing.T) {
	options, err := (&PlanFlags{Exclude: []string{"still[1].jpg"}}).parseOptions()
	require.NoError(t, err)
	for name, expected := range map[string]bool{"still1.jpg": true, "still[1].jpg": true, "still2.jpg": false} {
		require.Equal(t, expected, options.Excluded.Contains(name), name)
	}
}
