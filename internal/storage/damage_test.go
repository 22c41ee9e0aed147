package storage

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestDamageIsReportedAgainAfterACrash(t *testing.T) {
	t.Parallel()
	config, clip := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", dataDirectory), newVideo(t, 3, 8000)
	first := launchNode(t, config, faultfs.New()).waitUntilReady(t)
	require.NoError(t, clip.uploadFragment(t.Context(), first, 0))
	require.NoError(t, clip.uploadFragment(t.Context(), first, 1))
	first.corruptCopy(t, clip.getKey(0))
	first.setCopiesHook(func(call, path string) error { // This cause ends with the restart.
		if call == "Open" && strings.Contains(path, clip.getKey(1).String()) {
			return syscall.EACCES
		}
		return nil
	})
	for _, fragment := range []int{1, 0} {
		result, err := call(t.Context(), first, control.VerifyCopy, control.VerifyRequest{Key: clip.getKey(fragment)})
		require.NoError(t, err)
		require.NotEmpty(t, result.Problem)
	}
	afterCrash := first.fileSystem.Crash(faultfs.LoseNothing)
	require.NoError(t, first.stop())

	restarted := launchNode(t, config, afterCrash).waitUntilReady(t)
	require.Eventually(t, func() bool { return len(restarted.getStatus(t).Damaged) > 0 }, testTimeout, pollInterval)
	require.Equal(t, []control.StoredCopy{{Key: clip.getKey(0), VideoID: clip.ID}}, restarted.getStatus(t).Damaged)
}

func TestFailedDiskReportsNoFreeBytes(t *testing.T) {
	t.Parallel()
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	target.fileSystem.SetHook(func(string, string) error { return syscall.EIO })
	target.store.ProbeDisk(0)
	require.Equal(t, api.DiskFailed, target.getStatus(t).Disks[0].State)
	families, err := target.Metrics.Gather()
	require.NoError(t, err)
	index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == metricPrefix+"disk_free_bytes" })
	require.Zero(t, families[index].GetMetric()[0].GetGauge().GetValue())
}
