package catalog_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// newAttemptContext returns the context of a new attempt of the test's request.
func newAttemptContext(t *testing.T, firstSentAt time.Time) context.Context {
	return catalog.WithAttempt(t.Context(), catalog.NewAttempt(t.Name(), firstSentAt))
}

func expireReceipts(t *testing.T, client *catalog.Catalog) {
	for shardIndex := range client.ShardCount() {
		require.NoError(t, client.ScanUploads(t.Context(), shardIndex, func(reference video.Reference, _ catalog.UploadIntent) error {
			return client.ExpireUpload(t.Context(), reference, time.Now().Add(time.Hour))
		}))
	}
}

func TestOvertakenAttemptHasNoEffect(t *testing.T) {
	client := catalogtest.Start(t, 1)
	require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, time.Time{}), "pilot"), kv.ErrNotFound)
	later := commitNewVersion(t, client, "pilot")
	require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, time.Time{}), "pilot"), catalog.ErrRepeated)
	requireCurrent(t, client, later)
}

func TestReceiptOfASettingExpires(t *testing.T) {
	client := catalogtest.Start(t, 3)
	require.NoError(t, client.DeletePremiere(newAttemptContext(t, time.Time{}), "pilot"))
	require.ErrorIs(t, client.DeletePremiere(newAttemptContext(t, time.Time{}), "pilot"), catalog.ErrRepeated)
	expireReceipts(t, client)
	require.NoError(t, client.DeletePremiere(newAttemptContext(t, time.Time{}), "pilot"))
}

func TestAttemptWithoutAReliableReceiptNeedsAnUnchangedVideo(t *testing.T) {
	for name, loseReceipt := range map[string]func(*testing.T, *catalog.Catalog){
		"expiry": func(t *testing.T, client *catalog.Catalog) {
			expireReceipts(t, client)
			client.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
		},
		"recovery": func(t *testing.T, client *catalog.Catalog) {
			require.NoError(t, client.BeginIncarnation(t.Context()))
			catalogtest.CompleteRebuild(t, client)
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, sentAt := catalogtest.Start(t, 1), time.Now()
			commitNewVersion(t, client, "pilot")
			require.NoError(t, client.DeleteVideo(newAttemptContext(t, sentAt), "pilot"))
			later := commitNewVersion(t, client, "pilot")
			loseReceipt(t, client)
			require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, sentAt), "pilot"), catalog.ErrOutcomeUnknown)
			requireCurrent(t, client, later)
			require.NoError(t, catalogtest.Commit(newAttemptContext(t, sentAt), client, catalogtest.NewRecord("unchanged", 1)))
		})
	}
}

func TestResumedUploadWritesItsMarkers(t *testing.T) {
	client, record := catalogtest.Start(t, 1), catalogtest.NewRecord("pilot", 1)
	client.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
	require.ErrorIs(t, catalogtest.Commit(newAttemptContext(t, time.Time{}), client, record), catalog.ErrTooFewMarkers)
	_, err := client.ResumeWrite(newAttemptContext(t, time.Time{}), record.ID)
	require.ErrorIs(t, err, catalog.ErrTooFewMarkers)

	var written []video.Marker
	client.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		written = append(written, batch.Markers...)
		return nil
	})
	_, err = client.ResumeWrite(newAttemptContext(t, time.Time{}), record.ID)
	require.NoError(t, err)
	require.Contains(t, written, catalog.NewRecordMarker(record))
}

func TestResumedPurgeKeepsVersionsThatWereReplacedLater(t *testing.T) {
	const retainedCount = 40
	client := catalogtest.Start(t, 1)
	for range retainedCount {
		commitNewVersion(t, client, "pilot")
	}
	kept := commitNewVersion(t, client, "pilot")
	interruptAfterCommit(t, client, func() error {
		_, err := client.PurgeRetainedVersions(newAttemptContext(t, time.Time{}), "pilot", nil, newIfMatch(kept))
		return err
	})
	commitNewVersion(t, client, "pilot")
	receipt, err := client.ResumeWrite(newAttemptContext(t, time.Time{}), "pilot")
	require.NoError(t, err)
	require.Equal(t, retainedCount, receipt.Purge.Count)
	_, retained, err := client.ListVersions(t.Context(), "pilot")
	require.NoError(t, err)
	require.Len(t, retained, 1)
	require.Equal(t, kept.Version, retained[0].Version)
}

