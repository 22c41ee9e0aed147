package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestOutageReleasesTheResourcesOfStuckUploads(t *testing.T) {
	t.Parallel()
	for _, stuckCall := range []string{"Create", "WriteAt", "Sync"} {
		t.Run(stuckCall, func(t *testing.T) {
			t.Parallel()
			target, clip := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0], newVideo(t, 1, 1<<20)
			var isStuck atomic.Bool
			target.fileSystem.SetHook(func(call, path string) error {
				if call == stuckCall && strings.Contains(path, "/copies/") {
					isStuck.Store(true)
					<-t.Context().Done()
				}
				if isStuck.Load() {
					return syscall.EIO // The probe begins the outage sooner than the watchdog would.
				}
				return nil
			})
			available := target.store.GetDiskContext(0)
			go func() { _ = clip.uploadFragment(t.Context(), target, 0) }()
			require.Eventually(t, func() bool { return available.Err() != nil }, testTimeout, pollInterval)
			require.Eventually(t, func() bool { return target.uploadSlots.TryAcquire(maxUploads) }, testTimeout, pollInterval)
			require.Eventually(t, func() bool { return target.uploadMemory.TryAcquire(uploadMemoryBytes) }, testTimeout, pollInterval)
		})
	}
}
