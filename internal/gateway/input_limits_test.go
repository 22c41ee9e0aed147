package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func parseGatewayFlags(t *testing.T, arguments ...string) error {
	_, err := kong.Must(&Config{}).Parse(append(arguments, "--credentials", t.TempDir(), "--spool-dir", t.TempDir(), "--name=g", "--listen=127.0.0.1:1", "--http-listen=127.0.0.1:2"))
	return err
}

func TestLifetimeThatOverflowsIsRefused(t *testing.T) {
	require.NoError(t, parseGatewayFlags(t, "--stream-lifetime=876000h"))
	require.ErrorContains(t, parseGatewayFlags(t, "--stream-lifetime=2200000h"), "at most 1500000h")
}

func TestInvalidPurgeURLIsNotPrinted(t *testing.T) {
	for _, value := range []string{"https://user:secret/1@cdn.test", "https://user:secret%@cdn.test", "user:secret@cdn.test"} {
		err := parseGatewayFlags(t, "--purge-url="+value)
		require.ErrorContains(t, err, "--purge-url")
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestPremiereAfterTheYear9999IsRefused(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(`{"starts_at": "9999-12-31T23:59:59-05:00", "expected_viewers": 1}`))
	require.ErrorContains(t, new(gateway).putPremiere(httptest.NewRecorder(), request, "film", video.Precondition{}), "year 10000")
}
