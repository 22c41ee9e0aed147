package media

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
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
	require.Equal(t, []int{3, 3, 3, 6, 6, 6, 8, 8, 9, 10, 11}, stored.listRunEnds())
}

func TestRunOfASingleFileEndsBeforeItsRecipes(t *testing.T) {
	require.Equal(t, []int{3, 3, 3, 4}, storeBytes(t, buildMP4(newVideoTrack(8), newAudioTrack(8))).listRunEnds())
	require.Equal(t, []int{2, 2}, storeBytes(t, buildTransportStream(0x1b, 0, 8)).listRunEnds())
}

func TestPlaylistsAndInitSegmentsNeedNoRead(t *testing.T) {
	files := listPackageFiles()
	files["text.m3u8"] += fmt.Sprintf("#%x\n", make([]byte, maxInlineBytes/2))
	stored := storeBytes(t, buildArchive(files))
	for path, expected := range map[string]int{"film/low.m3u8": 0, "film/high.m3u8": 0, "film/all.mp4": 0, "film/0.ts": 1, "film/frames.m3u8": 1, "text.m3u8": 1} {
		file, _ := hls.Resolve(stored.Manifest, path)
		require.Len(t, file.SelectRange(0, 10).Slices, expected, path)
		require.Equal(t, path == "film/0.ts", file.SelectRange(0, 10).Kind == hls.KindSegment, path)
	}
}

func TestCompactManifestIsSmallerDespiteItsPlaylists(t *testing.T) {
	files := map[string]string{"master.m3u8": "#EXTM3U\n"}
	for rendition := range 6 {
		files["master.m3u8"] += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"avc1\"\n%d/media.m3u8\n", rendition)
		playlist := "#EXTM3U\n"
		for segment := range 120 {
			files[fmt.Sprintf("%d/%d.m4s", rendition, segment)] = string(make([]byte, 500*(rendition+1)+segment*segment%300))
			playlist += fmt.Sprintf("#EXTINF:4.000,\n%d.m4s\n", segment)
		}
		files[fmt.Sprintf("%d/media.m3u8", rendition)] = playlist + "#EXT-X-ENDLIST\n"
	}
	stored := storeBytes(t, buildArchive(files))
	compact := manifest.Encode(stored.Manifest)
	stored.Package.IsCompact = false
	plain := manifest.Encode(stored.Manifest)
	t.Logf("%d bytes instead of %d", len(compact), len(plain))
	require.Less(t, len(compact), len(plain)/2)
}
