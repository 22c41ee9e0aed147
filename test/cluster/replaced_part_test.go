package cluster_test

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// buildMultitrackMatroska has an AAC track for each "a" in kinds and SRT subtitles for each "s". It lasts as long as media.GenerateDemo.
func buildMultitrackMatroska(kinds string) []byte {
	formatElement := func(id, content string) string {
		return id + string(binary.BigEndian.AppendUint16(nil, 0x4000|uint16(len(content)))) + content
	}
	fieldsByKind := map[rune]string{'a': "\x83\x81\x02\x86\x85A_AAC\x63\xa2\x82\x11\x90\xe1\x86\xb5\x84\x47\x3b\x80\x00", 's': "\x83\x81\x11\x86\x8bS_TEXT/UTF8"}
	var tracks, blocks string
	for index, kind := range kinds {
		tracks += formatElement("\xae", "\xd7\x81"+string([]byte{byte(index + 1)})+fieldsByKind[kind]+"\x22\xb5\x9c\x83und")
		for _, timestamp := range []string{"\x00\x00", "\x5d\xab", "\x5d\xc0"} {
			blocks += formatElement("\xa3", string([]byte{byte(0x81 + index)})+timestamp+"\x80frame")
		}
	}
	return []byte(formatElement("\x1a\x45\xdf\xa3", "") + formatElement("\x16\x54\xae\x6b", tracks) + blocks)
}

func TestReplacedPartKeepsTheAttributesOfItsRemainingTracks(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	h.send(t, http.MethodPut, "/v1/videos/film", media.GenerateDemo()).requireStatus(t, http.StatusCreated)
	for _, step := range []struct {
		kinds, query      string
		expectedStatus    int
		expectedLanguages []string
	}{
		{"a", "language=en", http.StatusOK, []string{"en"}},
		{"sa", "language=fr", http.StatusUnprocessableEntity, []string{"en"}},
		{"sa", "", http.StatusOK, []string{"en", "und"}},
		{"aas", "stream=audio:1&language=de", http.StatusOK, []string{"en", "de", "und"}},
		{"a", "stream=audio:1&language=fr", http.StatusUnprocessableEntity, []string{"en", "de", "und"}},
		{"a", "", http.StatusOK, []string{"en"}},
		{"aa", "", http.StatusOK, []string{"en", "und"}},
	} {
		h.send(t, http.MethodPut, "/v1/videos/film/tracks/sound.mka?"+step.query, buildMultitrackMatroska(step.kinds)).requireStatus(t, step.expectedStatus)
		var list api.TrackList
		require.NoError(t, json.Unmarshal(h.send(t, http.MethodGet, "/v1/videos/film/tracks", nil).body, &list))
		var languages []string
		for _, rendition := range list.Renditions {
			languages = append(languages, rendition.Language)
		}
		require.Equal(t, step.expectedLanguages, languages, "tracks %q, query %q", step.kinds, step.query)
	}
}

// encodeSubtitledVideo returns a Matroska file with one subtitle track and no audio.
func encodeSubtitledVideo(t *testing.T) []byte {
	command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields("-f lavfi -i testsrc2=size=96x64:duration=1 -f srt -i - -c:v libx264 -c:s srt -f matroska -")...)
	command.Stdin = strings.NewReader("1\n00:00:00,000 --> 00:00:01,000\nHello\n")
	subtitledVideo, err := command.Output()
	require.NoError(t, err)
	return subtitledVideo
}

func TestForcedSubtitlesCanBeReplacedByAudio(t *testing.T) {
	t.Parallel()
	const partPath = "/v1/videos/film/tracks/main.mkv"
	h := startHarness(t, twelveServers)
	h.send(t, http.MethodPut, partPath+"?forced=true", encodeSubtitledVideo(t)).requireStatus(t, http.StatusOK)
	h.send(t, http.MethodPut, partPath+"?forced=true", buildMultitrackMatroska("a")).requireStatus(t, http.StatusUnprocessableEntity)
	h.send(t, http.MethodPut, partPath, buildMultitrackMatroska("a")).requireStatus(t, http.StatusOK)
}

func TestAttributesDoNotPassToAnotherTrackType(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	const arguments = "-f lavfi -i testsrc2=size=96x64:duration=1 -f lavfi -i sine=duration=1 -c:v libx264 -c:a aac -f matroska -"
	audio, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	subtitles := encodeSubtitledVideo(t)
	for id, test := range map[string]struct {
		previous, replacement   []byte
		query, expectedLanguage string
	}{
		"to-audio":     {subtitles, audio, "", "und"},
		"to-subtitles": {audio, subtitles, "", "und"},
		"with-query":   {subtitles, audio, "language=fr", "fr"},
	} {
		tracksPath := "/v1/videos/" + id + "/tracks"
		h.send(t, http.MethodPut, tracksPath+"/main.mkv?language=de&role=commentary", test.previous).requireStatus(t, http.StatusOK)
		h.send(t, http.MethodPut, tracksPath+"/main.mkv?"+test.query, test.replacement).requireStatus(t, http.StatusOK)
		var list api.TrackList
		require.NoError(t, json.Unmarshal(h.send(t, http.MethodGet, tracksPath, nil).body, &list))
		require.Len(t, list.Renditions, 1, id)
		require.Equal(t, test.expectedLanguage, list.Renditions[0].Language, id)
		require.Empty(t, list.Renditions[0].Roles, id)
	}
}
