package dash

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// testFiles has every file without a 9 in its path. Each has an index of two segments at offset 100, and an index of that at 56.
type testFiles struct{}

func (testFiles) HasFile(path string) bool { return !strings.Contains(path, "9") }

func (testFiles) OpenRange(hls.Reference) *track.Reader {
	file := append(make([]byte, 100), mp4.BuildBox("sidx", mp4.EncodeWords(0, 1, 10, 0, 0, 2, 500, 40, 0, 300, 20, 0))...)
	copy(file[56:], mp4.BuildBox("sidx", mp4.EncodeWords(0, 1, 10, 0, 0, 1, 1<<31|856, 60, 0)))
	return track.NewReader(bytes.NewReader(file), int64(len(file)))
}

func formatMPD(set, representation string) string {
	return `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" mediaPresentationDuration="PT0M6.1S"><Period><AdaptationSet mimeType="video/mp4">` + set +
		`<Representation id="v" bandwidth="7">` + representation + `</Representation></AdaptationSet></Period></MPD>`
}

// mpdsByReferences writes a reference as path:offset+length:seconds.
var mpdsByReferences = map[string]string{
	"d/v$.mp4:0+0:0 d/007.m4s:0+0:3 d/008.m4s:0+0:3": formatMPD(`<SegmentTemplate duration="3" initialization="$RepresentationID$$$.mp4" media="$Number%03d$.m4s"/>`, `<SegmentTemplate startNumber="7"/>`),
	"d/a/b/7-10:0+0:2 d/a/b/7-30:0+0:2 d/a/b/7-50:0+0:1": formatMPD(`<BaseURL>a/</BaseURL>`,
		`<BaseURL>b/</BaseURL><SegmentTemplate timescale="10" media="$Bandwidth$-$Time$"><SegmentTimeline><S t="10" d="20" r="-1"/><S t="50" d="10"/></SegmentTimeline></SegmentTemplate>`),
	"d/f:0+10:0 d/f:10+5:4 g:0+0:2.1":                      formatMPD("", `<BaseURL>f</BaseURL><SegmentList duration="4"><Initialization range="0-9"/><SegmentURL mediaRange="10-14"/><SegmentURL media="../g"/></SegmentList>`),
	"d/f:0+100:0 d/f:100+56:0 d/f:156+500:4 d/f:656+300:2": formatMPD("", `<BaseURL>f</BaseURL><SegmentBase indexRange="100-155"/>`),
	"d/f:0+56:0 d/f:56+44:0 d/f:156+500:4 d/f:656+300:2":   formatMPD("", `<BaseURL>f</BaseURL><SegmentBase><RepresentationIndex range="56-99"/></SegmentBase>`),
	"d/f:0+0:0 d/f.sidx:0+0:0":                             formatMPD("", `<BaseURL>f</BaseURL><SegmentBase><RepresentationIndex sourceURL="f.sidx"/></SegmentBase>`),
	"d/t:0+10:0 d/t:0+0:6.1":                               formatMPD("", `<SegmentList><Initialization range="0-9"/><SegmentURL media="t"/></SegmentList>`),
	"d/a/f:0+0:0":                                          formatMPD("<BaseURL>a/b/..</BaseURL>", "<BaseURL>f</BaseURL>"),
	"d/en.vtt:0+0:0":                                       formatMPD("", `<BaseURL>en.vtt</BaseURL>`),
}

func TestParseListsSegments(t *testing.T) {
	for expected, text := range mpdsByReferences {
		representations, err := Parse("d/a.mpd", text, testFiles{}, 100)
		require.NoError(t, err, expected)
		var actual []string
		for _, reference := range representations[0].References {
			actual = append(actual, fmt.Sprintf("%s:%d+%d:%.3g", reference.Path, reference.Offset, reference.Length, reference.Seconds))
		}
		require.Equal(t, strings.Fields(expected), actual)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for expected, text := range map[string]string{
		"not a valid MPD":          "<MPD>",
		"expected UTF-8":           `<?xml version="1.0" encoding="ISO-8859-1"?><MPD/>`,
		"live":                     `<MPD type="dynamic"/>`,
		"expected a value such as": `<MPD><Period/></MPD>`,
		"not a relative path":      formatMPD("<BaseURL>https://example.com/</BaseURL>", ""),
		"leaves the directory":     formatMPD("", "<BaseURL>../../a</BaseURL>"),
		`"d/9", which is missing`:  formatMPD("", `<SegmentTemplate duration="3" startNumber="8" media="$Number$"/>`),
		"xlink:href":               formatMPD("", `<SegmentList xlink:href="a"/>`),
		"too many URIs":            formatMPD("", `<SegmentTemplate media="a"><SegmentTimeline><S d="0" r="-1"/></SegmentTimeline></SegmentTemplate>`),
	} {
		_, err := Parse("d/a.mpd", text, testFiles{}, 100)
		require.ErrorContains(t, err, expected)
	}
}

func TestAddPrefix(t *testing.T) {
	for source, expected := range map[string]string{
		"<MPD><ProgramInformation><Title/></ProgramInformation> <Period/></MPD>": "<MPD><ProgramInformation><Title/></ProgramInformation> <BaseURL>a&amp;/</BaseURL><Period/></MPD>",
		formatMPD("<BaseURL>b/</BaseURL>", "<BaseURL>c</BaseURL>"):               formatMPD("<BaseURL>a&amp;/b/</BaseURL>", "<BaseURL>c</BaseURL>"),
		formatMPD("<Representation/><Representation><Label/><SegmentList/></Representation>", "<BaseURL>c</BaseURL>"): formatMPD(
			"<Representation><BaseURL>a&amp;/</BaseURL></Representation><Representation><Label/><BaseURL>a&amp;/</BaseURL><SegmentList/></Representation>", "<BaseURL>a&amp;/c</BaseURL>"),
		"<!-- <a> --><MPD><BaseURL> b/ </BaseURL><Period/></MPD>": "<!-- <a> --><MPD><BaseURL>a&amp;/b/</BaseURL><Period/></MPD>",
	} {
		mpd, err := Split([]byte(source))
		require.NoError(t, err)
		require.Equal(t, expected, string(slices.Concat(mpd.AddPrefix("a&/")...)))
	}
}

func TestTrickModeIsNoHLSVariant(t *testing.T) {
	representations, err := Parse("a.mpd", formatMPD(`<EssentialProperty schemeIdUri="http://dashif.org/guidelines/trickmode" value="0"/>`, "<BaseURL>f</BaseURL>"), testFiles{}, 100)
	require.NoError(t, err)
	require.True(t, representations[0].IsPreview)
}

func FuzzParse(f *testing.F) {
	for _, text := range mpdsByReferences {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		representations, err := Parse("d/a.mpd", text, testFiles{}, 100)
		if err == nil {
			_, err = Split([]byte(text))
			require.NoError(t, err)
		}
		for _, representation := range representations {
			require.LessOrEqual(t, len(representation.References), 100)
			for _, reference := range representation.References {
				require.NotRegexp(t, `^(/|\.\./)`, reference.Path)
			}
		}
	})
}
