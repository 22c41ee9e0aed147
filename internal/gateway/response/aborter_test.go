package response

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAborterEndsWaitingAndNewRequestsWhileEnabled(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		var aborter Aborter
		server := startServer(t, usesHTTP2, aborter.Wrap(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/waiting" {
				aborter.SetEnabled(true)
				<-request.Context().Done()
			}
		})))
		sendRequest := func(path string) error {
			received, err := server.Client().Get(server.URL + path)
			if err != nil {
				return err
			}
			return received.Body.Close()
		}
		require.Error(t, sendRequest("/waiting"))
		require.Error(t, sendRequest("/new"))
		aborter.SetEnabled(false)
		require.NoError(t, sendRequest("/new"))
	}
}
