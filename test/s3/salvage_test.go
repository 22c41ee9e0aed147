package s3_test

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

func (h *harness) startNodes(t *testing.T, names []string) {
	for _, name := range names {
		require.NoError(t, h.Restart(name))
	}
}

func (h *harness) waitForStorageNodes(t *testing.T, state api.NodeState, expected []string) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		nodes, err := h.api.ListNodes(t.Context())
		require.NoError(collect, err)
		var names []string
		for _, node := range nodes {
			if node.State == state && node.Role == string(cluster.RoleStorage) && !node.Down {
				names = append(names, node.Name)
			}
		}
		require.ElementsMatch(collect, expected, names)
	}, waitTimeout, pollInterval)
}

// addStorageNodes returns once the markers of the new nodes count.
func (h *harness) addStorageNodes(t *testing.T, count int) (names []string) {
	for range count {
		name, err := h.PlanStorageNode()
		require.NoError(t, err)
		names = append(names, name)
	}
	h.RestartAndWait(t, names...)
	all := h.ListNames(cluster.RoleStorage)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, name := range all {
			require.EqualValues(collect, len(all), markerlog.New(h.GetProcess(name).DataDirectory).ReadRoster().Limit)
		}
	}, waitTimeout, pollInterval)
	return names
}

// loseWrites runs write while only 12 added nodes are up, and rebuilds the catalog without them. Gateway 0 keeps running.
func (h *harness) loseWrites(t *testing.T, write func()) (lost []string) {
	survivors := h.ListNames(cluster.RoleStorage)
	lost = h.addStorageNodes(t, 12)
	for _, name := range survivors {
		h.Kill(name)
	}
	h.waitForStorageNodes(t, api.NodeUp, lost)
	write()
	h.startNodes(t, slices.DeleteFunc(h.ReplaceCatalog(t, "", "gateway-0"), func(name string) bool { return slices.Contains(lost, name) }))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, err := h.RunCatalogCommand(t, "declare-lost", append(lost, "--accept-data-loss")...)
		require.NoError(collect, err, output)
	}, waitTimeout, pollInterval)
	for _, gateway := range h.Gateways {
		require.Eventually(t, func() bool {
			status, _ := sendRequest(t, http.MethodGet, gateway+"/v1/buckets", h.Token, nil)
			return status == http.StatusOK
		}, waitTimeout, pollInterval)
	}
	return lost
}

