package site_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func generateVideo(t *testing.T, seconds int) []byte {
	path := filepath.Join(t.TempDir(), "video.mp4")
	arguments := fmt.Sprintf("-f lavfi -i testsrc2=size=160x90:duration=%d -f lavfi -i sine=duration=%[1]d -c:v libx264 -preset ultrafast -g 50 -c:a aac %s", seconds, path)
	output, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestLinksAndStreamsWorkOnBothSites(t *testing.T) {
	t.Parallel()
	primary, standby := startSites(t, localcluster.Config{Gateways: 2})
	ctx, sample := t.Context(), generateVideo(t, 6)
	records := []*api.Video{
		primary.upload("file", sample, client.UploadOptions{}), primary.uploadPackage("package"),
		primary.upload("large", generateBytes(5<<20), client.UploadOptions{SegmentBytes: 1 << 20}),
		must(primary.client.PutTrack(ctx, "title", "main.mp4", bytes.NewReader(sample), int64(len(sample)), client.Precondition{})),
	}
	must(primary.client.HideFiles(ctx, "package", []string{"b.jpg"}))
	require.Contains(t, primary.requireCommand(standby.listMirrorArguments()...), "4 copied")
	require.Equal(t, primary.listSettings(t), standby.listSettings(t))

	for _, pair := range [][2]*site{{primary, standby}, {standby, primary}} {
		issuer, other := pair[0], pair[1]
		paths := []string{issuer.getLink("file", client.LinkOptions{Type: api.LinkMP4}), issuer.getLink("package", client.LinkOptions{Type: api.LinkFile, File: "a.jpg"})}
		for _, record := range records {
			playbackPath := issuer.getLink(record.ID, client.LinkOptions{})
			other.startStream(playbackPath)
			paths = append(paths, issuer.startStream(playbackPath)...)
		}
		for _, path := range paths {
			_, expected := issuer.getPath(path)
			status, actual := other.getPath(path)
			require.Equal(t, http.StatusOK, status, "%s: %.200s", path, actual)
			require.True(t, bytes.Equal(expected, actual), path)
		}
	}
	var source bytes.Buffer
	require.NoError(t, standby.client.Download(ctx, records[0], &source, client.DownloadOptions{}))
	require.Equal(t, sample, source.Bytes())

	_, err := standby.client.Upload(ctx, "other", bytes.NewReader(sample), int64(len(sample)), client.UploadOptions{})
	require.ErrorContains(t, err, "this cluster is a standby")
	require.False(t, client.IsOutcomeUnknown(err))
	require.True(t, client.HasStatus(standby.client.DeleteVideo(ctx, "file"), http.StatusConflict))
	retry := must(http.NewRequestWithContext(ctx, http.MethodDelete, standby.Gateways[0]+"/v1/videos/file", nil))
	retry.Header = http.Header{"Authorization": {"Bearer " + standby.Token}, api.IdempotencyKeyHeader: {"key"}, api.IdempotencyAgeHeader: {"1"}}
	response, err := http.DefaultClient.Do(retry)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Contains(t, string(must(io.ReadAll(response.Body))), `"outcome_unknown":true`, "a primary may have applied the first attempt")
	output, err := standby.runCommand(primary.listMirrorArguments()...)
	require.Error(t, err)
	require.Contains(t, output, "is a standby")
	require.Contains(t, primary.requireCommand(standby.listMirrorArguments("--compare")...), "0 failed")
	require.Contains(t, primary.requireCommand("site", "--max-lag", "10m"), "has all writes until")
}

func TestTakedownsReachTheStandbyOrEndItsLease(t *testing.T) {
	t.Parallel()
	primary, standby := startSites(t, localcluster.Config{})
	ctx, segments := t.Context(), map[string]string{}
	primary.startMirror(standby, "--lease", "20s")
	primary.waitUntil(func(t *assert.CollectT) { require.NotEmpty(t, primary.getSite().Mirrors) })
	packagePath := filepath.Join(t.TempDir(), "package.tar")
	require.NoError(t, os.WriteFile(packagePath, buildPackage(), 0o600))
	primary.requireCommand("upload", "awaited", packagePath, "--wait-mirrored")
	must(standby.client.GetVideo(ctx, "awaited"))

	records := map[string]*api.Video{}
	for _, id := range []string{"deleted", "withdrawn", "hidden", "purged", "reused", "kept"} {
		records[id] = primary.uploadPackage(id)
		require.NoError(t, primary.client.WaitUntilMirrored(ctx, id))
		paths := primary.startStream(records[id].PlaybackPath)
		segments[id] = paths[len(paths)-1]
		require.Equal(t, http.StatusOK, standby.getStatus(segments[id]))
	}
	picture := primary.getLink("hidden", client.LinkOptions{Type: api.LinkFile, File: "a.jpg"})
	require.NoError(t, primary.client.DeleteVideo(ctx, "deleted"))
	must(primary.client.WithdrawVideo(ctx, "withdrawn"))
	must(primary.client.HideFiles(ctx, "hidden", []string{"a.jpg"}))
	primary.uploadPackage("purged")
	must(primary.client.PurgeVersion(ctx, "purged", records["purged"].Version))
	require.NoError(t, primary.client.DeleteVideo(ctx, "reused"))
	primary.uploadPackage("reused")
	primary.uploadPackage("kept")
	for path, status := range map[string]int{
		segments["deleted"]: http.StatusNotFound, segments["withdrawn"]: http.StatusForbidden, picture: http.StatusNotFound,
		segments["purged"]: http.StatusNotFound, segments["reused"]: http.StatusNotFound, records["reused"].PlaybackPath: http.StatusNotFound,
	} {
		standby.waitForStatus(path, status)
	}
	primary.waitUntilEqual(standby)
	require.Equal(t, http.StatusOK, standby.getStatus(segments["kept"]), "a stream outlasts a replacement")
	must(primary.client.UndeleteVideo(ctx, "deleted", ""))
	standby.waitForStatus(segments["deleted"], http.StatusOK)

	standby.link.isCut.Store(true)
	require.NoError(t, primary.client.DeleteVideo(ctx, "deleted"))
	standby.waitForStatus(segments["deleted"], http.StatusServiceUnavailable)
	require.Equal(t, http.StatusServiceUnavailable, standby.getStatus(records["kept"].PlaybackPath))
	require.Contains(t, fmt.Sprint(must(standby.client.GetStatus(ctx)).Health), "this standby refuses viewers")
	standby.link.isCut.Store(false)
	standby.waitForStatus(segments["kept"], http.StatusOK)
	standby.waitForStatus(segments["deleted"], http.StatusNotFound)
}

func TestPausedGatewayDelaysNoTakedown(t *testing.T) {
	t.Parallel()
	primary, standby := startSites(t, localcluster.Config{Gateways: 2})
	record := primary.uploadPackage("deleted")
	primary.startMirror(standby)
	primary.waitUntilEqual(standby)
	for _, paused := range []*site{primary, standby} {
		require.NoError(t, paused.Signal(paused.ListNames(cluster.RoleGateway)[0], syscall.SIGSTOP))
		paused.Gateways = paused.Gateways[1:]
	}
	require.NoError(t, must(primary.NewClient()).DeleteVideo(t.Context(), record.ID))
	deletedAt := time.Now()
	standby.waitForStatus(record.PlaybackPath, http.StatusNotFound)
	require.Less(t, time.Since(deletedAt), 25*time.Second, "the mirror has waited for its idle timeout")
}

func TestFailbackLosesNoWriteOfEitherSite(t *testing.T) {
	t.Parallel()
	first, second := startSites(t, localcluster.Config{})
	ctx := t.Context()
	for _, id := range []string{"replaced-first", "replaced-second", "replaced-both", "deleted-first", "deleted-second", "hidden-both", "withdrawn-first"} {
		first.uploadPackage(id)
	}
	mirror := first.startMirror(second)
	first.waitUntilEqual(second)

	// Both accept writes while the link is cut.
	second.link.isCut.Store(true)
	expected := map[string]string{"new-first": first.uploadPackage("new-first").Version}
	second.requireCommand("site", "promote")
	expected["replaced-first"], expected["replaced-second"] = first.uploadPackage("replaced-first").Version, second.uploadPackage("replaced-second").Version
	expected["replaced-both"], expected["new-second"] = second.uploadPackage("replaced-both").Version, second.uploadPackage("new-second").Version
	conflicting := first.uploadPackage("replaced-both")
	require.NoError(t, first.client.DeleteVideo(ctx, "deleted-first"))
	require.NoError(t, second.client.DeleteVideo(ctx, "deleted-second"))
	must(first.client.HideFiles(ctx, "hidden-both", []string{"a.jpg"}))
	must(second.client.HideFiles(ctx, "hidden-both", []string{"b.jpg"}))
	expected["withdrawn-first"] = second.uploadPackage("withdrawn-first").Version
	must(first.client.WithdrawVideo(ctx, "withdrawn-first"))
	promoted := second.listSettings(t)

	second.link.isCut.Store(false)
	select {
	case <-mirror.exited:
	case <-time.After(waitTimeout):
		require.FailNow(t, "the mirror of the former primary is still running")
	}
	require.Contains(t, mirror.readOutput(), "has been promoted")
	require.True(t, client.HasStatus(first.client.DeleteVideo(ctx, "new-first"), http.StatusConflict), "the former primary is fenced")
	require.Equal(t, promoted, second.listSettings(t))

	output := second.requireCommand(first.listMirrorArguments()...)
	require.Contains(t, output, "conflict\treplaced-both")
	settings := second.listSettings(t)
	require.Equal(t, settings, first.listSettings(t))
	for id, version := range expected {
		require.Contains(t, settings, id)
		require.Equal(t, version, settings[id].Version, id)
	}
	require.Len(t, settings, len(expected)+1)
	require.Equal(t, []string{"a.jpg", "b.jpg"}, settings["hidden-both"].HiddenFiles)
	require.True(t, settings["withdrawn-first"].IsWithdrawn)
	must(second.client.RollBack(ctx, "replaced-both", conflicting.Version, client.Precondition{}))

	// A planned switch returns the roles.
	second.requireCommand("site", "demote")
	second.requireCommand(first.listMirrorArguments()...)
	first.requireCommand("site", "promote")
	first.uploadPackage("last")
	require.NotContains(t, first.requireCommand(second.listMirrorArguments()...), "conflict")
	settings = first.listSettings(t)
	require.Equal(t, conflicting.Version, settings["replaced-both"].Version)
	require.Equal(t, settings, second.listSettings(t))
}

func TestRolesAndVideosSurviveTheLossOfEitherCatalog(t *testing.T) {
	t.Parallel()
	primary, standby := startSites(t, localcluster.Config{})
	ctx := t.Context()
	primary.uploadPackage("kept")
	replaced, deleted := primary.uploadPackage("replaced"), primary.uploadPackage("deleted")
	trashed := primary.uploadPackage("trashed")
	primary.requireCommand(standby.listMirrorArguments()...)
	require.NoError(t, primary.client.DeleteVideo(ctx, trashed.ID))
	primary.requireCommand(standby.listMirrorArguments()...)
	must(primary.client.UndeleteVideo(ctx, trashed.ID, ""))
	must(primary.client.WithdrawVideo(ctx, trashed.ID))
	must(primary.client.HideFiles(ctx, trashed.ID, []string{"a.jpg"}))
	require.NoError(t, primary.client.DeleteVideo(ctx, trashed.ID))
	paths := primary.startStream(replaced.PlaybackPath)
	primary.uploadPackage("replaced")
	must(primary.client.HideFiles(ctx, "kept", []string{"a.jpg"}))
	primary.requireCommand(standby.listMirrorArguments()...)
	expected := primary.listSettings(t)

	standby.RestartAndWait(t, standby.ReplaceCatalog(t, "")...)
	require.Equal(t, expected, standby.listSettings(t))
	require.Equal(t, api.RoleStandby, standby.getSite().Role)
	require.True(t, client.HasStatus(standby.client.DeleteVideo(ctx, "kept"), http.StatusConflict))
	primary.requireCommand(standby.listMirrorArguments()...)
	require.Equal(t, http.StatusOK, standby.getStatus(paths[len(paths)-1]))

	require.NoError(t, primary.client.DeleteVideo(ctx, "deleted"))
	primary.uploadPackage("new")
	primary.RestartAndWait(t, primary.ReplaceCatalog(t, "")...)
	require.Contains(t, primary.requireCommand(standby.listMirrorArguments()...), "all videos are compared")
	require.Equal(t, primary.listSettings(t), standby.listSettings(t))
	require.Equal(t, http.StatusNotFound, standby.getStatus(deleted.PlaybackPath))

	standby.requireCommand("site", "promote")
	must(standby.client.UndeleteVideo(ctx, trashed.ID, ""))
	settings := standby.listSettings(t)[trashed.ID]
	require.True(t, settings.IsWithdrawn, "the rebuilt trash lacks a takedown that has followed the standby's delete")
	require.Equal(t, []string{"a.jpg"}, settings.HiddenFiles)
}

func TestTargetWithVideosIsOnlyTakenOverOnRequest(t *testing.T) {
	t.Parallel()
	source, target := startSites(t, localcluster.Config{})
	shared, own := source.uploadPackage("shared"), target.uploadPackage("own")
	overwritten := target.uploadPackage("shared")
	output, err := source.runCommand(target.listMirrorArguments()...)
	require.Error(t, err)
	require.Contains(t, output, "--take-over")
	require.Equal(t, api.RolePrimary, target.getSite().Role)

	source.requireCommand(target.listMirrorArguments("--take-over")...)
	settings := target.listSettings(t)
	require.Equal(t, shared.Version, settings["shared"].Version)
	require.Equal(t, own.Version, settings["own"].Version, "absence deletes nothing")
	require.Contains(t, target.requireCommand("trash", "list", "--json"), overwritten.Version)
	source.requireCommand("site", "forget", target.getSite().ClusterID)
	require.True(t, client.HasStatus(source.client.WaitUntilMirrored(t.Context(), "shared"), http.StatusConflict))
}
