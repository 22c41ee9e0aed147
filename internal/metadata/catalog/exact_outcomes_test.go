package catalog_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func commitNewVersion(t *testing.T, client *catalog.Catalog, id string) *video.Record {
	t.Helper()
	record := catalogtest.NewRecord(id, 1)
	require.NoError(t, catalogtest.Commit(t.Context(), client, record))
	return record
}

func newIfMatch(record *video.Record) video.Precondition {
	return video.Precondition{IfMatch: record.Version.FormatEntityTag()}
}

func requirePatterns(t *testing.T, client *catalog.Catalog, record *video.Record, expected ...string) {
	t.Helper()
	patterns, err := client.GetPublicPatterns(t.Context(), record.Reference())
	require.NoError(t, err)
	require.ElementsMatch(t, expected, patterns)
}

// loseNextResponse applies the next write of client, and calls interleave before client learns of that.
func loseNextResponse(t *testing.T, client *catalog.Catalog, interleave func()) {
	client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
		require.True(t, send())
		interleave()
	})
}

func TestOutcomeOfATimedOutWriteIsExact(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 2), t.Context()
	client, other := catalogtest.Open(t, credentials), catalogtest.Open(t, credentials)

	t.Run("lost delete of a version that is replaced and purged", func(t *testing.T) {
		first := commitNewVersion(t, other, "delete")
		client.InterceptNextWrite(kv.ErrUnavailable, func(func() bool) {
			commitNewVersion(t, other, first.ID)
			require.NoError(t, other.PurgeVersion(ctx, first.Reference()))
		})
		require.NoError(t, client.DeleteVideo(ctx, first.ID))
		_, err := other.GetVideo(ctx, first.ID)
		require.ErrorIs(t, err, kv.ErrNotFound)
	})
	t.Run("lost rollback that another client performs", func(t *testing.T) {
		first, second := commitNewVersion(t, other, "rollback"), commitNewVersion(t, other, "rollback")
		client.InterceptNextWrite(kv.ErrUnavailable, func(func() bool) {
			_, _, err := other.RollBack(ctx, first.Reference(), newIfMatch(second), time.Hour)
			require.NoError(t, err)
		})
		_, _, err := client.RollBack(ctx, first.Reference(), newIfMatch(second), time.Hour)
		require.ErrorIs(t, err, video.ErrPreconditionFailed)
	})
	t.Run("upload that is applied during its next commit", func(t *testing.T) {
		for readCount := range 3 {
			record, options := catalogtest.NewRecord(video.NewVersion().String(), 1), catalog.CommitOptions{Precondition: video.Precondition{IfNoneMatch: "*"}}
			require.NoError(t, client.BeginUpload(ctx, record.Reference(), record.Homes[:]))
			var sendDelayed func() bool
			client.InterceptNextWrite(errors.New("timeout"), func(send func() bool) { sendDelayed = send })
			_, err := client.CommitUploadWithOptions(ctx, record, options)
			require.Error(t, err)
			client.CallAfterReads(readCount+1, func() { require.True(t, sendDelayed()) })
			_, err = client.CommitUploadWithOptions(ctx, record, options)
			require.NoError(t, err)
		}
	})
	t.Run("publication that is followed by a hide", func(t *testing.T) {
		record := commitNewVersion(t, other, "patterns")
		loseNextResponse(t, client, func() { require.NoError(t, other.SetPublicPatterns(ctx, record.ID, video.Precondition{}, []string{})) })
		require.NoError(t, client.SetPublicPatterns(ctx, record.ID, video.Precondition{}, []string{"poster.jpg"}))
		requirePatterns(t, other, record)
	})
	t.Run("announcement that is followed by a cancellation", func(t *testing.T) {
		loseNextResponse(t, client, func() { require.NoError(t, other.DeletePremiere(ctx, "premiere")) })
		require.NoError(t, client.PutPremiere(ctx, video.Premiere{VideoID: "premiere", ExpectedViewers: 1}))
		_, err := other.GetPremiere(ctx, "premiere")
		require.ErrorIs(t, err, kv.ErrNotFound)
	})
	t.Run("drain that is followed by its cancellation", func(t *testing.T) {
		node, _, err := other.RegisterNode(ctx, cluster.Node{Name: "storage", Role: cluster.RoleStorage})
		require.NoError(t, err)
		setMode := func(writer *catalog.Catalog, mode cluster.Mode) {
			_, err := writer.UpdateNode(ctx, node.Name, func(stored *cluster.Node) error { stored.Mode = mode; return nil })
			require.NoError(t, err)
		}
		loseNextResponse(t, client, func() { setMode(other, cluster.ModeActive) })
		setMode(client, cluster.ModeDraining)
		node, err = other.GetNode(ctx, node.Name)
		require.NoError(t, err)
		require.Equal(t, cluster.ModeActive, node.Mode)
	})
}

func TestRetainedVersionsAreListedInCommitOrder(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	first, second, third := commitNewVersion(t, client, "pilot"), commitNewVersion(t, client, "pilot"), catalogtest.NewRecord("pilot", 1)
	require.NoError(t, client.BeginUpload(ctx, third.Reference(), third.Homes[:]))
	require.NoError(t, catalogtest.CommitIntent(ctx, client, third, time.Minute))
	_, retained, err := client.ListVersions(ctx, "pilot")
	require.NoError(t, err)
	require.Equal(t, []video.Version{second.Version, first.Version}, []video.Version{retained[0].Version, retained[1].Version})
}

// interruptAfterCommit makes write fail after its first transaction.
func interruptAfterCommit(t *testing.T, client *catalog.Catalog, write func() error) {
	interruption := errors.New("interrupted after the commit")
	client.InterceptNextWrite(interruption, func(send func() bool) { require.True(t, send()) })
	require.ErrorIs(t, write(), interruption)
}

func listDueEvents(t *testing.T, client *catalog.Catalog) (events []string) {
	for _, notice := range catalogtest.ClaimNotices(t, client, 0) {
		events = append(events, notice.Event)
	}
	return events
}

func TestControllerStoresNoticesForAnInterruptedDelete(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	gateway, controller := catalogtest.Open(t, credentials), catalogtest.Open(t, credentials)
	gateway.EnablePurgeNotices(time.Second)
	commitNewVersion(t, gateway, "pilot")
	commitNewVersion(t, gateway, "pilot")
	interruptAfterCommit(t, gateway, func() error { return gateway.DeleteVideo(ctx, "pilot") })

	finishedAt := time.Now().Add(time.Hour)
	controller.SetClock(func() time.Time { return finishedAt })
	leadership, err := controller.Campaign(ctx, cluster.Node{Name: "controller"})
	require.NoError(t, err)
	require.NoError(t, leadership.FinishDeletes(ctx, 0))
	require.ElementsMatch(t, []string{catalog.EventVideoDeleted, catalog.EventVersionPurged}, listDueEvents(t, gateway))
}