func TestPurgeChecksItsPreconditionInItsCommit(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	client, other := catalogtest.Open(t, credentials), catalogtest.Open(t, credentials)
	for readCount := range 3 {
		id := fmt.Sprint("pilot-", readCount)
		first, second := commitNewVersion(t, other, id), commitNewVersion(t, other, id)
		client.CallAfterReads(readCount+1, func() {
			_, _, err := other.RollBack(ctx, first.Reference(), newIfMatch(second), time.Hour)
			require.NoError(t, err)
		})
		_, err := client.PurgeRetainedVersions(ctx, id, nil, newIfMatch(second))
		require.ErrorIs(t, err, video.ErrPreconditionFailed)
	}
}

func commitPublicVersions(t *testing.T, client *catalog.Catalog, count int, pattern string) (records []*video.Record) {
	for range count {
		records = append(records, commitNewVersion(t, client, "pilot"))
		require.NoError(t, client.SetPublicPatterns(t.Context(), "pilot", video.Precondition{}, []string{pattern}))
	}
	return records
}

func hideAllFiles(_ context.Context, versions []catalog.VersionPatterns) error {
	for index := range versions {
		versions[index].Patterns = []string{}
	}
	return nil
}

func TestRefusedEditOfPatternsChangesNoVersion(t *testing.T) {
	client := catalogtest.Start(t, 1)
	records := commitPublicVersions(t, client, 2, "poster.jpg")
	err := client.EditPublicPatterns(t.Context(), "pilot", newIfMatch(records[1]), func(ctx context.Context, versions []catalog.VersionPatterns) error {
		commitNewVersion(t, client, "pilot")
		return hideAllFiles(ctx, versions)
	})
	require.ErrorIs(t, err, video.ErrPreconditionFailed)
	for _, record := range records {
		requirePatterns(t, client, record, "poster.jpg")
	}
}

func TestEditOfPatternsExceedsTheOperationsOfOneTransaction(t *testing.T) {
	client := catalogtest.Start(t, 1)
	client.EnablePurgeNotices(time.Second)
	records := commitPublicVersions(t, client, 50, "*")
	require.NoError(t, client.EditPublicPatterns(t.Context(), "pilot", video.Precondition{}, func(_ context.Context, versions []catalog.VersionPatterns) error {
		for index := range versions {
			versions[index].Patterns = []string{"poster.jpg"}
		}
		return nil
	}))
	for _, record := range records {
		requirePatterns(t, client, record, "poster.jpg")
	}
}

func TestDeleteRemovesOnlyThePremiereOfItsVideo(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 2), t.Context()
	client, other := catalogtest.Open(t, credentials), catalogtest.Open(t, credentials)
	announcePremiere := func(record *video.Record) {
		require.NoError(t, other.PutPremiere(ctx, video.Premiere{VideoID: record.ID, ExpectedViewers: 1, VideoCreatedAt: record.CreatedAt}))
	}
	for _, isAnnouncedAgain := range []bool{false, true} {
		announcePremiere(commitNewVersion(t, other, "pilot"))
		loseNextResponse(t, client, func() {
			if later := commitNewVersion(t, other, "pilot"); isAnnouncedAgain {
				announcePremiere(later)
			}
		})
		require.NoError(t, client.DeleteVideo(ctx, "pilot"))
		_, err := other.GetPremiere(ctx, "pilot")
		require.Equal(t, isAnnouncedAgain, err == nil, "error: %v", err)
	}
}

func TestEffectBeforeTheReceiptCountsAsACommit(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), newAttemptContext(t, time.Time{})
	client.SetFormatLevel(cluster.FormatLevel)
	require.NoError(t, client.BeginUpload(ctx, catalogtest.NewRecord("pilot", 1).Reference(), nil))
	require.False(t, catalog.GetAttempt(ctx).MayHaveCommitted())
	require.NoError(t, client.HideDuringRebuild(ctx, "pilot", []string{"poster.jpg"}))
	require.True(t, catalog.GetAttempt(ctx).MayHaveCommitted())
}
