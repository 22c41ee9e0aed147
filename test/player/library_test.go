package player

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const (
	packageDASH = "-f dash -seg_duration 2 "
	subtitleSRT = "1\r\n00:00:00,000 --> 00:00:09,000\r\n" + subtitleText + "\r\n"
)

var dashFixtures = []fixture{
	{name: "timeline", entry: "a.mpd", commands: []string{standard + packageDASH + "a.mpd"}},
	{name: "numbers", entry: "a.mpd", commands: []string{standard + packageDASH + "-use_timeline 0 -hls_playlist 1 a.mpd"}},
	{name: "ranges", entry: "a.mpd", commands: []string{standard + packageDASH + "-single_file 1 a.mpd"}},
	{name: "late-hls", entry: "a.m3u8", commands: []string{standard + vod + "-output_ts_offset 100 -hls_segment_options use_editlist=0 -hls_segment_type fmp4 -hls_flags single_file a.m3u8"}},
}

func (e *environment) describeVideo(record *api.Video, path string) *uploadedVideo {
	return &uploadedVideo{Video: record, playlistURL: e.cluster.Gateways[0] + path, hasPicture: true, hasSound: true}
}

func TestDASHSubtitlesTitlesAndDRMPlay(t *testing.T) {
	testcluster.SetParentParallel(t)
	e := startEnvironment(t)
	for _, f := range dashFixtures {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			record, p := e.uploadPath(t, &f, f.create(t)), e.openPage(t)
			p.playWithSeeks(shaka, e.describeVideo(record, record.DASHPath))
			if f.name == "ranges" { // Each Representation has a BaseURL.
				require.Len(t, hashStreams(t, e.cluster.Gateways[0]+record.DASHPath, "-c copy -map 0"), 2)
			}
			if f.name == "timeline" || f.name == "ranges" { // Their playlists are generated.
				p.playWithSeeks(hlsJS, e.describeVideo(record, record.PlaybackPath))
			}
		})
	}
	for name, test := range map[string]func(*testing.T){
		"EmbeddedSubtitles": e.testEmbeddedSubtitles, "Title": e.testTitle, "KeyServer": e.testKeyServer, "ClearKey": e.testClearKey,
		"TrackRoles": e.testTrackRoles, "LongGOP": e.testLongGOP, "OnDemandWebM": e.testOnDemandWebM, "Period": e.testPeriod,
		"FastForward":    e.testFastForward,
		"ShortAudioPart": func(t *testing.T) { e.testUnequalParts(t, 10, 7.5, "aac") },
		"ShortMP3Part":   func(t *testing.T) { e.testUnequalParts(t, 10, 7.5, "libmp3lame") },
		"ShortVideoPart": func(t *testing.T) { e.testUnequalParts(t, 7.5, 10, "aac") },
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

// playWithSubtitles plays HLS in hls.js and DASH in Shaka Player.
func (e *environment) playWithSubtitles(t *testing.T, record *api.Video) {
	t.Helper()
	p := e.openPage(t)
	for selected, path := range map[player]string{hlsJS: record.PlaybackPath, shaka: record.DASHPath} {
		p.playWithSeeks(selected, e.describeVideo(record, path))
		p.run(`window.hls ? hls.subtitleTrack = 0 : player.selectTextTrack(player.getTextTracks()[0])`)
		p.seekAndPlay(0.1)
		p.waitUntil(fmt.Sprintf(`[...video.textTracks].some(track => track.cues?.[0]?.text === %q)`, subtitleText))
	}
}

func (e *environment) fetchPath(t *testing.T, path string) (string, http.Header) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, e.cluster.Gateways[0]+path, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", path, body)
	return string(body), response.Header
}

var uriPattern = regexp.MustCompile(`(?m)URI="(.*?)"|^([^#\n].*)$`)

// cachedFile is what a proxy stores for a cache key.
type cachedFile struct{ entityTag, content string }

// fetchStream returns every file of a new stream, by its path without the token.
func (e *environment) fetchStream(t *testing.T, record *api.Video) map[string]cachedFile {
	t.Helper()
	files := map[string]cachedFile{}
	for queue := []string{record.PlaybackPath}; len(queue) > 0; queue = queue[1:] {
		content, header := e.fetchPath(t, queue[0])
		if queue[0] != record.PlaybackPath {
			files[strings.Join(slices.Delete(strings.Split(queue[0], "/"), 4, 5), "/")] = cachedFile{header.Get("Etag"), content}
		}
		if filepath.Ext(queue[0]) == ".m3u8" {
			for _, match := range uriPattern.FindAllStringSubmatch(content, -1) {
				queue = append(queue, filepath.Join(filepath.Dir(queue[0]), match[1]+match[2]))
			}
		}
	}
	return files
}

