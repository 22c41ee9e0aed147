package subtitle

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const sampleSRT = "\ufeff1\r\n0:00:01,5 --> 00:00:02,250 X1:1\r\n{\\an8}<font color=red><I>a</I></font> --> <b\r\n\r\n42\r\n\r\n2\r\n01:01:01.000 --> 01:01:02.000\r\n&"

func TestConvertFile(t *testing.T) {
	for source, expected := range map[string]string{
		sampleSRT:                                "WEBVTT\n\n00:00:01.500 --> 00:00:02.250\n<i>a</i> --&gt; &lt;b\n42\n\n01:01:01.000 --> 01:01:02.000\n&amp;\n",
		"\xff\xfeW\x00E\x00B\x00V\x00T\x00T\x00": "WEBVTT",
	} {
		actual, err := ConvertFile([]byte(source))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
	for source, expected := range map[string]string{"caf\xe9": "iconv", "text": "neither SRT nor WebVTT"} {
		_, err := ConvertFile([]byte(source))
		require.ErrorContains(t, err, expected)
	}
}

func TestSRTVariantsGiveTheSameCues(t *testing.T) {
	const source = "1\n00:00:01,000 --> 00:00:02,000\na\n\n2\n00:00:03,000 --> 00:00:04,000\nb\n"
	for _, change := range [][2]string{{"\n", "\r\r\n"}, {"\n", "\n\n"}, {"\n2\n", "\n\ufeff2\n"}, {"b\n", "b\n\x1a"}, {"3,000", "3"}, {" ", "\t"}} {
		actual, err := ConvertFile([]byte(strings.ReplaceAll(source, change[0], change[1])))
		require.NoError(t, err, change)
		require.Equal(t, "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\na\n\n00:00:03.000 --> 00:00:04.000\nb\n", string(actual), "%q", change)
	}
	for _, change := range [][2]string{{"3,000", "3:000"}, {"00:00:03", "00:03"}, {"3,000 -->", "3,000 ->"}, {"00:00:03", "-00:00:03"}} {
		_, err := ConvertFile([]byte(strings.ReplaceAll(source, change[0], change[1])))
		require.ErrorContains(t, err, "line 6", change)
	}
	_, err := ConvertFile([]byte(strings.Join(strings.Split(source, ""), "\x00") + "\x00\x1f\x04"))
	require.ErrorContains(t, err, "byte order mark")
}

func TestCuesAreSortedAndCountFromTheStartOfTheVideo(t *testing.T) {
	const first, second = "\n00:00:02.000 --> 00:00:03.000\na\n", "\n00:00:12.000 --> 00:00:13.000\nb\n"
	const mapped = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000\n"
	for name, source := range map[string]string{
		"unsorted SRT":          strings.ReplaceAll("1"+second+"\n2"+first, ".", ","),
		"unsorted WebVTT":       header + second + first,
		"timestamp map":         mapped + first + second,
		"local origin":          "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:01:00:00.000,MPEGTS:0\n" + strings.ReplaceAll(first+second, "00:00:", "01:00:"),
		"concatenated segments": mapped + first + "\n" + mapped + first + second,
		"commas":                header + strings.ReplaceAll(first+second, ".", ","),
		"no blank lines":        strings.ReplaceAll(header+first+second, "\n\n", "\n"),
	} {
		actual, err := ConvertFile([]byte(source))
		require.NoError(t, err, name)
		require.Equal(t, header+first+second, string(actual), name)
	}
	_, err := ConvertFile([]byte(header + "\n00:02.000 -> 00:03.000\na\n"))
	require.ErrorContains(t, err, "line 3")
}

func TestWebVTTKeepsStylesAndSettings(t *testing.T) {
	const body = "\nSTYLE\n::cue(#one) { color: red }\n\none\n00:00:02.000 --> 00:00:03.000 line:0 align:start\n<v Ann>a <00:00:02.500>b\n"
	for source, expected := range map[string]string{
		"WEBVTT - title\n\nNOTE a comment\n" + body:                  "WEBVTT - title\n\nNOTE a comment\n" + body,
		header + "X-TIMESTAMP-MAP=MPEGTS:1,LOCAL:00:00.000\n" + body: header + body,
	} {
		actual, err := ConvertFile([]byte(source))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func FuzzSampleBecomesOneCue(f *testing.F) {
	f.Add([]byte(sampleSRT))
	f.Add([]byte(header + "X-TIMESTAMP-MAP=MPEGTS:1,LOCAL:00:01.000\n\n1\n00:02.000 --> 00:03.000 line:0\n<00:02.500>a\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ConvertFile(data)
		for _, codec := range []string{"tx3g", "S_TEXT/UTF8", "S_TEXT/ASS", "S_TEXT/WEBVTT", "D_WEBVTT/SUBTITLES"} {
			cue := string(appendCue(nil, cue{endSeconds: 1, settings: string(data), payload: decodeSample(codec, data, false)}))
			require.LessOrEqual(t, strings.Count(cue, "-->"), 1)
			require.NotContains(t, cue, "\n\n")
		}
	})
}

func TestASSBlocksAreHidden(t *testing.T) {
	for text, expected := range map[string]string{
		`Hello{note: check this line} there`: "Hello there",
		`{=3}{\pos(1,2)}S{*\c&H00FF00&}ign`:  "Sign",
		`a{}b{c\Nd}\Ne`:                      "ab\ne",
		`a{b{c}d}`:                           "ad}",
		`{x\p1}m 0 0 l 1 1{\p0}a`:            "a",
		`\{a\} {b`:                           "{a} {b",
	} {
		require.Equal(t, expected, decodeSample("S_TEXT/ASS", []byte("0,0,Default,,0,0,0,,"+text), false), text)
	}
	require.Equal(t, "{a}", decodeSample("S_TEXT/UTF8", []byte("{a}"), false))
}
