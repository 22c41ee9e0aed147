package maintenance_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

var seekingDisk = api.Injection{Channels: 1, ShiftMS: 2, ExpMeanMS: 0.5, BytesPerSecond: 3e6}

func (f *fixture) injectAll(injection api.Injection) {
	for _, name := range f.ListNames(cluster.RoleStorage) {
		require.NoError(f.t, f.client.SetInjection(f.t.Context(), name, injection))
	}
}

// listReplicaFiles accepts a pattern of versions.
func (f *fixture) listReplicaFiles(version string) (paths []string) {
	for _, name := range f.ListNames(cluster.RoleStorage) {
		if f.GetProcess(name).IsRunning() {
			paths = append(paths, f.listFiles(name, fmt.Sprintf("%s-%d-", version, video.ReplicaFragment))...)
		}
	}
	return paths
}

// waitForReplicas waits until all of a video has replicas, the nodes hold no others than the
// catalog's, and their real size is within the budget.
func (f *fixture) waitForReplicas(id string) (record *api.Video) {
	f.t.Helper()
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		record = f.getVideo(id)
		require.GreaterOrEqual(t, record.ReplicaBytes, record.Size, "%+v", status.Replicas)
		require.True(t, status.Replicas.Converged, "%+v", status.Replicas)
		paths, fileBytes := f.listReplicaFiles("*"), int64(0)
		require.Len(t, paths, int(status.Replicas.Count))
		for _, path := range paths {
			file, err := os.Stat(path)
			require.NoError(t, err)
			fileBytes += file.Size()
		}
		require.LessOrEqual(t, fileBytes, status.Replicas.BudgetBytes)
		require.InEpsilon(t, fileBytes, status.Replicas.Bytes, 0.02)
		verification, err := f.client.VerifyVideo(f.t.Context(), id)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(verification.Copies, func(verified api.VerifiedCopy) bool { return verified.State != api.CopyHealthy }), "%+v", verification)
	})
	return record
}

func (f *fixture) playFirstSegment(t require.TestingT, id string) {
	location, err := url.Parse(f.Gateways[0])
	require.NoError(t, err)
	next := f.getVideo(id).PlaybackPath
	for range 3 { // the multivariant playlist, a media playlist and a segment
		location, err = location.Parse(next)
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, location.String(), nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusOK, response.StatusCode)
		next = string(regexp.MustCompile(`(?m)^[^#\n].*`).Find(body))
	}
}

func TestReplicasFollowPopularityAndFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 14, "--repair-delay=1s", "--extra-copy-fraction=0.05")
	f.injectAll(seekingDisk)
	f.uploadVideos(40)
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Greater(t, status.Replicas.Bytes, status.Replicas.BudgetBytes/2, "without history: %+v", status.Replicas)
	})

	t.Log("live starts")
	for range 10 {
		f.waitUntil(func(t *assert.CollectT) { f.playFirstSegment(t, "video-3") })
	}
	f.waitForReplicas("video-3")

	t.Log("loaded counts")
	require.NoError(t, f.client.LoadViewCounts(t.Context(), api.ViewCounts{PeriodSeconds: 86400, Views: []api.VideoViews{{ID: "video-7", Views: 2}, {ID: "video-3"}}}))
	record := f.waitForReplicas("video-7")
	require.Less(t, f.getVideo("video-3").ReplicaBytes, record.Size/2)

	t.Log("a corrupt replica")
	corrupted := f.corruptFile(f.listReplicaFiles(record.Version)[0])
	_, err := f.client.VerifyVideo(t.Context(), "video-7")
	require.NoError(t, err)
	f.waitUntil(func(t *assert.CollectT) { require.NoFileExists(t, corrupted) })
	record = f.waitForReplicas("video-7")

	t.Log("a drain")
	drained := record.Replicas[0]
	require.NoError(t, f.client.DrainNode(t.Context(), drained))
	f.waitUntilDrained(drained)
	record = f.waitForReplicas("video-7")
	require.NotContains(t, record.Replicas, drained)

	t.Log("a lost node, and controllers that have only the saved counts")
	lost := record.Replicas[0]
	f.Kill(lost)
	f.RestartAndWait(t, f.ListNames(cluster.RoleController)...)
	require.NotContains(t, f.waitForReplicas("video-7").Replicas, lost)

	t.Log("the node returns with replicas of a replaced and of current versions")
	f.upload("video-7")
	f.RestartAndWait(t, lost)
	f.waitForReplicas("video-7")
	require.Empty(t, f.listReplicaFiles(record.Version))
	f.requireReadable()

	for id := range f.contents {
		require.NoError(t, f.client.DeleteVideo(t.Context(), id))
	}
	f.waitUntil(func(t *assert.CollectT) { require.Empty(t, f.listReplicaFiles("*")) })
}
