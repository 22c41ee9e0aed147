package ingest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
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
