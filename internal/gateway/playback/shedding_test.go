package playback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
)

func TestRungsExcludeTheAudio(t *testing.T) {
	stored := &manifest.Manifest{Package: &manifest.Package{DurationMillis: 8000, Multivariant: "#EXT-X-MEDIA:URI=\"b.m3u8\"\n#EXT-X-STREAM-INF:\na.m3u8\n#EXT-X-STREAM-INF:\nc.m3u8\n"}}
	var files []manifest.File
	for rendition, segmentBytes := range []int{2_500_000, 64_000, 750_000} {
		name, segments := string(rune('a'+rendition)), []manifest.FilePart{}
		for range 2 {
			segments = append(segments, manifest.FilePart{Slice: manifest.Slice{Object: len(stored.Objects), Length: segmentBytes}, DurationMillis: 4000})
			stored.Objects = append(stored.Objects, manifest.Object{Size: uint32(segmentBytes)})
		}
		files = append(files,
			manifest.File{Path: name + ".m3u8", Rendition: rendition}, manifest.File{Path: name + ".mp4", Kind: manifest.KindSegment, Rendition: rendition, Parts: segments})
	}
	stored.Package.Files = manifest.NewFileList(files...)
	bitrates, requested := listRungs(stored, 1)
	require.InEpsilonSlice(t, []float64{1.5e6, 5e6}, bitrates, 1e-3)
	require.Equal(t, bitrates[1], requested)
	_, requested = listRungs(stored, 2)
	require.Zero(t, requested)
}
