package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/cmcd"
)

const (
	multivariantPlaylist = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="other",URI="stream/other.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="main",DEFAULT=YES,URI="stream/audio.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO="audio"
stream/video.m3u8
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="surround",NAME="dubbed",URI="stream/dubbed.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=2000,AUDIO="surround"
stream/video.m3u8
`
	videoPlaylist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MAP:URI=\"init\"\n#EXTINF:4,\nv0\n#EXTINF:4,\nv1\n#EXTINF:4,\nv2\n#EXT-X-ENDLIST\n"
	audioPlaylist = "#EXTM3U\n#EXT-X-TARGETDURATION:6\n#EXTINF:6,\n#EXT-X-BYTERANGE:2@0\na0a1\n#EXTINF:6,\n#EXT-X-BYTERANGE:2\na0a1\n#EXT-X-ENDLIST\n"
)

var playlists = map[string]string{"/play/clip": multivariantPlaylist, "/play/stream/video.m3u8": videoPlaylist, "/play/stream/audio.m3u8": audioPlaylist}

// servePresentation answers for a segment with its name.
func servePresentation(writer http.ResponseWriter, request *http.Request) {
	body, isPlaylist := playlists[request.URL.Path]
	if !isPlaylist {
		body = path.Base(request.URL.Path)
	}
	http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(body))
}

func readChunks(t *testing.T, stream *client.Stream) (bodies []string) {
	for {
		chunk, err := stream.Next(t.Context())
		if errors.Is(err, io.EOF) {
			return bodies
		}
		require.NoError(t, err)
		bodies = append(bodies, string(chunk.Data))
	}
}

func TestStreamIsInOrderAcrossFailover(t *testing.T) {
	var reports sync.Map
	first := func(writer http.ResponseWriter, request *http.Request) {
		reports.LoadOrStore(path.Base(request.URL.Path), cmcd.Read(request))
		if strings.HasSuffix(request.URL.Path, "v1") {
			writer.Header().Set("Content-Length", "2")
			_, _ = writer.Write([]byte("x"))
			return
		}
		servePresentation(writer, request)
	}
	stream, err := startClient(t, client.Config{}, first, servePresentation).OpenStream(t.Context(), "/play/clip", client.StreamOptions{})
	require.NoError(t, err)
	defer stream.Close()
	startupReport, isBuffered := reports.Load("v0")
	require.True(t, isBuffered, "OpenStream returns with the startup buffer loaded")
	require.Equal(t, cmcd.Data{Startup: true}, startupReport)
	require.Equal(t, []string{"init", "v0", "a0", "v1", "a1", "v2"}, readChunks(t, stream))
	laterReport, _ := reports.Load("v1")
	require.Equal(t, cmcd.Data{HasDeadline: true, Deadline: 4 * time.Second}, laterReport)

	require.NoError(t, stream.SeekTo(t.Context(), 8*time.Second))
	require.Equal(t, []string{"init", "a1", "v2"}, readChunks(t, stream))
}

func TestStreamHonoursRetryAfter(t *testing.T) {
	startTimes := make(chan time.Time, 10)
	viewer := startClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/play/clip" {
			if startTimes <- time.Now(); len(startTimes) <= 2 {
				writer.Header().Set("Retry-After", "1")
				api.NewProblem(http.StatusServiceUnavailable, "overloaded").Write(writer)
				return
			}
		}
		servePresentation(writer, request)
	})
	_, err := viewer.OpenStream(t.Context(), "/play/clip", client.StreamOptions{AdmissionTimeout: 500 * time.Millisecond})
	require.True(t, client.HasStatus(err, http.StatusServiceUnavailable))
	stream, err := viewer.OpenStream(t.Context(), "/play/clip", client.StreamOptions{})
	require.NoError(t, err)
	stream.Close()
	require.Len(t, startTimes, 3)
	_, refusedAt, admittedAt := <-startTimes, <-startTimes, <-startTimes
	require.GreaterOrEqual(t, admittedAt.Sub(refusedAt), time.Second)
}

func TestUndecodablePlaylistsAreRefused(t *testing.T) {
	for tag, expected := range map[string]error{
		`#EXT-X-MAP:URI="second"`: errors.ErrUnsupported, `#EXT-X-KEY:METHOD=AES-128,URI="key"`: errors.ErrUnsupported, `#EXT-X-MAP:URI="init"`: nil,
	} {
		_, err := client.LoadPresentation(t.Context(), "/play/clip", func(_ context.Context, path string) ([]byte, string, error) {
			return []byte(strings.Replace(playlists[path], "v0\n", "v0\n"+tag+"\n", 1)), path, nil
		})
		require.ErrorIs(t, err, expected, tag)
	}
}

func FuzzLoadPresentation(f *testing.F) {
	f.Add(multivariantPlaylist, videoPlaylist)
	f.Add(multivariantPlaylist, audioPlaylist)
	f.Add(multivariantPlaylist, strings.Replace(videoPlaylist, "v1", "//elsewhere.example/v1", 1))
	f.Fuzz(func(t *testing.T, multivariant, media string) {
		bodies := []string{multivariant, media, media}
		presentation, err := client.LoadPresentation(t.Context(), "/play/clip", func(_ context.Context, path string) ([]byte, string, error) {
			body := bodies[0]
			bodies = bodies[1:]
			return []byte(body), path, nil
		})
		if err != nil {
			return
		}
		for _, track := range presentation.Tracks {
			for _, segment := range track.Segments {
				require.True(t, strings.HasPrefix(segment.Path, "/"), "a path must not extend the gateway's host name")
			}
		}
	})
}
