package storage

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestReplicaIsRetiredOnlyWhileItsHomesAreReadable(t *testing.T) {
	t.Parallel()
	loaded, clip, ctx := catalogtest.StartCredentials(t, 1), newVideo(t, 4, 8000), t.Context()
	client, nodes := catalogtest.Open(t, loaded), startNodes(t, loaded, video.TotalFragments+1)
	homes, holder := nodes[:video.TotalFragments], nodes[video.TotalFragments]
	for fragment, home := range homes {
		require.NoError(t, clip.uploadFragment(ctx, home, fragment))
	}
	record := catalogtest.NewRecord(clip.ID, 1)
	record.Version, record.Homes = clip.Version, clip.Homes
	require.NoError(t, catalogtest.Commit(ctx, client, record))
	leadership, err := client.Campaign(ctx, cluster.Node{Name: "controller-0"})
	require.NoError(t, err)
	var keys []video.CopyKey
	for first := range uint32(2) {
		replica := video.NewReplica(holder.store.GetNodeID(), video.NewCopyID(), video.ObjectRange{First: first, Count: 1})
		require.NoError(t, (&pullCluster{homes: homes, target: holder, clip: clip}).pullCopy(ctx, replica, false))
		for _, kind := range []catalog.EditKind{catalog.BeginCopy, catalog.CommitExtra} {
			_, results, err := leadership.EditPlacement(ctx, record.Reference(), []catalog.Edit{{Kind: kind, Copy: replica, Home: record.Homes[0]}}, time.Minute)
			require.NoError(t, err)
			require.NoError(t, results[0])
		}
		keys = append(keys, replica.Key(clip.Version))
	}

	require.NoError(t, homes[0].stop())
	require.NoError(t, homes[1].stop())
	require.NoError(t, homes[2].store.Delete(ctx, []video.CopyKey{clip.getKey(2)}))
	homes[3].fileSystem.SetHook(func(string, string) error { return syscall.EIO })
	homes[3].store.ProbeDisk(0)
	require.Eventually(t, func() bool { // A slow answer only defers the eviction.
		retired, _ := holder.retireReplicas(ctx, keys[:1], true)
		return len(retired) == 1
	}, testTimeout, pollInterval)

	homes[4].corruptCopy(t, clip.getKey(4))
	_, err = call(ctx, homes[4], control.VerifyCopy, control.VerifyRequest{Key: clip.getKey(4)})
	require.NoError(t, err)
	retired, _ := holder.retireReplicas(ctx, keys[1:], true)
	require.Empty(t, retired)
}
