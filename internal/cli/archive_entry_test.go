package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveUploadPlaysNoOtherTitle(t *testing.T) {
	const multivariantHeader = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n"
	for _, test := range []struct {
		playlistName, variantURI string
		isForced, isRefused      bool
	}{
		{playlistName: "index.m3u8", variantURI: "index.m3u8", isRefused: true},
		{playlistName: "index.m3u8", variantURI: "index.m3u8", isForced: true},
		{playlistName: "index.m3u8", variantURI: "../index.m3u8"},
	} {
		for _, root := range []string{"", "film/"} {
			_, _, err := captureUpload(t, &UploadCommand{Force: test.isForced, Path: writeArchive(t, map[string]string{
				root + test.playlistName: oneSegmentPlaylist, root + "0.ts": "film", root + "trailer/0.ts": "trailer",
				root + "trailer/master.m3u8": multivariantHeader + test.variantURI + "\n", root + "trailer/index.m3u8": oneSegmentPlaylist,
			})})
			if test.isRefused {
				require.ErrorContains(t, err, "trailer/master.m3u8")
			} else {
				require.NoError(t, err, "%+v", test)
			}
		}
	}
}
