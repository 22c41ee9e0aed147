package fragmentstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

var exampleKey = video.CopyKey{Version: video.Version{0xab, 2, 3}, Fragment: 11, ID: 0xc0ffee}

func TestHeaderRoundTrip(t *testing.T) {
	original := header{
		Identity:   Identity{Key: exampleKey, VideoID: "pilot", Range: video.ObjectRange{First: 4, Count: 5}, FirstOffset: 6},
		blockCount: 5, blockBytes: 7 << 32, manifestBytes: 8, manifestChecksum: 9,
	}
	require.Len(t, original.encode(), int(original.getHeaderSize()))
	parsed, err := parseHeader(original.encode())
	require.NoError(t, err)
	require.Equal(t, original, parsed)
}

func FuzzParseHeader(f *testing.F) {
	f.Add((&header{Identity: Identity{Key: exampleKey, VideoID: "pilot"}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseHeader(data); err == nil {
			require.Equal(t, data[:parsed.getHeaderSize()], parsed.encode())
		}
	})
}

func FuzzParseFileName(f *testing.F) {
	for _, suffix := range []string{".123", ".0123", ".", ".1099511627776", ".12.tmp"} {
		f.Add(exampleKey.String() + suffix)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if key, size, valid := parseFileName(name); valid {
			require.Equal(t, name, formatFileName(key, size))
		}
	})
}
