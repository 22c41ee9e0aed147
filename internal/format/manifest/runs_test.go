package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterleavedRenditionsHaveNoRuns(t *testing.T) {
	m := &Manifest{Format: FormatPackage, Objects: make([]Object, 6), Package: &Package{}}
	var files []File
	for rendition := range 2 {
		files = append(files, File{Kind: KindPlaylist, Rendition: rendition, Parts: []FilePart{{}}},
			File{Kind: KindSegment, Rendition: rendition, Parts: []FilePart{{Slice{Object: 1 + rendition}, 0, 4000}, {Slice{Object: 3 + rendition}, 4000, 4000}}})
	}
	m.Package.Files = NewFileList(files...)
	for index := range m.Objects {
		require.Equal(t, index+1, m.GetRunEnd(index))
	}
}
