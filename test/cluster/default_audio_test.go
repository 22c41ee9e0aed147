package cluster_test

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
)

// buildAudioMatroska has one AAC track with trackFields and frames at 0 s and 24 s, the duration of media.GenerateDemo.
func buildAudioMatroska(trackFields, frame string) []byte {
	formatElement := func(id, content string) string {
		return id + string(binary.BigEndian.AppendUint16(nil, 0x4000|uint16(len(content)))) + content
	}
	const aacFields = "\xd7\x81\x01\x83\x81\x02\x86\x85A_AAC\x63\xa2\x82\x11\x90\xe1\x86\xb5\x84\x47\x3b\x80\x00"
	return []byte(formatElement("\x1a\x45\xdf\xa3", "") + formatElement("\x16\x54\xae\x6b", formatElement("\xae", aacFields+trackFields)) +
		formatElement("\xa3", "\x81\x00\x00\x80"+frame) + formatElement("\xa3", "\x81\x5d\xab\x80"+frame) + formatElement("\xa3", "\x81\x5d\xc0\x80"+frame))
}

func TestEditKeepsTheDefaultAudio(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	const commentaryFlag = "\x55\xaf\x81\x01"
	commentary, plain := buildAudioMatroska(commentaryFlag, "first"), buildAudioMatroska("", "second")
	for _, id := range []string{"added", "replaced"} {
		h.send(t, http.MethodPut, "/v1/videos/"+id, media.GenerateDemo()).requireStatus(t, http.StatusCreated)
	}
	for _, step := range []struct {
		id, method, target string
		content            []byte
		expectedLanguage   string
	}{
		{"added", http.MethodPut, "en.mka", commentary, "en"},
		{"added", http.MethodPut, "fr.mka", plain, "en"},
		{"added", http.MethodPut, "es.mka", plain, "en"},
		{"added", http.MethodPut, "it.default.vtt", []byte("WEBVTT\n"), "en"},
		{"added", http.MethodPut, "it.default.mka", plain, "it"},
		{"added", http.MethodPatch, "es.mka?default=true", nil, "es"},
		{"replaced", http.MethodPut, "de.mka", commentary, "de"},
		{"replaced", http.MethodPut, "fr.mka", commentary, "de"},
		{"replaced", http.MethodPut, "fr.mka?replace=true", plain, "de"},
		{"replaced", http.MethodPatch, "de.mka?default=false", nil, "fr"},
		{"replaced", http.MethodDelete, "fr.mka", nil, "de"},
	} {
		path := "/v1/videos/" + step.id + "/tracks"
		h.send(t, step.method, path+"/"+step.target, step.content).requireStatus(t, http.StatusOK)
		var list api.TrackList
		require.NoError(t, json.Unmarshal(h.send(t, http.MethodGet, path, nil).body, &list))
		require.True(t, list.Renditions[0].Default)
		require.Equal(t, step.expectedLanguage, list.Renditions[0].Language, "%s %s/%s", step.method, path, step.target)
	}
}
