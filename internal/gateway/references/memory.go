package references

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
)

const memoryTimeout = 15 * time.Second

// Memory bounds the large objects that resource readers hold at once. One object alone may exceed it.
type Memory struct {
	maxBytes int64
	pool     *semaphore.Weighted
}

// NewMemory returns a limit of maxBytes.
func NewMemory(maxBytes int64) *Memory { return &Memory{maxBytes, semaphore.NewWeighted(maxBytes)} }

// LimitReader makes read, a result of NewResourceReader, wait for memory. A resource in small objects never waits.
func (m *Memory) LimitReader(ctx context.Context, objects []manifest.Object, read func(hls.Resource) (string, error)) func(hls.Resource) (string, error) {
	return func(resource hls.Resource) (string, error) {
		var objectBytes int64
		for _, slice := range resource.Slices {
			objectBytes = max(objectBytes, int64(objects[slice.Object].Size))
		}
		if objectBytes > maxRetainedBytes {
			ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
			defer cancel()
			heldBytes := min(objectBytes+resource.Size(), m.maxBytes)
			if m.pool.Acquire(ctx, heldBytes) != nil {
				return "", api.NewProblem(http.StatusServiceUnavailable, "the gateway had no memory for an object of %d bytes within %s; try again", objectBytes, memoryTimeout)
			}
			defer m.pool.Release(heldBytes)
		}
		return read(resource)
	}
}
