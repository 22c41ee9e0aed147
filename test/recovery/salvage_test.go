package recovery_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

func (f *fixture) waitUntilNodesAre(state api.NodeState, expected []string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		nodes, err := f.client.ListNodes(f.t.Context())
		require.NoError(t, err)
		var names []string
		for _, node := range nodes {
			if node.State == state && node.Role == "storage" && !node.Down {
				names = append(names, node.Name)
			}
		}
		require.ElementsMatch(t, expected, names)
	})
}

func (f *fixture) killNodes(names []string) {
	for _, name := range names {
		f.Kill(name)
	}
}

func (f *fixture) listNodeCopies(names []string) (paths []string) {
	for _, name := range names {
		paths = append(paths, f.listFiles(name, "copies/*")...)
	}
	return paths
}

func TestWritesOfReturnedLostNodesAreSalvaged(t *testing.T) {
	f, ctx := startFixture(t, 24, "--no-rebalance"), t.Context()
	survivors := listHomes(f.uploadVideo("deleted"))
	lost := slices.DeleteFunc(f.ListNames("storage"), func(name string) bool { return slices.Contains(survivors, name) })
	deleted := f.expected["deleted"]
	f.killNodes(survivors)
	f.waitUntilNodesAre(api.NodeUp, lost)
	unreadable := f.uploadVideo("unreadable")
	f.uploadVideo("deleted-later")
	backupPath := f.writeBackup()
	salvaged := f.uploadVideo("salvaged")
	f.uploadVideo("unwanted")
	f.deleteVideo(deleted.ID)
	files := f.listNodeCopies(lost)

	f.restartAllExcept(slices.Concat(f.ReplaceCatalog(t, backupPath), survivors), slices.Concat(lost, survivors))
	f.restartAllExcept(survivors, nil)
	f.waitUntilAwaited(lost)
	f.RequireCatalogCommand(t, "declare-lost", append(lost, "--accept-data-loss")...)
	f.waitUntilGatewayIsReady()
	output, err := f.RunCatalogCommand(t, "salvage")
	require.Error(t, err)
	require.Contains(t, output, "no retired storage node is registered")
	f.deleteVideo("deleted-later")

	f.restartAllExcept(lost, nil)
	f.waitUntilNodesAre(api.NodeRetired, lost)
	require.True(t, client.HasStatus(f.client.UndrainNode(ctx, lost[0]), http.StatusConflict))
	f.RequireCatalogCommand(t, "rebuild")
	f.expected = map[string]*api.Video{deleted.ID: deleted, unreadable.ID: unreadable}
	f.waitUntilRecovered(0)
	health, err := f.client.GetStatus(ctx)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(health.Health.Conditions), "12 retired storage nodes have returned")

	require.Contains(t, f.RequireCatalogCommand(t, "adopt", "--all"), "Adopted 0 versions.")
	listing := f.RequireCatalogCommand(t, "salvage", "--json")
	require.Equal(t, 3, strings.Count(listing, `{"id":`), listing)
	require.Contains(t, listing, `{"id":"salvaged","write":"upload","version":"`+salvaged.Version+`","current":true`)
	for expected, arguments := range map[string][]string{"needs a selection": {"--apply"}, "neither the video ID nor": {"--apply", "unreadable"}} {
		output, err := f.RunCatalogCommand(t, "salvage", arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	require.Contains(t, f.RequireCatalogCommand(t, "salvage", "--apply", "--takedowns", "salvaged"), "Applied 2 of 2")
	f.expected = map[string]*api.Video{salvaged.ID: salvaged, unreadable.ID: unreadable}
	f.waitUntilRecovered(0)
	f.waitUntil(func(t *assert.CollectT) {
		for _, expected := range f.expected {
			record, err := f.client.GetVideo(ctx, expected.ID)
			require.NoError(t, err)
			require.ElementsMatch(t, survivors, listHomes(record))
		}
	})
	require.Never(t, func() bool { return len(f.listNodeCopies(lost)) < len(files) }, 3*time.Second, 500*time.Millisecond)

	f.drainNodes(lost...)
	f.killNodes(lost)
	for _, name := range lost {
		require.NoError(t, f.client.RemoveNode(ctx, name))
	}
	f.restartAllExcept(f.ReplaceCatalog(t, ""), lost)
	f.waitUntilRecovered(0)
}

func TestAmbiguousVersionIsRepairedAndDrained(t *testing.T) {
	f := startFixture(t, 22, "--repair-delay=1s", "--no-rebalance")
	backupPath := f.writeBackup()
	record := f.uploadVideo("pilot")
	uploadedAt, homes, stopped := time.Now(), listHomes(record), f.ReplaceCatalog(t, backupPath)
	for _, path := range f.listFiles("storage-*", "markers.log") {
		require.NoError(t, os.Remove(path))
	}
	f.RestartAndWait(t, stopped...)
	clear(f.expected)
	f.waitUntilRecovered(video.TotalFragments)

	f.killNodes(homes[:video.ParityFragments])
	f.waitUntil(func(t *assert.CollectT) {
		require.Len(t, f.listCopies(record), video.TotalFragments+video.ParityFragments)
	})
	f.drainNodes(homes[video.ParityFragments:10]...)
	f.killNodes(homes[video.ParityFragments:10])
	require.Contains(t, f.RequireCatalogCommand(t, "ambiguous", "--json"), `"fragment_count":12,"id":"pilot"`)
	for _, path := range f.listCopies(record) { // An adoption compares this time with that of the current version.
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.False(t, info.ModTime().After(uploadedAt), path)
	}
	f.RequireCatalogCommand(t, "adopt", "--all")
	f.expected[record.ID] = record
	f.waitUntilRecovered(0)
}

func TestLostNodesThatWereOnlyPausedReturnAsRetired(t *testing.T) {
	f := startFixture(t, 17)
	stopped, paused := f.ReplaceCatalog(t, f.writeBackup()), f.ListNames("storage")[:video.ParityFragments+1]
	f.restartAllExcept(paused, nil)
	f.waitUntil(func(t *assert.CollectT) { // They have registered in the new incarnation.
		for _, name := range paused {
			log, err := os.ReadFile(f.GetLogPath(name))
			require.NoError(t, err)
			require.Equal(t, 2, strings.Count(string(log), "storage node is ready"))
		}
	})
	signalNodes := func(signal syscall.Signal) {
		for _, name := range paused {
			require.NoError(t, f.Signal(name, signal))
		}
	}
	signalNodes(syscall.SIGSTOP)
	f.restartAllExcept(stopped, paused)
	f.waitUntilAwaited(paused)
	f.RequireCatalogCommand(t, "declare-lost", append(slices.Clip(paused), "--accept-data-loss")...)
	f.waitUntilGatewayIsReady()
	signalNodes(syscall.SIGCONT)
	f.waitUntilNodesAre(api.NodeRetired, paused)
}
