package references

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
)

// The kinds of references are tested on a cluster, in test/operations.
func FuzzEachDocumentIsReadOnce(f *testing.F) {
	f.Add("#EXTM3U\n#EXT-X-DATERANGE:X-ASSET-URI=\"b.m3u8\"", "#EXTM3U\na.m3u8\nb.m3u8\nc")
	f.Add("#EXTM3U\n#EXT-X-DATERANGE:X-ASSET-LIST=\"b.m3u8\"", `{"ASSETS": [{"URI": "../c"}, {"URI": "c"}]}`)
	f.Add("#EXTM3U\n#EXT-X-SESSION-DATA:DATA-ID=\"com.apple.hls.chapters\",URI=\"c\"", `[{"images": 1}]`)
	var files []manifest.File
	for index, path := range []string{"a.m3u8", "b.m3u8", "c"} {
		files = append(files, manifest.File{Path: path, Kind: manifest.KindOther, Parts: []manifest.FilePart{{Slice: manifest.Slice{Object: index}}}})
	}
	files[0].Kind = manifest.KindPlaylist
	m := &manifest.Manifest{Package: &manifest.Package{Files: manifest.NewFileList(files...)}}
	f.Fuzz(func(t *testing.T, entry, other string) {
		isRead := map[int]bool{}
		unreferenced, err := FindUnreferenced(m, func(resource hls.Resource) (string, error) {
			index := resource.Slices[0].Object
			require.False(t, isRead[index])
			isRead[index] = true
			return []string{entry, other, other}[index], nil
		})
		require.NoError(t, err)
		for index := range isRead {
			require.NotContains(t, unreferenced, files[index].Path)
		}
	})
}
