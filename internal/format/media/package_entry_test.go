package media

import (
	"bytes"
	"fmt"
	"path"
	"strconv"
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
		"preview":         {path: "preview.m3u8", playlist: formatPlaylist("0.5", "0.ts")},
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

// buildTitles takes titles of the form PATH:SECONDS. A multivariant playlist has the prefix +.
func buildTitles(titles string) []byte {
	files := map[string]string{}
	for index, title := range strings.Fields(titles) {
		title, isMultivariant := strings.CutPrefix(title, "+")
		entryPath, seconds, _ := strings.Cut(title, ":")
		directory, _ := path.Split(entryPath)
		playlistPath, name := entryPath, fmt.Sprint("title", index)
		if isMultivariant {
			playlistPath, files[entryPath] = directory+name+".m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n"+name+".m3u8\n"
		}
		files[playlistPath], files[directory+name+".ts"] = "#EXTM3U\n#EXTINF:"+seconds+",\n"+name+".ts\n#EXT-X-ENDLIST\n", "x"
	}
	return buildArchive(files)
}

func TestAmbiguousEntryIsRefusedUnlessItIsNamed(t *testing.T) {
	for _, titles := range []string{
		"index.m3u8:10 +trailer/master.m3u8:10", "film.m3u8:10 +trailer/master.m3u8:4", "index.m3u8:4 +extras/master.m3u8:10",
		"+master.m3u8:10 +backup.m3u8:10", "+ep1.m3u8:10 +ep2.m3u8:10", "+a/master.m3u8:10 +b/master.m3u8:10",
		"index.m3u8:10 +trailer.m3u8:4", "film.m3u8:10 +trailer.m3u8:4", "ep1.m3u8:10 ep2.m3u8:10",
		"+trailer/master.m3u8:4 +feature/hls/master.m3u8:10", "+trailer.m3u8:4 +feature/master.m3u8:10",
	} {
		archive := buildTitles(titles)
		_, refusal := openBytes(archive)
		require.ErrorIs(t, refusal, ErrInvalid, titles)
		for index, title := range strings.Fields(titles) {
			entryPath, _, _ := strings.Cut(strings.TrimPrefix(title, "+"), ":")
			require.ErrorContains(t, refusal, strconv.Quote(entryPath))
			asset, err := OpenWithEntry(bytes.NewReader(archive), int64(len(archive)), "./"+entryPath)
			require.NoError(t, err, titles)
			require.Regexp(t, fmt.Sprintf("title%d.m3u8|%s", index, entryPath), storeAsset(t, asset).Package.Multivariant, titles)
		}
	}
}

func TestUnambiguousEntryNeedsNoName(t *testing.T) {
	for _, titles := range []string{
		"+master.m3u8:10 +trailer/master.m3u8:20", "+master.m3u8:10 +trailer.m3u8:4", "+master.m3u8:10 preview.m3u8:4", "+film.m3u8:10 unused.m3u8:10",
		"+hls/master.m3u8:10 preview.m3u8:4", "+hls/master.m3u8:10 index.m3u8:10", "+cmaf/master.m3u8:10 +hls/master.m3u8:10", "+index.m3u8:10 +master.m3u8:10",
	} {
		asset, err := openBytes(buildTitles(titles))
		require.NoError(t, err, titles)
		require.Contains(t, storeAsset(t, asset).Package.Multivariant, "title0.m3u8", titles)
	}
}

func TestMPDOfAnotherDurationIsAnotherTitle(t *testing.T) {
	for seconds, expectedMPD := range map[string]string{"20": "a.mpd", "60": "", "4": "ambiguous"} {
		files := listSegmentFiles(0, 5, 5, 5, 5)
		files["a.mpd"] = formatPeriod(formatSet("a", `mimeType="audio/mp4"`, "", nominalTemplate))
		files["0.ts"], files["index.m3u8"] = "x", "#EXTM3U\n#EXTINF:"+seconds+",\n0.ts\n#EXT-X-ENDLIST\n"
		if asset, err := openBytes(buildArchive(files)); expectedMPD == "ambiguous" {
			require.ErrorContains(t, err, `"a.mpd" (20 s)`)
		} else {
			require.NoError(t, err)
			require.Equal(t, expectedMPD, storeAsset(t, asset).Package.MPDPath)
		}
	}
}

func TestNamedEntryMustBeAPlaylistOfTheArchive(t *testing.T) {
	archive := buildTitles("index.m3u8:4")
	for entryPath, content := range map[string][]byte{"absent.m3u8": archive, "title0.ts": archive, "index.m3u8": GenerateDemo()} {
		_, err := OpenWithEntry(bytes.NewReader(content), int64(len(content)), entryPath)
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, entryPath)
	}
}

func TestURIThatPlayersDoNotLoadNeedsNoFile(t *testing.T) {
	const segment, gap = "#EXTINF:4,\n0.ts\n", "#EXT-X-GAP\n#EXTINF:4,\n"
	for tags, expectedMillis := range map[string]int{
		gap + "absent.ts\n" + segment: 8000, segment + gap + "empty.ts\n": 8000, segment + gap + "#EXT-X-BYTERANGE:9@9\n0.ts\n": 8000, segment + gap + "0.ts\n": 8000,
		segment + "#EXT-X-MAP:URI=\"absent.mp4\"\n" + gap + "absent.m4s\n": 8000, segment + "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"absent.ts\"\n": 4000,
		gap + "absent.ts\n": 0,
	} {
		asset, err := openBytes(buildArchive(map[string]string{"index.m3u8": "#EXTM3U\n" + tags + "#EXT-X-ENDLIST\n", "0.ts": "x", "empty.ts": ""}))
		if expectedMillis == 0 {
			require.ErrorContains(t, err, "no segments other than gaps")
			continue
		}
		require.NoError(t, err, tags)
		require.Equal(t, expectedMillis, storeAsset(t, asset).Package.DurationMillis, tags)
	}
}

func TestPackagePrefersEntryWithoutSuffix(t *testing.T) {
	files := map[string]string{"0.ts": "x"}
	for name, variant := range map[string]string{"master.m3u8": "new.m3u8", "master-old.m3u8": "old.m3u8"} {
		files[name], files[variant] = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n"+variant+"\n", "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
	}
	require.Contains(t, storeBytes(t, buildArchive(files)).Package.Multivariant, "new.m3u8")
}

func TestFindEntryDisregardsTheMPDOfAnotherTitle(t *testing.T) {
	archive := buildTitles("+film/master.m3u8:10 +trailer/master.m3u8:10")
	playlists := []string{"film/master.m3u8", "film/title0.m3u8", "trailer/manifest.mpd"}
	require.Equal(t, "film/master.m3u8", FindEntry(bytes.NewReader(archive), int64(len(archive)), playlists))
}
