package catalog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// finishDeletes runs the controller's pass, a minute after the last write.
func finishDeletes(t *testing.T, client *catalog.Catalog) {
	client.SetClock(func() time.Time { return time.Now().Add(time.Minute) })
	leadership, err := client.Campaign(t.Context(), cluster.Node{Name: "controller"})
	require.NoError(t, err)
	require.NoError(t, leadership.FinishDeletes(t.Context(), 0))
}

func TestFirstAttemptThatOutlastsItsReceiptHasNoEffect(t *testing.T) {
	client := catalogtest.Start(t, 1)
	commitNewVersion(t, client, "pilot")
	require.NoError(t, client.DeleteVideo(newAttemptContext(t, time.Time{}), "pilot"))
	later := commitNewVersion(t, client, "pilot")
	expireReceipts(t, client)
	leadership, err := client.Campaign(t.Context(), cluster.Node{Name: "controller"})
	require.NoError(t, err)
	_, err = leadership.ExpireUsedRequests(t.Context(), 0, time.Now().Add(6*24*time.Hour))
	require.NoError(t, err)
	require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, time.Time{}), "pilot"), catalog.ErrOutcomeUnknown)
	requireCurrent(t, client, later)

	for _, expectedCount := range []int{1, 0} {
		keyCount, err := leadership.ExpireUsedRequests(t.Context(), 0, time.Now().Add(8*24*time.Hour))
		require.NoError(t, err)
		require.Equal(t, expectedCount, keyCount)
	}
}

func TestRefusalThatARetryHasSeenOutlastsItsReceipt(t *testing.T) {
	client := catalogtest.Start(t, 1)
	require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, time.Time{}), "pilot"), kv.ErrNotFound)
	_, err := client.ResumeWrite(newAttemptContext(t, time.Now()), "pilot")
	require.NoError(t, err)
	later := commitNewVersion(t, client, "pilot")
	expireReceipts(t, client)
	require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, time.Now()), "pilot"), catalog.ErrOutcomeUnknown)
	requireCurrent(t, client, later)
}

func TestInterruptedDeleteRemovesThePremiere(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	record := commitNewVersion(t, client, "pilot")
	require.NoError(t, client.PutPremiere(ctx, video.Premiere{VideoID: record.ID, ExpectedViewers: 1, VideoCreatedAt: record.CreatedAt}))
	interruptAfterCommit(t, client, func() error { return client.DeleteVideo(ctx, "pilot") })
	finishDeletes(t, client)
	_, err := client.GetPremiere(ctx, "pilot")
	require.ErrorIs(t, err, kv.ErrNotFound)
}

func TestFinishedDeleteKeepsALaterPremiereOfAnEarlierRelease(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	premiere := video.Premiere{VideoID: "pilot", ExpectedViewers: 1} // v0.6.0 stores no VideoCreatedAt.
	commitNewVersion(t, client, "pilot")
	require.NoError(t, client.PutPremiere(ctx, premiere))
	loseNextResponse(t, client, func() { commitNewVersion(t, client, "pilot") })
	require.NoError(t, client.DeleteVideo(ctx, "pilot"))
	_, err := client.GetPremiere(ctx, "pilot")
	require.ErrorIs(t, err, kv.ErrNotFound)

	require.NoError(t, client.PutPremiere(ctx, premiere))
	finishDeletes(t, client)
	_, err = client.GetPremiere(ctx, "pilot")
	require.NoError(t, err)
}

func TestAnnouncementForADeletedVideoKeepsTheLaterPremiere(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	deleted := commitNewVersion(t, client, "pilot")
	client.InterceptNextWrite(kv.ErrUnavailable, func(func() bool) {
		require.NoError(t, client.DeleteVideo(ctx, "pilot"))
		later := commitNewVersion(t, client, "pilot")
		require.NoError(t, client.PutPremiere(ctx, video.Premiere{VideoID: "pilot", ExpectedViewers: 2, VideoCreatedAt: later.CreatedAt}))
	})
	announcementErr := client.PutPremiere(ctx, video.Premiere{VideoID: "pilot", ExpectedViewers: 1, VideoCreatedAt: deleted.CreatedAt})
	stored, err := client.GetPremiere(ctx, "pilot")
	require.NoError(t, err)
	require.Equal(t, 2, stored.ExpectedViewers)
	require.ErrorIs(t, announcementErr, kv.ErrNotFound)
}

