package operations_test

import (
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
)

func formatMediaPlaylist(tags, segmentURI string) string {
	return "#EXTM3U\n#EXT-X-TARGETDURATION:4\n" + tags + "\n#EXTINF:4,\n" + segmentURI + "\n#EXT-X-ENDLIST\n"
}

var referencedFiles = map[string]string{
	"master.m3u8": `#EXTM3U
#EXT-X-SESSION-DATA:DATA-ID="com.example.title",URI="title.json"
#EXT-X-SESSION-DATA:DATA-ID="com.apple.hls.chapters",URI="chapters/list.json"
#EXT-X-SESSION-KEY:METHOD=AES-128,URI="keys/session.key"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="en",URI="text/index.m3u8"
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="video/frames.m3u8"
#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=1,URI="images/index.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1,SUBTITLES="s"
video/index.m3u8
`,
	"video/index.m3u8": formatMediaPlaylist(`#EXT-X-KEY:METHOD=AES-128,URI="../keys/first%20key?id=1"
#EXT-X-MAP:URI="init.mp4"
#EXT-X-DATERANGE:ID="a",CLASS="com.apple.hls.interstitial",X-ASSET-URI="../breaks/a.m3u8"
#EXT-X-DATERANGE:ID="b",CLASS="com.apple.hls.interstitial",X-ASSET-LIST="../breaks/list.json"`, "0.m4s"),
	"video/frames.m3u8":  formatMediaPlaylist("#EXT-X-I-FRAMES-ONLY\n"+`#EXT-X-KEY:METHOD=AES-128,URI="frames.key"`, "frames.ts"),
	"images/index.m3u8":  formatMediaPlaylist("#EXT-X-IMAGES-ONLY", "0.jpg"),
	"text/index.m3u8":    formatMediaPlaylist("# notes.txt", "0.vtt"),
	"breaks/a.m3u8":      formatMediaPlaylist("", "a.ts"),
	"breaks/b.m3u8":      formatMediaPlaylist("", "b.ts"),
	"breaks/list.json":   `{"ASSETS": [{"URI": "b.m3u8", "DURATION": 4}]}`,
	"chapters/list.json": `[{"images": [{"url": "1.jpg"}]}]`,
	"title.json":         `{"source": "master-source.mp4"}`,
	"text/0.vtt":         "WEBVTT\n",

	"keys/session.key": "1", "keys/first key": "2", "video/init.mp4": "3", "video/0.m4s": "4", "video/frames.key": "5",
	"video/frames.ts": "6", "images/0.jpg": "7", "breaks/a.ts": "8", "breaks/b.ts": "9", "chapters/1.jpg": "10",
}

var unreferencedFiles = map[string]string{
	"notes.txt": "a", "master-source.mp4": "b", "poster[1].jpg": "c", "poster1.jpg": "d", "stills/1.jpg": "e", "stills/raw/2.jpg": "f",
	"draft/index.m3u8": formatMediaPlaylist("", "0.ts"), "draft/0.ts": "g", "keys/unused.key": "h",
}

// startPackageStream returns the path of the root of the package in a new stream.
func (f *fixture) startPackageStream(t *testing.T, id string) string {
	record, err := f.client.GetVideo(t.Context(), id)
	require.NoError(t, err)
	lines := strings.Fields(string(f.callAPI(t, http.MethodGet, record.PlaybackPath, "").body))
	return path.Dir(record.PlaybackPath) + "/" + strings.TrimSuffix(lines[len(lines)-1], "video/index.m3u8")
}

