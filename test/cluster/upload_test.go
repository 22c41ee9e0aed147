package cluster_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The gateway starts to store a body of this size before its end.
func TestLargeUploadThatFailsKeepsThePreviousVersion(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	const target = "/v1/videos/large?segment_bytes=2500000"
	previous := generateContent(1, 40<<20)
	h.send(t, http.MethodPut, target, previous).requireStatus(t, http.StatusCreated)
	h.send(t, http.MethodPut, "/v1/videos/large", previous).requireStatus(t, http.StatusUnsupportedMediaType)

	connection, err := net.Dial("tcp", strings.TrimPrefix(h.gateway, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	truncated := generateContent(2, len(previous)-1)
	_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", target, h.Token, len(previous), truncated)
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)

	require.True(t, bytes.Equal(previous, h.get(t, "/v1/videos/large/source").requireStatus(t, http.StatusOK).body))
}
