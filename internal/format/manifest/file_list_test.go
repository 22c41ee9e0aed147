package manifest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func TestFileListReturnsItsFiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var files []File
	for index := range 500 {
		file := File{Path: fmt.Sprint(strings.Repeat("d/", index%3*100), index), Kind: FileKind(random.IntN(int(kindCount))), Rendition: random.IntN(math.MaxInt32)}
		for range []int{0, 1, 1, 1, 1, 1, 3, 100}[random.IntN(8)] {
			slice := Slice{random.IntN(MaxObjectCount), random.IntN(MaxObjectBytes), random.IntN(MaxObjectBytes)}
			file.Parts = append(file.Parts, FilePart{slice, random.Uint32(), random.Uint32()})
		}
		files = append(files, file)
	}
	slices.SortFunc(files, func(x, y File) int { return strings.Compare(x.Path, y.Path) })
	p := &Package{Files: NewFileList(files...)}
	require.Equal(t, files, slices.Collect(p.Files.All()))
	for _, expected := range files {
		require.Equal(t, &expected, p.FindFile(expected.Path))
		require.Nil(t, p.FindFile(expected.Path+"!"))
	}
	require.Nil(t, p.FindFile(""))
	require.Nil(t, (&Package{}).FindFile("0"))
}

// encodeLadder returns the manifest of a package with 7 renditions of 2 hours, and its first playlist.
func encodeLadder() (encoded, firstPlaylist []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	m := &Manifest{Format: FormatPackage, Package: &Package{IsCompact: true, InlineObjects: map[int]*InlineObject{}}}
	var files []File
	addFile := func(file File, object Object, part FilePart) {
		part.Slice = Slice{Object: len(m.Objects), Length: int(object.Size)}
		file.Parts = []FilePart{part}
		files, m.Objects = append(files, file), append(m.Objects, object)
	}
	for rendition := range 7 {
		var playlist []byte
		for index := range uint32(1800) {
			name := fmt.Sprintf("segment_%d_%05d.m4s", rendition, index)
			playlist = fmt.Appendf(playlist, "#EXTINF:4.000000,\n%s\n", name)
			addFile(File{Path: fmt.Sprintf("video_%d/%s", rendition, name), Kind: KindSegment, Rendition: rendition},
				Object{Size: 2e6 + random.Uint32N(1e6)}, FilePart{StartMillis: 4000 * index, DurationMillis: 4000})
		}
		if m.Package.InlineObjects[len(m.Objects)] = NewInlineObject(playlist); rendition == 0 {
			firstPlaylist = playlist
		}
		addFile(File{Path: fmt.Sprintf("video_%d/video.m3u8", rendition), Rendition: rendition}, Object{uint32(len(playlist)), xxh3.Hash(playlist)}, FilePart{})
	}
	m.Package.Files = NewFileList(files...)
	return Encode(m), firstPlaylist
}

func TestDecodedLadderIsCompact(t *testing.T) {
	encoded, playlist := encodeLadder()
	m, err := Decode(encoded)
	require.NoError(t, err)
	require.Less(t, m.EstimateMemory(), 40*len(m.Objects))

	inline := m.Package.InlineObjects[m.Package.FindFile("video_0/video.m3u8").Parts[0].Object]
	tail := inline.GetBytes()[100:]
	runtime.GC()
	require.Same(t, &tail[0], &inline.GetBytes()[100], "responses share a playlist")
	runtime.GC()
	require.Nil(t, inline.decompressed.Value(), "no response uses the playlist")
	require.Equal(t, playlist, inline.GetBytes())
}

func BenchmarkLadder(b *testing.B) {
	encoded, _ := encodeLadder()
	m, err := Decode(encoded)
	require.NoError(b, err)
	b.Run("Decode", func(b *testing.B) {
		for b.Loop() {
			_, _ = Decode(encoded)
		}
		b.ReportMetric(float64(m.EstimateMemory()), "held-bytes")
	})
	b.Run("FindFile", func(b *testing.B) {
		for b.Loop() {
			m.Package.FindFile("video_3/segment_3_00900.m4s")
		}
	})
}
