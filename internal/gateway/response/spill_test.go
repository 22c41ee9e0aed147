package response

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
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

var testLimits = Limits{MemoryBytes: 96 << 20, SlowMemoryBytes: 32 << 20}

func newTestSender(t *testing.T) *Sender {
	return NewSender(testLimits, spool.Directory(t.TempDir()), &spool.Quota{}, nil)
}

func newConstantRead(object []byte) segmentcache.ReadFunc {
	return func() (*buffer.Buffer, error) {
		return buffer.Copy(object), nil
	}
}

// startObjectServer serves object from pooled memory, through a small send buffer.
func startObjectServer(t *testing.T, sender *Sender, object []byte, protocol string) (_ *httptest.Server, finished chan struct{}) {
	finished = make(chan struct{}, 8)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer func() { finished <- struct{}{} }()
		entry, _, err := segmentcache.New(0, 128<<20).Get(request.Context(), segmentcache.Key{}, time.Now(), newConstantRead(object))
		assert.NoError(t, err)
		response := sender.NewBody()
		defer response.Release()
		response.AppendSlice(entry, 0, len(object))
		writer.Header().Set("Content-Type", "video/mp4")
		response.Send(writer, request)
	}))
	server.Listener = nonblock.Listener{Listener: server.Listener}
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		assert.NoError(t, nonblock.Unwrap(connection).SetWriteBuffer(64<<10))
		return AddConnection(ctx, connection)
	}
	if server.EnableHTTP2 = protocol == "h2"; protocol != "http" {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	return server, finished
}

func TestSlowViewerHoldsNoMemoryAndReceivesEveryByte(t *testing.T) {
	object := make([]byte, 12<<20+1)
	rand.Read(object)
	for _, protocol := range []string{"http", "https", "h2"} {
		for _, otherBytes := range []int64{testLimits.SlowMemoryBytes, testLimits.MemoryBytes} {
			for _, hasSpool := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s,other_bytes=%d,spool=%t", protocol, otherBytes, hasSpool), func(t *testing.T) {
					t.Parallel()
					sender := newTestSender(t)
					if !hasSpool {
						sender.spiller.Directory = spool.Directory(t.TempDir() + "/missing")
					}
					sender.sendingBytes.Store(otherBytes)
					server, _ := startObjectServer(t, sender, object, protocol)
					for _, offset := range []int{0, 5000} { // The second request reuses the connection.
						request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
						require.NoError(t, err)
						if offset > 0 {
							request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
						}
						response, err := server.Client().Do(request)
						require.NoError(t, err)
						if hasSpool {
							require.Eventually(t, func() bool { return sender.sendingBytes.Load() == otherBytes }, time.Minute, time.Millisecond)
						} else {
							time.Sleep(slowResponseTime + 100*time.Millisecond)
						}
						received, err := io.ReadAll(response.Body)
						require.NoError(t, errors.Join(err, response.Body.Close()))
						require.True(t, bytes.Equal(object[offset:], received))
					}
					require.Eventually(t, func() bool { return sender.sendingBytes.Load() == otherBytes }, time.Minute, time.Millisecond)
				})
			}
		}
	}
}

func TestOldestStalledViewerIsAbortedBeyondTheQuota(t *testing.T) {
	object := make([]byte, 12<<20)
	for _, protocol := range []string{"http", "h2"} {
		for _, suffix := range []spool.Directory{"", "/missing"} {
			sender := newTestSender(t)
			sender.spiller.Directory = spool.Directory(t.TempDir()) + suffix
			sender.spillQuota.MaxBytes, sender.unspilledQuota.MaxBytes = 2*int64(len(object)), 2*int64(len(object))
			sender.sendingBytes.Store(testLimits.MemoryBytes)
			server, finished := startObjectServer(t, sender, object, protocol)
			var stalled []io.Reader
			for range 3 {
				response, err := server.Client().Get(server.URL)
				require.NoError(t, err)
				defer response.Body.Close()
				stalled = append(stalled, response.Body)
			}
			<-finished
			abortedCount := 0
			for _, body := range stalled {
				if _, err := io.Copy(io.Discard, body); err != nil {
					abortedCount++
				}
			}
			require.Equal(t, 1, abortedCount, "%s, spool suffix %q", protocol, suffix)
		}
	}
}

func TestLateSpillLeavesTheReusedBodyAlone(t *testing.T) {
	sender := newTestSender(t)
	sender.sendingBytes.Store(testLimits.MemoryBytes)
	response := sender.NewBody()
	reader := &spillingReader{transmission: transmission{body: &response}}
	reader.close()
	entry, _, err := segmentcache.New(0, 128<<20).Get(t.Context(), segmentcache.Key{}, time.Now(), newConstantRead([]byte("next")))
	require.NoError(t, err)
	response.AppendSlice(entry, 0, 4)
	reader.spill()
	require.Equal(t, [][]byte{[]byte("next")}, response.parts)
}

func TestSaturatedGatewaySpillsOnlyAtTheMemoryLimit(t *testing.T) {
	sender := newTestSender(t)
	sender.isSaturated.Store(true)
	for sendingBytes, isSpillExpected := range map[int64]bool{testLimits.MemoryBytes: false, testLimits.MemoryBytes + 1: true} {
		sender.sendingBytes.Store(sendingBytes)
		slow := transmission{body: &Body{sender: sender, entries: make([]*segmentcache.Entry, 1)}}
		slow.openSpillFile()
		require.Equal(t, isSpillExpected, slow.file != nil)
		slow.finish()
	}
}

func TestMonitorReportsSaturation(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 8 {
		go func() {
			for ctx.Err() == nil {
			}
		}()
	}
	sender := newTestSender(t)
	sender.MonitorProcessors(ctx, cancel)
	require.True(t, sender.isSaturated.Load())
}
