package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/fragment/fetch"
)

func TestReadObjectsDecodesAndVerifiesEachObject(t *testing.T) {
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "static")}, 500, 1000, 1, 77, 3000, 9)
	f.nodes[2].missing.Store(true)
	objects, err := f.reader.ReadObjects(t.Context(), f.placement, f.layout, 1, 5, getUrgentPriority())
	require.NoError(t, err)
	require.Equal(t, f.objects[1:5], objects)
	require.EqualValues(t, 1, f.nodes[0].readCount.Load())

	f.nodes[0].corrupt.Store(true)
	_, err = f.reader.ReadObjects(t.Context(), f.placement, f.layout, 1, 5, getUrgentPriority())
	require.ErrorIs(t, err, erasure.ErrCorrupt)
}
