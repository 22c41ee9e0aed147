package node

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandlerPanicIsLoggedAtTheDefaultLevel(t *testing.T) {
	var output bytes.Buffer
	node := &Node{Logger: slog.New(slog.NewJSONHandler(&output, nil))}
	server := httptest.NewUnstartedServer(nil)
	server.Config = node.NewHTTPServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("index out of range") }))
	server.Start()
	_, err := server.Client().Get(server.URL) //nolint:bodyclose // The request fails.
	require.Error(t, err)
	server.Close()
	require.Regexp(t, `"level":"ERROR".*index out of range`, output.String())
}
