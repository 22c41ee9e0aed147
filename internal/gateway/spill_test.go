package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// startObjectServer serves object from pooled memory, through a small send buffer.
func startObjectServer(t *testing.T, g *gateway, object []byte, protocol string) *httptest.Server {
	g.cache = segmentcache.New(0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		entry, _, err := g.cache.Get(request.Context(), segmentcache.Key{}, len(object), time.Now(), func() (*buffer.Buffer, error) { return buffer.Copy(object), nil })
		assert.NoError(t, err)
		response := body{gateway: g}
		defer response.release()
		response.appendSlice(entry, 0, len(object))
		writer.Header().Set("Content-Type", "video/mp4")
		response.send(writer, request)
	}))
	server.Listener = nonblock.Listener{Listener: server.Listener}
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		assert.NoError(t, nonblock.Unwrap(connection).SetWriteBuffer(64<<10))
		return addConnection(ctx, connection)
	}
	if server.EnableHTTP2 = protocol == "h2"; protocol != "http" {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	return server
}

func TestSlowViewerHoldsNoMemoryAndReceivesEveryByte(t *testing.T) {
	object := make([]byte, 12<<20+1)
	rand.Read(object)
	for _, protocol := range []string{"http", "https", "h2"} {
		for _, otherBytes := range []int64{slowSendingLimit.MaxBytes, sendingLimit.MaxBytes} {
			for _, hasSpool := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s,other_bytes=%d,spool=%t", protocol, otherBytes, hasSpool), func(t *testing.T) {
					t.Parallel()
					g := &gateway{config: Config{SpoolDir: t.TempDir()}, metrics: &metrics{spilledResponses: prometheus.NewCounter(prometheus.CounterOpts{})}}
					if !hasSpool {
						g.config.SpoolDir = filepath.Join(g.config.SpoolDir, "missing")
					}
					g.sendingBytes.Store(otherBytes)
					server := startObjectServer(t, g, object, protocol)
					for _, offset := range []int{0, 5000} { // The second request reuses the connection.
						request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
						require.NoError(t, err)
						if offset > 0 {
							request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
						}
						response, err := server.Client().Do(request)
						require.NoError(t, err)
						if hasSpool {
							require.Eventually(t, func() bool { return g.sendingBytes.Load() == otherBytes }, time.Minute, time.Millisecond)
						} else {
							time.Sleep(slowResponseTime + 100*time.Millisecond)
						}
						received, err := io.ReadAll(response.Body)
						require.NoError(t, errors.Join(err, response.Body.Close()))
						require.True(t, bytes.Equal(object[offset:], received))
					}
					require.Eventually(t, func() bool { return g.sendingBytes.Load() == otherBytes }, time.Minute, time.Millisecond)
				})
			}
		}
	}
}

func TestLateSpillLeavesTheReusedBodyAlone(t *testing.T) {
	g := &gateway{config: Config{SpoolDir: t.TempDir()}, cache: segmentcache.New(0), metrics: &metrics{spilledResponses: prometheus.NewCounter(prometheus.CounterOpts{})}}
	g.sendingBytes.Store(sendingLimit.MaxBytes)
	response := body{gateway: g}
	reader := &spillingReader{body: &response}
	reader.close()
	entry, _, err := g.cache.Get(t.Context(), segmentcache.Key{}, 4, time.Now(), func() (*buffer.Buffer, error) { return buffer.Copy([]byte("next")), nil })
	require.NoError(t, err)
	response.appendSlice(entry, 0, 4)
	reader.spill()
	require.Equal(t, [][]byte{[]byte("next")}, response.parts)
}
