package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/model"
)

func TestEachIdleDiskOfALargeFleetGetsATask(t *testing.T) {
	const nodeCount, diskCount = 1800, 12
	server, view := &health.Server{Liveness: health.Liveness{Level: health.Up}}, &health.View{UpCount: nodeCount}
	server.Status.Service.Channels, server.Status.Queues = diskCount, make([]model.DiskLoad, diskCount)
	for range nodeCount {
		view.Registered = append(view.Registered, server)
	}
	for maxDescriptorCount, expected := range map[int]int{1 << 20: nodeCount * diskCount, 20_000: 2500} {
		limiter, limit := taskLimiter{maxDescriptorCount: maxDescriptorCount}, 0
		for range 60 {
			view.CreatedAt = view.CreatedAt.Add(time.Second)
			limit = limiter.update(view, limit)
		}
		require.Equal(t, expected, limit, "with %d descriptors", maxDescriptorCount)
	}
}
