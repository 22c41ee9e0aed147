package installation_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/markerlog"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const oldDisksMessage = "the metadata members have started on old disks"

// startInstallation uploads the videos ids.
func startInstallation(t *testing.T, ids ...string) *installation {
	i := createInstallation(t)
	i.initializeMember()
	i.replaceDisks()
	i.startNodes()
	for _, id := range ids {
		i.uploadVideo(id)
	}
	return i
}

// waitForRosterLimit returns after the last change of a new cluster's registry, which an earlier disk would lack.
func (i *installation) waitForRosterLimit() {
	i.waitUntil(func(t *assert.CollectT) {
		require.NotZero(t, markerlog.New(i.GetProcess("storage-0").DataDirectory).ReadRoster().Limit)
	})
}

// saveDisk restarts the first member. The result restarts it again, on the disk that it had.
func (i *installation) saveDisk() (rollBack func()) {
	dataDirectory, oldDisk := i.GetProcess(memberName).DataDirectory, filepath.Join(i.t.TempDir(), "disk")
	i.Kill(memberName)
	require.NoError(i.t, os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
	require.NoError(i.t, i.Restart(memberName))
	i.waitUntilMembersServe()
	return func() {
		i.Kill(memberName)
		require.NoError(i.t, os.RemoveAll(dataDirectory))
		require.NoError(i.t, os.Rename(oldDisk, dataDirectory))
		require.NoError(i.t, i.Restart(memberName))
	}
}

// requireRefusal waits until the gateway answers a lookup with 503, and catalog status has expectedMessage.
func (i *installation) requireRefusal(expectedMessage string) {
	i.t.Helper()
	i.waitUntil(func(t *assert.CollectT) {
		output, _ := i.RunCatalogCommand(i.t, "status")
		_, err := i.newClient().GetVideo(i.t.Context(), "absent")
		assert.False(i.t, client.HasStatus(err, http.StatusNotFound), "the catalog has answered")
		require.True(t, client.HasStatus(err, http.StatusServiceUnavailable), "%v", err)
		require.Contains(t, output, expectedMessage)
	})
}

func (i *installation) restart(names ...string) {
	for _, name := range names {
		i.Kill(name)
		require.NoError(i.t, i.Restart(name))
	}
}

// The intact disks of the added members are down, and identity.json lists only the first member.
func TestDiskFromBeforeAChangeOfMembersServesNoOldCatalog(t *testing.T) {
	i := startInstallation(t, "deleted")
	rollBack := i.saveDisk()
	i.uploadVideo("before-change")
	i.changeMembers(api.CatalogMembersChange{Add: i.startJoiners(2)}, 3)
	i.uploadVideo("after-change")
	require.NoError(t, i.newClient().DeleteVideo(t.Context(), "deleted"))
	i.killAll()
	rollBack()
	i.startNodes()
	i.requireRefusal(oldDisksMessage)
	i.restart(memberName) // Each election raises the term of the old history.
	i.requireRefusal(oldDisksMessage)
	i.restart("metadata-1", "metadata-2")
	i.requireVideos("before-change", "after-change")
	i.waitUntilMembersServe()
}

// No write follows the old disk, so only the change itself shows its age. The old history would diverge from the later members'.
func TestOldDiskIsRefusedBeforeAndAfterThePlanOfMembers(t *testing.T) {
	t.Parallel()
	for name, expectedMessage := range map[string]string{"before the plan": oldDisksMessage, "after the plan": "was being added"} {
		t.Run(name, func(t *testing.T) {
			i := startInstallation(t, "first")
			i.waitForRosterLimit()
			change, storageNames := api.CatalogMembersChange{Add: i.startJoiners(2)}, i.ListNames(cluster.RoleStorage)
			var rollBack func()
			if name == "before the plan" {
				rollBack = i.saveDisk()
			}
			i.requireVideos("first")
			for _, name := range storageNames[:7] {
				i.Kill(name)
			}
			require.NoError(t, i.newClient().ChangeCatalogMembers(t.Context(), change))
			i.waitForLog(memberName, "7 of 12 storage nodes have failed")
			members, err := i.newClient().GetCatalogMembers(t.Context())
			require.NoError(t, err)
			require.Contains(t, members.PendingSteps, "shard 0: waiting for a majority of the storage nodes to record the plan")
			if rollBack == nil {
				rollBack = i.saveDisk()
			}
			i.restart(storageNames[:3]...)
			i.requireVideos("first")
			i.changeMembers(change, 3)
			i.killAll()
			rollBack()
			i.restart(slices.Concat(storageNames[:8], i.ListNames(cluster.RoleGateway))...) // 4 of them have missed the plan.
			i.requireRefusal(expectedMessage)
			i.restart("metadata-1", "metadata-2")
			i.requireVideos("first")
			i.waitUntilMembersServe()
		})
	}
}

func TestOldDiskOfASoleMemberIsRefusedUntilARecovery(t *testing.T) {
	i := startInstallation(t, "deleted")
	rollBack := i.saveDisk()
	i.uploadVideo("later")
	require.NoError(t, i.newClient().DeleteVideo(t.Context(), "deleted"))
	rollBack()
	i.requireRefusal(oldDisksMessage)
	i.waitUntil(func(collect *assert.CollectT) {
		health, err := i.newClient().GetHealth(t.Context())
		require.NoError(collect, err)
		require.Equal(collect, api.HealthCritical, health.Level)
		require.Contains(collect, fmt.Sprint(health), "vodstore catalog recover --accept-data-loss")
	})
	output, err := i.RunCatalogCommand(t, "status")
	require.Error(t, err)
	require.Contains(t, output, oldDisksMessage)
	i.RequireCatalogCommand(t, "recover", "--accept-data-loss")
	i.requireVideos("later")
	i.killAll()
	i.start(cluster.RoleMetadata)
	i.startNodes()
	i.requireVideos("later")
}

func TestRestartedCatalogOpensWithAMajorityOfStorageNodesAtNewAddresses(t *testing.T) {
	i := startInstallation(t, "first")
	i.killAll()
	port, storageNames := testcluster.ReservePorts(t), i.ListNames(cluster.RoleStorage)
	for index, name := range storageNames {
		process := i.GetProcess(name)
		process.Address = fmt.Sprint("127.0.0.1:", port+index)
		process.Arguments[slices.Index(process.Arguments, "--listen")+1] = process.Address
	}
	i.start(cluster.RoleMetadata)
	i.waitUntilMembersServe() // A script may start the storage nodes only then.
	i.start(cluster.RoleGateway)
	i.restart(storageNames[:6]...)
	i.requireRefusal("6 of 12 have answered")
	i.restart(storageNames[6:8]...)
	i.requireVideos("first")
}

func TestUpgradedSoleMemberOpensBesideEarlierStorageNodes(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("needs -old-executable")
	}
	i := planInstallation(t, *oldExecutable)
	i.requireCommand("init", "--credentials", i.CredentialsDirectory, "--metadata", memberName+"="+i.GetProcess(memberName).Address)
	i.initializeMember()
	i.startNodes()
	i.uploadVideo("first")
	i.killAll()
	i.GetProcess(memberName).Arguments[0] = testcluster.BuildExecutable(t)
	i.start(cluster.RoleMetadata)
	i.startNodes()
	i.requireVideos("first")
}
