package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
)

// patchBox overwrites the 32-bit word at wordIndex in the payload of the first box of boxType.
func patchBox(file []byte, boxType string, wordIndex int, value uint32) []byte {
	patched := bytes.Clone(file)
	binary.BigEndian.PutUint32(patched[bytes.Index(file, []byte(boxType))+4+4*wordIndex:], value)
	return patched
}

func TestRefusalsNameTheCause(t *testing.T) {
	movie := buildMP4(newVideoTrack(4))
	withEntry := func(t testTrack, entryType string) []byte {
		t.entryType = entryType
		return buildMP4(t)
	}
	withFile := func(path, content string) []byte {
		files := listPackageFiles()
		files[path] = content
		return buildArchive(files)
	}
	twoEntries := newVideoTrack(1)
	twoEntries.extraEntry = mp4.BuildBox("avc1", make([]byte, 78))
	overlapping := patchBox(movie, "stsz", 1, 400)
	for chunk := range 20 {
		overlapping = patchBox(overlapping, "co64", 3+2*chunk, 0)
	}
	stream, fragmented, unfinished := buildTransportStream(0x1b, 0, 20), buildFragmentedMP4(2), buildUnfinishedMatroska(3)
	for cause, test := range map[string]struct {
		source   []byte
		expected error
	}{
		"not recognized":                     {[]byte("hello"), ErrUnsupported},
		"AVI":                                {[]byte("RIFF....AVI "), ErrUnsupported},
		`truncated or damaged: the "mdat"`:   {movie[:len(movie)-1], ErrInvalid},
		"no moov box":                        {movie[:12], ErrInvalid},
		"truncated: sample 2 of audio":       {fragmented[:len(fragmented)-24], ErrInvalid},
		`truncated or damaged: the "moof"`:   {buildFragmentedMP4(3)[:len(fragmented)+20], ErrInvalid},
		"truncated or damaged: element 0xa3": {unfinished[:len(unfinished)-1], ErrInvalid},
		"truncated: sample 0 of audio":       {patchBox(fragmented, "trun", 2, 1e6), ErrInvalid},
		`("mp4v") cannot be served`:          {withEntry(newVideoTrack(1), "mp4v"), ErrUnsupported},
		"it is encrypted":                    {withEntry(newVideoTrack(1), "encv"), ErrUnsupported},
		`("sowt") cannot be served`:          {withEntry(newAudioTrack(1), "sowt"), ErrUnsupported},
		"at least 4294967295 video and":      {patchBox(movie, "stsz", 2, 1<<32-1), ErrTooLarge},
		"declares 1000000 entries":           {patchBox(movie, "stts", 1, 1e6), ErrInvalid},
		"covers 7 samples, expected 100":     {patchBox(movie, "stts", 2, 7), ErrInvalid},
		"hold 20 samples, expected 100":      {patchBox(movie, "stsc", 3, 1), ErrInvalid},
		"several sample descriptions":        {buildMP4(twoEntries), ErrUnsupported},
		"samples overlap":                    {overlapping, ErrInvalid},
		"timescale 0":                        {patchBox(movie, "mdhd", 3, 0), ErrInvalid},
		"expected at most 172800 s":          {patchBox(movie, "stts", 3, 1e9), ErrTooLarge},
		`("A_VORBIS") cannot be served`:      {buildMatroska("A_VORBIS"), ErrUnsupported},
		"truncated or damaged: element":      {buildLacedMatroska()[:200], ErrInvalid},
		"exceed the block":                   {buildMatroska("A_AAC", []byte{0x81, 0, 0, 0x82, 1, 200, 0}), ErrInvalid},
		"packet at offset 6580 starts with":  {slices.Concat(stream[:35*188], stream[1:]), ErrInvalid},
		`("MPEG-2 video") cannot be served`:  {buildTransportStream(2, 0, 1), ErrUnsupported},
		"no program map table":               {stream[2*188:], ErrInvalid},
		"no .m3u8 playlist":                  {buildArchive(map[string]string{"a.txt": "a"}), ErrUnsupported},
		`part "a.mp4"`:                       {buildArchive(map[string]string{"a.mp4": "a"}), ErrUnsupported},
		"tar archive is truncated":           {buildArchive(listPackageFiles())[:515], ErrInvalid},
		"not a relative path inside":         {withFile("../a", ""), ErrInvalid},
		`"film/2.ts", which is missing`:      {withFile("film/low.m3u8", "#EXTM3U\n#EXTINF:1,\n2.ts\n#EXT-X-ENDLIST"), ErrInvalid},
		"byte order mark":                    {withFile("text.m3u8", "\ufeff#EXTM3U\n"), ErrInvalid},
		"leaves the directory":               {withFile("text.m3u8", "#EXTM3U\n#EXTINF:1,\n../a\n#EXT-X-ENDLIST"), ErrInvalid},
		"ends with EXT-X-ENDLIST":            {withFile("film/low.m3u8", "#EXTM3U\n#EXTINF:1,\n0.ts\n"), ErrInvalid},
		"it has 99 bytes, but playlist":      {withFile("film/all.mp4", strings.Repeat("a", 99)), ErrInvalid},
	} {
		t.Run(cause, func(t *testing.T) {
			_, err := openBytes(test.source)
			require.ErrorIs(t, err, test.expected)
			require.ErrorContains(t, err, cause)
			isUnreadable := cause == "no moov box" || cause == "it is encrypted"
			require.Equal(t, !isUnreadable, strings.Contains(err.Error(), "ffmpeg -i INPUT"), err)
		})
	}
	_, err := openBytes(nil)
	require.ErrorIs(t, err, ErrInvalid)
	require.ErrorContains(t, err, "empty")
}

