package catalog_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func isServed(t *testing.T, client *catalog.Catalog, record *video.Record, filePath string) bool {
	files, err := client.GetServedFiles(t.Context(), record.Reference())
	require.NoError(t, err)
	return files.Contains(filePath)
}

func TestEditBeyondOneTransactionHasNoEffect(t *testing.T) {
	client := catalogtest.Start(t, 1)
	records := commitPublicVersions(t, client, 3, "*")
	err := client.EditPublicPatterns(t.Context(), "pilot", video.Precondition{}, replaceAllPatterns(strings.Repeat("a", 500_000)))
	require.ErrorIs(t, err, catalog.ErrEditTooLarge)
	for _, record := range records {
		requirePatterns(t, client, record, "*")
	}
}

func TestHideOfManyVersionsWritesOneMarker(t *testing.T) {
	client := catalogtest.Start(t, 1)
	client.EnablePurgeNotices(time.Second)
	records := commitPublicVersions(t, client, 50, "*")
	var markers []video.Marker
	client.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		markers = append(markers, batch.Markers...)
		return nil
	})
	require.NoError(t, client.EditFiles(t.Context(), "pilot", video.Precondition{}, func(_ context.Context, edit *catalog.FileEdit) error {
		return edit.DenyList.Hide([]string{"poster.jpg"}, false)
	}))
	for _, record := range records {
		require.False(t, isServed(t, client, record, "poster.jpg"))
		require.True(t, isServed(t, client, record, "cast.jpg"))
	}
	markers = slices.DeleteFunc(markers, func(marker video.Marker) bool { return len(marker.Record) > 0 })
	require.Equal(t, 1, len(markers))
	require.Equal(t, []video.DenyEntry{{Pattern: "poster.jpg"}}, markers[0].DenyList.Entries)
	require.Equal(t, catalog.EventFilesChanged, markers[0].Notice.Event)
}
