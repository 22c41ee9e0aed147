package gateway

import (
	"fmt"

	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/platform/machine"
)

const (
	minMemoryBytes = 128 << 20
	// On a small gateway, the open versions get up to a quarter of the memory to reach minVersionMemoryBytes.
	minVersionMemoryBytes = 128 << 20
	// Uploads and downloads are limited by processors and networks beyond these sizes.
	maxUploadMemoryBytes   = 1 << 30
	maxDownloadMemoryBytes = 512 << 20
	// maxSpillBytes bounds the files of slow clients, as does a quarter of the free space of the spool.
	maxSpillBytes = 8 << 30
)

// memoryLimits divides --memory-bytes (journal/gateway-budget.md). A quarter remains for connections and garbage.
type memoryLimits struct {
	// reading bounds the objects being read, until their responses end or wait for their viewers.
	reading            int64
	sending            response.Limits
	uploads, downloads int64
	// versions bounds the open manifests and placements. Those in use may also take half of the cache and of reading.
	versions int64
	// mpds bounds the segments that are read to generate MPDs.
	mpds int64
	// bodies bounds the requests with large JSON bodies.
	bodies int64
}

func divideMemory(config *Config) memoryLimits {
	// A cache that leaves less than an eighth adds to the budget.
	working := int64(max(config.MemoryBytes-*config.CacheBytes, config.MemoryBytes/8))
	return memoryLimits{
		reading: working * 3 / 8, sending: response.Limits{MemoryBytes: working / 8, SlowMemoryBytes: working / 64},
		uploads: min(working/6, maxUploadMemoryBytes), downloads: min(working/12, maxDownloadMemoryBytes),
		versions: max(working*3/32, min(working/4, minVersionMemoryBytes)), mpds: working / 32, bodies: working / 32,
	}
}

// ResolveMemory sets the defaults of MemoryBytes and CacheBytes. Call it before Run.
func (c *Config) ResolveMemory() error {
	if c.MemoryBytes == 0 {
		memoryBytes, err := machine.GetMemoryBytes()
		if err != nil {
			return fmt.Errorf("find the default of --memory-bytes: %w", err)
		}
		c.MemoryBytes = bytesize.Size(memoryBytes) * 3 / 4
	} else if c.MemoryBytes < minMemoryBytes {
		return fmt.Errorf("--memory-bytes is %d, expected at least %d", c.MemoryBytes, minMemoryBytes)
	}
	if c.CacheBytes == nil {
		c.CacheBytes = new(c.MemoryBytes / 2)
	}
	return nil
}
