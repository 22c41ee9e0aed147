package operations_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestOverlappingUploadsWithOneKeyCompareTheirBodies(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	header := http.Header{"Authorization": {"Bearer " + f.cluster.Token}, api.IdempotencyKeyHeader: {"key"}}
	for seed, expectedStatus := range []int{http.StatusCreated, http.StatusUnprocessableEntity} {
		path, body := fmt.Sprint("/v1/videos/film", seed), generateClip(byte(seed))
		connection, err := net.Dial("tcp", strings.TrimPrefix(f.cluster.Gateways[0], "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		reader := bufio.NewReader(connection)
		sendAndReadStatus := func(data []byte) int {
			_, err := connection.Write(data)
			require.NoError(t, err)
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			return response.StatusCode
		}
		require.Equal(t, http.StatusContinue, sendAndReadStatus(fmt.Appendf(nil,
			"PUT %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nIdempotency-Key: key\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", path, f.cluster.Token, len(body))))
		require.Equal(t, http.StatusCreated, sendRequest(t, http.MethodPut, f.cluster.Gateways[0]+path, header, generateClip(0)).status)
		require.Equal(t, expectedStatus, sendAndReadStatus(body))
	}
}