func TestWrappedFilesAreNotAdvisedToUseFFmpeg(t *testing.T) {
	for source, advice := range map[string]string{"--x\r\nContent-Disposition: form-data": "curl -T", "PK\x03\x04": "extract it", "\x1f\x8b": "extract it"} {
		_, err := openBytes([]byte(source))
		require.ErrorIs(t, err, ErrUnsupported)
		require.ErrorContains(t, err, advice)
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	for _, source := range [][]byte{buildMP4(newVideoTrack(1)), buildLacedMatroska()} {
		for length := range source {
			_, err := openBytes(source[:length])
			require.True(t, isRefusal(err), "prefix of %d bytes: %v", length, err)
		}
	}
}

func isRefusal(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnsupported) || errors.Is(err, ErrTooLarge)
}

type failingReader struct {
	io.ReaderAt
	remainingReads atomic.Int32
}

func (r *failingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.remainingReads.Add(-1) < 0 {
		return 0, os.ErrClosed
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestReadFailureIsNotARefusal(t *testing.T) {
	for name, source := range listSmallSources() {
		for readCount, isComplete := 0, false; !isComplete; readCount++ {
			reader := &failingReader{ReaderAt: bytes.NewReader(source)}
			reader.remainingReads.Store(int32(readCount))
			asset, err := Open(reader, int64(len(source)))
			if err == nil {
				_, err = asset.Emit(t.Context(), func([]byte) error { return nil })
			}
			if isComplete = reader.remainingReads.Load() >= 0; !isComplete {
				require.ErrorIs(t, err, os.ErrClosed, "%s, read %d", name, readCount)
				require.False(t, isRefusal(err))
			}
		}
	}
}

// FuzzOpen checks that any input is either refused or stored so that it downloads unchanged.
// MEDIA_FUZZ_SEEDS may name a glob of more seed files.
func FuzzOpen(f *testing.F) {
	for _, source := range listSmallSources() {
		f.Add(source)
	}
	paths, _ := filepath.Glob(os.Getenv("MEDIA_FUZZ_SEEDS"))
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source []byte) {
		asset, err := openBytes(source)
		if err != nil {
			require.True(t, isRefusal(err), err)
			return
		}
		stored := storeAsset(t, asset)
		if stored.requireSource(t, source); stored.Package != nil && stored.Package.Multivariant == "" {
			return // Only DASH players can play it.
		}
		playlist, err := hls.ParsePlaylist("entry.m3u8", string(hls.RenderMultivariant(stored.Manifest, "")), manifest.MaxObjectCount)
		require.NoError(t, err)
		for _, reference := range playlist.References {
			require.NotEmpty(t, stored.getResource(t, reference.Path))
		}
	})
}

func FuzzDecodeRecipe(f *testing.F) {
	f.Add([]byte{5, 0, 2, 1, 3, 8, 'a', 'b'})
	f.Fuzz(func(t *testing.T, plain []byte) {
		const windowBytes = 10
		m := &manifest.Manifest{Objects: []manifest.Object{{Size: 20}, {}}, Windows: []manifest.Window{{Object: 1, Length: windowBytes}}}
		stored := storedVideo{Manifest: m, objects: [][]byte{make([]byte, 20), getCompressor().EncodeAll(plain, []byte{recipeVersion})}}
		m.Objects[1].Size = uint32(len(stored.objects[1]))
		if source, err := io.ReadAll(stored.openSource()); err == nil {
			require.Len(t, source, windowBytes)
		}
	})
}
