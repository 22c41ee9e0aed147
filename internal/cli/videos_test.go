package cli

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestDeleteIsSentUnlessTheIDIsUnknown(t *testing.T) {
	for _, test := range []struct {
		lookup            api.Problem
		isSent, isSuccess bool
	}{
		{api.Problem{Status: http.StatusServiceUnavailable, Detail: "rebuilding"}, true, true},
		{api.Problem{Status: http.StatusNotFound, Detail: "not found", Deleted: true}, true, false},
		{api.Problem{Status: http.StatusNotFound, Detail: "not found"}, false, false},
	} {
		var isSent atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodDelete {
				test.lookup.Write(writer)
				return
			}
			isSent.Store(true)
			writer.WriteHeader(http.StatusNoContent)
		}))
		t.Cleanup(server.Close)
		connection, err := client.New(client.Config{Gateways: []string{server.URL}})
		require.NoError(t, err)
		err = (&DeleteCommand{IDs: []string{"pilot"}}).Run(t.Context(), connection)
		require.Equal(t, test.isSent, isSent.Load(), test.lookup)
		require.Equal(t, test.isSuccess, err == nil, test.lookup)
	}
}
