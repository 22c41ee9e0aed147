package s3_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// TestGuards runs its subtests in order, because they stop processes.
func TestGuards(t *testing.T) {
	h := startHarness(t, 12)
	t.Run("OversizedBody", h.testOversizedBody)
	t.Run("RevokedBody", h.testRevokedBody)
	t.Run("RevokedQueuedWrite", h.testRevokedQueuedWrite)
	t.Run("Shutdown", h.testShutdown)
	t.Run("FileLimit", h.testFileLimit)
}

// beginPut sends the header of a PUT, and sentBytes of its body.
func (h *harness) beginPut(t *testing.T, token, key string, size, sentBytes int) net.Conn {
	connection, err := net.Dial("tcp", h.getS3Address())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "PUT /media/%s HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", key, token, size, make([]byte, sentBytes))
	require.NoError(t, err)
	return connection
}

// readStatus fails before the endpoint's own timeout of a minute.
func readStatus(t *testing.T, connection net.Conn) int {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(45*time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// addUploadToken returns once the first gateway accepts the token. revoke returns once it refuses it.
func (h *harness) addUploadToken(t *testing.T, name string) (token string, revoke func()) {
	loaded, err := credentials.Load(h.CredentialsDirectory)
	require.NoError(t, err)
	token, err = loaded.AddScopedToken(name, []string{"upload"})
	require.NoError(t, err)
	waitForStatus := func(expected int) {
		require.Eventually(t, func() bool {
			status, _ := sendRequest(t, http.MethodGet, h.Gateways[0]+"/v1/buckets", token, nil)
			return status == expected
		}, waitTimeout, pollInterval)
	}
	waitForStatus(http.StatusOK)
	return token, func() {
		require.NoError(t, loaded.RevokeScopedToken(name))
		waitForStatus(http.StatusUnauthorized)
	}
}

// waitForBody returns once the first gateway spools a body.
func (h *harness) waitForBody(t *testing.T) {
	directory := fmt.Sprintf("/proc/%d/fd/", h.GetProcess("gateway-0").PID)
	require.Eventually(t, func() bool {
		entries, _ := os.ReadDir(directory)
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			target, _ := os.Readlink(directory + entry.Name())
			return strings.HasSuffix(target, "(deleted)")
		})
	}, waitTimeout, 10*time.Millisecond)
}

func (h *harness) testOversizedBody(t *testing.T) {
	require.Equal(t, http.StatusBadRequest, readStatus(t, h.beginPut(t, h.Token, "vod/oversized/a", 1<<50, 10_000)))
}

func (h *harness) testRevokedBody(t *testing.T) {
	token, revoke := h.addUploadToken(t, "slow")
	connection := h.beginPut(t, token, "vod/slow/a", 20_000, 10_000)
	h.waitForBody(t)
	revoke()
	require.Equal(t, http.StatusForbidden, readStatus(t, connection))
	log, err := os.ReadFile(h.GetLogPath("gateway-0"))
	require.NoError(t, err)
	require.Contains(t, string(log), `"status":403,"token":"slow","method":"PUT","path":"/media/vod/slow/a"`)
}

func (h *harness) testShutdown(t *testing.T) {
	const key = "vod/shutdown/a"
	connection := h.beginPut(t, h.Token, key, 20_000, 10_000)
	h.waitForBody(t)
	require.NoError(t, h.Signal("gateway-0", syscall.SIGTERM))
	require.Eventually(t, func() bool {
		probe, err := net.Dial("tcp", h.getS3Address())
		return err != nil || probe.Close() != nil
	}, waitTimeout, 10*time.Millisecond)
	_, err := connection.Write(make([]byte, 10_000))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, readStatus(t, connection))
	requireObjects(t, h.endpoints[1], key, map[string][]byte{key: make([]byte, 20_000)})
}

// testFileLimit writes like ffmpeg, with more connections than the gateway has descriptors.
func (h *harness) testFileLimit(t *testing.T) {
	const fileLimit, writeCount = 512, 700
	process := h.GetProcess("gateway-0")
	process.Arguments = slices.Concat([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fileLimit), "sh"}, process.Arguments)
	h.RestartAndWait(t, "gateway-0")
	var connections []net.Conn
	for index := range writeCount {
		connections = append(connections, h.beginPut(t, h.Token, fmt.Sprint("vod/limit/", index), 2, 1))
	}
	for _, connection := range connections {
		_, err := io.WriteString(connection, "x")
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	}
	for _, connection := range connections {
		require.Equal(t, http.StatusOK, readStatus(t, connection))
	}
}

// testRevokedQueuedWrite has two writes wait for a storage node, and revokes the token of one.
func (h *harness) testRevokedQueuedWrite(t *testing.T) {
	token, revoke := h.addUploadToken(t, "waiting")
	require.NoError(t, h.Signal("storage-0", syscall.SIGSTOP))
	revoked, kept := h.beginPut(t, token, "vod/waiting/revoked", 1, 1), h.beginPut(t, h.Token, "vod/waiting/kept", 1, 1)
	h.waitForBody(t)
	revoke()
	time.Sleep(3 * time.Second) // A write checks its token four times a second.
	require.NoError(t, h.Signal("storage-0", syscall.SIGCONT))
	require.Equal(t, http.StatusForbidden, readStatus(t, revoked))
	require.Equal(t, http.StatusOK, readStatus(t, kept))
	requireObjects(t, h.endpoints[0], "vod/waiting/", map[string][]byte{"vod/waiting/kept": {0}})
}
