package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *storedVideo) listRunEnds() (ends []int) {
	for index := range s.Objects {
		ends = append(ends, s.GetRunEnd(index))
	}
	return ends
}

func TestPackageIsStoredByRendition(t *testing.T) {
	files := listPackageFiles()
	stored, high := storeBytes(t, buildArchive(files)), files["film/all.mp4"]
	for index, expected := range []string{
		files["film/low.m3u8"], files["film/0.ts"], files["film/1.ts"],
		files["film/high.m3u8"] + high[:10], high[20:70], high[70:100],
		files["text.m3u8"], files["a b.vtt"],
		files["film/frames.m3u8"],
		high[10:20] + high[100:] + files["film/master.m3u8"],
	} {
		require.Equal(t, expected, string(stored.objects[index]), "object %d", index)
	}
	require.False(t, stored.IsInterleaved())
	require.Equal(t, []int{3, 3, 3, 6, 6, 6, 8, 8, 9, 10, 11}, stored.listRunEnds())
}

func TestRunOfASingleFileEndsBeforeItsRecipes(t *testing.T) {
	require.Equal(t, []int{3, 3, 3, 4}, storeBytes(t, buildMP4(newVideoTrack(8), newAudioTrack(8))).listRunEnds())
	require.Equal(t, []int{2, 2}, storeBytes(t, buildTransportStream(0x1b, 0, 8)).listRunEnds())
}