func (e *environment) testEmbeddedSubtitles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.srt"), []byte("1\n00:00:01,000 --> 00:00:08,000\n"+subtitleText+"\n\n2\n00:00:08,500 --> 00:00:09,250\na, b\nc\n"), 0o600))
	for name, arguments := range map[string]string{
		"tx3g.mp4": picture + h264 + "-bf 0 -c:s mov_text", "ass.mkv": picture + h264 + "-bf 0 -c:s ass",
		"webvtt.webm": picture + "-r 2 -c:v libvpx-vp9 -deadline realtime -c:s webvtt", "srt.mkv": standard + "-c:s srt",
	} {
		runFFmpeg(t, directory, "-i a.srt "+arguments, name)
		record := e.uploadPath(t, &fixture{name: name}, filepath.Join(directory, name))
		if name == "srt.mkv" {
			e.playWithSubtitles(t, record)
			compareWithFFmpeg(t, &fixture{}, filepath.Join(directory, name), e.cluster.Gateways[0]+record.PlaybackPath)
			continue
		}
		require.Equal(t, "WEBVTT\n\n00:00:01.000 --> 00:00:08.000\n"+subtitleText+"\n\n00:00:08.500 --> 00:00:09.250\na, b\nc\n",
			e.fetchStream(t, record)["/play/"+name+"/"+record.Version+"/1/0.vtt"].content, name)
	}
}

func (e *environment) testTitle(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	runFFmpeg(t, directory, standard+"-b:a 32k low.mp4 "+h264+"-s 320x180 -bf 0 -c:a aac high.mp4 -vn -c:a aac -b:a 48k dub.de.m4a -frames:v 1 poster.jpg")
	first := e.uploadPath(t, &fixture{name: "title", entry: ".", warnings: []string{"poster.jpg", `"low.mp4": audio track`}}, directory)
	require.NoError(t, e.store.SetPublicFiles(ctx, "title", []string{"poster.jpg"}, client.Precondition{}))
	before := e.fetchStream(t, first)
	for _, path := range []string{first.PlaybackPath, first.DASHPath} {
		var shifts []float64
		for stream, source := range map[string]string{"v:0": "low.mp4", "v:1": "high.mp4", "a:0": "high.mp4", "a:1": "dub.de.m4a"} {
			expected := hashStreams(t, filepath.Join(directory, source), "-c copy -map 0:"+stream[:1])[0]
			actual := hashStreams(t, e.cluster.Gateways[0]+path, "-c copy -map 0:"+stream)[0]
			require.Equal(t, expected.hashes, actual.hashes, "%s of %s", stream, path)
			shifts = append(shifts, actual.seconds[10]-expected.seconds[10])
		}
		require.InDelta(t, slices.Min(shifts), slices.Max(shifts), 0.003, "the parts share one timeline")
	}

	edited, err := e.store.PutTrack(ctx, "title", "film.en.srt", strings.NewReader(subtitleSRT), int64(len(subtitleSRT)), client.Precondition{IfVersion: first.Version})
	require.NoError(t, err)
	after := e.fetchStream(t, edited)
	require.Len(t, after, len(before)+2)
	require.Subset(t, after, before, "the other tracks keep their cache keys, entity tags and bytes")
	multivariant, _ := e.fetchPath(t, edited.PlaybackPath)
	require.Regexp(t, `(?s)TYPE=AUDIO[^\n]*LANGUAGE="de".*TYPE=SUBTITLES[^\n]*LANGUAGE="en".*160x90.*320x180`, multivariant)
	streamPrefix, _, _ := strings.Cut(uriPattern.FindStringSubmatch(multivariant)[1], "_tracks/")
	_, header := e.fetchPath(t, "/play/title/"+streamPrefix+"poster.jpg")
	require.Equal(t, "no-store", header.Get("Cache-Control"), "all versions share the poster's cache key")
	_, err = e.store.DeleteTrack(ctx, "title", "low.mp4", client.Precondition{IfVersion: first.Version})
	require.True(t, client.HasStatus(err, http.StatusPreconditionFailed), err)
	_, err = e.store.PurgeVersion(ctx, "title", first.Version)
	require.NoError(t, err)
	e.playWithSubtitles(t, edited)

	reduced, err := e.store.DeleteTrack(ctx, "title", "low.mp4", client.Precondition{})
	require.NoError(t, err)
	remaining := e.fetchStream(t, reduced)
	require.Len(t, remaining, len(after)-9) // Its playlist, init segment and 3 segments, and its I-frame playlist with 3 pictures.
	require.Subset(t, after, remaining)
	list, err := e.store.ListTracks(ctx, "title")
	require.NoError(t, err)
	require.Len(t, list.Tracks, 3)
}