func TestInterruptedPurgeRefusesRollbacksAndIsFinished(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	for range 40 {
		commitNewVersion(t, client, "pilot")
	}
	kept := commitNewVersion(t, client, "pilot")
	interruptAfterCommit(t, client, func() error {
		_, err := client.PurgeRetainedVersions(ctx, "pilot", nil, video.Precondition{})
		return err
	})
	_, remaining, err := client.ListVersions(ctx, "pilot")
	require.NoError(t, err)
	_, _, err = client.RollBack(ctx, remaining[0].Reference(), video.Precondition{}, time.Hour)
	require.ErrorIs(t, err, kv.ErrNotFound)
	later := commitNewVersion(t, client, "pilot")
	_, _, err = client.RollBack(ctx, kept.Reference(), video.Precondition{}, time.Hour)
	require.NoError(t, err)

	finishDeletes(t, client)
	_, remaining, err = client.ListVersions(ctx, "pilot")
	require.NoError(t, err)
	require.Len(t, remaining, 1)
	require.Equal(t, later.Version, remaining[0].Version)
}

func TestHideEndsTheInitialRevisionOfEveryVersion(t *testing.T) {
	client := catalogtest.Start(t, 1)
	var records []*video.Record
	for range 50 {
		records = append(records, commitNewVersion(t, client, "pilot"))
	}
	require.NoError(t, client.EditPublicPatterns(t.Context(), "pilot", video.Precondition{}, func(_ context.Context, versions []catalog.VersionPatterns) error {
		for index := range versions {
			versions[index].IsExplicit = true
		}
		return nil
	}))
	for _, record := range records {
		stored, err := client.GetVersionPatterns(t.Context(), record)
		require.NoError(t, err)
		require.NotZero(t, stored.GetRevision())
	}
}

func TestHideOfManyVersionsIsOneTransaction(t *testing.T) {
	credentials := catalogtest.StartCredentials(t, 1)
	client, other := catalogtest.Open(t, credentials), catalogtest.Open(t, credentials)
	client.EnablePurgeNotices(time.Second)
	records := commitPublicVersions(t, client, 130, "poster.jpg")
	interruptAfterCommit(t, client, func() error {
		return client.EditPublicPatterns(t.Context(), "pilot", video.Precondition{}, func(ctx context.Context, versions []catalog.VersionPatterns) error {
			require.NoError(t, other.PurgeVersion(t.Context(), records[0].Reference()))
			return replaceAllPatterns("cover.jpg")(ctx, versions)
		})
	})
	requirePatterns(t, client, records[0])
	for _, record := range records[1:] {
		requirePatterns(t, client, record, "cover.jpg")
	}
}

func replaceAllPatterns(pattern string) func(context.Context, []catalog.VersionPatterns) error {
	return func(_ context.Context, versions []catalog.VersionPatterns) error {
		for index := range versions {
			versions[index].Patterns = []string{pattern}
		}
		return nil
	}
}

func TestHideDuringARebuildTakesEffectOnce(t *testing.T) {
	client := catalogtest.Start(t, 1)
	client.SetFormatLevel(cluster.FormatLevel)
	record := commitPublicVersions(t, client, 1, "poster.jpg")[0]
	hidePoster := func() error {
		return client.HideDuringRebuild(newAttemptContext(t, time.Time{}), "pilot", []string{"poster.jpg"})
	}
	interruptAfterCommit(t, client, hidePoster)
	receipt, err := client.ResumeWrite(newAttemptContext(t, time.Time{}), "pilot")
	require.NoError(t, err)
	require.NotNil(t, receipt)
	require.False(t, isServed(t, client, record, "poster.jpg"))

	require.NoError(t, client.EditFiles(t.Context(), "pilot", video.Precondition{}, func(_ context.Context, edit *catalog.FileEdit) error {
		edit.DenyList.Entries = nil
		return nil
	}))
	require.ErrorIs(t, hidePoster(), catalog.ErrRepeated)
	_, err = client.ResumeWrite(newAttemptContext(t, time.Time{}), "pilot")
	require.NoError(t, err)
	require.True(t, isServed(t, client, record, "poster.jpg"))
}

func TestRollbackAfterAnInterruptedDeleteIsNotFoundDespiteItsPrecondition(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	retained, current := commitNewVersion(t, client, "pilot"), commitNewVersion(t, client, "pilot")
	interruptAfterCommit(t, client, func() error { return client.DeleteVideo(ctx, "pilot") })
	_, _, err := client.RollBack(ctx, retained.Reference(), newIfMatch(current), time.Hour)
	require.ErrorIs(t, err, kv.ErrNotFound)
	finishDeletes(t, client)
	_, _, err = client.RollBack(ctx, retained.Reference(), newIfMatch(current), time.Hour)
	require.ErrorIs(t, err, kv.ErrNotFound)
}
