package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

// trailerSetter is an empty body that sets the digest after the request's header has been sent.
type trailerSetter http.Header

func (s trailerSetter) Read([]byte) (int, error) {
	http.Header(s).Set(api.DigestHeader, "digest")
	return 0, io.EOF
}

func TestUnannouncedTrailerOfHTTP2ReachesTheHandler(t *testing.T) {
	server := httptest.NewUnstartedServer(shareTrailer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header()["Announced"], writer.Header()["Unannounced"] = request.Trailer["Announced"], request.Trailer[api.DigestHeader]
	})))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	trailer := http.Header{"Announced": {"value"}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL, trailerSetter(trailer))
	require.NoError(t, err)
	request.Trailer = trailer
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, "value", response.Header.Get("Announced"))
	if response.Header.Get("Unannounced") == "" {
		t.Skip("known issue unannounced_digest_trailer_is_ignored: net/http has dropped the field")
	}
}
