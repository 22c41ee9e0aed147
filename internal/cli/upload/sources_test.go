package upload

import (
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadRefusesAmbiguousEntryBeforeItsTransfer(t *testing.T) {
	for _, test := range []struct {
		own, other string
		isRefused  bool
	}{
		{"index.m3u8", "trailer/master.m3u8", true},
		{"master.m3u8", "backup.m3u8", true},
		{"ep1.m3u8", "ep2.m3u8", true},
		{"master.m3u8", "master-old.m3u8", false},
		{"master.m3u8", "trailer/master.m3u8", false},
		{"manifest.mpd", "apple/master.m3u8", false},
	} {
		files := map[string]string{}
		for variant, entry := range map[string]string{"r0": test.own, "r1": test.other} {
			directory := path.Dir(entry)
			switch entry {
			case "index.m3u8":
				files[entry], files["0.ts"] = oneSegmentPlaylist, "x"
			case "manifest.mpd":
				files["0.ts"], files[entry] = "x", `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT4S"><Period><AdaptationSet mimeType="video/mp2t">
<Representation id="0" bandwidth="1"><SegmentList duration="4"><SegmentURL media="0.ts"/></SegmentList></Representation></AdaptationSet></Period></MPD>`
			default:
				files[entry] = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n" + variant + "/index.m3u8\n"
				files[path.Join(directory, variant, "index.m3u8")], files[path.Join(directory, variant, "0.ts")] = oneSegmentPlaylist, "x"
			}
		}
		for _, inputPath := range []string{writeDirectory(t, files), writeArchive(t, files)} {
			body, _, err := captureUpload(t, &Command{Path: inputPath})
			if !test.isRefused {
				require.NoError(t, err, test)
				continue
			}
			require.Empty(t, body, test)
			for _, expected := range []string{test.own, test.other, "--entry"} {
				require.ErrorContains(t, err, expected, test)
			}
			_, _, err = captureUpload(t, &Command{Path: inputPath, Entry: test.other})
			require.NoError(t, err, test)
		}
	}
}

func writeDirectory(t *testing.T, contentByPath map[string]string) string {
	directory := t.TempDir()
	for name, content := range contentByPath {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}
