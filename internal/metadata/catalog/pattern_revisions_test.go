package catalog_test

import (
	"context"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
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
	record := commitNewVersion(t, client, "pilot")
	require.NoError(t, client.HideDuringRebuild(t.Context(), "pilot", []string{"poster.jpg"}))
	_, stored, err := client.GetCurrentPatterns(t.Context(), record.ID)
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
	require.ErrorIs(t, err, kv.ErrNotFound)
	stored, err := readDuring(func() { commitPublicVersions(t, writer, 1, "stills") })
	require.NoError(t, err)
	require.Equal(t, []string{"stills"}, stored.Patterns)
}

func TestUploadWithAPublicRevisionUndoesNoConcurrentHide(t *testing.T) {
	store, ctx := memoryetcd.Start(t, 1), t.Context()
	writer := store.Connect()
	for readCount, isRefused := 1, true; isRefused; readCount++ {
		commitPublicVersions(t, writer, 1, "poster.jpg")
		_, listed, err := writer.GetCurrentPatterns(ctx, "pilot")
		require.NoError(t, err)
		record, uploader, isHidden := catalogtest.NewRecord("pilot", 1), store.Connect(), false
		require.NoError(t, writer.BeginUpload(ctx, record.Reference(), record.Homes[:]))
		uploader.CallAfterReads(readCount, func() {
			require.NoError(t, writer.EditPublicPatterns(ctx, "pilot", video.Precondition{}, hideAllFiles))
			isHidden = true
		})
		precondition := video.Precondition{IfPublicRevision: strconv.FormatInt(listed.GetRevision(), 10)}
		_, err = uploader.CommitUploadWithOptions(ctx, record, catalog.CommitOptions{Precondition: precondition, PublicPatterns: listed.Patterns})
		if isRefused = err != nil; isRefused || readCount == 1 {
			require.ErrorIs(t, err, video.ErrPreconditionFailed)
		}
		_, stored, err := writer.GetCurrentPatterns(ctx, "pilot")
		require.NoError(t, err)
		require.Equal(t, isHidden, len(stored.Patterns) == 0, "hide after read %d", readCount)
	}
}
