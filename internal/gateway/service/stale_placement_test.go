package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestFileListingIsRepeatedOnceForEachLaterPlacement(t *testing.T) {
	server, record := New(Config{Catalog: catalogtest.Start(t, 1)}), catalogtest.NewRecord("film", 1)
	require.NoError(t, server.Catalog.BeginUpload(t.Context(), record.Reference(), record.Homes[:]))
	require.NoError(t, catalogtest.CommitIntent(t.Context(), server.Catalog, record, time.Hour))
	stale, err := server.Catalog.GetVideo(t.Context(), "film")
	require.NoError(t, err)
	stale.Generation--
	var generations []uint64
	require.ErrorIs(t, server.repeatAfterMove(t.Context(), stale, func(placement *video.Placement) error {
		generations = append(generations, placement.Generation)
		return fetch.ErrUnavailable
	}), fetch.ErrUnavailable)
	require.Equal(t, []uint64{stale.Generation, stale.Generation + 1}, generations)
}
