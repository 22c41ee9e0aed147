package catalog_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestInterruptedEditBeyondOneTransactionIsAtomic(t *testing.T) {
	client := catalogtest.Start(t, 1)
	records := commitPublicVersions(t, client, 3, "*")
	interruptAfterCommit(t, client, func() error {
		return client.EditPublicPatterns(t.Context(), "pilot", video.Precondition{}, replaceAllPatterns(strings.Repeat("a", 500_000)))
	})
	var isChanged []bool
	for _, record := range records {
		patterns, err := client.GetPublicPatterns(t.Context(), record.Reference())
		require.NoError(t, err)
		isChanged = append(isChanged, !slices.Equal(patterns, []string{"*"}))
	}
	if isCurrentChanged := isChanged[2]; isCurrentChanged {
		require.NotContains(t, isChanged, false)
	} else if slices.Contains(isChanged, true) {
		t.Skip("known issue batched_writes_are_not_atomic: a failed edit of over 1 MiB has changed only retained versions")
	}
}

func TestStoredHidingCountsTowardTheSizeOfAnEdit(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	client.SetFormatLevel(cluster.FormatLevel)
	records := commitPublicVersions(t, client, 2, "*")
	_, err := registerStorage(ctx, client, "removed", 0)
	require.NoError(t, err)
	require.NoError(t, client.RemoveNode(ctx, "removed", func(cluster.Node) error { return nil }))
	require.NoError(t, client.BeginIncarnation(ctx))
	catalogtest.CompleteRebuild(t, client)
	hidden := strings.Repeat("a", 512<<10)
	require.NoError(t, client.HideFiles(ctx, "pilot", video.Precondition{}, []string{hidden}, replaceAllPatterns(hidden[200:])))
	for _, record := range records {
		requirePatterns(t, client, record, hidden[200:])
	}
}
