package media

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestSegmentRunsOmitPlaylistsAndMarkWhatIsNoVariant(t *testing.T) {
	runs := storeBytes(t, buildArchive(listPackageFiles())).ListSegmentRuns()
	require.Len(t, runs, 3)
	// The segments of 50 and 30 bytes are padded to 56 and 32, and each has a header of 12.
	require.Equal(t, video.Run{Segments: video.ObjectRange{First: 4, Count: 2}, SegmentBytes: 56}, runs[1])
	require.Equal(t, []bool{false, true}, []bool{runs[0].IsAuxiliary, runs[2].IsAuxiliary})

	runs = storeBytes(t, buildMP4(newVideoTrack(8), newAudioTrack(8))).ListSegmentRuns()
	require.Len(t, runs, 1)
	require.Equal(t, video.ObjectRange{Count: 3}, runs[0].Segments, "the init segments and two segments")
}
