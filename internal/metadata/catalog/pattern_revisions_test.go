package catalog_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestEditOfPatternsCoversAConcurrentUploadAndTheVersionThatItReplaces(t *testing.T) {
	client := catalogtest.Start(t, 1)
	records := commitPublicVersions(t, client, 1, "poster.jpg")
	overwriteOnce := sync.OnceFunc(func() { records = append(records, commitPublicVersions(t, client, 1, "poster.jpg")...) })
	require.NoError(t, client.EditPublicPatterns(t.Context(), "pilot", video.Precondition{}, func(ctx context.Context, versions []catalog.VersionPatterns) error {
		overwriteOnce()
		return hideAllFiles(ctx, versions)
	}))
	requirePatterns(t, client, records[0])
	requirePatterns(t, client, records[1])
}

func TestHidingDuringARebuildEndsTheInitialRevision(t *testing.T) {
	client := catalogtest.Start(t, 1)
	client.SetFormatLevel(cluster.ExclusionFormatLevel)
	record := commitNewVersion(t, client, "pilot")
	require.NoError(t, client.HideDuringRebuild(t.Context(), "pilot", []string{"poster.jpg"}))
	stored, err := client.GetVersionPatterns(t.Context(), record)
	require.NoError(t, err)
	require.Empty(t, stored.Patterns)
	require.NotZero(t, stored.GetRevision())
}

func TestCurrentPatternsAreFromOneRevision(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	writer := catalogtest.Open(t, credentials)
	readDuring := func(write func()) (*catalog.VersionPatterns, error) {
		commitPublicVersions(t, writer, 1, "poster.jpg")
		reader := catalogtest.Open(t, credentials)
		reader.CallAfterReads(1, write)
		_, stored, err := reader.GetCurrentPatterns(ctx, "pilot")
		return stored, err
	}
	_, err := readDuring(func() { require.NoError(t, writer.DeleteVideo(ctx, "pilot")) })
	require.ErrorIs(t, err, catalog.ErrNotFound)
	stored, err := readDuring(func() { commitPublicVersions(t, writer, 1, "stills") })
	require.NoError(t, err)
	require.Equal(t, []string{"stills"}, stored.Patterns)
}
