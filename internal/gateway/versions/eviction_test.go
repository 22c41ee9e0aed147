package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestFullTableKeepsRecentVersionsInsteadOfFrequentOnes(t *testing.T) {
	table := NewTable(catalogtest.Start(t, 1), nil, 80, nil)
	for index := range 200 {
		key, version := video.Version{byte(index)}, &Version{memoryBytes: 1}
		version.usedAt.Store(int64(index))
		table.addVersionBytes(version.memoryBytes)
		table.versions.Set(key, version)
		for range 200 - index {
			table.versions.GetIfPresent(key)
		}
	}
	require.LessOrEqual(t, table.versions.EstimatedSize(), 80)
	for index := 130; index < 200; index++ {
		_, isOpen := table.versions.GetIfPresent(video.Version{byte(index)})
		require.True(t, isOpen, "version %d", index)
	}
}
