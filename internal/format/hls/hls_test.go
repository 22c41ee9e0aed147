package hls

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
)

func buildManifest() *manifest.Manifest {
	audio := func(codecs, name string, bitrate int) manifest.Rendition {
		return manifest.Rendition{IsAudioOnly: true, Codecs: codecs, Name: name, PeakBitrate: bitrate, AverageBitrate: bitrate}
	}
	return &manifest.Manifest{Format: manifest.FormatMP4, Renditions: []manifest.Rendition{
		{
			Codecs: "avc1.64001e", Width: 640, Height: 360, FrameRateMilli: 29970, PeakBitrate: 2000, AverageBitrate: 1000, Init: manifest.Slice{Length: 9},
			Segments: []manifest.Segment{{Object: 1, Length: 50, EndMillis: 4504}, {Object: 2, Offset: 3, Length: 60, EndMillis: 5510}},
		},
		audio("mp4a.40.2", "a\"\n#EXT-X-KEY\u2028{$b}\\", 10), audio("ac-3", "b", 30), audio("mp4a.40.5", "c", 20),
	}}
}

func TestMultivariantHasOneVariantForEachAudioCodec(t *testing.T) {
	require.Equal(t, `#EXTM3U
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio0",NAME="a' # EXT-X-KEY { $b}/",AUTOSELECT=YES,DEFAULT=YES,LANGUAGE="und",URI="t/1/index.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio0",NAME="c",LANGUAGE="und",URI="t/3/index.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio1",NAME="b",AUTOSELECT=YES,LANGUAGE="und",URI="t/2/index.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=2020,AVERAGE-BANDWIDTH=1020,CODECS="avc1.64001e,mp4a.40.2,mp4a.40.5",RESOLUTION=640x360,FRAME-RATE=29.970,AUDIO="audio0"
t/0/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2030,AVERAGE-BANDWIDTH=1030,CODECS="avc1.64001e,ac-3",RESOLUTION=640x360,FRAME-RATE=29.970,AUDIO="audio1"
t/0/index.m3u8
`, string(RenderMultivariant(buildManifest(), "t/")))
}

func TestPeakBitrateIgnoresShortSegmentsByThemselves(t *testing.T) {
	for _, test := range []struct {
		segments []SegmentSize
		expected [2]int
	}{
		{[]SegmentSize{{1000, 4 * time.Second}, {1000, 4 * time.Second}, {2000, time.Second}}, [2]int{4800, 3556}},
		{[]SegmentSize{{1000, 4 * time.Second}, {2000, 2 * time.Second}}, [2]int{8000, 4000}},
		{[]SegmentSize{{1000, 100 * time.Millisecond}}, [2]int{80000, 80000}},
	} {
		peak, average := ComputeBitrates(test.segments)
		require.Equal(t, test.expected, [2]int{peak, average})
	}
}

