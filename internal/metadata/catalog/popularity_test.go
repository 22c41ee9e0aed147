package catalog_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestViewCountsSurviveARestoreIntoOtherShards(t *testing.T) {
	source, target, ctx := memoryetcd.Start(t, 2).Connect(), memoryetcd.Start(t, 3).Connect(), t.Context()
	expected := map[string][]byte{}
	for index := range 10 {
		expected[fmt.Sprint("part-", index)] = []byte{byte(index)}
	}
	require.NoError(t, electRebuildController(t, source).SavePopularity(ctx, expected))
	var archive bytes.Buffer
	_, err := backup.Write(ctx, source, "cluster", &archive)
	require.NoError(t, err)
	_, err = backup.Restore(ctx, target, "cluster", &archive)
	require.NoError(t, err)

	requireParts := func() {
		actual := map[string][]byte{}
		require.NoError(t, target.ScanPopularity(ctx, func(name string, part []byte) { actual[name] = append(actual[name], part...) }))
		require.Equal(t, expected, actual)
	}
	requireParts()
	// A part in the wrong shard would now exist twice.
	require.NoError(t, electRebuildController(t, target).SavePopularity(ctx, expected))
	requireParts()
}
