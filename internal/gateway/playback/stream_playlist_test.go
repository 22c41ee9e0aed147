package playback

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const (
	playlistPath = "0/index.m3u8"
	// The playlist of playlistServer has about 2 MB, or 0.5 MB with gzip.
	longSegmentCount     = 90_000
	playlistReadingBytes = 16 << 20
)

// playlistServer serves the media playlist of one long video, and spills every response that has to wait.
type playlistServer struct {
	*httptest.Server
	cache    *segmentcache.Cache
	manifest *manifest.Manifest
}

func startPlaylistServer(t *testing.T, isTrickPlay bool) *playlistServer {
	segments, random := make([]manifest.Segment, longSegmentCount), rand.New(rand.NewPCG(1, 1))
	for index := range segments {
		segments[index].EndMillis = uint32(4000*index + 1 + random.IntN(3999))
	}
	started := &playlistServer{cache: segmentcache.New(0, playlistReadingBytes), manifest: &manifest.Manifest{Format: manifest.FormatMPEGTS, Renditions: []manifest.Rendition{{Segments: segments}}}}
	server := &Server{demand: demand.NewTracker(time.Now)}
	server.Cache, server.Sender = started.cache, response.NewSender(response.Limits{}, spool.Directory(t.TempDir()), &spool.Quota{MaxBytes: 1 << 30}, nil)
	version := &versions.Version{Layout: &fetch.Layout{Manifest: started.manifest}}
	started.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		stream := &streamRequest{server: server, body: server.Sender.NewBody(), request: request, version: version, isTrickPlay: isTrickPlay, arrivedAt: time.Now().Add(time.Hour)}
		stream.resource, _ = hls.Locate(started.manifest, playlistPath)
		writer.Header().Set("Content-Type", hls.PlaylistContentType)
		assert.NoError(t, stream.serve(writer))
	}))
	started.Listener = nonblock.Listener{Listener: started.Listener}
	started.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		assert.NoError(t, nonblock.Unwrap(connection).SetWriteBuffer(16<<10))
		return response.AddConnection(ctx, connection)
	}
	started.Start()
	t.Cleanup(started.Close)
	return started
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestSlowViewersHoldNoPlaylist(t *testing.T) {
	const viewerCount, maxViewerBytes = 8, 200_000
	for name, header := range map[string]http.Header{
		"plain":      {"Accept-Encoding": {"identity"}},
		"trick play": {"Accept-Encoding": {"identity"}},
		"gzip":       {"Accept-Encoding": {"gzip"}},
		"range":      {"Range": {"bytes=1-"}},
	} {
		t.Run(name, func(t *testing.T) {
			server := startPlaylistServer(t, name == "trick play")
			sendRequest := func() *http.Response {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
				require.NoError(t, err)
				request.Header = header
				received, err := server.Client().Do(request)
				require.NoError(t, err)
				return received
			}
			first := sendRequest()
			expected, err := io.ReadAll(first.Body)
			require.NoError(t, err)
			require.NoError(t, first.Body.Close())
			require.Greater(t, len(expected), 2*maxViewerBytes)
			previousBytes := measureLiveHeap()
			var stalled []io.Reader
			for range viewerCount {
				received := sendRequest()
				defer received.Body.Close()
				stalled = append(stalled, received.Body)
			}
			require.Eventually(t, func() bool { return measureLiveHeap()-previousBytes < viewerCount*maxViewerBytes }, 10*time.Second, 10*time.Millisecond)
			content, err := io.ReadAll(stalled[0])
			require.NoError(t, err)
			require.Equal(t, expected, content)
		})
	}
}

func TestLongPlaylistWaitsForItsMemory(t *testing.T) {
	server := startPlaylistServer(t, false)
	var reservations []*segmentcache.Entry
	for range 4 {
		reservation, err := server.cache.Reserve(t.Context(), playlistReadingBytes/4)
		require.NoError(t, err)
		reservations = append(reservations, reservation)
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		assert.Eventually(t, func() bool { return server.cache.CountWaitingReads() == 1 }, 10*time.Second, time.Millisecond)
		reservations[0].Release()
	})
	received, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	expected, _ := hls.Resolve(server.manifest, playlistPath)
	require.Equal(t, expected.Body, content)
}
