package media

import (
	"math"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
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
