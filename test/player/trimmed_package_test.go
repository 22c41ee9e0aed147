package player

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// openTrimmedPackage returns the served files of a DASH package whose edit lists trim 1.3 s of video and 1 s of audio.
func openTrimmedPackage(t *testing.T, options string) (contentByPath map[string]string, warnings []string) {
	sourceDirectory, packageDirectory := t.TempDir(), t.TempDir()
	runFFmpeg(t, sourceDirectory, "-f lavfi -i testsrc2=size=160x90:duration=13 -f lavfi -i sine=duration=13:sample_rate=48000 "+h264+"-g 50 -c:a aac", "source.mp4")
	runFFmpeg(t, sourceDirectory, "-ss 3.3 -i source.mp4 -c copy", "cut.mp4")
	runFFmpeg(t, sourceDirectory, "-i cut.mp4 -c copy "+options, packageDirectory+"/manifest.mpd")
	archive, err := client.OpenArchive(packageDirectory)
	require.NoError(t, err)
	files, err := hlspackage.ListFiles(archive, archive.Size())
	require.NoError(t, err)
	directory, err := hlspackage.Open(archive, files, "")
	require.NoError(t, err)
	contentByPath = map[string]string{}
	for _, file := range directory.Files {
		source := file.Generated
		if source == nil {
			source = archive
		}
		content, err := io.ReadAll(io.NewSectionReader(source, file.Offset, file.Size))
		require.NoError(t, err)
		contentByPath[file.Path] = string(content)
	}
	return contentByPath, directory.Warnings
}

// hls.js does not end a playlist whose last segment is shorter than the trim. That of the audio lasts 0.7 s in the MPD.
func TestLastSegmentOutlastsTheTrimOfItsEditList(t *testing.T) {
	t.Parallel()
	for options, sourcePaths := range map[string][]string{
		"":               {"init-stream1.m4s", "chunk-stream1-00001.m4s", "chunk-stream1-00002.m4s", "chunk-stream1-00003.m4s"},
		"-single_file 1": {"manifest-stream1.mp4"},
	} {
		files, _ := openTrimmedPackage(t, options)
		playlist, err := hls.ParsePlaylist("_hls1.m3u8", files["_hls1.m3u8"], 100)
		require.NoError(t, err)
		require.Greater(t, playlist.References[len(playlist.References)-1].Seconds, 1.1)
		var expected, actual []byte
		for _, path := range sourcePaths {
			expected = append(expected, files[path]...)
		}
		var totalSeconds float64
		for _, reference := range playlist.References {
			totalSeconds += reference.Seconds
			content := files[reference.Path]
			if reference.Length > 0 {
				content = content[reference.Offset:][:reference.Length]
			}
			actual = append(actual, content...)
		}
		expectedSeconds := map[string]float64{"": 9.7, "-single_file 1": 10.717}[options] // The durations of byte ranges include the trim.
		require.InDelta(t, expectedSeconds, totalSeconds, 0.1, "options %q", options)
		require.True(t, slices.Equal(expected, actual), "the audio playlist lists other bytes than the MPD with options %q", options)
	}
}

func TestVideoThatIsTrimmedWithinAGOPGetsAWarning(t *testing.T) {
	t.Parallel()
	_, warnings := openTrimmedPackage(t, "")
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], `representation "0" starts 1.3 s after its first keyframe`)
}
