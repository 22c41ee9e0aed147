package ingest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

type readyTransport struct{}

func (readyTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return httptest.NewRecorder().Result(), nil
}

func TestZoneThatAStalePlanOmitsIsUsedIfItAnswers(t *testing.T) {
	state := newUploadState(18)
	state.Client = &http.Client{Transport: readyTransport{}}
	servers := state.ListServers()
	for index := range servers {
		if servers[index].Zone = string("abc"[index%3]); index%3 == 0 {
			servers[index].Weight, servers[index].MayHaveReturned = 0, true
		}
	}
	chosen, err := state.chooseServers(t.Context(), video.TotalFragments)
	require.NoError(t, err)
	counts := map[string]int{}
	for _, server := range chosen {
		counts[server.Zone]++
	}
	require.Equal(t, map[string]int{"a": 4, "b": 4, "c": 4}, counts)
}
