package media

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// measurePlaylists returns the listed seconds of each media playlist, and the seconds of the samples in its segments.
func (s *storedVideo) measurePlaylists(t *testing.T) (listedSeconds, sampleSeconds []float64) {
	for _, playlistPath := range regexp.MustCompile(`_tracks/\w+/\w+\.m3u8`).FindAllString(s.Package.Multivariant, -1) {
		playlist, err := hls.ParsePlaylist(playlistPath, string(s.getResource(t, playlistPath)), 100)
		require.NoError(t, err)
		var content []byte
		seconds := 0.0
		for _, reference := range playlist.References {
			content, seconds = append(content, s.getResource(t, reference.Path)...), seconds+reference.Seconds
		}
		movie, err := mp4.Demux(track.NewReader(bytes.NewReader(content), int64(len(content))))
		require.NoError(t, err)
		listedSeconds, sampleSeconds = append(listedSeconds, seconds), append(sampleSeconds, movie.Tracks[0].ToSeconds(movie.Tracks[0].SumDurations()))
	}
	return listedSeconds, sampleSeconds
}

func TestTracksOfATitleEndTogether(t *testing.T) {
	for _, test := range []struct {
		videoSeconds, audioSeconds int
		expectedSampleSeconds      []float64 // of the audio and the video
	}{{22, 20, []float64{22, 22}}, {20, 22, []float64{22, 20}}} {
		source := buildArchive(map[string]string{"a.mp4": string(buildMP4(newVideoTrack(test.videoSeconds))), "b.m4a": string(buildMP4(newAudioTrack(test.audioSeconds)))})
		stored := storeBytes(t, source)
		stored.requireSource(t, source)
		listedSeconds, sampleSeconds := stored.measurePlaylists(t)
		require.InDeltaSlice(t, []float64{22, 22}, listedSeconds, 0.05)
		require.InDeltaSlice(t, test.expectedSampleSeconds, sampleSeconds, 0.05)
		require.Equal(t, 22_000, stored.Package.DurationMillis)
		require.Empty(t, stored.Warnings)
	}
}

func TestLongerPartKeepsTheCacheKeysOfTheOthers(t *testing.T) {
	files := map[string]string{"a.mp4": string(buildMP4(newVideoTrack(20), newAudioTrack(20)))}
	previous := storeBytes(t, buildArchive(files)).Package
	files["de.m4a"] = string(buildMP4(newAudioTrack(22)))
	edited, _ := storeEdit(t, previous, files, "de.m4a")
	for file := range previous.Files.All() {
		require.Equal(t, file.Kind != manifest.KindPlaylist, edited.FindFile(file.Path) != nil, file.Path)
	}
}

func openRestoredBytes(t *testing.T, source []byte) *storedVideo {
	asset, err := OpenRestored(bytes.NewReader(source), int64(len(source)), "")
	require.NoError(t, err)
	stored := storeAsset(t, asset)
	stored.requireSource(t, source)
	return stored
}

func TestLongestAndShortestPartsAreCompared(t *testing.T) {
	high := newVideoTrack(21)
	high.sampleBytes *= 4
	files := map[string]string{"low.mp4": string(buildMP4(newVideoTrack(19))), "high.mp4": string(buildMP4(high)), "en.m4a": string(buildMP4(newAudioTrack(17)))}
	_, err := openBytes(buildArchive(files))
	require.ErrorContains(t, err, `"high.mp4" lasts 21.0 s and "en.m4a" lasts 17.0 s`)

	// A title that v0.8.0 has stored can be restored and edited, but gets no further such part.
	stored := openRestoredBytes(t, buildArchive(files)).Package
	files["en.vtt"] = "WEBVTT\n"
	stored, _ = storeEdit(t, stored, files, "en.vtt")
	files["de.m4a"] = files["en.m4a"]
	source := buildArchive(files)
	_, err = TitleEdit{Previous: stored, WrittenPart: "de.m4a"}.OpenArchive(bytes.NewReader(source), int64(len(source)))
	require.ErrorIs(t, err, ErrInvalid)
}