func (f *fixture) testUnreferencedFiles(t *testing.T) {
	files := map[string][]byte{}
	for _, group := range []map[string]string{referencedFiles, unreferencedFiles} {
		for name, content := range group {
			files[name] = []byte(content)
		}
	}
	requirePublic := func(root string, publicPaths ...string) {
		t.Helper()
		var served []string
		for name, content := range files {
			result := f.callAPI(t, http.MethodGet, root+hls.EscapePath(name), "")
			authorization := f.callAPI(t, http.MethodGet, "/play-authorization", "", "X-Original-URI", root+hls.EscapePath(name))
			if result.status == http.StatusForbidden {
				require.Equal(t, http.StatusForbidden, authorization.status, name)
				continue
			}
			require.Equal(t, string(content), string(result.body), name)
			require.Equal(t, http.StatusNoContent, authorization.status, name)
			served = append(served, name)
		}
		require.ElementsMatch(t, slices.AppendSeq(publicPaths, maps.Keys(referencedFiles)), served)
	}
	directory := writeFiles(t, files)
	f.requireSuccess(t, "upload", "package-plain", directory)
	f.requireSuccess(t, "upload", "package-marked", directory, "--public=stills/*.jpg", "--public=notes.txt")
	f.requireSuccess(t, "upload", "package-resumable", directory, "--public=stills/", "--resumable-bytes=1KiB")
	plain, marked := f.startPackageStream(t, "package-plain"), f.startPackageStream(t, "package-marked")
	f.cluster.RestartAndWait(t, "gateway-0")
	require.Equal(t, http.StatusForbidden, f.callAPI(t, http.MethodGet, "/play-authorization", "", "X-Original-URI", plain+"draft/0.ts").status, "before the gateway has opened the version")
	requirePublic(plain)
	requirePublic(marked, "stills/1.jpg", "notes.txt")
	requirePublic(f.startPackageStream(t, "package-resumable"), "stills/1.jpg", "stills/raw/2.jpg")

	const posterLine = "package-plain\tposter[1].jpg\t1\n"
	hidden := f.requireSuccess(t, "files", "list")
	require.Contains(t, hidden, posterLine)
	require.Equal(t, 3*len(unreferencedFiles)-4, strings.Count(hidden, "\n"))
	require.Contains(t, f.runCommand(t, nil, "files", "publish", "--pattern=*").stderr, "--all")
	require.Empty(t, f.requireSuccess(t, "files", "publish", "--from=-"))
	require.Equal(t, posterLine, f.runCommand(t, []byte(posterLine), "files", "publish", "--from=-").stdout)
	requirePublic(plain, "poster[1].jpg")
	require.Zero(t, f.runCommand(t, []byte(hidden), "files", "publish", "--from=-").exitCode)
	requirePublic(plain, slices.Collect(maps.Keys(unreferencedFiles))...)
	f.requireSuccess(t, "files", "hide", "--prefix=package-", "--pattern=[^s]*")
	requirePublic(marked, "stills/1.jpg", "stills/raw/2.jpg")
	require.Contains(t, f.requireSuccess(t, "upload", "package-plain", directory, "--public=poster1.jpg"), "skipped")
	requirePublic(plain, "stills/1.jpg", "stills/raw/2.jpg") // A skipped upload does not undo the hide.
	f.requireSuccess(t, "files", "publish", "package-plain", "--pattern=poster1.jpg")
	requirePublic(plain, "poster1.jpg", "stills/1.jpg", "stills/raw/2.jpg")
	require.Equal(t, http.StatusBadRequest, f.callAPI(t, http.MethodPut, "/v1/videos/package-plain/public-files", `{"patterns": ["../x"]}`).status)

	files["notes.txt"] = []byte("replaced")
	f.requireSuccess(t, "upload", "package-marked", writeFiles(t, files), "--public=stills/1.jpg")
	requirePublic(marked, "stills/1.jpg", "stills/raw/2.jpg")
	require.Equal(t, "package-marked\tstills/raw/2.jpg\t1\n", f.requireSuccess(t, "files", "hide", "package-marked", "--pattern=stills/raw"), "public in the retained version only")
	requirePublic(marked, "stills/1.jpg")
	require.Equal(t, http.StatusNoContent, f.callAPI(t, http.MethodPut, "/v1/videos/package-marked/public-files", `{"patterns": []}`).status)
	requirePublic(marked)

	f.cluster.Terminate("metadata-0")
	f.cluster.Terminate("metadata-1")
	authorize := func(path string) int {
		return f.callAPI(t, http.MethodGet, "/play-authorization", "", "X-Original-URI", path).status
	}
	require.Eventually(t, func() bool { return authorize(plain+"poster1.jpg") == http.StatusNoContent }, time.Minute, 100*time.Millisecond, "the markers show no later hide")
	require.Equal(t, http.StatusForbidden, authorize(marked+"stills/1.jpg"), "the file is hidden")
	for name := range files {
		if _, isUnreferenced := unreferencedFiles[name]; !isUnreferenced {
			require.Equal(t, http.StatusOK, f.callAPI(t, http.MethodGet, plain+hls.EscapePath(name), "").status, "a stream needs no metadata for %s", name)
		}
	}
	for _, name := range f.cluster.ListNames("storage")[:video.ParityFragments+1] {
		f.cluster.Kill(name)
	}
	require.Equal(t, http.StatusServiceUnavailable, authorize(plain+"poster1.jpg"), "the file may have been hidden since")
}
