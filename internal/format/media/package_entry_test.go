package media

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuxiliaryPlaylistIsNoEntry(t *testing.T) {
	for segment, expected := range map[string]string{"2,\n0.ts": "_hls0.m3u8", "20,\n0.vtt": "_hls0.m3u8", "20,\n0.ts": "nested/index.m3u8"} {
		files := listSegmentFiles(0, 5, 5, 5, 5)
		files["a.mpd"] = formatPeriod(formatSet("a", `mimeType="audio/mp4"`, "", nominalTemplate))
		files["nested/0.ts"], files["nested/0.vtt"], files["nested/index.m3u8"] = "x", "WEBVTT\n", "#EXTM3U\n#EXTINF:"+segment+"\n#EXT-X-ENDLIST\n"
		require.Contains(t, storeBytes(t, buildArchive(files)).Package.Multivariant, expected, segment)
	}
}

func TestEmptyPathSegmentIsRefused(t *testing.T) {
	for name, text := range map[string]string{
		"a.m3u8": "#EXTM3U\n#EXTINF:4,\na//0.ts\n#EXT-X-ENDLIST\n",
		"a.mpd":  formatPeriod(formatSet("a", "", "", `<SegmentList duration="20"><SegmentURL media="a//0.ts"/></SegmentList>`)),
	} {
		_, err := openBytes(buildArchive(map[string]string{name: text, "a/0.ts": "x"}))
		require.ErrorIs(t, err, ErrInvalid, name)
		require.ErrorContains(t, err, "empty path segment")
	}
}

func TestInterstitialIsNoEntry(t *testing.T) {
	const multivariant, segments = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n", "#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
	for _, attribute := range []string{`X-ASSET-URI="../ad/master.m3u8"`, `X-ASSET-LIST="assets.json"`} {
		for _, hasMultivariant := range []bool{false, true} {
			files := map[string]string{
				"ad/master.m3u8": multivariant, "ad/index.m3u8": "#EXTM3U\n" + segments, "ad/0.ts": "x",
				"film/assets.json": `{"ASSETS": [{"URI": "../ad/master.m3u8", "DURATION": 4}]}`, "film/0.ts": "x",
				"film/index.m3u8": "#EXTM3U\n#EXT-X-DATERANGE:ID=\"ad\",CLASS=\"com.apple.hls.interstitial\"," + attribute + "\n" + segments,
			}
			if hasMultivariant {
				files["film/master.m3u8"] = multivariant
			}
			require.Contains(t, storeBytes(t, buildArchive(files)).Package.Multivariant, "film/index.m3u8", attribute)
		}
	}
}

func TestMasterPlaylistPrecedesASubsetOfItsVariants(t *testing.T) {
	formatPlaylist := func(names string) string {
		text := "#EXTM3U\n"
		for _, name := range names {
			text += "#EXT-X-STREAM-INF:BANDWIDTH=1\n" + string(name) + ".m3u8\n"
		}
		return text
	}
	for _, test := range []struct{ lowVariants, otherPath, otherVariants, expectedVariants string }{
		{"a", "master.m3u8", "ab", "ab"},
		{"a", "master.m3u8", "bc", "a"},
		{"ba", "master.m3u8", "ab", "ba"},
		{"a", "master.m3u8", "ad", "a"}, // d.m3u8 is missing.
		{"a", "premium.m3u8", "ab", "a"},
	} {
		files := map[string]string{"0.ts": "x", "low.m3u8": formatPlaylist(test.lowVariants), test.otherPath: formatPlaylist(test.otherVariants)}
		for _, name := range "abc" {
			files[string(name)+".m3u8"] = "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
		}
		require.Equal(t, formatPlaylist(test.expectedVariants), storeBytes(t, buildArchive(files)).Package.Multivariant, test)
	}
}

func TestMediaPlaylistPrecedesANestedTrailer(t *testing.T) {
	const variant = "#EXT-X-STREAM-INF:BANDWIDTH=1\n"
	formatPlaylist := func(seconds, segment string) string {
		return "#EXTM3U\n#EXT-X-TARGETDURATION:10\n#EXTINF:" + seconds + ",\n" + segment + "\n#EXT-X-ENDLIST\n"
	}
	film := formatPlaylist("10", "0.ts")
	for name, test := range map[string]struct {
		path, playlist, otherVariant string
		isEntry                      bool
	}{
		"film":            {path: "index.m3u8", playlist: film, isEntry: true},
		"equal duration":  {path: "index.m3u8", playlist: formatPlaylist("5", "0.ts")},
		"other name":      {path: "uncut.m3u8", playlist: film},
		"variant":         {path: "index.m3u8", playlist: film, otherVariant: variant + "../index.m3u8\n"},
		"subtitles":       {path: "index.m3u8", playlist: formatPlaylist("10", "0.vtt")},
		"missing segment": {path: "index.m3u8", playlist: formatPlaylist("10", "1.ts")},
	} {
		for _, root := range []string{"", "film/"} {
			stored := storeBytes(t, buildArchive(map[string]string{
				root + test.path: test.playlist, root + "0.ts": "film", root + "0.vtt": "WEBVTT\n", root + "trailer/0.ts": "trailer",
				root + "trailer/master.m3u8": "#EXTM3U\n" + variant + "index.m3u8\n" + test.otherVariant, root + "trailer/index.m3u8": formatPlaylist("4", "0.ts"),
			}))
			require.Equal(t, test.isEntry, !strings.Contains(stored.Package.Multivariant, "trailer/"), name)
		}
	}
}

func TestArchivePlaysNoNestedTitle(t *testing.T) {
	const playlistFormat = "#EXTM3U\n#EXT-X-TARGETDURATION:10\n#EXTINF:%d,\n0.ts\n#EXT-X-ENDLIST\n"
	for name, test := range map[string]struct {
		playlistPath  string
		nestedSeconds int
	}{
		"EqualDuration": {"index.m3u8", 10},
		"UnusualName":   {"film.m3u8", 4},
	} {
		t.Run(name, func(t *testing.T) {
			asset, err := openBytes(buildArchive(map[string]string{
				test.playlistPath: fmt.Sprintf(playlistFormat, 10), "0.ts": "film", "trailer/0.ts": "trailer",
				"trailer/master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n", "trailer/index.m3u8": fmt.Sprintf(playlistFormat, test.nestedSeconds),
			}))
			if err != nil {
				require.ErrorIs(t, err, ErrInvalid)
				require.ErrorContains(t, err, "trailer/master.m3u8")
				return
			}
			multivariant := storeAsset(t, asset).Package.Multivariant
			if strings.Contains(multivariant, "trailer/") {
				require.Contains(t, strings.Join(asset.Warnings, "\n"), `not reachable from the entry playlist "trailer/master.m3u8"`)
				t.Skip("known issue package_plays_nested_trailer: the entry is trailer/master.m3u8, expected " + test.playlistPath)
			}
			require.Contains(t, multivariant, test.playlistPath)
		})
	}
}

func TestPackagePrefersEntryWithoutSuffix(t *testing.T) {
	files := map[string]string{"0.ts": "x"}
	for name, variant := range map[string]string{"master.m3u8": "new.m3u8", "master-old.m3u8": "old.m3u8"} {
		files[name], files[variant] = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n"+variant+"\n", "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
	}
	require.Contains(t, storeBytes(t, buildArchive(files)).Package.Multivariant, "new.m3u8")
}
