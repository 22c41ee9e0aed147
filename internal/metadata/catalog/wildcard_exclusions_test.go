package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestManyWildcardExclusionsAreStoredOnlyIfAllNodesReadThem(t *testing.T) {
	const hiddenCount = video.MaxWildcardPatternCount + 1
	var hidden []string
	for index := range hiddenCount {
		hidden = append(hidden, fmt.Sprintf("still-%d.*", index))
	}
	for formatLevel, expectedCount := range map[uint32]int{cluster.ExclusionFormatLevel: 0, cluster.FormatLevel: hiddenCount} {
		client := catalogtest.Start(t, 1)
		client.SetFormatLevel(formatLevel)
		record := commitPublicVersions(t, client, 1, "*.jpg")[0]
		require.NoError(t, client.HideDuringRebuild(t.Context(), "pilot", hidden[:1]))
		require.NoError(t, client.HideDuringRebuild(t.Context(), "pilot", hidden[1:]))
		patterns, err := client.GetPublicPatterns(t.Context(), record.Reference())
		require.NoError(t, err)
		require.Equal(t, expectedCount, video.CountWildcardExclusions(patterns))
		public, err := video.ParseStoredPublicFiles(patterns)
		require.NoError(t, err)
		require.False(t, public.Contains("still-7.jpg"))
	}
}
