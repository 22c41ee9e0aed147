package media

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// buildTrackWithSuffix has prefixCount samples of prefix, and then suffix. All are sync samples.
func buildTrackWithSuffix(t *track.Track, prefix []byte, prefixCount int, suffix []byte) []byte {
	source := buildFragment(t, prefix, slices.Repeat([]uint32{40}, prefixCount)...)
	return append(mp4.AppendFragmentHeader(source, 2, 40*int64(prefixCount), []track.Sample{{Size: uint32(len(suffix)), Duration: 40, IsSync: true}}), suffix...)
}

func TestLastPictureIsDeclared(t *testing.T) {
	const captions = "\x04\x0e\xb5\x00\x31GA94\x03\x41\xff\xfc\xc1\xc2\xff\x80"
	largeMessage := "\x05" + strings.Repeat("\xff", 20) + "\x00" + strings.Repeat("x", 20*255)
	for name, test := range map[string]struct {
		picture  []byte
		expected string
	}{
		"captions":                       {buildPicture("\x06"+captions, "\x65"), `INSTREAM-ID="CC1"`},
		"captions after a large message": {buildPicture("\x06"+largeMessage+captions, "\x65"), `INSTREAM-ID="CC1"`},
		"HLG":                            {buildPicture("\x06\x93\x01\x12\x80", "\x65"), "VIDEO-RANGE=HLG(.|\n)*is HDR"},
		"open GOP":                       {buildPicture("\x41"), "has open GOPs"},
	} {
		t.Run(name, func(t *testing.T) {
			source := buildTrackWithSuffix(&track.Track{Kind: track.Video, Codec: "avc1", Config: avcConfig}, buildPicture("\x65"), 5000, test.picture)
			for _, upload := range [][]byte{source, buildArchive(map[string]string{"part.mp4": string(source)})} {
				stored := storeBytes(t, upload)
				require.Regexp(t, test.expected, string(hls.RenderMultivariant(stored.Manifest, ""))+strings.Join(stored.Warnings, "\n"))
			}
		})
	}
}

func TestPlaylistCoversEverySPS(t *testing.T) {
	// This is interlacedSPS with the profile High 10, the level 4 and a width of 736.
	const laterSPS = "\x67\x6e\x00\x28\xac\xe8\x0b\x82\x4d\xff\x80\x20\x00\x16\x88\x00\x00\x03\x00\x08\x00\x00\x03\x01\x90\xf8\xa1\x55"
	spsByIndex := func(index int) string { return map[bool]string{true: laterSPS, false: interlacedSPS}[index == 6] }
	buildKeyframe := func(sps string) []byte { return buildPicture(sps, "\x68\x80", "\x65\x88") }
	for name, source := range map[string][]byte{
		"MPEG-TS": buildVideoStream(func(index int) []byte { return buildVideoPacket(index, listPictures(spsByIndex(index))[0]) }),
		"remuxed": buildVideoStream(func(index int) []byte { return buildVideoPacket(index, listPictures(spsByIndex(index))[index%6]) }),
		"MP4":     buildTrackWithSuffix(&track.Track{Kind: track.Video, Codec: "avc3", Config: avcConfig}, buildKeyframe(interlacedSPS), 10, buildKeyframe(laterSPS)),
	} {
		stored := storeBytes(t, source)
		require.Regexp(t, `^avc[13]\.6e0028$`, stored.Renditions[0].Codecs, name)
		require.Equal(t, 736, stored.Renditions[0].Width, name)
		require.Contains(t, strings.Join(stored.Warnings, "\n"), "profile above High", name)
	}
}

func TestAudioMayStartWithManyDamagedFrames(t *testing.T) {
	frame := append([]byte{0xff, 0xfb, 0x54, 0xc0}, generateBytes(188)...)
	source := buildTrackWithSuffix(&track.Track{Kind: track.Audio, Codec: "mp4a", Config: track.BuildESDS(track.ObjectTypeMP3, nil)}, make([]byte, len(frame)), 100, frame)
	require.Equal(t, 1, storeBytes(t, source).Renditions[0].ChannelCount)
}

// declareStreams replaces the PMT of stream by one that lists pairs of a stream type and a PID.
func declareStreams(stream []byte, entries ...[2]byte) []byte {
	table := []byte{2, 0xb0, byte(13 + 5*len(entries)), 0, 1, 0xc1, 0, 0, 0xe0, 33, 0xf0, 0}
	for _, entry := range entries {
		table = append(table, entry[0], 0xe0, entry[1], 0xf0, 0)
	}
	stream = bytes.Clone(stream)
	copy(stream[188+5:], append(table, mp4.EncodeWords(track.ComputeCRC(table, ^uint32(0), 0x04c11db7))...))
	return stream
}

func removePackets(stream []byte, pid byte) (kept []byte) {
	for packet := range slices.Chunk(stream, 188) {
		if packet[2] != pid {
			kept = append(kept, packet...)
		}
	}
	return kept
}

func TestStreamsThatBeginLateAreServed(t *testing.T) {
	video, audio, private := [2]byte{0x1b, 33}, [2]byte{0x0f, 34}, [2]byte{0x06, 34}
	recording := buildRecording(0, 94)
	unalignedRecording := bytes.Replace(recording, []byte{0xff, 0xf1, 0x4c}, []byte{0, 0, 0}, 1)
	for name, source := range map[string][]byte{
		"private audio in a later PMT":    slices.Concat(buildTransportStream(0x1b, 0, 8), declareStreams(recording, video, private)),
		"private audio after 16 MiB":      slices.Concat(declareStreams(buildLargeTransportStream(8), video, private), declareStreams(recording, video, private)),
		"private audio within a frame":    declareStreams(unalignedRecording, video, private),
		"video in a later PMT":            slices.Concat(declareStreams(removePackets(recording, 33), audio), declareStreams(recording, video, audio)),
		"added video that starts earlier": slices.Concat(declareStreams(removePackets(recording, 33), audio), declareStreams(buildRecording(45000, 102), video, audio)),
	} {
		t.Run(name, func(t *testing.T) {
			asset, err := openBytes(source)
			require.NoError(t, err)
			if _, err := asset.Emit(t.Context(), func([]byte) error { return nil }); err != nil {
				require.ErrorIs(t, err, ErrLayoutChanged)
			}
			stored := storeAsset(t, asset)
			stored.requireSource(t, source)
			require.Len(t, stored.Renditions, 2)
			require.InDelta(t, slices.Max(stored.listEndMillis(0)), slices.Max(stored.listEndMillis(1)), 250)
			require.NotContains(t, strings.Join(stored.Warnings, "\n"), "not served")
		})
	}
}

func TestUnservedStreamOfALaterProgramMapGetsAWarning(t *testing.T) {
	source := slices.Concat(buildTransportStream(0x1b, 0, 4), declareStreams(buildTransportStream(0x1b, 360000, 4), [2]byte{0x1b, 33}, [2]byte{0x82, 35}))
	require.Contains(t, strings.Join(storeBytes(t, source).Warnings, "\n"), `audio track 35 ("DTS") is stored but not served`)
}
