package catalog_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

func TestEveryEncodedValueDecodes(t *testing.T) {
	shard := catalog.StartEmptyCatalog(t, 1).Shards[0]
	for _, expected := range [][]string{slices.Repeat([]string{"a"}, 1<<18), {"\xff"}} {
		require.NoError(t, shard.SetValue(t.Context(), "key", schema.EncodeValue(expected)))
		var actual []string
		_, err := shard.ReadValue(t.Context(), "key", &actual)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestReadReturnsMoreThanOneResponseHolds(t *testing.T) {
	client, ctx := catalog.StartEmptyCatalog(t, 1), t.Context()
	const largeCount, smallCount = kv.MaxResponseBytes>>20 + 1, 2*kv.KeysPerPage + 1
	var puts []clientv3.Op
	for index := range smallCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("small/%06d", index), ""))
	}
	for batch := range slices.Chunk(puts, kv.EntriesPerBatch) {
		_, err := client.Shards[0].Txn(ctx).Then(batch...).Commit()
		require.NoError(t, err)
	}
	for index := range largeCount {
		require.NoError(t, client.Shards[0].SetValue(ctx, fmt.Sprintf("large/%06d", index), strings.Repeat("a", 1<<20)))
	}
	results, err := client.Shards[0].Read(ctx, clientv3.OpGet("small/", clientv3.WithPrefix()), clientv3.OpGet("absent"), clientv3.OpGet("large/", clientv3.WithPrefix()))
	require.NoError(t, err)
	require.Equal(t, []int{smallCount, 0, largeCount}, []int{len(results[0]), len(results[1]), len(results[2])})
	require.EqualValues(t, fmt.Sprintf("small/%06d", smallCount-1), results[0][smallCount-1].Key)
}

func TestEveryBackupRestores(t *testing.T) {
	for name, keysByShard := range map[string][]map[string]int{
		"large values":          {{schema.PublicPrefix + "a/1": 400 << 10, schema.PublicPrefix + "a/2": 1400 << 10}},
		"one key in two shards": {{schema.TombstonePrefix + video.Version{1}.String(): 1}, {schema.TombstonePrefix + video.Version{1}.String(): 1}},
	} {
		t.Run(name, func(t *testing.T) {
			source, target, ctx := catalog.StartEmptyCatalog(t, len(keysByShard)), catalog.StartEmptyCatalog(t, 1), t.Context()
			for index, sizes := range keysByShard {
				for key, size := range sizes {
					require.NoError(t, source.Shards[index].SetValue(ctx, key, strings.Repeat("a", size)))
				}
			}
			var archive bytes.Buffer
			_, err := backup.Write(ctx, source, "cluster", &archive)
			require.NoError(t, err)
			_, err = backup.Restore(ctx, target, "cluster", &archive)
			require.NoError(t, err)
			for key, size := range keysByShard[0] {
				value, _, err := target.Shards[0].ReadRawValue(ctx, key)
				require.NoError(t, err)
				require.Equal(t, size, len(value))
			}
		})
	}
}
