package cluster_test

import (
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// With exactly 12 servers, repair has no target and cannot hide a fault.
var twelveServers = localcluster.Config{StorageNodes: 12}

func TestVideoSurvivesFourKilledServersAndRecoversFromFive(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	content := generateContent(1, 8*segmentBytes+5)
	record := h.upload(t, "pilot", content)
	for _, fragments := range [][]int{{0, 1, 2, 3}, {4, 5, 6, 7}, {8, 9, 10, 11}, {0, 5, 7, 10}} {
		var names []string
		for _, fragment := range fragments {
			names = append(names, record.Fragments[fragment][0])
			h.Kill(record.Fragments[fragment][0])
		}
		h.requireContent(t, record, content)
		h.RestartAndWait(t, names...)
	}

	segments := h.startStream(t, record)
	for fragment := range 5 {
		h.Kill(record.Fragments[fragment][0])
	}
	h.get(t, segments[0]).requireProblem(t, http.StatusServiceUnavailable, "too few fragments")
	h.get(t, "/v1/videos/pilot/source").requireProblem(t, http.StatusServiceUnavailable, "too few fragments")
	h.RestartAndWait(t, record.Fragments[2][0])
	h.requireContent(t, record, content)
}

func TestCorruptAndStaleFilesAreNeverServed(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	for _, name := range h.ListNames(cluster.RoleController) {
		h.Kill(name) // Nothing repairs the files.
	}
	stale := h.upload(t, "pilot", generateContent(1, 8*segmentBytes))
	content := generateContent(2, 8*segmentBytes)
	record := h.upload(t, "pilot", content)
	corruptFragment := func(fragment int) {
		file := h.findFragmentFile(t, record, fragment)
		stored, err := os.ReadFile(file)
		require.NoError(t, err)
		for index := 200; index < len(stored); index += 97 {
			stored[index] ^= 0x10
		}
		require.NoError(t, os.WriteFile(file, stored, 0o600))
	}
	corruptFragment(0)
	corruptFragment(9)
	for _, fragment := range []int{1, 2} {
		staleFile, err := os.ReadFile(h.findFragmentFile(t, stale, fragment))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(h.findFragmentFile(t, record, fragment), staleFile, 0o600))
	}
	for range 5 {
		h.requireContent(t, record, content)
	}

	segments := h.startStream(t, record)
	corruptFragment(3)
	for _, segment := range segments {
		h.get(t, segment).requireProblem(t, http.StatusServiceUnavailable, "too few fragments")
	}
}

func TestAcknowledgedUploadsSurviveKillingEveryProcess(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 13, ShardCount: 2})
	records := make([]api.Video, 20)
	for index := range records {
		records[index] = h.upload(t, fmt.Sprint("video-", index), generateContent(byte(index), 3*segmentBytes))
	}
	for _, process := range h.Processes {
		require.NoError(t, h.Signal(process.Name, syscall.SIGKILL))
	}
	h.Stop()

	h = startHarness(t, h.Config)
	for index, record := range records {
		h.requireContent(t, record, generateContent(byte(index), 3*segmentBytes))
	}
}

func TestUploadNeedsTwelveServersAndMetadataMajority(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 14})
	content := generateContent(1, 4*segmentBytes)
	h.Kill("storage-0")
	require.NoError(t, h.Signal("storage-1", syscall.SIGSTOP))
	record := h.upload(t, "pilot", content)
	segments := h.startStream(t, record)

	h.Kill("storage-2")
	h.put(t, "refused", content).requireProblem(t, http.StatusServiceUnavailable, "fewer than 12")
	h.get(t, "/v1/videos/refused").requireStatus(t, http.StatusNotFound)
	require.NoError(t, h.Signal("storage-1", syscall.SIGCONT))

	h.Kill("metadata-0")
	h.Kill("metadata-1")
	h.put(t, "refused", content).requireProblem(t, http.StatusServiceUnavailable, "metadata")
	require.Equal(t, content, h.readSegments(t, segments), "a running stream needs no metadata")

	h.RestartAndWait(t, "metadata-0", "metadata-1")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		h.get(t, "/v1/videos/refused").requireStatus(t, http.StatusNotFound)
		h.requireContent(t, h.upload(t, "accepted", content), content)
	}, waitTimeout, pollInterval)
}

func TestRestartedServerThatIsListedAsUpAcceptsUploads(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	content := generateContent(1, segmentBytes)
	for _, name := range []string{"storage-0", "storage-1", "storage-2"} {
		h.Kill(name)
		h.put(t, "pilot", content).requireStatus(t, http.StatusServiceUnavailable)
		require.NoError(t, h.Restart(name))
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			require.Equal(t, api.NodeUp, h.listNodeStates(t)[name])
		}, waitTimeout, time.Millisecond)
		h.upload(t, "pilot", content)
	}
}

func TestUploadFindsTheResumedServerAmongPausedOnes(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 16})
	content := generateContent(1, segmentBytes)
	for _, name := range h.ListNames(cluster.RoleStorage)[:5] {
		require.NoError(t, h.Signal(name, syscall.SIGSTOP))
	}
	h.put(t, "pilot", content).requireProblem(t, http.StatusServiceUnavailable, "fewer than 12")
	require.NoError(t, h.Signal("storage-2", syscall.SIGCONT))
	h.requireContent(t, h.upload(t, "pilot", content), content)
}

func TestVideoIsReadableWithFourHungDisks(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	content := generateContent(1, 20*segmentBytes)
	record := h.upload(t, "pilot", content)
	for _, names := range record.Fragments[:4] {
		resume, err := testcluster.HangDisk(h.GetProcess(names[0]).DataDirectory)
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, resume()) })
	}
	require.Equal(t, content, h.get(t, "/v1/videos/pilot/source").body)
	h.requireContent(t, record, content)
}
