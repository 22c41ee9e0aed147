// Package recovery_test checks what survives the loss of the catalog, on clusters of real processes.
package recovery_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/markerlog"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const segmentBytes = 8192

type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	client   *client.Client
	random   *rand.ChaCha8
	expected map[string]*api.Video // the current versions
}

func startFixture(t *testing.T, storageNodeCount int, controllerFlags ...string) *fixture {
	f := startConfiguredFixture(t, localcluster.Config{
		StorageNodes: storageNodeCount, ShardCount: 2,
		ExtraFlags: map[cluster.Role][]string{cluster.RoleController: append(controllerFlags, "--move-grace=0s")},
	})
	// A rebuild needs the rosters, which the leader writes in the background after a new cluster is ready.
	f.waitUntil(func(t *assert.CollectT) {
		for _, name := range f.ListNames(cluster.RoleStorage) {
			roster := markerlog.New(f.GetProcess(name).DataDirectory).ReadRoster()
			require.Len(t, roster.Names, storageNodeCount, name)
			require.Equal(t, roster.LastNodeID, roster.Limit, name)
		}
	})
	return f
}

func startConfiguredFixture(t *testing.T, config localcluster.Config) *fixture {
	t.Parallel()
	started := testcluster.Start(t, config)
	apiClient, err := started.NewClient()
	require.NoError(t, err)
	return &fixture{Cluster: started, t: t, client: apiClient, random: rand.NewChaCha8([32]byte{}), expected: map[string]*api.Video{}}
}

func (f *fixture) uploadVideo(id string) *api.Video {
	content := make([]byte, 10*segmentBytes)
	_, _ = f.random.Read(content)
	return f.uploadContent(id, content, client.UploadOptions{SegmentBytes: segmentBytes})
}

func (f *fixture) uploadContent(id string, content []byte, options client.UploadOptions) *api.Video {
	record, err := f.client.Upload(f.t.Context(), id, bytes.NewReader(content), int64(len(content)), options)
	require.NoError(f.t, err)
	f.expected[id] = record
	return record
}

func (f *fixture) deleteVideo(id string) {
	require.NoError(f.t, f.client.DeleteVideo(f.t.Context(), id))
	delete(f.expected, id)
}

// getStatusCode returns 0 without a response.
func (f *fixture) getStatusCode(path string) int {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.Gateways[0]+path, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (f *fixture) writeBackup() (path string) {
	path = filepath.Join(f.t.TempDir(), "catalog.backup")
	f.RequireCatalogCommand(f.t, "backup", path)
	return path
}

// restoreBackup runs no command for an empty path, so the cluster must detect the loss itself.
func (f *fixture) restoreBackup(path string) {
	stopped := f.EraseCatalog(f.t)
	if path != "" {
		f.RequireCatalogCommand(f.t, "restore", path)
	}
	f.RestartAndWait(f.t, stopped...)
}

// listFiles returns the paths that match pattern in the directories of the nodes that match nodePattern.
func (f *fixture) listFiles(nodePattern, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "data", nodePattern, pattern))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) listCopies(record *api.Video) []string {
	return f.listFiles("storage-*", "copies/"+record.Version+"*")
}

func (f *fixture) waitUntil(check func(*assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, 90*time.Second, 200*time.Millisecond)
}

func (f *fixture) drainNodes(names ...string) {
	for _, name := range names {
		require.NoError(f.t, f.client.DrainNode(f.t.Context(), name))
	}
	f.waitUntil(func(t *assert.CollectT) {
		nodes, err := f.client.ListNodes(f.t.Context())
		require.NoError(t, err)
		var drained []string
		for _, node := range nodes {
			if node.State == api.NodeDrained {
				drained = append(drained, node.Name)
			}
		}
		require.Subset(t, drained, names)
	})
}

// waitUntilRecovered waits until exactly the expected videos are listed, each with 12 intact
// fragments, and ambiguousCount files have no record.
func (f *fixture) waitUntilRecovered(ambiguousCount int) {
	f.t.Helper()
	ctx := f.t.Context()
	f.waitUntil(func(t *assert.CollectT) {
		status, err := f.client.GetStatus(ctx)
		require.NoError(t, err)
		require.Equal(t, api.GarbageStatus{DeletedCopies: status.Garbage.DeletedCopies, UnknownCopies: ambiguousCount}, status.Garbage)
		require.Zero(t, status.Durability.UnauditedNodes+status.Durability.DegradedVideos+status.Durability.UnreadableVideos)
		listedCount := 0
		for record, err := range f.client.ListVideos(ctx, client.ListOptions{}) {
			require.NoError(t, err)
			listedCount++
			require.Contains(t, f.expected, record.ID)
			expected, hash := f.expected[record.ID], sha256.New()
			require.Equal(t, []any{expected.Version, expected.SHA256, expected.Size, expected.SegmentCount},
				[]any{record.Version, record.SHA256, record.Size, record.SegmentCount}, record.ID)
			verification, err := f.client.VerifyVideo(ctx, record.ID)
			require.NoError(t, err)
			require.Equal(t, video.TotalFragments, verification.HealthyFragments, "%+v", verification)
			require.NoError(t, f.client.Download(ctx, &record, hash, client.DownloadOptions{}))
			require.Equal(t, expected.SHA256, fmt.Sprintf("%x", hash.Sum(nil)))
		}
		require.Len(t, f.expected, listedCount)
	})
}
