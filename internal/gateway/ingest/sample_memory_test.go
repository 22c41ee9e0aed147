package ingest

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
	"github.com/sovira/vodstore/internal/platform/tarview"
)

func TestPaddingOfASmallFileIsReserved(t *testing.T) {
	file := mp4.BuildInitSegment(&track.Track{Kind: track.Audio, Codec: "mp4a", Config: track.BuildESDS(track.ObjectTypeAAC, []byte{0x11, 0x90}), Timescale: 48000})
	samples := slices.Repeat([]track.Sample{{Size: 1, Duration: 1024}}, 10)
	samples[5].Duration = 3600 * 48000
	file = append(mp4.AppendFragmentHeader(file, 1, 0, samples), make([]byte, len(samples))...)
	reserved := &reservation{Memory: NewMemory(96 << 20), sourceBytes: int64(len(file)), objectBytes: typicalObjectBytes}
	for _, expected := range []error{errNeedsMemory, nil} {
		require.NoError(t, reserved.acquire(t.Context(), nil))
		_, err := media.Open(&meteredSource{ReaderAt: bytes.NewReader(file), reserved: reserved}, int64(len(file)))
		require.ErrorIs(t, err, expected)
		reserved.release()
	}
	require.Same(t, reserved.large, reserved.pool)
}

// measureReservation returns the reservation after media.Open of file.
func measureReservation(t *testing.T, file []byte) *reservation {
	reserved := &reservation{Memory: NewMemory(3 << 30), sourceBytes: int64(len(file)), objectBytes: typicalObjectBytes}
	require.NoError(t, reserved.acquire(t.Context(), nil))
	_, err := media.Open(&meteredSource{ReaderAt: bytes.NewReader(file), reserved: reserved}, int64(len(file)))
	require.NoError(t, err)
	return reserved
}

func TestSampleListsOfARemuxedTransportStreamAreReserved(t *testing.T) {
	const frameCount, slicesPerFrame, sampleBytes, unitBytes = 10_000, 10, 24, 16
	buildPacket := func(pid byte, payload ...byte) []byte {
		return slices.Concat([]byte{0x47, 0x40, pid, 0x10}, payload, bytes.Repeat([]byte{0xff}, 184-len(payload)))
	}
	file := slices.Concat(buildPacket(0, 0, 0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xe0, 32),
		buildPacket(32, 0, 2, 0xb0, 18, 0, 1, 0xc1, 0, 0, 0xe0, 33, 0xf0, 0, 0x1b, 0xe0, 33, 0xf0, 0))
	parameterSets := []byte{0, 0, 1, 0x67, 100, 0, 30, 0x80, 0, 0, 1, 0x68, 0x80} // Only the first keyframe has them, which needs a remux.
	for frameIndex := range frameCount {
		time := frameIndex * 3600
		header := []byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21, byte(time >> 22), byte(time>>14) | 1, byte(time >> 7), byte(time<<1) | 1}
		payload := slices.Concat(header, parameterSets, []byte{0, 0, 1, 0x65, 0x88}, bytes.Repeat([]byte{0, 0, 1, 0x65, 0x48}, slicesPerFrame-1))
		file, parameterSets = append(file, buildPacket(33, payload...)...), nil
	}
	require.GreaterOrEqual(t, measureReservation(t, file).sampleListBytes, int64(frameCount*(sampleBytes+slicesPerFrame*unitBytes)))
}

func TestHashBuffersOfATitleAreReserved(t *testing.T) {
	const segmentBytes = 20 << 20
	part := mp4.BuildInitSegment(&track.Track{Kind: track.Audio, Codec: "mp4a", Config: track.BuildESDS(track.ObjectTypeAAC, []byte{0x11, 0x90}), Timescale: 48000})
	part = append(mp4.AppendFragmentHeader(part, 1, 0, []track.Sample{{Size: segmentBytes, Duration: 1024}}), make([]byte, segmentBytes)...)
	var archive tarview.Archive
	require.NoError(t, archive.AddFile("en.m4a", bytes.NewReader(part), int64(len(part))))
	file, err := io.ReadAll(io.NewSectionReader(&archive, 0, archive.Size()))
	require.NoError(t, err)
	require.GreaterOrEqual(t, measureReservation(t, file).objectBytes, int64(segmentBytes))
}
