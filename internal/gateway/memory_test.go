package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/bytesize"
)

func TestVersionsFitIntoASmallBudget(t *testing.T) {
	for _, memoryBytes := range []bytesize.Size{minMemoryBytes, 256 << 20, 1 << 30} {
		limits := divideMemory(&Config{MemoryBytes: memoryBytes, CacheBytes: new(memoryBytes / 2)})
		require.LessOrEqual(t, limits.versions+limits.reading+limits.sending.MemoryBytes, int64(memoryBytes/2)*3/4, "memory_bytes=%d", memoryBytes)
	}
}

// The figures are those of docs/deployment.md.
func TestDocumentedSizingHoldsTheManifestsOfAllViewers(t *testing.T) {
	const viewerCount, ladderBytes, workingBytes = 2650, 550_000, 8e9
	for _, cacheBytes := range []bytesize.Size{0, 8e9, 32e9} {
		limits := divideMemory(&Config{MemoryBytes: cacheBytes + workingBytes, CacheBytes: &cacheBytes})
		limit := limits.versions + segmentcache.New(int64(cacheBytes), limits.reading).GetLendableBytes()
		require.Greater(t, limit*7/8, int64(viewerCount*ladderBytes), "starts are refused with cache_bytes=%d", cacheBytes)
	}
}
