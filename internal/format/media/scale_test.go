package media

import (
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// patternFile is a file of any size: a header, then a repeated pattern.
type patternFile struct{ header, pattern []byte }

func newPatternFile(tracks ...testTrack) (source io.ReaderAt, size int64) {
	header, dataBytes := buildMP4Header(tracks...)
	pattern := generateBytes(1_000_003)
	for i := range pattern {
		pattern[i] |= 0x84
	}
	size = int64(len(header)) + dataBytes
	return io.NewSectionReader(&patternFile{header, pattern}, 0, size), size
}

func (f *patternFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, f.header[min(offset, int64(len(f.header))):])
	for count < len(buffer) {
		count += copy(buffer[count:], f.pattern[(offset+int64(count-len(f.header)))%int64(len(f.pattern)):])
	}
	return count, nil
}

// newFilm returns a 2-hour film of 5.2 GB.
func newFilm() (io.ReaderAt, int64) {
	video, audio := newVideoTrack(7200), newAudioTrack(7200)
	video.sampleBytes, video.perChunk, audio.sampleBytes, audio.perChunk = 28_000, 1, 400, 2
	return newPatternFile(video, audio)
}

// Total allocation bounds the peak without depending on when the collector runs.
func TestOpenAllocatesLittle(t *testing.T) {
	atLimit := newAudioTrack(0)
	atLimit.sampleCount, atLimit.perChunk = track.MaxSampleCount, 100_000
	film, filmSize := newFilm()
	limitFile, limitSize := newPatternFile(atLimit)
	for _, test := range []struct {
		source   io.ReaderAt
		size     int64
		maxBytes uint64
	}{{film, filmSize, 16 << 20}, {limitFile, limitSize, 110 << 20}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Open(test.source, test.size)
		require.NoError(t, err)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, test.maxBytes)
	}
}

func BenchmarkRemuxFilm(b *testing.B) { benchmarkRemux(b, newFilm) }

func benchmarkRemux(b *testing.B, create func() (io.ReaderAt, int64)) {
	source, size := create()
	b.SetBytes(size)
	b.ReportAllocs()
	for b.Loop() {
		asset, err := Open(source, size)
		require.NoError(b, err)
		m, err := asset.Emit(b.Context(), func([]byte) error { return nil })
		if errors.Is(err, ErrLayoutChanged) {
			m, err = asset.Emit(b.Context(), func([]byte) error { return nil })
		}
		require.NoError(b, err)
		b.ReportMetric(float64(len(manifest.Encode(m))), "manifest-bytes")
	}
}

// BenchmarkRemuxAtLimits has the largest sample count and the largest segments together. Run one
// case in each process and read the process's peak RSS.
func BenchmarkRemuxAtLimits(b *testing.B) {
	for name, create := range map[string]func() (io.ReaderAt, int64){
		"progressive": func() (io.ReaderAt, int64) {
			video, audio := newVideoTrack(0), newAudioTrack(0)
			video.sampleCount, video.sampleBytes, video.sampleMillis, video.gop, video.perChunk = 5000, 1<<20, 800, 5000, 1
			audio.sampleCount, audio.sampleMillis, audio.perChunk = track.MaxSampleCount-5000, 1, 800
			return newPatternFile(video, audio)
		},
		"fragmented": func() (io.ReaderAt, int64) {
			fragment := mp4.AppendFragmentHeader(nil, 1, 0, slices.Repeat([]track.Sample{{Size: 1, Duration: 1}}, 1000))
			header := patchBox(buildFragmentedMP4(0), "mdhd", 3, 1000)
			return repeatPattern(header, append(fragment, make([]byte, 1000)...), track.MaxSampleCount/1000)
		},
		"matroska": func() (io.ReaderAt, int64) {
			return repeatPattern(buildUnfinishedMatroska(0), buildElement("\xa3", []byte{0x81, 0, 0, 0x80, 1}), track.MaxSampleCount)
		},
	} {
		b.Run(name, func(b *testing.B) { benchmarkRemux(b, create) })
	}
}

func repeatPattern(header, pattern []byte, count int) (io.ReaderAt, int64) {
	size := int64(len(header) + count*len(pattern))
	return io.NewSectionReader(&patternFile{header, pattern}, 0, size), size
}

func BenchmarkRemuxFile(b *testing.B) {
	path := os.Getenv("MEDIA_FILE")
	if path == "" {
		b.Skip("MEDIA_FILE is not set")
	}
	file, err := os.Open(path)
	require.NoError(b, err)
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	require.NoError(b, err)
	benchmarkRemux(b, func() (io.ReaderAt, int64) { return file, size })
}
