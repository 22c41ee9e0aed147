package s3_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// rebuildCatalog restarts the cluster with empty metadata members, and without lostNodeCount storage nodes.
func (h *harness) rebuildCatalog(t *testing.T, lostNodeCount int) {
	for _, process := range h.Processes {
		h.Kill(process.Name)
	}
	runCatalogCommand := func(arguments ...string) {
		output, err := exec.CommandContext(t.Context(), testcluster.BuildExecutable(t), slices.Concat([]string{"catalog"}, arguments, []string{"--credentials", h.CredentialsDirectory})...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	for _, name := range h.ListNames(cluster.RoleMetadata) {
		require.NoError(t, os.RemoveAll(h.GetProcess(name).DataDirectory))
		runCatalogCommand("init", "--restore", "--name", name, "--data-dir", h.GetProcess(name).DataDirectory)
		require.NoError(t, h.Restart(name))
	}
	runCatalogCommand("rebuild")
	for _, name := range slices.Concat(h.ListNames(cluster.RoleStorage)[lostNodeCount:], h.ListNames(cluster.RoleController), h.ListNames(cluster.RoleGateway)) {
		require.NoError(t, h.Restart(name))
	}
	for _, endpoint := range h.endpoints {
		require.Eventually(t, func() bool {
			exists, err := endpoint.BucketExists(t.Context(), bucket)
			assert.True(t, exists || err != nil, "an incomplete catalog must not report the bucket as absent")
			return exists
		}, waitTimeout, pollInterval)
	}
}

func TestStagedObjectsSurviveTheLossOfTheCatalogAndFourNodes(t *testing.T) {
	h := startHarness(t, 16)
	objects := buildPackage("vod/pilot/", 5)
	for key, content := range objects {
		require.NoError(t, putObject(t, h.endpoints[0], key, content))
	}
	h.commitPrefix(t, "vod/pilot/")
	for key, content := range buildPackage("vod/staged/", 5) {
		require.NoError(t, putObject(t, h.endpoints[1], key, []byte("overwritten")))
		require.NoError(t, putObject(t, h.endpoints[0], key, content))
		objects[key] = content
	}
	for _, key := range []string{"vod/pilot/empty", "vod/staged/empty"} {
		require.NoError(t, h.endpoints[0].RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{}))
		delete(objects, key)
	}

	h.rebuildCatalog(t, 4)
	for _, endpoint := range h.endpoints {
		requireObjects(t, endpoint, "", objects)
	}
	h.commitPrefix(t, "vod/staged/")
	requireObjects(t, h.endpoints[1], "", objects)
}

// Each writer has one key, whose acknowledged content the other gateway must return.
func TestWritesAreVisibleAcrossCommitsAndCrashes(t *testing.T) {
	const prefix, writerCount = "vod/pilot/", 6
	h := startHarness(t, 12)
	objects := buildPackage(prefix, 2)
	for key, content := range objects {
		require.NoError(t, putObject(t, h.endpoints[0], key, content))
	}
	var isDone atomic.Bool
	var checkCount, commitCount atomic.Int64
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	for writer := range writerCount {
		group.Go(func() {
			key := fmt.Sprint(prefix, "key", writer)
			for step := 0; !isDone.Load(); step++ {
				content, endpoint := generateContent(step*writerCount+writer, 3000), h.endpoints[step%2]
				var err error
				if step%5 == 4 {
					content, err = nil, endpoint.RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{})
				} else {
					err = putObject(t, endpoint, key, content)
				}
				if err != nil {
					continue
				}
				actual, err := readObject(t, h.endpoints[(step+1)%2], key, minio.GetObjectOptions{})
				if err == nil || minio.ToErrorResponse(err).Code == "NoSuchKey" {
					checkCount.Add(1)
					assert.True(t, bytes.Equal(content, actual), "%s has %d bytes after step %d, expected %d", key, len(actual), step, len(content))
				}
			}
		})
	}
	for _, endpoint := range h.endpoints {
		group.Go(func() {
			for !isDone.Load() {
				if putObject(t, endpoint, prefix+"_COMMIT", nil) == nil {
					commitCount.Add(1)
				}
			}
		})
	}
	for round := range 4 {
		checks, commits := checkCount.Load(), commitCount.Load()
		require.Eventually(t, func() bool { return checkCount.Load() > checks+30 && commitCount.Load() > commits+2 }, waitTimeout, pollInterval)
		h.Kill(fmt.Sprint("gateway-", round%2))
		h.RestartAndWait(t, fmt.Sprint("gateway-", round%2))
	}
	isDone.Store(true)
	group.Wait()
	for writer := range writerCount {
		require.NoError(t, h.endpoints[0].RemoveObject(t.Context(), bucket, fmt.Sprint(prefix, "key", writer), minio.RemoveObjectOptions{}))
	}
	h.commitPrefix(t, prefix)
	requireObjects(t, h.endpoints[1], prefix, objects)
}

func TestCommitAndDeleteFreeTheStagedBytes(t *testing.T) {
	h := startHarness(t, 12)
	for _, prefix := range []string{"vod/committed/", "vod/deleted/"} {
		for key, content := range buildPackage(prefix, 10) {
			require.NoError(t, putObject(t, h.endpoints[0], key, content))
		}
	}
	require.Greater(t, h.countVersions(), 20)
	h.commitPrefix(t, "vod/committed/")
	for key := range buildPackage("vod/deleted/", 10) {
		require.NoError(t, h.endpoints[1].RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{}))
	}
	// The list of buckets, the video and the list of its objects remain.
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, 3, h.countVersions()) }, waitTimeout, pollInterval)
}
