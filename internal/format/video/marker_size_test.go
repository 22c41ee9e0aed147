package video

import (
	"math"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestMarkerSizeEstimateIncludesUnaffectedHashes(t *testing.T) {
	marker := Marker{VideoID: "pilot", Hiding: &Hiding{Patterns: []string{"*.jpg"}, UnaffectedHashes: slices.Repeat([]uint64{math.MaxUint64}, 2500)}}
	encoded, err := cbor.Marshal(marker)
	require.NoError(t, err)
	require.GreaterOrEqual(t, marker.EstimateEncodedBytes(), len(encoded))
}
