package gateway

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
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
