package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestHidingHasItsPatternsInEitherField(t *testing.T) {
	expected := video.Hiding{ID: 2, Patterns: []string{"poster.jpg"}, IsApplied: true, Order: 1}
	for _, value := range []any{expected, map[int]any{1: 2, 4: true, 5: 1, 23: expected.Patterns}} {
		var decoded video.Hiding
		require.NoError(t, DecodeValue(&mvccpb.KeyValue{Value: []byte(EncodeValue(value))}, &decoded))
		require.Equal(t, expected, decoded)
	}
}
