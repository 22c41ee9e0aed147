package faults_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// TestUpgradeOfHides hides and publishes a file through a new gateway and an old one, and then after the upgrade.
func TestUpgradeOfHides(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("-old-executable is not set")
	}
	ctx, executable := t.Context(), testcluster.BuildExecutable(t)
	started := testcluster.Start(t, localcluster.Config{Executable: *oldExecutable, StorageNodes: 12, Gateways: 2})
	upgradeNodes := func(names ...string) {
		for _, name := range names {
			started.Terminate(name)
			started.GetProcess(name).Arguments[0] = executable
			started.RestartAndWait(t, name)
		}
	}
	var gateways []*client.Client
	for _, origin := range started.Gateways {
		connection, err := client.New(client.Config{Gateways: []string{origin}, Token: started.Token})
		require.NoError(t, err)
		gateways = append(gateways, connection)
	}
	newGateway, oldGateway := gateways[0], gateways[1]
	uploadVersion := func() {
		_, err := newGateway.UploadStream(ctx, "film", bytes.NewReader(buildPackage([]byte("poster"))), client.UploadOptions{PublicPatterns: []string{posterName}})
		require.NoError(t, err)
	}
	requireServed := func(expected bool) {
		t.Helper()
		for index, connection := range gateways {
			_, err := connection.GetLink(ctx, "film", client.LinkOptions{Type: api.LinkFile, File: posterName})
			require.True(t, expected && err == nil || !expected && client.HasStatus(err, http.StatusNotFound), "gateway %d: %v", index, err)
		}
	}
	hidePoster := func() api.HiddenFiles {
		result, err := newGateway.HideFilesWithResult(ctx, "film", []string{posterName})
		require.NoError(t, err)
		requireServed(false)
		return result
	}
	uploadVersion()
	first, err := newGateway.GetVideo(ctx, "film")
	require.NoError(t, err)
	uploadVersion()
	for _, role := range []cluster.Role{cluster.RoleMetadata, cluster.RoleController, cluster.RoleStorage} {
		upgradeNodes(started.ListNames(role)...)
	}
	upgradeNodes("gateway-0")

	require.True(t, hidePoster().StoredVersionsOnly)
	require.NoError(t, oldGateway.SetPublicFiles(ctx, "film", []string{posterName}, client.Precondition{}))
	requireServed(true)
	_, err = oldGateway.RollBack(ctx, "film", first.Version, client.Precondition{})
	require.NoError(t, err)
	requireServed(false)

	upgradeNodes("gateway-1")
	requireServed(false)
	files, err := newGateway.GetPublicFiles(ctx, "film")
	require.NoError(t, err)
	require.False(t, files.HidesAreListed)
	require.False(t, hidePoster().StoredVersionsOnly)
	uploadVersion()
	requireServed(false)
}