func TestResolve(t *testing.T) {
	m := buildManifest()
	playlist, found := Resolve(m, "0/index.m3u8")
	require.True(t, found)
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-TARGETDURATION:5
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-PLAYLIST-TYPE:VOD
#EXT-X-MAP:URI="init.mp4"
#EXTINF:4.504,
0.m4s
#EXTINF:1.006,
1.m4s
#EXT-X-ENDLIST
`, string(playlist.Body))
	segment, _ := Resolve(m, "0/1.m4s")
	require.Equal(t, Resource{
		ContentType: "video/mp4", Kind: KindSegment, Slices: []manifest.Slice{{Object: 2, Offset: 3, Length: 60}},
		Start: 4504 * time.Millisecond, Duration: 1006 * time.Millisecond,
	}, segment)
	for _, path := range []string{"", "0", "0/2.m4s", "0/01.m4s", "0/-1.m4s", "0/+1.m4s", "0/1", "0/1.ts", "4/index.m3u8", "1/init.mp4", "0/../0/1.m4s"} {
		_, found := Resolve(m, path)
		require.False(t, found, path)
	}
	require.LessOrEqual(t, testing.AllocsPerRun(100, func() { Resolve(m, "0/1.m4s") }), 1.0)
}

func TestSelectRangeNarrowsAFileToItsSegments(t *testing.T) {
	m := &manifest.Manifest{Package: &manifest.Package{Files: manifest.NewFileList(manifest.File{Path: "a.html", Kind: KindSegment, Parts: []manifest.FilePart{
		{Slice: manifest.Slice{Object: 0, Offset: 5, Length: 10}},
		{Slice: manifest.Slice{Object: 1, Length: 100}, DurationMillis: 4000},
		{Slice: manifest.Slice{Object: 2, Length: 100}, StartMillis: 4000, DurationMillis: 3000},
	}})}}
	file, _ := Resolve(m, "a.html")
	require.Equal(t, "application/octet-stream", file.ContentType)
	require.EqualValues(t, 210, file.Size())
	selected := file.SelectRange(110, 100)
	require.Equal(t, []manifest.Slice{{Object: 2, Length: 100}}, selected.Slices)
	require.Equal(t, []time.Duration{4 * time.Second, 3 * time.Second}, []time.Duration{selected.Start, selected.Duration})
	file.Body = []byte("abc")
	selected = file.SelectRange(1, 14)
	require.Equal(t, "bc", string(selected.Body))
	require.Equal(t, []manifest.Slice{{Offset: 5, Length: 10}, {Object: 1, Length: 2}}, selected.Slices)
}

const byteRangePlaylist = "#EXTM3U\r\n#EXT-X-MAP:URI=\"../a%20b.mp4\",BYTERANGE=\"7@0\"\n#EXT-X-BYTERANGE:10@7\n#EXTINF:2,title\nc?x=1\n#EXTINF:1.5\n#EXT-X-BYTERANGE:5\nc\n#EXT-X-ENDLIST"

func TestParsePlaylist(t *testing.T) {
	playlist, err := ParsePlaylist("v/media.m3u8", byteRangePlaylist, 3)
	require.NoError(t, err)
	require.Equal(t, &Playlist{HasEndList: true, References: []Reference{
		{Path: "a b.mp4", Kind: KindInit, Length: 7},
		{Path: "v/c", Kind: KindSegment, Offset: 7, Length: 10, Seconds: 2},
		{Path: "v/c", Kind: KindSegment, Offset: 17, Length: 5, Seconds: 1.5},
	}}, playlist)
	_, err = ParsePlaylist("v/media.m3u8", byteRangePlaylist, 2)
	require.ErrorIs(t, err, ErrTooManyReferences)
	for _, uri := range []string{"/a", "//example.invalid/a", "https://example.invalid/a", "../../a", "%2e%2e/%2e%2e/a", `..\a`, "?a", "data:,a"} {
		_, err := ParsePlaylist("v/media.m3u8", "#EXTM3U\n#EXTINF:1,\n"+uri, 9)
		require.ErrorContains(t, err, "line 3: URI", uri)
	}
}

func TestRewriteURIsReadsQuotedStrings(t *testing.T) {
	require.Equal(t, "#EXT-X-MEDIA:NAME=\"x,URI=y\",URI=\"t/a\"\n# URI=\"b\"\nt/c\n",
		RewriteURIs("#EXT-X-MEDIA:NAME=\"x,URI=y\",URI=\"a\"\r\n# URI=\"b\"\nc", func(uri string) string { return "t/" + uri }))
}

func FuzzParsePlaylist(f *testing.F) {
	f.Add(byteRangePlaylist)
	f.Add("#EXTM3U\n#EXT-X-ENDLIST:URI=")
	f.Add(string(RenderMultivariant(buildManifest(), "")))
	f.Fuzz(func(t *testing.T, text string) {
		playlist, err := ParsePlaylist("v/media.m3u8", text, 100)
		if err != nil {
			return
		}
		// The rewriter must see exactly the URIs that the parser has checked.
		var paths []string
		RewriteURIs(text, func(uri string) string {
			path, err := ResolveURI("v/media.m3u8", uri)
			require.NoError(t, err)
			paths = append(paths, path)
			return uri
		})
		require.Len(t, paths, len(playlist.References))
		for i, reference := range playlist.References {
			require.Equal(t, paths[i], reference.Path)
			require.False(t, strings.HasPrefix(reference.Path+"/", "../"))
		}
	})
}

func BenchmarkResolve(b *testing.B) {
	m := &manifest.Manifest{Objects: make([]manifest.Object, 1800), Renditions: []manifest.Rendition{{}}}
	for name, path := range map[string]string{"segment": "0/1234.bin", "playlist": "0/index.m3u8"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				Resolve(m, path)
			}
		})
	}
}

func TestNamesAreDistinctAfterSanitizing(t *testing.T) {
	m := buildManifest()
	m.Renditions[1].Name, m.Renditions[3].Name = `A "x"`, "A 'x'"
	playlist := string(RenderMultivariant(m, ""))
	require.Contains(t, playlist, `NAME="A 'x'",`)
	require.Contains(t, playlist, `NAME="A 'x' (2)",`)
}

func TestGapAppliesToTheNextSegmentOnly(t *testing.T) {
	playlist, err := ParsePlaylist("", "#EXTM3U\n#EXT-X-GAP\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:2,\n0.m4s\n#EXTINF:2,\n1.m4s\n#EXTINF:2,\n#EXT-X-GAP\n2.m4s\n", 10)
	require.NoError(t, err)
	var gaps []bool
	for _, reference := range playlist.References {
		gaps = append(gaps, reference.IsGap)
	}
	require.Equal(t, []bool{false, true, false, true}, gaps)
}

func TestURIsThatPlayersDoNotLoadAreOptional(t *testing.T) {
	playlist, err := ParsePlaylist("", `#EXTM3U
#EXT-X-SESSION-DATA:DATA-ID="a",URI="required.json"
#EXT-X-KEY:METHOD=AES-128,URI="required.key"
#EXT-X-MAP:URI="optional.mp4"
#EXT-X-PART:DURATION=1,URI="optional.part",GAP=YES
#EXT-X-GAP
#EXTINF:2,
optional.m4s
#EXT-X-MAP:URI="required.mp4"
#EXT-X-PART:DURATION=1,URI="required.part"
#EXTINF:2,
required.m4s
#EXT-X-GAP
#EXTINF:2,
optional.m4s
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="optional.part"
#EXT-X-RENDITION-REPORT:URI="optional.m3u8"
#EXT-X-VENDOR:URI="optional.bin"
`, 20)
	require.NoError(t, err)
	require.Len(t, playlist.References, 12)
	for _, reference := range playlist.References {
		require.Equal(t, strings.HasPrefix(reference.Path, "optional"), reference.IsOptional, reference.Path)
	}
}
