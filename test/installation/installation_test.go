// Package installation_test follows docs/deployment.md, with one metadata member and without --auto-format.
package installation_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const memberName = "metadata-0"

type installation struct {
	*testcluster.Cluster
	t *testing.T
}

// planInstallation chooses the processes' arguments, and creates no credentials.
func planInstallation(t *testing.T, executable string) *installation {
	t.Parallel()
	directory, port := t.TempDir(), testcluster.ReservePorts(t)
	planned := &localcluster.Cluster{Directory: directory, CredentialsDirectory: filepath.Join(directory, "credentials"), Gateways: []string{fmt.Sprint("http://127.0.0.1:", port)}}
	require.NoError(t, os.Mkdir(filepath.Join(directory, "logs"), 0o700))
	addProcess := func(role cluster.Role, index int, flags ...string) {
		name, address := fmt.Sprintf("%s-%d", role, index), fmt.Sprint("127.0.0.1:", port+1+5*len(planned.Processes))
		process := &localcluster.Process{Role: role, Name: name, Address: address, DataDirectory: filepath.Join(directory, name)}
		if len(flags) > 0 {
			flags = append(flags, process.DataDirectory)
		}
		process.Arguments = append([]string{executable, string(role), "--name", name, "--credentials", planned.CredentialsDirectory, "--listen", address}, flags...)
		planned.Processes = append(planned.Processes, process)
	}
	addProcess(cluster.RoleMetadata, 0, "--data-dir")
	addProcess(cluster.RoleController, 0)
	addProcess(cluster.RoleGateway, 0, "--http-listen", fmt.Sprint("127.0.0.1:", port), "--spool-dir")
	for index := range video.TotalFragments {
		addProcess(cluster.RoleStorage, index, "--data-dir")
	}
	planning := &installation{&testcluster.Cluster{Cluster: planned}, t}
	t.Cleanup(planning.killAll)
	return planning
}

// createInstallation runs vodstore init.
func createInstallation(t *testing.T) *installation {
	i := planInstallation(t, testcluster.BuildExecutable(t))
	i.requireCommand("init", "--credentials", i.CredentialsDirectory, "--expected-videos", "5000000", "--metadata", memberName+"="+i.GetProcess(memberName).Address)
	return i
}

func (i *installation) runCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(i.t.Context(), i.Processes[0].Arguments[0], arguments...).CombinedOutput()
	return string(output), err
}

func (i *installation) requireCommand(arguments ...string) {
	i.t.Helper()
	output, err := i.runCommand(arguments...)
	require.NoError(i.t, err, output)
}

func (i *installation) killAll() {
	for _, process := range i.Processes {
		i.Kill(process.Name)
	}
}

func (i *installation) start(roles ...cluster.Role) {
	for _, process := range i.Processes {
		if slices.Contains(roles, process.Role) {
			require.NoError(i.t, i.Restart(process.Name))
		}
	}
}

func (i *installation) startNodes() {
	i.start(cluster.RoleStorage, cluster.RoleController, cluster.RoleGateway)
}

// replaceMember starts the member on an empty directory, and returns the output of catalog init.
func (i *installation) replaceMember(flags ...string) string {
	require.NoError(i.t, os.RemoveAll(i.GetProcess(memberName).DataDirectory))
	return i.initializeMember(flags...)
}

func (i *installation) initializeMember(flags ...string) string {
	output := i.RequireCatalogCommand(i.t, "init", append(flags, "--name", memberName, "--data-dir", i.GetProcess(memberName).DataDirectory)...)
	i.start(cluster.RoleMetadata)
	i.waitUntilMembersServe()
	return output
}

func (i *installation) waitUntilMembersServe() {
	i.waitUntil(func(t *assert.CollectT) {
		output, err := i.RunCatalogCommand(i.t, "status")
		require.NoError(t, err, output)
	})
}

// replaceDisks gives each storage node a newly formatted directory.
func (i *installation) replaceDisks() {
	for _, name := range i.ListNames(cluster.RoleStorage) {
		process := i.GetProcess(name)
		require.NoError(i.t, os.RemoveAll(process.DataDirectory))
		i.requireCommand("storage", "format", process.DataDirectory)
	}
}

func (i *installation) waitUntil(check func(*assert.CollectT)) {
	i.t.Helper()
	require.EventuallyWithT(i.t, check, 90*time.Second, 100*time.Millisecond)
}

func (i *installation) waitForLog(name, expected string) {
	i.t.Helper()
	i.waitUntil(func(t *assert.CollectT) {
		output, err := os.ReadFile(i.GetLogPath(name))
		require.NoError(t, err)
		require.Contains(t, string(output), expected)
	})
}

// newClient returns a client that repeats no request.
func (i *installation) newClient() *client.Client {
	token, err := os.ReadFile(filepath.Join(i.CredentialsDirectory, credentials.TokensFile))
	require.NoError(i.t, err)
	gateway, err := client.New(client.Config{Gateways: i.Gateways, Token: strings.TrimSpace(string(token)), RetryTimeout: -1})
	require.NoError(i.t, err)
	return gateway
}

func getContent(id string) []byte { return bytes.Repeat([]byte(id), 1000) }

