package download

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const sampleBytes, objectSampleCount = 500, 8

// reorderedSource is a video whose source takes the samples of its objects in any order.
type reorderedSource struct {
	manifest  manifest.Manifest
	objects   [][]byte
	content   []byte
	readTime  time.Duration
	readCount atomic.Int64
}

// newReorderedSource interleaves the samples of each group of objects, and has one window for each list of groups.
func newReorderedSource(t *testing.T, format manifest.Format, objectCount int, windows ...[][]int) *reorderedSource {
	s, random := &reorderedSource{manifest: manifest.Manifest{Format: format}}, rand.NewChaCha8([32]byte{})
	for index := range objectCount {
		s.objects = append(s.objects, make([]byte, objectSampleCount*sampleBytes))
		_, _ = random.Read(s.objects[index])
	}
	compressor, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for _, groups := range windows {
		var steps []byte
		start := len(s.content)
		for _, group := range groups {
			for sample := range objectSampleCount {
				for _, index := range group {
					s.content = append(s.content, s.objects[index][sample*sampleBytes:][:sampleBytes]...)
					for _, field := range []int{index + 1, sample * sampleBytes, sampleBytes} {
						steps = binary.AppendUvarint(steps, uint64(field))
					}
				}
			}
		}
		s.manifest.Windows = append(s.manifest.Windows, manifest.Window{Object: len(s.objects), Length: len(s.content) - start})
		s.objects = append(s.objects, compressor.EncodeAll(append(binary.AppendUvarint(nil, uint64(len(steps))), steps...), []byte{1}))
	}
	for _, object := range s.objects {
		s.manifest.Objects = append(s.manifest.Objects, manifest.Object{Size: uint32(len(object))})
	}
	return s
}

// requireRange returns the number of objects that a download of the range reads.
func (s *reorderedSource) requireRange(t *testing.T, usesWindows bool, offset, length int) int {
	var received bytes.Buffer
	require.NoError(t, NewPool(poolBytes, "", nil).Copy(t.Context(), &received, Source{
		Manifest: &s.manifest, ReadsAhead: func() bool { return usesWindows },
		Read: func(_ context.Context, index, _ int) (*buffer.Buffer, error) {
			s.readCount.Add(1)
			time.Sleep(s.readTime)
			return buffer.Copy(s.objects[index]), nil
		},
	}, int64(offset), int64(length)))
	require.True(t, bytes.Equal(s.content[offset:][:length], received.Bytes()))
	return int(s.readCount.Swap(0))
}

func TestInterleavedTracksOfATitleAreReadOnce(t *testing.T) {
	const segmentCount = 30
	for _, trackCount := range []int{2, 7, 17} {
		groups := make([][]int, segmentCount)
		for index := range trackCount * segmentCount {
			groups[index%segmentCount] = append(groups[index%segmentCount], index)
		}
		title := newReorderedSource(t, manifest.FormatTitle, trackCount*segmentCount, groups[:10], groups[10:])
		for _, usesWindows := range []bool{false, true} {
			require.Equal(t, len(title.objects), title.requireRange(t, usesWindows, 0, len(title.content)), "%d tracks", trackCount)
		}
	}
}

func TestReadAheadFollowsAnUnsortedArchive(t *testing.T) {
	const objectCount, size = 300, objectSampleCount * sampleBytes
	var groups [][]int
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(objectCount) {
		groups = append(groups, []int{index})
	}
	archive := newReorderedSource(t, manifest.FormatPackage, objectCount, groups[:100], groups[100:200], groups[200:])
	// This also creates the shared decompressor, whose channels must not belong to a synctest bubble.
	require.Equal(t, 2, archive.requireRange(t, false, size, 1), "one byte needs a recipe and an object")
	archive.readTime = readTime
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		require.Equal(t, len(archive.objects), archive.requireRange(t, false, 0, len(archive.content)))
		require.Less(t, time.Since(startedAt), objectCount*readTime/5)
		require.Equal(t, 150+2, archive.requireRange(t, false, 50*size+1, 150*size-1), "the range has 150 objects in 2 windows")
	})
}
