package maintenance_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const smallDiskCount, smallDiskBytes, largeVideoBytes = 14, 16 << 20, 200 * segmentBytes

// startOnSmallDisks gives each storage node a file system of smallDiskBytes.
func startOnSmallDisks(t *testing.T) *fixture {
	directory := t.TempDir()
	started := testcluster.Start(t, localcluster.Config{
		Directory: directory, StorageNodes: smallDiskCount, AllowInjection: true, ExtraFlags: map[cluster.Role][]string{cluster.RoleController: {"--move-grace=1s"}},
		PrepareProcess: func(process *localcluster.Process) error {
			if process.Role != cluster.RoleStorage {
				return nil
			}
			err := unix.Mount("tmpfs", process.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", smallDiskBytes))
			if errors.Is(err, unix.EPERM) && os.Getenv("CI") != "true" {
				t.Skip("mounting a tmpfs needs root")
			}
			t.Cleanup(func() { assert.NoError(t, unix.Unmount(process.DataDirectory, unix.MNT_DETACH)) })
			return err
		},
	})
	apiClient, err := started.NewClient()
	require.NoError(t, err)
	return &fixture{Cluster: started, t: t, client: apiClient, contents: map[string][]byte{}}
}

// uploadLargeVideo sends one request, and returns its status.
func (f *fixture) uploadLargeVideo() int {
	id, content := fmt.Sprint("video-", len(f.contents)), make([]byte, largeVideoBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(len(f.contents))}).Read(content)
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPut, fmt.Sprint(f.Gateways[0], "/v1/videos/", id, "?segment_bytes=", segmentBytes), bytes.NewReader(content))
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	if response.StatusCode == http.StatusCreated {
		f.contents[id] = content
	}
	return response.StatusCode
}

// uploadUntilFill uploads until the fragments take fill of the disks.
func (f *fixture) uploadUntilFill(fill float64) {
	for float64(len(f.contents))*1.5*largeVideoBytes < fill*smallDiskCount*smallDiskBytes {
		require.Equal(f.t, http.StatusCreated, f.uploadLargeVideo(), "after %d videos", len(f.contents))
	}
}

// fillWithReplicas stores videos on 58% of the disks, and waits until replicas take at least a further 22%.
func (f *fixture) fillWithReplicas() {
	f.injectAll(api.Injection{Channels: 1, ShiftMS: 2, ExpMeanMS: 0.5, BytesPerSecond: 20e6})
	f.uploadUntilFill(0.58)
	counts := api.ViewCounts{PeriodSeconds: 3600}
	for id := range f.contents {
		counts.Views = append(counts.Views, api.VideoViews{ID: id, Views: 1})
	}
	require.NoError(f.t, f.client.LoadViewCounts(f.t.Context(), counts))
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Greater(t, float64(status.Replicas.Bytes), 0.22*smallDiskCount*smallDiskBytes, "%+v", status.Replicas)
		require.True(t, status.Replicas.Converged, "%+v", status.Replicas)
		require.Equal(t, api.HealthOK, status.Health.Level)
	})
}

func (f *fixture) sumReplicaBytes(name string) (byteCount int64) {
	for _, path := range f.listFiles(name, fmt.Sprintf("*-%d-", video.ReplicaFragment)) {
		if file, err := os.Stat(path); err == nil { // The node may have evicted it meanwhile.
			byteCount += file.Size()
		}
	}
	return byteCount
}

func (f *fixture) requireRecordedCopies() {
	for id := range f.contents {
		verification, err := f.client.VerifyVideo(f.t.Context(), id)
		require.NoError(f.t, err)
		for _, verified := range verification.Copies {
			require.Equal(f.t, api.CopyHealthy, verified.State, "%s: %+v", id, verified)
		}
	}
}

func TestReplicasFillTheDisksAndYieldToUploadsWithoutAController(t *testing.T) {
	t.Parallel()
	f := startOnSmallDisks(t)
	f.fillWithReplicas()
	for _, name := range f.ListNames(cluster.RoleController) {
		f.Kill(name)
	}
	f.uploadUntilFill(0.7)
	for f.uploadLargeVideo() == http.StatusCreated {
	}
	// The refusal needs fewer than 12 nodes with space, and a node with replicas has some.
	fullNames := slices.DeleteFunc(f.ListNames(cluster.RoleStorage), func(name string) bool {
		return f.sumReplicaBytes(name) > 2*largeVideoBytes/video.DataFragments
	})
	require.Greater(t, len(fullNames), smallDiskCount-video.TotalFragments, "after %d videos", len(f.contents))
	f.requireReadable()
	f.RestartAndWait(t, f.ListNames(cluster.RoleController)...)
	f.requireRecordedCopies()
}

func TestReplicasYieldToADrainAndARepair(t *testing.T) {
	t.Parallel()
	f := startOnSmallDisks(t)
	f.fillWithReplicas()
	f.uploadUntilFill(0.7)
	f.Kill("storage-0")
	for _, name := range []string{"storage-0", "storage-1"} {
		require.NoError(t, f.client.DrainNode(t.Context(), name))
	}
	f.waitUntilDrained("storage-1")
	f.waitUntil(func(t *assert.CollectT) {
		for id := range f.contents {
			require.NotContains(t, fmt.Sprint(f.getVideo(id).Fragments), "[storage-0]")
		}
	})
	f.requireReadable()
}
