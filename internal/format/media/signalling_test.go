package media

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// buildPicture prefixes each NAL unit with its length.
func buildPicture(units ...string) (sample []byte) {
	for _, unit := range units {
		sample = append(append(sample, mp4.EncodeWords(uint32(len(unit)))...), unit...)
	}
	return sample
}

func TestVideoIsDeclaredInThePlaylist(t *testing.T) {
	// Text in CC1, a control code in CC4, and a packet of service 2.
	const captions = "\x04\x14\xb5\x00\x31GA94\x03\x43\xff\xfc\xc1\xc2\xfd\x9d\x20\xff\x02\x41\xff\x80"
	const allChannels = `INSTREAM-ID="CC1"\n.*INSTREAM-ID="CC4"\n.*INSTREAM-ID="SERVICE2"\n.*,CLOSED-CAPTIONS="captions"`
	hevcConfig, hevcPicture := bytes.Repeat([]byte{3}, 23), buildPicture("\x26\x01")
	buildHEVC := func(codec string, picture []byte, boxes ...track.Box) []byte {
		return buildFragment(&track.Track{Kind: track.Video, Codec: codec, Config: hevcConfig, ExtraBoxes: boxes}, picture, 40)
	}
	dolbyVision := func(boxType string, profile, compatibility byte) track.Box {
		return track.Box{Type: boxType, Payload: append([]byte{1, 0, profile << 1, 6<<3 | 5, compatibility << 4}, make([]byte, 19)...)}
	}
	stream := buildTransportStream(0x1b, 0, 2)
	copy(stream[3*188+21:], "\x06"+captions+"\x00\x00\x01\x41")
	for _, test := range []struct {
		source   []byte
		expected string
	}{
		{buildHEVC("hvc1", hevcPicture), `CODECS="hvc1[^"]*"\n`},
		{buildHEVC("hvc1", hevcPicture, track.Box{Type: "colr", Payload: []byte("nclc\x00\x09\x00\x10\x00\x09")}), `",VIDEO-RANGE=PQ`},
		{buildHEVC("hvc1", buildPicture("\x4e\x01\x93\x01\x12\x80", "\x26\x01")), `",VIDEO-RANGE=HLG`},
		{buildHEVC("hvc1", hevcPicture, dolbyVision("dvvC", 8, 4)), `CODECS="hvc1.*",SUPPLEMENTAL-CODECS="dvh1.08.06/db4h",VIDEO-RANGE=HLG`},
		{buildHEVC("dvh1", hevcPicture, dolbyVision("dvcC", 5, 0)), `,CODECS="dvh1.05.06",VIDEO-RANGE=PQ`},
		{buildVideoMatroska(string(hevcPicture), buildElement("\x86", []byte("V_MPEGH/ISO/HEVC")), buildElement("\x63\xa2", hevcConfig),
			buildElement("\x41\xe4", buildElement("\x41\xe7", []byte("dvvC")), buildElement("\x41\xed", dolbyVision("", 8, 1).Payload))),
			`SUPPLEMENTAL-CODECS="dvh1.08.06/db1p",VIDEO-RANGE=PQ`},
		{buildHEVC("hvc1", buildPicture("\x4e\x01"+captions, "\x26\x01")), allChannels},
		{stream, allChannels},
	} {
		require.Regexp(t, test.expected, string(hls.RenderMultivariant(storeBytes(t, test.source).Manifest, "")))
	}
}

func TestParameterSetsMoveToTheInitSegment(t *testing.T) {
	const sequenceSet, pictureSet, slice = "\x67\x42\x00\x1e\x80", "\x68\x80", "\x65\x88"
	const expectedConfig = "\x01\x42\x00\x1e\xff\xe1\x00\x05" + sequenceSet + "\x01\x00\x02" + pictureSet
	picture := buildPicture(sequenceSet, pictureSet, slice)
	for _, source := range [][]byte{buildMatroskaWithStartCodes(), buildFragment(&track.Track{Kind: track.Video, Codec: "avc3", Config: avcConfig}, picture, 40)} {
		stored := storeBytes(t, source)
		require.Equal(t, "avc1.42001e", stored.Renditions[0].Codecs)
		require.Equal(t, expectedConfig, string(stored.demuxRendition(t, 0).Config))
		require.True(t, bytes.HasSuffix(stored.getResource(t, "0/0.m4s"), picture))
	}
	changing := buildFragment(&track.Track{Kind: track.Video, Codec: "avc3", Config: []byte(expectedConfig)}, buildPicture("\x68\x81", slice), 40)
	require.Equal(t, "avc3.42001e", storeBytes(t, changing).Renditions[0].Codecs)
}

func TestIrregularSampleEntryIsRepaired(t *testing.T) {
	const color = "nclx\x00\x01\x00\x01\x00\x01"
	boxes := []track.Box{{Type: "colr", Payload: []byte(color)}, {Type: "pasp", Payload: make([]byte, 8)}, {Type: "clli", Payload: []byte{1}}, {Type: "last"}}
	source := patchBox(buildFragment(&track.Track{Kind: track.Video, Codec: "avc1", Config: avcConfig, ExtraBoxes: boxes}, buildPicture("\x65"), 40), "last", -2, 1000)
	initSegment := string(storeBytes(t, source).getResource(t, "0/init.mp4"))
	require.Contains(t, initSegment, string(slices.Concat(avcConfig, mp4.BuildBox("colr", []byte(color+"\x00")), mp4.EncodeWords(16)))+"stts")
}

func TestChannelCountComesFromTheProgramConfigElement(t *testing.T) {
	// A pair and a single channel in front, a pair at the sides, and a low-frequency channel.
	config := []byte{0x11, 0x80, 0x04, 0xc8, 0x41, 0x00, 0x20, 0x08, 0x80}
	stored := storeBytes(t, buildFragment(&track.Track{Kind: track.Audio, Codec: "mp4a", ChannelCount: 2, Config: track.BuildESDS(track.ObjectTypeAAC, config)}, []byte{1}, 20))
	require.Equal(t, 6, stored.Renditions[0].ChannelCount)
}

func TestChaptersAreNamedInAWarning(t *testing.T) {
	matroska := append(buildUnfinishedMatroska(1), buildElement("\x10\x43\xa7\x70")...)
	moov, _ := buildMovieBox(0, newAudioTrack(1))
	for _, source := range [][]byte{matroska, append(mp4.BuildBox("moov", moov[8:], mp4.BuildBox("udta", mp4.BuildBox("chpl"))), make([]byte, 500)...)} {
		require.Equal(t, []string{"the chapters are stored but not served"}, storeBytes(t, source).Warnings)
	}
}