func (i *installation) uploadVideo(id string) {
	i.t.Helper()
	content := getContent(id)
	i.waitUntil(func(t *assert.CollectT) {
		_, err := i.newClient().Upload(i.t.Context(), id, bytes.NewReader(content), int64(len(content)), client.UploadOptions{SegmentBytes: 1000})
		require.NoError(t, err)
	})
}

// requireVideos waits until the catalog answers. Its first listing must be complete.
func (i *installation) requireVideos(expectedIDs ...string) {
	i.t.Helper()
	var records []api.Video
	i.waitUntil(func(t *assert.CollectT) {
		records = nil
		for record, err := range i.newClient().ListVideos(i.t.Context(), client.ListOptions{}) {
			require.NoError(t, err)
			records = append(records, record)
		}
	})
	var ids []string
	for _, record := range records {
		var content bytes.Buffer
		i.waitUntil(func(t *assert.CollectT) { // The storage nodes may still be starting.
			content.Reset()
			require.NoError(t, i.newClient().Download(i.t.Context(), &record, &content, client.DownloadOptions{}))
		})
		require.Equal(i.t, getContent(record.ID), content.Bytes())
		ids = append(ids, record.ID)
	}
	require.ElementsMatch(i.t, expectedIDs, ids)
}

// requireClosedCatalog starts all nodes on new disks.
func (i *installation) requireClosedCatalog(expectedMessage string) {
	i.t.Helper()
	i.replaceDisks()
	for _, name := range i.ListNames(cluster.RoleStorage) {
		require.NoError(i.t, os.RemoveAll(i.GetLogPath(name)))
	}
	i.startNodes()
	for _, name := range i.ListNames(cluster.RoleStorage) {
		i.waitForLog(name, expectedMessage)
	}
	i.waitUntil(func(t *assert.CollectT) {
		health, err := i.newClient().GetHealth(i.t.Context())
		require.NoError(t, err)
		require.Equal(t, api.HealthCritical, health.Level)
		require.Contains(t, fmt.Sprint(health), expectedMessage)
	})
	_, lookupErr := i.newClient().GetVideo(i.t.Context(), "pilot")
	for _, err := range []error{lookupErr, i.newClient().DeleteVideo(i.t.Context(), "pilot")} {
		require.True(i.t, client.HasStatus(err, http.StatusServiceUnavailable), "%v", err)
		require.ErrorContains(i.t, err, expectedMessage)
	}
}

func TestStorageNodeUsesOnlyFormattedDirectories(t *testing.T) {
	i := createInstallation(t)
	require.Contains(t, i.replaceMember(), "for a new cluster")
	node := i.GetProcess("storage-0")
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	output, err := i.runCommand(node.Arguments[1:]...)
	require.Error(t, err)
	require.Contains(t, output, "run vodstore storage format "+node.DataDirectory)
	entries, err := os.ReadDir(node.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)

	i.replaceDisks()
	i.startNodes()
	i.uploadVideo("pilot")
	i.killAll()
	output, err = i.runCommand("storage", "format", node.DataDirectory)
	require.Error(t, err)
	require.Contains(t, output, `belongs to node "storage-0"`)
	i.start(cluster.RoleMetadata)
	i.startNodes()
	i.requireVideos("pilot")
}

func TestLostCatalogStaysClosedBesideTwelveBlankNodes(t *testing.T) {
	// The credentials of the restore are a copy from before the first catalog init, or those of an earlier release.
	for name, isPristine := range map[string]bool{"unused credentials": true, "credentials with only keys": false} {
		t.Run(name, func(t *testing.T) {
			i := createInstallation(t)
			pristine := filepath.Join(t.TempDir(), "credentials")
			require.NoError(t, os.CopyFS(pristine, os.DirFS(i.CredentialsDirectory)))
			i.replaceMember()
			i.replaceDisks()
			i.startNodes()
			i.uploadVideo("pilot")
			i.killAll()

			require.NoError(t, os.RemoveAll(i.CredentialsDirectory))
			require.NoError(t, os.Rename(pristine, i.CredentialsDirectory))
			if isPristine {
				require.Contains(t, i.replaceMember("--restore"), "stays closed")
			} else {
				require.NoError(t, os.Remove(filepath.Join(i.CredentialsDirectory, "new-catalog-"+memberName)))
				require.Contains(t, i.replaceMember(), "stays closed")
			}
			i.requireClosedCatalog("the catalog is empty and closed: run vodstore catalog restore")

			i.RequireCatalogCommand(t, "create")
			i.uploadVideo("sequel")
			i.requireVideos("sequel")
			output, err := i.RunCatalogCommand(t, "create")
			require.Error(t, err)
			require.Contains(t, output, "created already")
		})
	}
}

func TestLostFirstShardStaysClosedBesideTwelveBlankNodes(t *testing.T) {
	i := createInstallation(t)
	i.replaceMember()
	i.replaceDisks()
	i.startNodes()
	i.uploadVideo("pilot")
	i.requireVideos("pilot")
	i.killAll()
	require.NoError(t, os.RemoveAll(filepath.Join(i.GetProcess(memberName).DataDirectory, "shard-000")))
	i.initializeMember("--restore")
	i.requireClosedCatalog("a catalog shard has lost its keys: run vodstore catalog rebuild")
}
