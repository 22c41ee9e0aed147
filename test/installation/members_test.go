package installation_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// startJoiners starts the members 1 to count on empty directories.
func (i *installation) startJoiners(count int) (joiners []api.NewCatalogMember) {
	port := testcluster.ReservePorts(i.t)
	for index := range count {
		name, address := fmt.Sprint("metadata-", index+1), fmt.Sprint("127.0.0.1:", port+5*index)
		process := &localcluster.Process{Role: cluster.RoleMetadata, Name: name, Address: address, DataDirectory: filepath.Join(i.Directory, name)}
		process.Arguments = []string{testcluster.BuildExecutable(i.t), "metadata", "--join", "--name", name, "--credentials", i.CredentialsDirectory, "--listen", address, "--data-dir", process.DataDirectory}
		i.Processes, joiners = append(i.Processes, process), append(joiners, api.NewCatalogMember{Name: name, Address: address})
		require.NoError(i.t, i.Restart(name))
		i.waitForLog(name, "not on this member")
	}
	return joiners
}

// changeMembers waits until the change is complete, and the node list has the expected members.
func (i *installation) changeMembers(change api.CatalogMembersChange, expectedCount int) {
	i.t.Helper()
	require.NoError(i.t, i.newClient().ChangeCatalogMembers(i.t.Context(), change))
	i.waitUntil(func(t *assert.CollectT) {
		members, err := i.newClient().GetCatalogMembers(i.t.Context())
		require.NoError(t, err)
		require.Empty(t, members.PendingSteps)
		require.Len(t, members.Members, expectedCount)
		nodes, err := i.newClient().ListNodes(i.t.Context())
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(nodes, func(node api.Node) bool { return node.Role != string(cluster.RoleMetadata) || node.State != api.NodeUp }), expectedCount)
	})
}

// startRequests uploads, reads and deletes without retries, until stop returns the IDs that must exist.
func (i *installation) startRequests() (stop func() []string) {
	running, cancel := context.WithCancel(i.t.Context())
	ctx, gateway := i.t.Context(), i.newClient()
	var group errgroup.Group
	var ids []string
	group.Go(func() (err error) {
		for number := 0; running.Err() == nil && err == nil; number++ {
			id := fmt.Sprint("video-", number)
			content := getContent(id)
			if _, err = gateway.Upload(ctx, id, bytes.NewReader(content), int64(len(content)), client.UploadOptions{SegmentBytes: 1000}); err != nil {
				return err
			} else if number%4 == 0 {
				ids = append(ids, id)
				_, err = gateway.GetVideo(ctx, id)
			} else {
				err = gateway.DeleteVideo(ctx, id)
			}
		}
		return err
	})
	return func() []string {
		cancel()
		require.NoError(i.t, group.Wait())
		return ids
	}
}

func TestCatalogGrowsAndShrinksWithoutAFailedRequest(t *testing.T) {
	i := createInstallation(t)
	i.initializeMember()
	i.replaceDisks()
	i.startNodes()
	i.uploadVideo("first")
	joiners, stopRequests := i.startJoiners(4), i.startRequests()
	i.changeMembers(api.CatalogMembersChange{Add: joiners[:2]}, 3)
	i.changeMembers(api.CatalogMembersChange{Add: joiners[2:]}, 5)
	i.Kill(memberName) // It is the only one in identity.json.
	i.uploadVideo("second")
	require.NoError(t, i.Restart(memberName))
	i.changeMembers(api.CatalogMembersChange{Remove: []string{"metadata-1", "metadata-2"}}, 3)
	i.Kill("metadata-1")
	i.Kill("metadata-2")
	ids := append(stopRequests(), "first", "second")
	t.Logf("%d videos", len(ids))
	i.RequireCatalogCommand(t, "rebuild")
	i.requireVideos(ids...)
}

func TestMembersChangeOnlyAfterTheUpgrade(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("needs -old-executable")
	}
	i := planInstallation(t, *oldExecutable)
	i.requireCommand("init", "--credentials", i.CredentialsDirectory, "--expected-videos", "5000000", "--metadata", memberName+"="+i.GetProcess(memberName).Address)
	i.initializeMember()
	i.startNodes()
	i.uploadVideo("first")
	upgrade := func(names ...string) {
		for _, name := range names {
			i.Kill(name)
			i.GetProcess(name).Arguments[0] = testcluster.BuildExecutable(t)
			require.NoError(t, i.Restart(name))
		}
	}
	change := api.CatalogMembersChange{Add: i.startJoiners(2)}
	requireRefusal := func(expected string) {
		i.waitUntil(func(collect *assert.CollectT) {
			var problem *api.Problem
			err := i.newClient().ChangeCatalogMembers(t.Context(), change)
			require.ErrorAs(collect, err, &problem)
			require.Equal(collect, http.StatusConflict, problem.Status)
			require.ErrorContains(collect, err, expected)
		})
	}
	upgrade(slices.Concat(i.ListNames(cluster.RoleController), i.ListNames(cluster.RoleGateway))...)
	requireRefusal("once all nodes are upgraded")
	upgrade(i.ListNames(cluster.RoleStorage)...)
	requireRefusal("once metadata-0 is upgraded")
	upgrade(memberName)
	i.waitUntilMembersServe()
	i.uploadVideo("second")
	i.changeMembers(change, 3)
	i.Kill(memberName)
	i.requireVideos("first", "second")
	i.GetProcess(memberName).Arguments[0] = *oldExecutable
	require.NoError(t, i.Restart(memberName))
	i.waitForLog(memberName, "it belongs to {FormatVersion:2")
}
