package media

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// demuxRendition parses what a player receives.
func (s *storedVideo) demuxRendition(t testing.TB, rendition int) *track.Track {
	t.Helper()
	output := s.getResource(t, fmt.Sprintf("%d/init.mp4", rendition))
	for index := range s.CountSegments(rendition) {
		output = append(output, s.getResource(t, fmt.Sprintf("%d/%d.m4s", rendition, index))...)
	}
	movie, err := mp4.Demux(track.NewReader(bytes.NewReader(output), int64(len(output))))
	require.NoError(t, err)
	return movie.Tracks[0]
}

func TestDecodedAudioFollowsItsTimestamps(t *testing.T) {
	const frameMillis, frameBytes = 32, 99
	regular := slices.Repeat([]uint32{frameMillis}, 20)
	for name, durations := range map[string][]uint32{
		"one gap":        slices.Concat(regular, []uint32{5000}, regular),
		"lost frames":    slices.Repeat(append([]uint32{2 * frameMillis}, regular...), 30),
		"small overlaps": slices.Repeat(append([]uint32{frameMillis / 2}, regular...), 30),
	} {
		t.Run(name, func(t *testing.T) {
			source := buildFragment(&track.Track{Kind: track.Audio, Codec: "mp4a", Config: track.BuildESDS(track.ObjectTypeAAC, []byte{0x12, 0x90})}, make([]byte, frameBytes), durations...)
			stored := storeBytes(t, source)
			stored.requireSource(t, source)
			sourceTimes := []uint32{0}
			for i, duration := range durations {
				sourceTimes = append(sourceTimes, sourceTimes[i]+duration)
			}
			var time uint32
			for index, sample := range stored.demuxRendition(t, 0).Samples {
				if sample.Size == frameBytes {
					require.Contains(t, sourceTimes, time)
					require.InDelta(t, time, index*frameMillis, 1000*toleratedOverlapSeconds+frameMillis)
				}
				time += sample.Duration
			}
			require.Equal(t, sourceTimes[len(durations)], time)
		})
	}
}

func TestAllPlaylistsEndTogether(t *testing.T) {
	for _, source := range [][]byte{
		buildMP4(newVideoTrack(6), newAudioTrack(1)), buildMP4(newVideoTrack(6), newAudioTrack(4)), buildMP4(newVideoTrack(1), newAudioTrack(6)), buildStreamWithLateAudio(),
	} {
		stored := storeBytes(t, source)
		for rendition := range 2 {
			require.EqualValues(t, 6000, slices.Max(stored.listEndMillis(rendition)))
		}
	}
}

func TestPaddingIsBounded(t *testing.T) {
	picture := newVideoTrack(1)
	picture.sampleCount, picture.sampleBytes = 1, 1<<20
	stored := storeBytes(t, buildMP4(picture, newAudioTrack(100)))
	require.Less(t, len(slices.Concat(stored.objects...)), 2<<20)
	require.Contains(t, stored.Warnings[0], "has no pictures for 100.0 s of the audio, which players skip or stall at; pad it with: ffmpeg")
}

func TestMP3IsPackedAudio(t *testing.T) {
	monoFrame := append([]byte{0xff, 0xfb, 0x54, 0xc0}, generateBytes(188)...)
	source := buildFragment(&track.Track{Kind: track.Audio, Codec: "mp4a", ChannelCount: 2, Config: track.BuildESDS(track.ObjectTypeMP3, nil)}, monoFrame, slices.Repeat([]uint32{24}, 200)...)
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	require.Equal(t, 1, stored.Renditions[0].ChannelCount)
	const firstSegmentFrames = 163
	expected := binary.BigEndian.AppendUint64([]byte(packedAudioHeader), firstSegmentFrames*24*90)
	require.Equal(t, append(expected, bytes.Repeat(monoFrame, 200-firstSegmentFrames)...), stored.getResource(t, "0/1.mp3"))
}

func TestGapInAC3IsFilledExceptInALegacyPart(t *testing.T) {
	frame := append([]byte("\x0b\x77\xff\xff\x00\x40\x40\x00"), generateBytes(120)...)
	regular := slices.Repeat([]uint32{32}, 10)
	source := buildFragment(&track.Track{Kind: track.Audio, Codec: "ac-3", Config: []byte{0x10, 0x10, 0}}, frame, slices.Concat(regular, []uint32{80 * 32}, regular)...)
	for isLegacy, expectedCount := range map[bool]int{false: 100, true: 21} {
		parsed, err := parseMovie(bytes.NewReader(source), int64(len(source)), mp4.Demux, isLegacy)
		require.NoError(t, err)
		padTracks(parsed.movie, parsed.served, parsed.reader, isLegacy)
		require.Equal(t, expectedCount, countSamples(parsed.served))
	}
}

func TestGapInEAC3WithADependentSubstreamIsFilled(t *testing.T) {
	frames := slices.Concat([]byte("\x0b\x77\x00\x3f\x3f\x80"), make([]byte, 122), []byte("\x0b\x77\x40\x3f\x34\x80"), make([]byte, 122))
	regular := slices.Repeat([]uint32{32}, 10)
	source := buildFragment(&track.Track{Kind: track.Audio, Codec: "ec-3", Config: []byte{2, 0, 0x20, 0x0f, 2, 2}}, frames, slices.Concat(regular, []uint32{80 * 32}, regular)...)
	require.Len(t, storeBytes(t, source).demuxRendition(t, 0).Samples, 100)
}
