package media

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// buildFragment returns a fragmented MP4 file with one sync sample for each of durations.
func buildFragment(t *track.Track, sample []byte, durations ...uint32) []byte {
	var samples []track.Sample
	for _, duration := range durations {
		samples = append(samples, track.Sample{Size: uint32(len(sample)), Duration: duration, IsSync: true})
	}
	t.Timescale = 1000
	return append(mp4.AppendFragmentHeader(mp4.BuildInitSegment(t), 1, 0, samples), bytes.Repeat(sample, len(samples))...)
}

func TestFrameRateIsTheMaximum(t *testing.T) {
	durations := slices.Concat(slices.Repeat([]uint32{1000}, 4), slices.Repeat([]uint32{20}, 100), []uint32{1})
	source := buildFragment(&track.Track{Kind: track.Video, Codec: "avc1", Config: avcConfig}, []byte{0, 0, 0, 1, 0x65}, durations...)
	require.Equal(t, 50_000, storeBytes(t, source).Renditions[0].FrameRateMilli)
	require.Equal(t, 2_000, storeBytes(t, buildTransportStream(0x1b, 0, 10)).Renditions[0].FrameRateMilli)
}

func TestSlowVideoIsShownSoonAfterItsFirstDecodeTime(t *testing.T) {
	slides := &track.Track{Kind: track.Video, Timescale: 1000}
	for _, offset := range []int32{2000, 4000, 1000, 1000} {
		slides.Samples = append(slides.Samples, track.Sample{Duration: 1000, CompositionOffset: offset})
	}
	origin, timeErr := normalizeTimes([]*track.Track{slides}, false)
	require.NoError(t, timeErr)
	require.NoError(t, shiftTimes([]*track.Track{slides}, origin))
	var presentationTimes []int64
	decodeTime := slides.StartTime
	for _, sample := range slides.Samples {
		require.Positive(t, sample.Duration)
		require.GreaterOrEqual(t, sample.CompositionOffset, int32(0))
		presentationTimes, decodeTime = append(presentationTimes, decodeTime+int64(sample.CompositionOffset)), decodeTime+int64(sample.Duration)
	}
	require.Equal(t, []int64{100, 3100, 1100, 2100}, presentationTimes)
}

func TestHEVCSegmentsAreIndependentOnlyAtIDRPictures(t *testing.T) {
	const idrHeader, cleanRandomAccessHeader = 19 << 1, 21 << 1
	for header, expected := range map[byte]bool{idrHeader: false, cleanRandomAccessHeader: true} {
		config := bytes.Repeat([]byte{3}, 23)
		stored := storeBytes(t, buildFragment(&track.Track{Kind: track.Video, Codec: "hvc1", Config: config}, []byte{0, 0, 0, 2, header, 1}, 4000, 4000))
		require.Equal(t, expected, stored.HasDependentSegments)
		require.Len(t, stored.Warnings, 1, "only the warning about the codec")
	}
}

func TestChannelCountComesFromTheAACConfiguration(t *testing.T) {
	mono := &track.Track{Kind: track.Audio, Codec: "mp4a", ChannelCount: 2, Config: track.BuildESDS(track.ObjectTypeAAC, []byte{0x11, 0x88})}
	require.Equal(t, 1, storeBytes(t, buildFragment(mono, []byte{1}, 20)).Renditions[0].ChannelCount)
}

func TestLanguagesAreShortestTags(t *testing.T) {
	for code, expected := range map[string]string{"eng": "en", "ger": "de", "slo": "sk", "cat": "ca", "yue": "yue", "pt-BR": "pt-BR", "und": "", "a\"b": ""} {
		added := &track.Track{Kind: track.Data, Language: code}
		require.NoError(t, new(track.Movie).AddTrack(added))
		require.Equal(t, expected, added.Language, code)
	}
}

func TestTransportStreamStartsAtItsFirstKeyframe(t *testing.T) {
	whole := buildTransportStream(0x1b, 0, 10)
	source := slices.Concat(whole[:2*188], whole[3*188:])
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	require.Equal(t, slices.Concat(whole[:2*188], whole[4*188:12*188]), stored.getResource(t, "0/0.ts"))
	require.Equal(t, []uint32{4000, 8000, 9000}, stored.listEndMillis(0))
	require.False(t, stored.HasDependentSegments)
	require.Contains(t, stored.Warnings[0], "0.5 s before the first keyframe")
}

func TestMatroskaRotationBecomesAMatrix(t *testing.T) {
	const minus90, one, minusOne = 0xc2b40000, 0x10000, 0xffff0000
	source := buildVideoMatroska("\x00\x00\x00\x01\x65", buildElement("\x86", []byte("V_MPEG4/ISO/AVC")), buildElement("\x63\xa2", avcConfig),
		buildElement("\xe0", buildElement("\x76\x70", buildElement("\x76\x75", mp4.EncodeWords(minus90)))))
	require.Contains(t, string(storeBytes(t, source).getResource(t, "0/init.mp4")), string(mp4.EncodeWords(0, one, 0, minusOne, 0, 0)))
}

func TestDecodeLeadIsBoundedAndKeepsPresentationTimes(t *testing.T) {
	listPresentationTimes := func(video *track.Track) (times []int64) {
		time := video.StartTime
		for _, sample := range video.Samples {
			require.Positive(t, sample.Duration)
			require.GreaterOrEqual(t, sample.CompositionOffset, int32(0))
			times, time = append(times, time+int64(sample.CompositionOffset)), time+int64(sample.Duration)
		}
		return times
	}
	// A pause of 20 s after the second picture, which an encoder with B-frames gives to the fourth sample.
	paused := &track.Track{Timescale: 1000, Samples: []track.Sample{
		{Duration: 40, CompositionOffset: 80}, {Duration: 40, CompositionOffset: 80}, {Duration: 40, CompositionOffset: 20080},
		{Duration: 20000, CompositionOffset: 20000}, {Duration: 40, CompositionOffset: 80},
	}}
	expected := listPresentationTimes(paused)
	shortenDecodeLead(paused, false)
	require.Equal(t, expected, listPresentationTimes(paused))
	require.InDelta(t, 20000, paused.Samples[1].Duration, 100)
}
