package faults_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// isRetiredAgain reports whether key is a replica whose record had dropped it before each of its present retirements.
// A node evicts a replica without a grace period, and an audit that has listed the file earlier retires it again, with one.
// After a failed read, the result is false.
func isRetiredAgain(ctx context.Context, store *catalog.Catalog, key string) bool {
	var areRepeated []bool
	for _, shard := range store.Shards {
		if err := shard.Scan(ctx, schema.RetirementPrefix, func(entry *mvccpb.KeyValue) error {
			var retirement catalog.Retirement
			err := schema.DecodeValue(entry, &retirement)
			for _, retired := range retirement.Copies {
				if retired.Key(retirement.Reference.Version).String() == key {
					areRepeated = append(areRepeated, retired.IsReplica() && lackedReplica(ctx, shard, entry.CreateRevision-1, retirement.Reference, retired))
				}
			}
			return err
		}); err != nil {
			return false
		}
	}
	return len(areRepeated) > 0 && !slices.Contains(areRepeated, false)
}

// lackedReplica reports whether reference was the current version at revision, and did not have replica.
func lackedReplica(ctx context.Context, shard *kv.Shard, revision int64, reference video.Reference, replica video.Copy) bool {
	var placement video.Placement
	response, err := shard.Get(ctx, schema.CurrentPrefix+reference.ID, clientv3.WithRev(revision))
	if err != nil || len(response.Kvs) == 0 || schema.DecodePlacement(response.Kvs[0], nil, &placement) != nil {
		return false
	}
	return placement.Version == reference.Version && !slices.ContainsFunc(placement.Extras, replica.IsSameFile)
}

func TestOnlyTheRetirementThatEndsAReferenceHasAGracePeriod(t *testing.T) {
	ctx, store, record := t.Context(), catalogtest.Start(t, 1), catalogtest.NewRecord("film", 1)
	require.NoError(t, catalogtest.Commit(ctx, store, record))
	leadership, err := store.Campaign(ctx, cluster.Node{Name: "controller"})
	require.NoError(t, err)
	applyEdits := func(replica video.Copy, kinds ...catalog.EditKind) {
		for _, kind := range kinds {
			_, results, err := leadership.EditPlacement(ctx, record.Reference(), []catalog.Edit{{Kind: kind, Copy: replica}}, time.Hour)
			require.NoError(t, err)
			require.NoError(t, results[0])
		}
	}
	evicted := video.NewReplica(1, video.NewReplicaID(), video.ObjectRange{Count: 1})
	removed := video.NewReplica(2, video.NewReplicaID(), video.ObjectRange{Count: 1})
	applyEdits(removed, catalog.BeginCopy, catalog.CommitExtra, catalog.RemoveExtra, catalog.RetireUnreferenced)
	applyEdits(evicted, catalog.BeginCopy, catalog.CommitExtra)
	require.NoError(t, store.RetireReplica(ctx, record.Reference(), evicted, false))
	applyEdits(evicted, catalog.RetireUnreferenced)
	var due []catalog.StoredRetirement
	require.NoError(t, store.ScanDueRetirements(ctx, 0, time.Now().Add(time.Minute), func(retirement catalog.StoredRetirement) error {
		due = append(due, retirement)
		return nil
	}))
	require.NoError(t, leadership.CompleteRetirements(ctx, 0, due, nil))

	for replica, expected := range map[video.Copy]bool{evicted: true, removed: false} {
		key := replica.Key(record.Version).String()
		require.True(t, listGraceEnds(ctx, store)[key].After(time.Now()), "grace period of the replica on node %d", replica.Node)
		require.Equal(t, expected, isRetiredAgain(ctx, store, key), "replica on node %d", replica.Node)
	}
}
