package markerlog

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func scanContent(t *testing.T, parts ...[]byte) (markers []video.Marker, isDamaged bool) {
	isDamaged, err := scanLines(bytes.NewReader(slices.Concat(parts...)), func(marker *video.Marker) { markers = append(markers, *marker) })
	require.NoError(t, err)
	return markers, isDamaged
}

func TestTornAppendDamagesNoOtherMarker(t *testing.T) {
	first, second := appendLine(nil, &testMarkers[0]), appendLine(nil, &testMarkers[1])
	for name, previous := range map[string][]byte{"present format": first, "v0.6.0": bytes.TrimSuffix(first, []byte("\r"))} {
		for length := range len(second) - 1 {
			for _, zeroCount := range []int{0, 1, 232} {
				for nextCount := range 2 {
					markers, isDamaged := scanContent(t, previous, second[:length], make([]byte, zeroCount), bytes.Repeat(second, nextCount))
					require.Equal(t, testMarkers[:1+nextCount], markers, "%s: length=%d zeroCount=%d", name, length, zeroCount)
					require.False(t, isDamaged, "%s: length=%d zeroCount=%d", name, length, zeroCount)
				}
			}
		}
	}
}

func TestEveryLossOfACompleteLineIsReported(t *testing.T) {
	content := appendLine(appendLine(nil, &testMarkers[0]), &testMarkers[1])
	for bitIndex := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		markers, isDamaged := scanContent(t, damaged)
		require.True(t, isDamaged || len(markers) == len(testMarkers), "bitIndex=%d", bitIndex)
	}
	for offset := range len(content) - 32 {
		damaged := slices.Clone(content)
		clear(damaged[offset:][:32])
		_, isDamaged := scanContent(t, damaged, content)
		require.True(t, isDamaged || damaged[offset+32] == '\n', "offset=%d", offset)
	}
}

func TestCompactionRemembersDamageUntilItIsObsolete(t *testing.T) {
	log := New(t.TempDir())
	require.NoError(t, os.WriteFile(log.path, []byte("\nnot base64\n"), 0o600))
	for _, isObsolete := range []bool{false, false, true} {
		require.NoError(t, log.Compact(t.Context(), time.Now(), func(*video.Marker) bool { return isObsolete }))
		markers, isDamaged := scanLog(t, log)
		require.Empty(t, markers)
		require.Equal(t, !isObsolete, isDamaged)
	}
}
