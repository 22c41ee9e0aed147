package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestEarlierReleaseReadsOnlyThePatternsOfPendingHidings(t *testing.T) {
	patterns := []string{"poster.jpg"}
	for _, hiding := range []video.Hiding{
		{ID: 1, Patterns: patterns},
		{ID: 2, Patterns: patterns, IsApplied: true, Order: 1},
		{ID: 3, Patterns: patterns, IsApplied: true, Order: 1, IsRestriction: true},
		{ID: 4, IsApplied: true},
	} {
		for _, value := range []any{hiding, &hiding} {
			entry := &mvccpb.KeyValue{Value: []byte(encodeValue(value))}
			var earlier struct { // The decoder of v0.6.0 has this field.
				Patterns []string `cbor:"2,keyasint"`
			}
			require.NoError(t, decodeValue(entry, &earlier))
			require.Equal(t, hiding.IsApplied, len(earlier.Patterns) == 0, "hiding %d", hiding.ID)
			var decoded video.Hiding
			require.NoError(t, decodeValue(entry, &decoded))
			require.Equal(t, hiding, decoded)
		}
	}
}
