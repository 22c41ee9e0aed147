// Package maintenance_test checks repair, drain, garbage collection and failover on clusters of
// real processes.
package maintenance_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	convergenceTimeout = 2 * time.Minute
	segmentBytes       = 8192
	segmentCount       = 20
)

type fixture struct {
	*testcluster.Cluster
	t        testing.TB
	client   *client.Client
	contents map[string][]byte // of the current versions
}

func startFixture(t testing.TB, storageNodes int, controllerFlags ...string) *fixture {
	started := testcluster.Start(t, localcluster.Config{
		StorageNodes: storageNodes, ShardCount: 2, AllowInjection: true,
		ExtraFlags: map[cluster.Role][]string{cluster.RoleController: append(controllerFlags, "--move-grace=1s")},
	})
	apiClient, err := started.NewClient()
	require.NoError(t, err)
	return &fixture{Cluster: started, t: t, client: apiClient, contents: map[string][]byte{}}
}

func (f *fixture) upload(id string) *api.Video {
	content := make([]byte, segmentCount*segmentBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(len(f.contents)), byte(len(f.contents[id]) >> 16)}).Read(content)
	record, err := f.client.Upload(f.t.Context(), id, bytes.NewReader(content), int64(len(content)), client.UploadOptions{SegmentBytes: segmentBytes})
	require.NoError(f.t, err)
	f.contents[id] = content
	return record
}

func (f *fixture) uploadVideos(count int) {
	for index := range count {
		f.upload(fmt.Sprint("video-", index))
	}
}

func (f *fixture) getVideo(id string) *api.Video {
	record, err := f.client.GetVideo(f.t.Context(), id)
	require.NoError(f.t, err)
	return record
}

func (f *fixture) checkContent(ctx context.Context, id string, expected []byte) error {
	record, err := f.client.GetVideo(ctx, id)
	if err != nil {
		return err
	}
	var actual bytes.Buffer
	if err := f.client.Download(ctx, record, &actual, client.DownloadOptions{}); err != nil {
		return err
	}
	if !bytes.Equal(expected, actual.Bytes()) {
		return fmt.Errorf("video %s has other bytes than were uploaded", id)
	}
	return nil
}

func (f *fixture) requireReadable() {
	for id, content := range f.contents {
		require.NoError(f.t, f.checkContent(f.t.Context(), id, content))
	}
}

// startReading downloads the current videos again and again, until stop is called.
func (f *fixture) startReading() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	for id, content := range f.contents {
		group.Go(func() {
			for ctx.Err() == nil {
				if err := f.checkContent(ctx, id, content); ctx.Err() == nil {
					assert.NoError(f.t, err)
				}
				time.Sleep(time.Second)
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) waitUntil(check func(*assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, convergenceTimeout, 200*time.Millisecond)
}

func (f *fixture) waitForStatus(check func(*assert.CollectT, *api.Status)) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		status, err := f.client.GetStatus(f.t.Context())
		require.NoError(t, err)
		check(t, status)
	})
}

func (f *fixture) getNode(t require.TestingT, name string) api.Node {
	nodes, err := f.client.ListNodes(f.t.Context())
	require.NoError(t, err)
	return nodes[slices.IndexFunc(nodes, func(node api.Node) bool { return node.Name == name })]
}

func (f *fixture) waitUntilDrained(name string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		node := f.getNode(t, name)
		require.Equal(t, api.NodeDrained, node.State, node.Detail)
	})
}

// listFiles returns the paths of a node's copies whose names start with prefix.
func (f *fixture) listFiles(name, prefix string) []string {
	paths, err := filepath.Glob(filepath.Join(f.GetProcess(name).DataDirectory, "copies", prefix+"*"))
	require.NoError(f.t, err)
	return paths
}

// waitUntilConverged waits until every video has 12 intact homes on distinct nodes, and the running
// nodes hold nothing else but the files of otherVersionCount versions.
func (f *fixture) waitUntilConverged(otherVersionCount int) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		expectedCount, fileCount := otherVersionCount*video.TotalFragments, 0
		for id := range f.contents {
			record, err := f.client.GetVideo(f.t.Context(), id)
			require.NoError(t, err)
			homes := map[string]bool{}
			for index, holders := range record.Fragments {
				homes[holders[0]], expectedCount = true, expectedCount+len(holders)
				require.True(t, f.GetProcess(holders[0]).IsRunning(), "home %s of %s", holders[0], id)
				require.NotEmpty(t, f.listFiles(holders[0], fmt.Sprintf("%s-%02d", record.Version, index)), "fragment %d of %s", index, id)
			}
			require.Len(t, homes, video.TotalFragments)
		}
		for _, name := range f.ListNames(cluster.RoleStorage) {
			if f.GetProcess(name).IsRunning() {
				fileCount += len(f.listFiles(name, ""))
			}
		}
		require.Equal(t, expectedCount, fileCount, "files")
	})
	// A file exists before it is committed.
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Zero(t, status.Durability.DegradedVideos+status.Repairs.Running+status.Moves.Running)
	})
	for id, content := range f.contents {
		verification, err := f.client.VerifyVideo(f.t.Context(), id)
		require.NoError(f.t, err)
		require.Equal(f.t, video.TotalFragments, verification.HealthyFragments, "%+v", verification)
		require.NoError(f.t, f.checkContent(f.t.Context(), id, content))
	}
}

// permanentFilesFS is the data directory of a running node without its temporary files, which may vanish during a copy.
type permanentFilesFS struct{ fs.FS }

func (p permanentFilesFS) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(p.FS, name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), ".") || strings.HasSuffix(entry.Name(), ".tmp")
	}), err
}

// corruptCopy inverts one byte in the middle of a home copy, and returns the file's path.
func (f *fixture) corruptCopy(record *api.Video, fragment int) string {
	return f.corruptFile(f.listFiles(record.Fragments[fragment][0], record.Version)[0])
}

func (f *fixture) corruptFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(f.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{^content[len(content)/2]}, int64(len(content)/2))
	require.NoError(f.t, err)
	return path
}
