package media

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
)

func TestZeroedMediaDataSizeIsRefused(t *testing.T) {
	source := buildFragmentedMP4(4)
	offset := bytes.Index(source, []byte("mdat")) - 4
	for _, size := range []int{0, len(source) - offset, bytes.LastIndex(source, []byte("moof")) - 4 - offset} {
		copy(source[offset:], mp4.EncodeWords(uint32(size)))
		_, err := openBytes(source)
		require.ErrorIs(t, err, ErrInvalid, "size=%d", size)
	}
}

func TestLastMediaDataBoxMayHaveSizeZero(t *testing.T) {
	source := append(buildFragmentedMP4(4), mp4.BuildBox("mfra", make([]byte, 16))...)
	expected := storeBytes(t, source).Duration()
	clear(source[bytes.LastIndex(source, []byte("mdat"))-4:][:4])
	require.Equal(t, expected, storeBytes(t, source).Duration())
}
