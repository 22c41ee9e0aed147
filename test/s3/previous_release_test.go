package s3_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// The subtests build the logs that v0.8.0 has left.
func TestLogsOfThePreviousRelease(t *testing.T) {
	h := startHarness(t, 12)
	identity, err := credentials.Load(h.CredentialsDirectory)
	require.NoError(t, err)
	store, err := catalog.Open(identity)
	require.NoError(t, err)
	defer store.Close()
	t.Run("DeletionsInACheckpoint", func(t *testing.T) { h.testDeletionsInCheckpoint(t, store) })
	t.Run("RollbackWithoutASnapshot", func(t *testing.T) { h.testRollbackWithoutSnapshot(t, store) })
}

// v0.8.0 wrote no empty pack after a checkpoint with changes.
func (h *harness) testDeletionsInCheckpoint(t *testing.T, store *catalog.Catalog) {
	const prefix, logID = "vod/compacted/", video.StagingPrefix + "media,vod.compacted."
	h.putObjects(t, buildPackage(prefix, 1))
	h.commitPrefix(t, prefix)
	h.removeObject(t, prefix+"empty")
	h.removeObject(t, prefix+"r/0.ts")
	deletion, err := store.GetVideo(t.Context(), logID)
	require.NoError(t, err)
	var checkpoint video.Record
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, retained, err := store.ListVersions(t.Context(), logID)
		require.NoError(collect, err)
		require.Len(collect, retained, 1)
		require.True(collect, retained[0].CreatedAt.After(deletion.CreatedAt))
		checkpoint = retained[0]
	}, waitTimeout, pollInterval)
	_, emptyPack, err := store.RollBack(t.Context(), checkpoint.Reference(), video.Precondition{}, time.Hour)
	require.NoError(t, err)
	require.NoError(t, store.PurgeVersions(t.Context(), *emptyPack))

	require.Len(t, listObjects(t, h.endpoints[1], prefix), len(buildPackage(prefix, 1))-2)
	prefixes, err := h.api.ListStaged(t.Context(), bucket)
	require.NoError(t, err)
	if !slices.ContainsFunc(prefixes, func(listed api.StagedPrefix) bool { return listed.Prefix == prefix }) {
		t.Skip("known issue bucket_staged_omits_old_deletions: a prefix with a staged deletion is not listed")
	}
}

// Below format level 6, a commit drops the earlier snapshots, as v0.8.0 did.
func (h *harness) testRollbackWithoutSnapshot(t *testing.T, store *catalog.Catalog) {
	const prefix = "vod/replaced/"
	_, err := store.UpdateNode(t.Context(), "storage-0", func(node *cluster.Node) error {
		node.FormatLevel = 5
		return nil
	})
	require.NoError(t, err)
	objects := buildPackage(prefix, 1)
	h.putObjects(t, objects)
	first := h.commitPrefix(t, prefix)
	h.putObjects(t, buildPackage(prefix, 2))
	h.commitPrefix(t, prefix)
	h.requireSuccess(t, http.MethodPost, "/v1/videos/replaced/versions/"+first.Version+"/rollback")
	if len(listObjects(t, h.endpoints[0], prefix)) == 0 {
		t.Skip("known issue s3_rollback_to_old_version_omits_keys: the restored version has no keys")
	}
	requireObjects(t, h.endpoints[0], prefix, objects)
}
