package media

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
)

func TestMatroskaPoseBecomesDisplayMatrix(t *testing.T) {
	const one, minusOne = 0x10000, 0xffff0000
	encodeFloat := func(value float32) []byte { return mp4.EncodeWords(math.Float32bits(value)) }
	for _, test := range []struct {
		yaw, roll float32
		expected  []uint32
	}{
		{0, 90, []uint32{0, minusOne, 0, one, 0}},
		{180, 0, []uint32{minusOne, 0, 0, 0, one}},
		{-180, 180, []uint32{one, 0, 0, 0, minusOne}},
		{180, 90, []uint32{0, one, 0, one, 0}},
	} {
		projection := buildElement("\x76\x70", buildElement("\x76\x73", encodeFloat(test.yaw)), buildElement("\x76\x75", encodeFloat(test.roll)))
		source := buildVideoMatroska("\x00\x00\x00\x01\x65", buildElement("\x86", []byte("V_MPEG4/ISO/AVC")), buildElement("\x63\xa2", avcConfig), buildElement("\xe0", projection))
		require.Equal(t, mp4.EncodeWords(test.expected...), storeBytes(t, source).demuxRendition(t, 0).Geometry[:20], "%v", test)
	}
}
