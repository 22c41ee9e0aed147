package maintenance_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestEvictionForHeadroomKeepsAReplicaInItsGracePeriod(t *testing.T) {
	t.Parallel()
	started := testcluster.Start(t, localcluster.Config{
		StorageNodes: 12, AllowInjection: true, ExtraFlags: map[cluster.Role][]string{cluster.RoleController: {"--move-grace=1h"}},
	})
	apiClient, err := started.NewClient()
	require.NoError(t, err)
	f := &fixture{Cluster: started, t: t, client: apiClient, contents: map[string][]byte{}}
	f.injectAll(seekingDisk)
	f.uploadVideos(24)
	var replaced *api.Video
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		replaced = f.getVideo("video-0")
		require.True(t, status.Replicas.Converged && len(replaced.Replicas) > 0)
	})
	f.upload(replaced.ID)
	identity, err := credentials.Load(f.CredentialsDirectory)
	require.NoError(t, err)
	store, err := catalog.Open(identity)
	require.NoError(t, err)
	defer store.Close()
	f.waitUntil(func(collector *assert.CollectT) {
		_, retained, err := store.ListVersions(t.Context(), replaced.ID)
		require.NoError(collector, err)
		placement, err := store.GetVersion(t.Context(), retained[0].Reference())
		require.NoError(collector, err)
		require.Empty(collector, placement.Extras, "the controller retires the replaced version's replica")
	})

	name := replaced.Replicas[0]
	retiredPaths := f.listFiles(name, fmt.Sprintf("%s-%d-", replaced.Version, video.ReplicaFragment))
	require.NotEmpty(t, retiredPaths)
	f.Kill(name)
	process := f.GetProcess(name)
	process.Arguments = slices.Concat(process.Arguments, []string{"--reserve-bytes", "1PB"})
	f.RestartAndWait(t, name)
	f.waitUntil(func(t *assert.CollectT) {
		for id := range f.contents {
			require.NotContains(t, f.getVideo(id).Replicas, name)
		}
	})
	require.FileExists(t, retiredPaths[0])
}
