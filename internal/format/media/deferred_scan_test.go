package media

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mpegts"
)

// buildLargeTransportStream follows each frame with null packets.
func buildLargeTransportStream(seconds int) (source []byte) {
	null := slices.Concat([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184))
	for packet := range slices.Chunk(buildTransportStream(0x1b, 0, seconds), 188) {
		source = append(append(source, packet...), bytes.Repeat(null, minDeferredScanBytes/188/seconds/2)...)
	}
	return source
}

func TestDeferredScanEqualsACompleteOne(t *testing.T) {
	for seconds := 40; seconds < 44; seconds++ {
		source := buildLargeTransportStream(seconds)
		source = source[:len(source)/188*2*seconds/(2*seconds+1)*188] // The last segment may be too short to keep.
		if seconds%2 == 1 {
			source = addArrivalTimes(source)[2:]
		}
		deferred, err := openBytes(source)
		require.NoError(t, err)
		require.NotNil(t, deferred.deferredFraming)
		complete := &Asset{source: deferred.source, size: deferred.size}
		complete.layout, err = layOutTransportStream(complete.source, complete.size, *deferred.deferredFraming, func(mpegts.Segment) error { return nil })
		require.NoError(t, err)
		expected := storeAsset(t, complete)
		for range 2 {
			stored := storeAsset(t, deferred)
			require.Equal(t, expected.Manifest, stored.Manifest)
			stored.requireSource(t, source)
		}
	}
}

func TestDeferredScanReportsFailures(t *testing.T) {
	source, writeErr := buildLargeTransportStream(100), errors.New("write failed")
	asset, err := openBytes(source)
	require.NoError(t, err)
	_, err = asset.Emit(t.Context(), func([]byte) error { return writeErr })
	require.ErrorIs(t, err, writeErr)
	source[len(source)-188] = 0
	_, err = asset.Emit(t.Context(), func([]byte) error { return nil })
	require.ErrorIs(t, err, ErrInvalid)
}

// trackingSource records the end of the furthest read.
type trackingSource struct {
	io.ReaderAt
	maxEnd atomic.Int64
}

func (s *trackingSource) ReadAt(destination []byte, offset int64) (int, error) {
	s.maxEnd.Store(max(s.maxEnd.Load(), offset+int64(len(destination))))
	return s.ReaderAt.ReadAt(destination, offset)
}

func TestLargeTransportStreamIsEmittedBeforeItsEndIsRead(t *testing.T) {
	data := buildLargeTransportStream(200)
	source := &trackingSource{ReaderAt: bytes.NewReader(data)}
	asset, err := Open(source, int64(len(data)))
	require.NoError(t, err)
	_, err = asset.Emit(t.Context(), func([]byte) error { return io.ErrClosedPipe })
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Less(t, source.maxEnd.Load(), int64(len(data)/2))
}

func TestDeferredScanStartsOverIfTheStreamBecomesIrregular(t *testing.T) {
	source := buildLargeTransportStream(200) // Its first half has more segments than the scan can queue.
	copy(source[len(source)/2:], buildStreamWithParameterSetsOnce(source[len(source)/2:]))
	asset, err := openBytes(source)
	require.NoError(t, err)
	_, err = asset.Emit(t.Context(), func([]byte) error { return nil })
	require.ErrorIs(t, err, ErrLayoutChanged)
	stored := storeAsset(t, asset)
	stored.requireSource(t, source)
	require.Len(t, stored.demuxRendition(t, 0).Samples, 400)
}
