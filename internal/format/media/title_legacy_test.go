package media

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// buildLegacyParts returns parts that the current rules convert differently from v0.6.0, or refuse.
func buildLegacyParts() map[string][]byte {
	joined, _ := buildMovieBox(0, newVideoTrack(0), newAudioTrack(0))
	for range 2 {
		for index, millis := range []uint32{2000, 1000} {
			fragment := mp4.AppendFragmentHeader(nil, 1, 0, []track.Sample{{Size: 1, Duration: millis, IsSync: true}})
			fragment[bytes.Index(fragment, []byte("tfhd"))+11] = byte(index + 1)
			joined = append(append(joined, fragment...), 'x')
		}
	}
	recording, damaged := buildFragmentedMP4(2), buildFragmentedMP4(4)
	damaged[len(recording)+5] = 'x'
	projection := buildElement("\x76\x70", buildElement("\x76\x73", mp4.EncodeWords(math.Float32bits(180))))
	buildVideo := func(children ...[]byte) []byte {
		return buildVideoMatroska("\x00\x00\x00\x01\x65", buildElement("\x86", []byte("V_MPEG4/ISO/AVC")), buildElement("\x63\xa2", avcConfig), slices.Concat(children...))
	}
	buildCue := func(codec, payload string) []byte {
		entry := buildElement("\xae", buildElement("\xd7", []byte{2}), buildElement("\x83", []byte{0x11}), buildElement("\x86", []byte(codec)))
		video := buildElement("\xae", buildElement("\xd7", []byte{1}), buildElement("\x83", []byte{1}), buildElement("\x86", []byte("V_MPEG4/ISO/AVC")), buildElement("\x63\xa2", avcConfig))
		addition := buildElement("\x75\xa1", buildElement("\xa6", buildElement("\xa5", []byte("line:0\n"))))
		return slices.Concat(buildElement("\x1a\x45\xdf\xa3"), buildElement("\x16\x54\xae\x6b", video, entry), buildElement("\xa3", []byte("\x81\x00\x00\x80\x00\x00\x00\x01\x65")),
			buildElement("\xa0", buildElement("\xa1", []byte("\x82\x00\x00\x00"+payload)), buildElement("\x9b", []byte{200}), addition))
	}
	return map[string][]byte{
		"joined.mp4": joined, "damaged.m4a": damaged, "other-parameters.m4a": slices.Concat(recording, bytes.Replace(recording, aacConfig, []byte{0x11, 0x88}, 1)),
		"mirrored.mkv": buildVideo(buildElement("\xe0", projection)),
		"cue.mkv":      buildCue("S_TEXT/WEBVTT", "top"), "cue.webm": buildCue("D_WEBVTT/SUBTITLES", "id\nline:0\ntop"),
		"marks.srt":    []byte("1\n00:00:01,000 --> 00:00:02,000\na\n\n\u200f2\n\u200f00:00:03,000 --> 00:00:04,000\nb\n"),
		"counters.vtt": []byte("WEBVTT\n1\n00:01.000 --> 00:02.000\na\n2\n00:03.000 --> 00:04.000\nb\n"),
	}
}

func buildLegacyTitleFiles(name string) map[string]string {
	files := map[string]string{name: string(buildLegacyParts()[name])}
	if strings.HasSuffix(name, ".srt") || strings.HasSuffix(name, ".vtt") {
		files["film.mp4"] = string(buildMP4(newVideoTrack(4)))
	}
	return files
}

func TestEditKeepsTheConversionsOfAnEarlierRelease(t *testing.T) {
	for name, directories := range map[string]string{ // These are the results of v0.6.0.
		"joined.mp4":           "_tracks/039225a8a41dc33a762c31b0df32b5da _tracks/15cfd5f0f1663358005b25ed9b941c2b",
		"damaged.m4a":          "_tracks/cd904f0a1779415b8f4c0f041ac504b1",
		"other-parameters.m4a": "_tracks/20edc59281ec8947bc5b377d995b04b6",
		"mirrored.mkv":         "_tracks/33bde45703c00d7d101256a9169c3a7a",
		"cue.mkv":              "_tracks/9a53437c1a137aacee24c226589d5e1b _tracks/33bde45703c00d7d101256a9169c3a7a",
		"cue.webm":             "_tracks/9a53437c1a137aacee24c226589d5e1b _tracks/33bde45703c00d7d101256a9169c3a7a",
		"marks.srt":            "_tracks/120a21d31510e10bd000448c1d3d32f8 _tracks/cb109e15d90ceebe6f751154e2eb6ad1",
		"counters.vtt":         "_tracks/e1486d89c1abcf12e71c07e7a9b982d0 _tracks/cb109e15d90ceebe6f751154e2eb6ad1",
	} {
		t.Run(name, func(t *testing.T) {
			files, expected := buildLegacyTitleFiles(name), strings.Fields(directories)
			title := &manifest.Package{Multivariant: strings.Join(expected, "/") + "/"}
			for path := range files {
				title.Parts = append(title.Parts, manifest.Part{Path: path})
			}
			for _, added := range []string{"de.vtt", "fr.vtt"} {
				var actual []string
				files[added] = "WEBVTT\n"
				title, actual = storeEdit(t, title, files, added)
				require.Subset(t, actual, expected)
			}
		})
	}
}

func TestWrittenPartGetsTheCurrentRules(t *testing.T) {
	leadIn := newVideoTrack(13)
	leadIn.editList = mp4.EncodeWords(12000, 1000, 1<<16)
	files := buildLegacyTitleFiles("other-parameters.m4a")
	files["cut.mp4"] = string(buildMP4(leadIn))
	source, title := buildArchive(files), &manifest.Package{Parts: []manifest.Part{{Path: "cut.mp4"}, {Path: "other-parameters.m4a"}}}
	for writtenPart := range files { // The rules of v0.6.0 would not delay the audio by the lead-in of cut.mp4.
		_, err := TitleEdit{Previous: title, WrittenPart: writtenPart}.OpenArchive(bytes.NewReader(source), int64(len(source)))
		require.ErrorIs(t, err, ErrUnsupported, writtenPart)
	}
}

func TestFirstEditAcceptsASingleFileOfAnEarlierRelease(t *testing.T) {
	for _, name := range []string{"damaged.m4a", "other-parameters.m4a"} {
		files := buildLegacyTitleFiles(name)
		files["de.vtt"] = "WEBVTT\n"
		source, previous := buildArchive(files), &manifest.Package{Parts: []manifest.Part{{Path: name}}}
		asset, err := TitleEdit{Previous: previous, WrittenPart: "de.vtt"}.OpenFirstArchive(bytes.NewReader(source), int64(len(source)))
		require.NoError(t, err, name)
		storeAsset(t, asset).requireSource(t, source)
		_, err = TitleEdit{Previous: previous, WrittenPart: name}.OpenFirstArchive(bytes.NewReader(source), int64(len(source)))
		require.Error(t, err, "a written part gets the current rules")
	}
}
