package fragmentstore_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// BenchmarkOpen indexes the 270,000 copies that one of 1,800 nodes holds of 40 million videos.
func BenchmarkOpen(b *testing.B) {
	const copyCount = 270_000
	config := newConfig(fragmentstore.OSFileSystem{}, b.TempDir())
	require.NoError(b, openStore(b, config.FileSystem, config.Directories...).Close())
	for range copyCount {
		key := video.CopyKey{Version: video.NewVersion()}
		require.NoError(b, os.WriteFile(fmt.Sprintf("%s/copies/%s.40000000", config.Directories[0], key), nil, 0o600))
	}
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	var store *fragmentstore.Store
	initialHeap := measureHeap()
	for b.Loop() {
		var err error
		store, err = fragmentstore.Open(config)
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
	b.ReportMetric((measureHeap()-initialHeap)/copyCount, "heap-B/copy")
	require.Equal(b, copyCount, store.GetStatus().CopyCount)
}
