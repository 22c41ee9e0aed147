package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/etcdtest"
)

func startEmptyCatalog(t *testing.T, shardCount int) *Catalog {
	client, err := Open(etcdtest.Start(t, shardCount))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	client.AssumeNewCluster()
	return client
}

func TestEveryEncodedValueDecodes(t *testing.T) {
	shard := startEmptyCatalog(t, 1).shards[0]
	for _, expected := range [][]string{slices.Repeat([]string{"a"}, 1<<18), {"\xff"}} {
		require.NoError(t, shard.setValue(t.Context(), "key", encodeValue(expected)))
		var actual []string
		_, err := shard.readValue(t.Context(), "key", &actual)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestReadReturnsMoreThanOneResponseHolds(t *testing.T) {
	client, ctx := startEmptyCatalog(t, 1), t.Context()
	const largeCount, smallCount = maxResponseBytes>>20 + 1, 2*keysPerPage + 1
	loader := client.newLoader(ctx)
	for index := range smallCount {
		require.NoError(t, loader.add(0, backupEntry{Key: fmt.Sprintf("small/%06d", index)}))
	}
	require.NoError(t, loader.finish(nil))
	for index := range largeCount {
		require.NoError(t, client.shards[0].setValue(ctx, fmt.Sprintf("large/%06d", index), strings.Repeat("a", 1<<20)))
	}
	results, err := client.shards[0].read(ctx, clientv3.OpGet("small/", clientv3.WithPrefix()), clientv3.OpGet("absent"), clientv3.OpGet("large/", clientv3.WithPrefix()))
	require.NoError(t, err)
	require.Equal(t, []int{smallCount, 0, largeCount}, []int{len(results[0]), len(results[1]), len(results[2])})
	require.EqualValues(t, fmt.Sprintf("small/%06d", smallCount-1), results[0][smallCount-1].Key)
}

func TestEveryBackupRestores(t *testing.T) {
	for name, keysByShard := range map[string][]map[string]int{
		"large values":          {{publicPrefix + "a/1": 400 << 10, publicPrefix + "a/2": 1400 << 10}},
		"one key in two shards": {{tombstonePrefix + video.Version{1}.String(): 1}, {tombstonePrefix + video.Version{1}.String(): 1}},
	} {
		t.Run(name, func(t *testing.T) {
			source, target, ctx := startEmptyCatalog(t, len(keysByShard)), startEmptyCatalog(t, 1), t.Context()
			for index, sizes := range keysByShard {
				for key, size := range sizes {
					require.NoError(t, source.shards[index].setValue(ctx, key, strings.Repeat("a", size)))
				}
			}
			var backup bytes.Buffer
			_, err := source.WriteBackup(ctx, "cluster", &backup)
			require.NoError(t, err)
			_, err = target.RestoreBackup(ctx, "cluster", &backup)
			require.NoError(t, err)
			for key, size := range keysByShard[0] {
				value, _, err := target.shards[0].readRawValue(ctx, key)
				require.NoError(t, err)
				require.Equal(t, size, len(value))
			}
		})
	}
}
