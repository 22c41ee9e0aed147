package catalog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func electController(t *testing.T, store *catalog.Catalog, name string) *catalog.Leadership {
	leadership, err := store.Campaign(t.Context(), cluster.Node{Name: name})
	require.NoError(t, err)
	return leadership
}

func applyEdit(t *testing.T, leadership *catalog.Leadership, record *video.Record, edit catalog.Edit) error {
	_, results, err := leadership.EditPlacement(t.Context(), record.Reference(), []catalog.Edit{edit}, time.Minute)
	if err != nil {
		return err
	}
	return results[0]
}

func listRetiredCopies(t *testing.T, store *catalog.Catalog) (copies []video.Copy) {
	require.NoError(t, store.ScanRetirements(t.Context(), 0, func(retirement catalog.StoredRetirement) error {
		copies = append(copies, retirement.Copies...)
		return nil
	}))
	return copies
}

func TestCommitOfACopyNeedsItsIntentAndItsExpectedHome(t *testing.T) {
	t.Parallel()
	store, record := catalogtest.Start(t, 1), catalogtest.NewRecord("pilot", 1)
	require.NoError(t, catalogtest.Commit(t.Context(), store, record))
	leadership := electController(t, store, "controller-0")
	begin := func(node video.NodeID) video.Copy {
		target := video.Copy{Node: node, ID: video.NewCopyID()}
		require.NoError(t, applyEdit(t, leadership, record, catalog.Edit{Kind: catalog.BeginCopy, Copy: target}))
		return target
	}
	apply := func(kind catalog.EditKind, target video.Copy) error {
		return applyEdit(t, leadership, record, catalog.Edit{Kind: kind, Copy: target, Home: record.Homes[0]})
	}
	aborted, duplicate, first, second := begin(13), begin(2), begin(14), begin(15)
	require.NoError(t, leadership.AbortCopy(t.Context(), catalog.CopyIntent{Reference: record.Reference(), Copy: aborted}))
	require.ErrorContains(t, apply(catalog.CommitHome, aborted), "has no intent")
	require.ErrorContains(t, apply(catalog.CommitHome, duplicate), "node 2 already holds fragment 1")
	require.ErrorIs(t, apply(catalog.RetireUnreferenced, first), catalog.ErrEditConflict, "it has an intent")
	require.ErrorIs(t, apply(catalog.RetireUnreferenced, record.Homes[0]), catalog.ErrEditConflict, "it is referenced")
	require.NoError(t, apply(catalog.CommitHome, first))
	require.NoError(t, apply(catalog.CommitHome, first), "a repeated commit succeeds")
	require.ErrorContains(t, apply(catalog.CommitHome, second), "cannot replace home")
	require.NoError(t, leadership.AbortCopy(t.Context(), catalog.CopyIntent{Reference: record.Reference(), Copy: first}))

	placement, err := store.GetVideo(t.Context(), "pilot")
	require.NoError(t, err)
	require.Equal(t, first, placement.Homes[0])
	require.Equal(t, record.Generation+1, placement.Generation)
	require.Equal(t, []video.Copy{aborted, record.Homes[0]}, listRetiredCopies(t, store))
}

func TestDeposedControllerChangesNoShard(t *testing.T) {
	t.Parallel()
	store := catalogtest.Start(t, 2)
	paused := electController(t, store, "controller-0")
	records := map[int]*video.Record{}
	for id := "a"; len(records) < 2; id += "a" {
		record := catalogtest.NewRecord(id, 1)
		require.NoError(t, catalogtest.Commit(t.Context(), store, record))
		records[store.GetShardIndex(id)] = record
	}
	target := video.Copy{Node: 13, ID: video.NewCopyID()}
	for _, record := range records {
		require.NoError(t, applyEdit(t, paused, record, catalog.Edit{Kind: catalog.BeginCopy, Copy: target}))
	}
	successor := electController(t, store, "controller-1") // waits for the heartbeats to be overdue
	require.True(t, paused.Fence.Precedes(successor.Fence))
	for shardIndex, record := range records {
		require.NoError(t, successor.ResumeDeletion(t.Context(), shardIndex))
		require.ErrorIs(t, applyEdit(t, paused, record, catalog.Edit{Kind: catalog.CommitHome, Copy: target, Home: record.Homes[0]}), election.ErrDeposed)
	}
	require.ErrorIs(t, paused.Maintain(t.Context()), election.ErrDeposed)
	require.ErrorIs(t, paused.Resign(t.Context()), election.ErrDeposed)
	leaderName, err := store.GetLeaderName(t.Context())
	require.NoError(t, err)
	require.Equal(t, "controller-1", leaderName)
}

func TestStandbyWaitsWhileTheLeaderSendsHeartbeats(t *testing.T) {
	t.Parallel()
	store := catalogtest.Start(t, 1)
	leadership := electController(t, store, "controller-0")
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	maintained := make(chan error)
	go func() { maintained <- leadership.Maintain(ctx) }()
	_, err := store.Campaign(ctx, cluster.Node{Name: "controller-1"})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, <-maintained, context.DeadlineExceeded)

	require.NoError(t, leadership.Resign(t.Context()))
	leaderName, err := store.GetLeaderName(t.Context())
	require.NoError(t, err)
	require.Empty(t, leaderName)
}
