package media

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// hls.js never starts at a position where one track has no samples.
func TestAudioThatEndsSlightlyEarlyIsPadded(t *testing.T) {
	stored := storeBytes(t, buildMP4(newVideoTrack(6), newAudioTrack(4)))
	audio := stored.demuxRendition(t, 1)
	require.Equal(t, track.Audio, audio.Kind)
	require.EqualValues(t, 6000, audio.StartTime+audio.SumDurations())
}

func TestRenditionBesideALeadInIsPadded(t *testing.T) {
	leadIn := newVideoTrack(12)
	leadIn.editList = mp4.EncodeWords(11000, 1000, 1<<16)
	stored := storeBytes(t, buildArchive(map[string]string{"cut.mp4": string(buildMP4(leadIn)), "low.mp4": string(buildMP4(newVideoTrack(11)))}))
	directories := regexp.MustCompile(`_tracks/\w+`).FindAllString(stored.Package.Multivariant, -1)
	require.Len(t, directories, 2)
	for _, directory := range directories {
		output := append(stored.getResource(t, directory+"/init.mp4"), stored.getResource(t, directory+"/0.m4s")...)
		movie, err := mp4.Demux(track.NewReader(bytes.NewReader(output), int64(len(output))))
		require.NoError(t, err)
		require.Zero(t, movie.Tracks[0].StartTime)
	}
}

func TestDurationIncludesTheLastPresentedPicture(t *testing.T) {
	samples := []track.Sample{
		{Size: 1, Duration: 5000, CompositionOffset: 5000, IsSync: true}, {Size: 1, Duration: 5000, CompositionOffset: 10_000}, {Size: 1, Duration: 40},
	}
	source := mp4.BuildInitSegment(&track.Track{Kind: track.Video, Codec: "avc1", Config: avcConfig, Timescale: 1000})
	source = append(mp4.AppendFragmentHeader(source, 1, 0, samples), 1, 2, 3)
	require.InDelta(t, 10.04+maxDecodeLeadSeconds, storeBytes(t, source).Duration().Seconds(), 0.001)
}

func TestPaddingRepeatsOnlyIDRPictures(t *testing.T) {
	const idrPicture, recoveryPicture = "\x00\x00\x00\x01\x65", "\x00\x00\x00\x01\x41"
	video := testTrack{kind: track.Video, entryType: "avc1", sampleCount: 2, sampleBytes: 5, sampleMillis: 1000, gop: 1, perChunk: 2}
	header, dataBytes := buildMP4Header(video, newAudioTrack(10))
	for pictures, expectedWarning := range map[string]string{idrPicture + recoveryPicture: "keyframe is shown", recoveryPicture + recoveryPicture: "pad it with"} {
		stored := storeBytes(t, slices.Concat(header, []byte(pictures), make([]byte, int(dataBytes)-len(pictures))))
		require.Equal(t, strings.Count(pictures, recoveryPicture), bytes.Count(slices.Concat(stored.objects[:len(stored.objects)-1]...), []byte(recoveryPicture)))
		require.Contains(t, stored.Warnings[0], expectedWarning)
	}
}

func TestSlidesArePresentedAtWholeMicroseconds(t *testing.T) {
	const timescale = 16384
	source := mp4.BuildInitSegment(&track.Track{Kind: track.Video, Codec: "avc1", Config: avcConfig, Timescale: timescale})
	source = append(mp4.AppendFragmentHeader(source, 1, 0, []track.Sample{{Size: 1, Duration: timescale, CompositionOffset: 2 * timescale, IsSync: true}}), 1)
	require.Zero(t, int64(storeBytes(t, source).demuxRendition(t, 0).Samples[0].CompositionOffset)*1e6%timescale)
}

func TestSlowVideoEndsWithItsBufferedRange(t *testing.T) {
	const hlsJSToleranceMillis = 200
	samples := []track.Sample{
		{Size: 1, Duration: 500, CompositionOffset: 500, IsSync: true}, {Size: 1, Duration: 500, CompositionOffset: 1000}, {Size: 1, Duration: 500},
	}
	source := mp4.BuildInitSegment(&track.Track{Kind: track.Video, Codec: "avc1", Config: avcConfig, Timescale: 1000})
	video := storeBytes(t, append(mp4.AppendFragmentHeader(source, 1, 0, samples), 1, 2, 3)).demuxRendition(t, 0)
	first, lastPicture := video.Samples[0], video.Samples[1]
	bufferedEndMillis := first.Duration + uint32(lastPicture.CompositionOffset) + lastPicture.Duration
	require.InDelta(t, bufferedEndMillis, int64(first.CompositionOffset)+video.SumDurations(), hlsJSToleranceMillis)
}
