package command

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func TestExplicitFlagsOverrideTheEnvironment(t *testing.T) {
	received := make(chan string, 1)
	startGateway := func(name string) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			received <- name + " " + request.Header.Get("Authorization")
			fmt.Fprint(writer, "{}")
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	local, remote, directory := startGateway("local"), startGateway("remote"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), fmt.Appendf(nil, `{"token": "stored", "gateways": [%q]}`, local), 0o600))
	t.Setenv("VODSTORE_TOKEN", "exported")
	sendRequest := func(arguments []string) error {
		parsed, err := kong.Must(&Connection{}, kong.DefaultEnvars("VODSTORE")).Parse(arguments)
		if err != nil {
			return err
		}
		results, err := parsed.Call(func(connection *client.Client) error {
			_, err := connection.GetAvailability(t.Context(), "pilot")
			return err
		})
		if err == nil {
			require.Nil(t, results[0])
		}
		return err
	}
	for _, test := range []struct {
		exportedGateway         string
		arguments               []string
		expected, expectedError string
	}{
		{remote, nil, "remote Bearer exported", ""},
		{remote, []string{"--dir", directory}, "local Bearer stored", ""},
		{remote, []string{"--dir", directory, "--token", "given"}, "local Bearer given", ""},
		{local, []string{"--dir", directory}, "local Bearer exported", ""},
		{"", []string{"--dir", directory}, "local Bearer exported", ""},
		{remote, []string{"--dir", t.TempDir()}, "", "no cluster is running"},
		{"", []string{"--dir", directory, "--gateway", remote}, "", "omit one"},
		{remote, []string{"--dir", ""}, "", "--dir is empty"},
		{remote, []string{"--gateway", ""}, "", "--gateway is empty"},
	} {
		t.Setenv("VODSTORE_GATEWAY", test.exportedGateway)
		if err := sendRequest(test.arguments); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, test.arguments)
			require.Empty(t, received)
		} else {
			require.NoError(t, err, test.arguments)
			require.Equal(t, test.expected, <-received, test.arguments)
		}
	}
}
