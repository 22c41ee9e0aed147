package cli

import (
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUploadRefusesEntryOfAnotherTitle(t *testing.T) {
	const mediaPlaylist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
	for _, test := range []struct {
		own, other string
		isRefused  bool
	}{
		{"index.m3u8", "trailer/master.m3u8", true},
		{"master.m3u8", "backup.m3u8", true},
		{"master.m3u8", "master-old.m3u8", false},
		{"master.m3u8", "trailer/master.m3u8", false},
		{"manifest.mpd", "apple/master.m3u8", false},
	} {
		files := map[string]string{}
		for variant, entry := range map[string]string{"r0": test.own, "r1": test.other} {
			directory := path.Dir(entry)
			switch entry {
			case "index.m3u8":
				files[entry], files["0.ts"] = mediaPlaylist, "x"
			case "manifest.mpd":
				files["0.ts"], files[entry] = "x", `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT4S"><Period><AdaptationSet mimeType="video/mp2t">
<Representation id="0" bandwidth="1"><SegmentList duration="4"><SegmentURL media="0.ts"/></SegmentList></Representation></AdaptationSet></Period></MPD>`
			default:
				files[entry] = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n" + variant + "/index.m3u8\n"
				files[path.Join(directory, variant, "index.m3u8")], files[path.Join(directory, variant, "0.ts")] = mediaPlaylist, "x"
			}
		}
		if err := new(UploadCommand).checkSinglePackage(t.Context(), writeDirectory(t, files)+"/"); test.isRefused {
			assert.ErrorContains(t, err, test.other, test)
		} else {
			assert.NoError(t, err, test)
		}
	}
}
