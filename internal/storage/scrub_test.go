package storage

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func isCopyOpen(key video.CopyKey) bool {
	links, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	return slices.ContainsFunc(links, func(link string) bool {
		path, _ := os.Readlink(link) // It fails for a descriptor that has just been closed.
		return strings.Contains(path, key.String())
	})
}

func TestScrubClosesADeletedCopy(t *testing.T) {
	config, clip := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", t.TempDir()), newVideo(t, 3, 80000)
	first := launchNode(t, config, fragmentstore.OSFileSystem{}).waitUntilReady(t)
	require.NoError(t, clip.uploadFragment(t.Context(), first, 0))
	require.NoError(t, first.stop())

	config.ScrubRate = 1 // The delay after the first block is hours.
	target, key := launchNode(t, config, fragmentstore.OSFileSystem{}).waitUntilReady(t), clip.getKey(0)
	require.Eventually(t, func() bool { return readCounter(target.metrics.scrubbedBytes) > 0 }, testTimeout, pollInterval)
	require.True(t, isCopyOpen(key))

	require.NoError(t, target.store.Delete(t.Context(), []video.CopyKey{key}))
	require.Eventually(t, func() bool { return !isCopyOpen(key) }, testTimeout, pollInterval, "the deleted copy %s is still open", key)
	require.Zero(t, target.store.GetStatus().DamagedCount)
}

func TestScrubPausesAtSaturationAndStillEndsInThirtyDays(t *testing.T) {
	const storedBytes = 10e12
	statistics := diskqueue.Statistics{Model: model.Disk{Positioning: model.Service{Channels: 1, Shift: 0.0142}, SecondsPerByte: 1 / 196e6}, ForegroundRate: 30}
	pass := &scrubPass{pace: scrubPace{storedBytes: storedBytes, maxBytesPerSecond: 8 << 20, directoryCount: 1}}
	now := pass.startedAt
	for scrubbedBytes := 0.0; scrubbedBytes < storedBytes; {
		statistics.Utilization = 0.7
		if now.Hour() < 12 {
			statistics.Utilization = 0.97
		}
		delay := pass.extendPause(statistics.Utilization, now)
		if expected := now.Hour() < 6; now.Hour() != 6 && expected != (delay > 0) {
			t.Fatalf("pause is %v at %v, expected one only in the first 6 of the 12 saturated hours", delay, now)
		}
		if delay == 0 {
			delay = pass.pace.computeDelay(statistics, maxSequentialBytes)
			scrubbedBytes += maxSequentialBytes
		}
		now = now.Add(delay)
	}
	require.Less(t, now.Sub(pass.startedAt), maxScrubPassTime)
}
