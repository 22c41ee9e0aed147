package media

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

func buildDelayedMP4(delayMillis uint32, tracks ...testTrack) string {
	for index := range tracks {
		tracks[index].editList = mp4.EncodeWords(delayMillis, math.MaxUint32, 1<<16, 0, 0, 1<<16)
	}
	return string(buildMP4(tracks...))
}

func listTrackDirectories(t *testing.T, files map[string]string) []string {
	return regexp.MustCompile(`_tracks/\w+`).FindAllString(storeBytes(t, buildArchive(files)).Package.Multivariant, -1)
}

func TestPartWithShiftedTimestampsDelaysNoOtherPart(t *testing.T) {
	video, audio, leadIn := newVideoTrack(12), newAudioTrack(12), newVideoTrack(12)
	leadIn.editList = mp4.EncodeWords(11000, 1000, 1<<16)
	for name, test := range map[string]struct {
		files map[string]string
		added []byte
	}{
		"rendition":                       {map[string]string{"film.mp4": buildDelayedMP4(1400, video, audio)}, buildMP4(video)},
		"dub":                             {map[string]string{"film.mp4": buildDelayedMP4(1400, video, audio)}, buildMP4(audio)},
		"delayed audio":                   {map[string]string{"film.mp4": buildDelayedMP4(1400, video), "en.m4a": buildDelayedMP4(2400, newAudioTrack(11))}, buildMP4(video)},
		"rendition with lead-in":          {map[string]string{"film.mp4": string(buildMP4(video, audio))}, buildMP4(leadIn)},
		"audio that includes the lead-in": {map[string]string{"de.m4a": string(buildMP4(audio))}, buildMP4(leadIn)},
	} {
		t.Run(name, func(t *testing.T) {
			expected := listTrackDirectories(t, test.files)
			test.files["other.mp4"] = string(test.added)
			require.Subset(t, listTrackDirectories(t, test.files), expected)
		})
	}
}

func TestAudioPartOfEqualDurationKeepsItsDelay(t *testing.T) {
	files := map[string]string{"film.mp4": string(buildMP4(newVideoTrack(12), newAudioTrack(12))), "dub.m4a": buildDelayedMP4(1000, newAudioTrack(12))}
	directories := listTrackDirectories(t, files)
	require.NotEqual(t, directories[0], directories[1])
}

func TestCopyOfTrimmedAudioStartsWithItsOriginal(t *testing.T) {
	buildFilledMP4 := func(value byte, tracks ...testTrack) string {
		header, dataBytes := buildMP4Header(tracks...)
		return string(append(header, bytes.Repeat([]byte{value}, int(dataBytes))...))
	}
	// The copy includes 1 s of a lead-in of 2 s. The dub has frames of the same sizes.
	video, audio := newVideoTrack(12), newAudioTrack(12)
	video.editList, audio.editList = mp4.EncodeWords(10000, 2000, 1<<16), mp4.EncodeWords(10000, 2000, 1<<16)
	stored := storeBytes(t, buildArchive(map[string]string{
		"film.mp4": buildFilledMP4(0x85, video, audio), "copy.m4a": buildFilledMP4(0x85, newAudioTrack(11)), "dub.m4a": buildFilledMP4(0x86, newAudioTrack(11)),
	}))
	var startTimes []int64
	for _, match := range regexp.MustCompile(`TYPE=AUDIO.*(_tracks/\w+)`).FindAllStringSubmatch(stored.Package.Multivariant, -1) {
		output := append(stored.getResource(t, match[1]+"/init.mp4"), stored.getResource(t, match[1]+"/0.m4s")...)
		movie, err := mp4.Demux(track.NewReader(bytes.NewReader(output), int64(len(output))))
		require.NoError(t, err)
		padding := movie.Tracks[0]
		padding.Samples = padding.Samples[:slices.IndexFunc(padding.Samples, func(sample track.Sample) bool { return int(sample.Size) == audio.sampleBytes })]
		startTimes = append(startTimes, padding.StartTime+padding.SumDurations())
	}
	require.Equal(t, []int64{0, 1000, 2000}, startTimes)
}

// ffmpeg reads such video later than its audio, by the lowest offset. ISO 14496-12 defines no such shift.
func TestNegativeCompositionOffsetsKeepSynchronization(t *testing.T) {
	video := &track.Track{Kind: track.Video, Timescale: 1000, Samples: []track.Sample{{Duration: 40}, {Duration: 40, CompositionOffset: 40}, {Duration: 40, CompositionOffset: -40}}}
	audio := &track.Track{Kind: track.Audio, Timescale: 1000, Samples: []track.Sample{{Duration: 120}}}
	origin, err := normalizeTimes([]*track.Track{video, audio}, false)
	require.NoError(t, err)
	require.NoError(t, shiftTimes([]*track.Track{video, audio}, origin))
	require.Equal(t, audio.StartTime, video.StartTime+int64(video.Samples[0].CompositionOffset))
}
