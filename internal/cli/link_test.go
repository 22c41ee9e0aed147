package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func TestLinkRefusesEmptyFilePath(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
	defer server.Close()
	connection, err := client.New(client.Config{Gateways: []string{server.URL}})
	require.NoError(t, err)
	var command LinkCommand
	_, err = kong.Must(&command).Parse([]string{"film", "--file", "", "--gateway", server.URL, "--token", "0123456789abcdef"})
	require.NoError(t, err)
	require.ErrorContains(t, command.Run(t.Context(), connection), "--file is empty")
}
