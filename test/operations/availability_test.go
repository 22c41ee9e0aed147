package operations_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func (f *fixture) testAvailabilityCommands(t *testing.T) {
	path := filepath.Join(t.TempDir(), "film.mp4")
	require.NoError(t, os.WriteFile(path, generateClip(7), 0o600))
	requireState := func(expected api.AvailabilityState, expectedStatus int, arguments ...string) {
		t.Helper()
		f.requireSuccess(t, arguments...)
		require.Equal(t, expected, decodeJSON[api.Availability](t, f.requireSuccess(t, "availability", "licensed", "--json")).State)
		for flags, status := range map[string]int{"": expectedStatus, "--mp4": expectedStatus, "--preview": http.StatusOK, "--preview --mp4": http.StatusOK} {
			link := strings.TrimSpace(f.requireSuccess(t, append([]string{"link", "licensed"}, strings.Fields(flags)...)...))
			require.Equal(t, status, sendRequest(t, http.MethodGet, link, nil, nil).status, "link %s after %s", flags, arguments)
		}
	}
	requireState(api.StateScheduled, http.StatusForbidden, "upload", "licensed", path, "--available-from=2200-01-01T01:00:00+01:00")
	require.Contains(t, f.requireSuccess(t, "info", "licensed"), "scheduled, from 2200-01-01")
	requireState(api.StateAvailable, http.StatusOK, "publish", "licensed")
	// The same bytes are not skipped if the period differs.
	requireState(api.StateExpired, http.StatusForbidden, "upload", "licensed", path, "--available-until=2020-01-01T00:00:00Z", "--resumable-bytes=1")
	requireState(api.StateAvailable, http.StatusOK, "availability", "licensed", "--always")
	requireState(api.StateScheduled, http.StatusForbidden, "availability", "licensed", "--from=2200-01-01T00:00:00Z")
	requireState(api.StateWithdrawn, http.StatusForbidden, "withdraw", "licensed")

	result := f.runCommand(t, nil, "publish", "absent", "licensed")
	require.Equal(t, 1, result.exitCode)
	require.Equal(t, "licensed: available\n", result.stdout)
}