func TestSalvageReplaysTheWritesOfKeysThatWereNotWrittenSince(t *testing.T) {
	h, expected := startHarness(t, 12), map[string][]byte{}
	putKeys := func(content string, keys ...string) {
		for _, key := range keys {
			expected[key] = []byte(content + key)
			require.NoError(t, putObject(t, h.endpoints[0], key, expected[key]))
		}
	}
	putKeys("before", "vod/earlier/kept.ts", "vod/earlier/replaced.ts", "vod/earlier/deleted.ts")
	h.putObjects(t, buildPackage("vod/undeleted/", 2))
	h.commitPrefix(t, "vod/undeleted/")
	h.removeObject(t, "vod/undeleted/master.m3u8")
	maps.Copy(expected, buildPackage("vod/undeleted/", 2))
	delete(expected, "vod/undeleted/master.m3u8")
	listObjects(t, h.endpoints[0], "")
	multipart := minio.Core{Client: h.endpoints[0]}
	var uploadID string
	var part minio.ObjectPart
	recovered := maps.Clone(expected)
	lost := h.loseWrites(t, func() {
		// These read no stored pack: the gateway has the logs in its memory.
		putKeys("lost", "vod/earlier/replaced.ts", "vod/earlier/rewritten.ts", "vod/new/1.ts", "vod/untouched/1.ts", "vod/emptied/1.ts")
		for _, key := range []string{"files/removed.mp4", "files/reused.mp4"} {
			require.NoError(t, putObject(t, h.endpoints[0], key, media.GenerateDemo()))
		}
		h.putObjects(t, buildPackage("vod/rewritten/", 2))
		h.commitPrefix(t, "vod/rewritten/")
		h.removeObject(t, "vod/earlier/deleted.ts")
		delete(expected, "vod/earlier/deleted.ts")
		_, err := h.api.PutBucket(t.Context(), "added", api.BucketSettings{})
		require.NoError(t, err)
		committed := buildPackage("vod/committed/", 2)
		h.putObjects(t, committed)
		h.commitPrefix(t, "vod/committed/")
		maps.Copy(expected, committed)
		for _, prefix := range []string{"vod/recommitted/", "vod/deleted/"} {
			h.putObjects(t, buildPackage(prefix, 2))
			h.commitPrefix(t, prefix)
			maps.Copy(expected, buildPackage(prefix, 2))
		}
		_, err = h.api.UndeleteVideo(t.Context(), "undeleted", "")
		require.NoError(t, err)
		uploadID, err = multipart.NewMultipartUpload(t.Context(), bucket, "vod/parts/1.ts", minio.PutObjectOptions{})
		require.NoError(t, err)
		part, err = multipart.PutObjectPart(t.Context(), bucket, "vod/parts/1.ts", uploadID, 1, strings.NewReader("part"), 4, minio.PutObjectPartOptions{})
		require.NoError(t, err)
	})
	requireObjects(t, h.endpoints[0], "", recovered)
	hasLostBucket, err := h.endpoints[0].BucketExists(t.Context(), "added")
	require.NoError(t, err)
	require.False(t, hasLostBucket)
	putKeys("later", "vod/earlier/rewritten.ts", "vod/new/2.ts")
	for _, key := range []string{"vod/emptied/1.ts", "vod/committed/empty", "files/removed.mp4", "files/reused.mp4", "vod/rewritten/master.m3u8"} { // They are absent.
		h.removeObject(t, key)
		delete(expected, key)
	}
	for _, id := range []string{"undeleted", "recommitted", "deleted"} {
		h.removeObject(t, "vod/"+id+"/master.m3u8")
	}
	delete(expected, "vod/deleted/master.m3u8")
	h.putObjects(t, buildPackage("vod/recommitted/", 2))
	h.commitPrefix(t, "vod/recommitted/")
	rewritten := buildPackage("vod/rewritten/", 2)
	h.putObjects(t, rewritten)
	maps.Copy(expected, rewritten)
	expected["files/reused.mp4"] = media.GenerateDemo()
	require.NoError(t, putObject(t, h.endpoints[0], "files/reused.mp4", expected["files/reused.mp4"]))
	listObjects(t, h.endpoints[1], "") // The gateway caches the logs.
	h.startNodes(t, lost)
	h.waitForStorageNodes(t, api.NodeRetired, lost)
	h.RequireCatalogCommand(t, "salvage", "--apply", "deleted")
	h.requireNoVideo(t, "deleted")
	h.RequireCatalogCommand(t, "salvage", "--apply", "--all")
	require.Contains(t, h.RequireCatalogCommand(t, "salvage"), "lacks 0 writes")
	h.requireNoVideo(t, "removed")
	for _, id := range []string{"reused", "recommitted"} {
		versions, err := h.api.ListVersions(t.Context(), id)
		require.NoError(t, err)
		require.Len(t, versions.Versions, 1, "the deleted version of %s is retained", id)
	}
	h.requireNoVideo(t, "rewritten")
	h.requireNoVideo(t, "undeleted")
	_, err = multipart.CompleteMultipartUpload(t.Context(), bucket, "vod/parts/1.ts", uploadID, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, minio.PutObjectOptions{})
	require.NoError(t, err)
	expected["vod/parts/1.ts"] = []byte("part")
	for _, endpoint := range h.endpoints {
		requireObjects(t, endpoint, "", expected)
		exists, err := endpoint.BucketExists(t.Context(), "added")
		require.NoError(t, err)
		require.True(t, exists)
	}
}
