package media

import (
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/manifest"
	"github.com/sovira/vodstore/internal/media/track"
)

// patternFile is an MP4 file of any size whose sample data repeats a pattern.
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
		count += copy(buffer[count:], f.pattern[(offset+int64(count))%int64(len(f.pattern)):])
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

func BenchmarkRemuxFilm(b *testing.B) {
	source, size := newFilm()
	b.SetBytes(size)
	b.ReportAllocs()
	for b.Loop() {
		asset, err := Open(source, size)
		require.NoError(b, err)
		m, err := asset.Emit(b.Context(), func([]byte) error { return nil })
		require.NoError(b, err)
		b.ReportMetric(float64(len(manifest.Encode(m))), "manifest-bytes")
	}
}
