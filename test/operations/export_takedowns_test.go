package operations_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const exportURL = "s3://archive/site"

func (f *exportFixture) getHides(cluster *fixture, id string) []api.HideEntry {
	stored, err := cluster.client.GetRestrictions(f.t.Context(), id)
	require.NoError(f.t, err)
	return stored.Hides
}

func (f *exportFixture) uploadPackage(id string) {
	f.upload(id, buildIrregularArchive(f.t), client.UploadOptions{EntryPath: "two.m3u8", PublicPatterns: []string{"*"}})
}

// removeField makes the object at path one of v0.8.0.
func (f *exportFixture) removeField(path, name string) {
	target, fields := f.endpoint+"/archive/site/"+path, map[string]any{}
	require.NoError(f.t, json.Unmarshal(sendRequest(f.t, http.MethodGet, target, nil, nil).body, &fields))
	require.Contains(f.t, fields, name)
	delete(fields, name)
	encoded, err := json.Marshal(fields)
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, sendRequest(f.t, http.MethodPut, target, nil, encoded).status)
}

func TestRestoreHasEveryTakedownOfTheExport(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	hiddenIDs := []string{"wildcards", "exception", "old-record", "expired", "never-exported"}
	for _, id := range hiddenIDs {
		f.uploadPackage(id)
		f.source.requireSuccess(t, "files", "hide", id, "--pattern=stills")
	}
	var wildcards api.Restrictions
	for index := range 150 {
		wildcards.Hides = append(wildcards.Hides, api.HideEntry{Pattern: fmt.Sprintf("absent%d/*.jpg", index)})
	}
	_, err := f.source.client.AddRestrictions(t.Context(), "wildcards", wildcards)
	require.NoError(t, err)
	f.source.requireSuccess(t, "files", "publish", "exception", "old-record", "--pattern=stills/secret.jpg")
	for index, id := range []string{"deleted", "purged", "replaced", "reimported"} {
		f.upload(id, generateClip(byte(index)), client.UploadOptions{})
	}
	f.source.requireSuccess(t, "delete", "never-exported")
	f.mirror("0 failed")
	f.source.requireSuccess(t, "delete", "expired", "never-exported")
	f.mirror("0 failed", "--retention=0s")
	require.Empty(t, f.listKeys("videos/expired/"))
	f.removeField("records/old-record.json", "hides")

	f.source.requireSuccess(t, "delete", "deleted")
	for index, id := range []string{"deleted", "purged", "replaced"} {
		f.upload(id, generateClip(byte(10+index)), client.UploadOptions{})
	}
	f.source.requireSuccess(t, "purge", "purged")
	f.refusedName.Store("/video.mp4")
	f.run(f.source, 1, "3 failed", "mirror", "--to="+exportURL)
	f.run(f.target, 1, "7 copied, 0 failed", "import", exportURL)
	require.Equal(t, "deleted: withdrawn\npurged: withdrawn\nreplaced: available\n", f.target.requireSuccess(t, "availability", "deleted", "purged", "replaced"))
	for _, id := range hiddenIDs {
		require.Equal(t, f.getHides(f.source, id), f.getHides(f.target, id), id)
	}
	f.requireSameSettings("wildcards", "exception", "old-record")

	f.target.requireSuccess(t, "delete", "reimported")
	f.run(f.target, 1, "copied\treimported", "import", exportURL, "--reimport")
	require.Equal(t, "reimported: withdrawn\n", f.target.requireSuccess(t, "availability", "reimported"))
}

// repeatRestore exports the changes of the source, and restores them.
func (f *exportFixture) repeatRestore(flags ...string) {
	f.t.Helper()
	f.mirror("0 failed")
	f.run(f.target, 0, "0 failed", append([]string{"import", exportURL}, flags...)...)
}

func (f *exportFixture) requireAbsentVideos(ids ...string) {
	f.t.Helper()
	for _, id := range ids {
		_, err := f.target.client.GetVideo(f.t.Context(), id)
		require.True(f.t, client.HasStatus(err, http.StatusNotFound), "%s: %v", id, err)
	}
}

func TestRepeatedRestoreFollowsTheExport(t *testing.T) {
	t.Parallel()
	shared := startExportFixture(t)
	runSubtest := func(name string, run func(*testing.T, *exportFixture)) {
		t.Run(name, func(t *testing.T) {
			shared.t = t
			run(t, shared)
		})
	}
	runSubtest("a later record supersedes only a restored delete", testLaterRecordSupersedesDelete)
	runSubtest("a delete covers earlier versions", testDeleteCoversEarlierVersions)
	runSubtest("a purge reaches the version of an earlier restore", testPurgeReachesRestoredVersions)
	runSubtest("a purge after the expiry reaches the restore and removes no version twice", testPurgeAfterExpiry)
	runSubtest("a purge reaches the trash and the current version", testPurgeReachesTrashedAndCurrentVersions)
	runSubtest("a delete applies although its content was uploaded again", testDeleteBeforeUploadOfSameContent)
	runSubtest("a failed delete is completed", testFailedDeleteIsCompleted)
	runSubtest("each takedown applies once", testEachTakedownAppliesOnce)
	runSubtest("a deleted video that was never stored leaves no availability", testUnstoredVideoLeavesNoAvailability)
	runSubtest("an interrupted replacement keeps the period", testInterruptedReplacementKeepsPeriod)
	runSubtest("a checkpoint of v0.8.0 starts a comparison", testOldCheckpointStartsComparison)
	runSubtest("a take-over keeps a record that follows a restored delete", func(t *testing.T, f *exportFixture) {
		f.upload("late", generateClip(1), client.UploadOptions{})
		f.mirror("0 failed")
		f.source.requireSuccess(t, "delete", "late")
		f.repeatRestore()
		f.source.requireSuccess(t, "undelete", "late")
		f.mirror("0 failed")
		f.run(f.target, 1, "late\ta restore has deleted it", "mirror", "--to="+exportURL, "--take-over", "--retention=0s")
		f.run(f.target, 1, "copied\tlate", "import", exportURL) // The export has the failure until its next run.
		f.run(f.target, 0, "0 failed", "mirror", "--to="+exportURL)
	})
}

func testOldCheckpointStartsComparison(t *testing.T, f *exportFixture) {
	f.uploadPackage("upgraded")
	f.mirror("0 failed")
	f.source.requireSuccess(t, "files", "hide", "upgraded", "--pattern=stills")
	f.source.requireSuccess(t, "delete", "upgraded")
	f.mirror("0 failed")
	f.removeField("state/0-of-1.json", "cluster_id")
	gateway, err := url.Parse(f.source.cluster.Gateways[0])
	require.NoError(t, err)
	oldRoutes := http.NewServeMux()
	oldRoutes.Handle("/", httputil.NewSingleHostReverseProxy(gateway))
	oldRoutes.Handle("/v1/mirror/deleted-ids", http.NotFoundHandler())
	oldGateway := httptest.NewServer(oldRoutes)
	defer oldGateway.Close()
	f.mirror("0 failed", "--gateway="+oldGateway.URL, "--token="+f.source.cluster.Token)
	f.removeField("records/upgraded.json", "hides")
	f.repeatRestore()
	require.Equal(t, f.getHides(f.source, "upgraded"), f.getHides(f.target, "upgraded"))
}

func testLaterRecordSupersedesDelete(t *testing.T, f *exportFixture) {
	f.upload("trashed", generateClip(1), client.UploadOptions{})
	f.upload("deleted-twice", generateClip(2), client.UploadOptions{})
	f.repeatRestore()
	f.upload("undeleted", generateClip(3), client.UploadOptions{})
	f.upload("reused", generateClip(4), client.UploadOptions{})
	f.mirror("0 failed")
	f.source.requireSuccess(t, "delete", "trashed", "deleted-twice", "undeleted", "reused")
	f.repeatRestore()
	f.requireAbsentVideos("trashed", "deleted-twice", "undeleted", "reused")
	require.NoError(t, f.target.client.DeleteVideo(t.Context(), "deleted-twice"))
	f.source.requireSuccess(t, "undelete", "trashed", "deleted-twice", "undeleted")
	f.upload("reused", generateClip(5), client.UploadOptions{})
	f.repeatRestore()
	f.requireSameSettings("trashed", "undeleted", "reused")
	f.target.requireSuccess(t, "delete", "undeleted")
	f.repeatRestore()
	f.requireAbsentVideos("deleted-twice", "undeleted")
}

func testDeleteCoversEarlierVersions(t *testing.T, f *exportFixture) {
	for _, id := range []string{"replaced", "recreated", "overwritten", "old-record"} {
		f.upload(id, generateClip(1), client.UploadOptions{})
	}
	f.repeatRestore()
	f.source.requireSuccess(t, "delete", "recreated")
	for _, id := range []string{"replaced", "recreated", "old-record"} {
		f.upload(id, generateClip(2), client.UploadOptions{})
	}
	content := generateClip(3)
	_, err := f.target.client.Upload(t.Context(), "overwritten", bytes.NewReader(content), int64(len(content)), client.UploadOptions{})
	require.NoError(t, err)
	f.mirror("0 failed")
	f.source.requireSuccess(t, "delete", "replaced", "overwritten", "old-record")
	f.mirror("0 failed")
	f.removeField("records/old-record.json", "orders")
	f.removeField("records/old-record.json", "history")
	f.run(f.target, 1, "pass --replace to delete it", "import", exportURL)
	f.requireAbsentVideos("replaced")
	f.requireSameSettings("recreated")
	restrictions, err := f.target.client.GetRestrictions(t.Context(), "recreated")
	require.NoError(t, err)
	require.Len(t, restrictions.Versions, 1, "the deleted version is expected in the trash")
	f.run(f.target, 0, "omitted\toverwritten", "import", exportURL, "--replace")
	f.requireAbsentVideos("old-record")
	require.Equal(t, "overwritten: available\n", f.target.requireSuccess(t, "availability", "overwritten"))
}

func testPurgeAfterExpiry(t *testing.T, f *exportFixture) {
	const id = "purged-after-expiry"
	for clipIndex := range byte(2) {
		f.upload(id, generateClip(1+clipIndex), client.UploadOptions{})
		f.repeatRestore("--replace")
	}
	identity, err := credentials.Load(f.source.cluster.CredentialsDirectory)
	require.NoError(t, err)
	store := catalogtest.Open(t, identity)
	_, replaced, err := store.ListVersions(t.Context(), id)
	require.NoError(t, err)
	require.NoError(t, store.PurgeVersions(t.Context(), replaced...))
	f.mirror("0 failed")
	f.source.requireSuccess(t, "purge", id)

	page, err := f.source.client.ListChanges(t.Context(), client.ChangeOptions{ID: id, Operations: []string{"expire", "purge"}})
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
	require.Len(t, page.PurgesAfterExpiry, 1)
	require.Equal(t, page.Changes[0].Version, page.PurgesAfterExpiry[0].Version)
	f.repeatRestore("--replace")
	list, err := f.target.client.ListVersions(t.Context(), id)
	require.NoError(t, err)
	require.Len(t, list.Versions, 1)
}

func testPurgeReachesRestoredVersions(t *testing.T, f *exportFixture) {
	expectedCounts := map[string]int{"purged-early": 1, "purged-late": 1, "unpurged": 2, "uploaded-again": 2}
	for id := range expectedCounts {
		f.upload(id, generateClip(1), client.UploadOptions{})
	}
	f.repeatRestore("--replace")
	for id := range expectedCounts {
		f.upload(id, generateClip(2), client.UploadOptions{})
	}
	f.source.requireSuccess(t, "purge", "purged-early")
	f.source.requireSuccess(t, "purge", "uploaded-again")
	f.upload("uploaded-again", generateClip(1), client.UploadOptions{})
	f.mirror("0 failed")
	f.upload("uploaded-again", generateClip(3), client.UploadOptions{})
	f.repeatRestore("--replace")
	f.source.requireSuccess(t, "purge", "purged-late")
	f.repeatRestore("--replace", "--dry-run")
	list, err := f.target.client.ListVersions(t.Context(), "purged-late")
	require.NoError(t, err)
	require.Len(t, list.Versions, 2, "after a dry run")
	f.repeatRestore("--replace")
	for id, expectedCount := range expectedCounts {
		list, err := f.target.client.ListVersions(t.Context(), id)
		require.NoError(t, err)
		require.Len(t, list.Versions, expectedCount, id)
	}

	f.source.requireSuccess(t, "purge", "unpurged")
	f.mirror("0 failed")
	f.source.requireSuccess(t, "delete", "unpurged")
	f.repeatRestore("--replace")
	_, err = f.target.client.UndeleteVideo(t.Context(), "unpurged", "")
	require.NoError(t, err)
	list, err = f.target.client.ListVersions(t.Context(), "unpurged")
	require.NoError(t, err)
	require.Len(t, list.Versions, 1, "a purge has preceded the delete")
}

// listClipNumbers returns the arguments of generateClip for the versions of id in the target, the current one first.
func (f *exportFixture) listClipNumbers(id string) (numbers []int) {
	list, err := f.target.client.ListVersions(f.t.Context(), id)
	require.NoError(f.t, err, id)
	for _, version := range list.Versions {
		numbers = append(numbers, slices.IndexFunc([]byte{0, 1, 2, 3}, func(number byte) bool {
			return fmt.Sprintf("%x", sha256.Sum256(generateClip(number))) == version.SHA256
		}))
	}
	return numbers
}

func testPurgeReachesTrashedAndCurrentVersions(t *testing.T, f *exportFixture) {
	ids := []string{"only-version", "last-version", "unexported-purge", "reused-id", "in-trash", "kept-current", "erased"}
	for _, id := range ids {
		f.upload(id, generateClip(1), client.UploadOptions{})
	}
	f.repeatRestore()
	f.upload("last-version", generateClip(2), client.UploadOptions{})
	f.source.requireSuccess(t, "delete", "in-trash")
	f.repeatRestore("--replace")
	f.target.requireSuccess(t, "withdraw", "only-version")
	f.source.requireSuccess(t, "undelete", "in-trash")
	replaceAndPurge := func(id string) {
		replaced, err := f.source.client.GetVideo(t.Context(), id)
		require.NoError(t, err)
		f.upload(id, generateClip(3), client.UploadOptions{})
		_, err = f.source.client.PurgeVersion(t.Context(), id, replaced.Version)
		require.NoError(t, err)
	}
	for _, id := range []string{"only-version", "last-version", "reused-id", "in-trash", "kept-current"} {
		replaceAndPurge(id)
	}
	f.mirror("0 failed")
	replaceAndPurge("unexported-purge")
	f.source.requireSuccess(t, "delete", "only-version", "last-version", "unexported-purge", "reused-id", "erased")
	f.upload("reused-id", generateClip(2), client.UploadOptions{})
	_, err := f.source.client.EraseVideo(t.Context(), "erased")
	require.NoError(t, err)
	f.mirror("0 failed")
	f.run(f.target, 1, "1 failed", "import", exportURL)
	assert.Equal(t, "kept-current: withdrawn\nreused-id: available\n", f.target.requireSuccess(t, "availability", "kept-current", "reused-id"))
	for id, expectedCount := range map[string]int{"only-version": 0, "last-version": 1, "unexported-purge": 0, "reused-id": 0, "in-trash": 0, "erased": 1} {
		restrictions, err := f.target.client.GetRestrictions(t.Context(), id)
		require.NoError(t, err)
		assert.Len(t, restrictions.TrashedVersions, expectedCount, id)
	}
	f.target.requireSuccess(t, "undelete", "last-version")
	assert.Equal(t, []int{1}, f.listClipNumbers("last-version"))
	f.source.requireSuccess(t, "undelete", "only-version")
	f.repeatRestore("--replace")
	assert.Equal(t, "only-version: withdrawn\n", f.target.requireSuccess(t, "availability", "only-version"), "the erased entry had a client's withdrawal")
	assert.Equal(t, []int{3}, f.listClipNumbers("kept-current"))
}

func testDeleteBeforeUploadOfSameContent(t *testing.T, f *exportFixture) {
	ids := []string{"same-content", "same-content-later", "same-version"}
	for number := range byte(2) {
		for _, id := range ids {
			f.upload(id, generateClip(1+number), client.UploadOptions{})
		}
		f.repeatRestore("--replace")
	}
	f.source.requireSuccess(t, append([]string{"delete"}, ids...)...)
	f.upload("same-content", generateClip(2), client.UploadOptions{})
	f.source.requireSuccess(t, "undelete", "same-version")
	f.mirror("0 failed")
	f.upload("same-content-later", generateClip(2), client.UploadOptions{})
	f.repeatRestore()
	assert.Equal(t, [][]int{{2}, {2}, {2, 1}}, [][]int{f.listClipNumbers(ids[0]), f.listClipNumbers(ids[1]), f.listClipNumbers(ids[2])})

	expected, err := f.target.client.GetVideo(t.Context(), "same-content")
	require.NoError(t, err)
	f.source.requireSuccess(t, "delete", "same-content")
	f.source.requireSuccess(t, "undelete", "same-content")
	f.repeatRestore()
	actual, err := f.target.client.GetVideo(t.Context(), "same-content")
	require.NoError(t, err)
	assert.Equal(t, expected.Version, actual.Version, "the delete was applied twice")
}

func testUnstoredVideoLeavesNoAvailability(t *testing.T, f *exportFixture) {
	f.upload("republished", generateClip(1), client.UploadOptions{Period: api.Period{Until: time.Unix(4e9, 0)}})
	f.source.requireSuccess(t, "withdraw", "republished")
	f.mirror("0 failed")
	f.source.requireSuccess(t, "delete", "republished")
	f.repeatRestore()
	f.source.requireSuccess(t, "undelete", "republished")
	f.source.requireSuccess(t, "publish", "republished")
	_, err := f.source.client.SetPeriod(t.Context(), "republished", api.Period{})
	require.NoError(t, err)
	f.repeatRestore()
	f.requireSameSettings("republished")
}

func testInterruptedReplacementKeepsPeriod(t *testing.T, f *exportFixture) {
	f.upload("licensed", generateClip(1), client.UploadOptions{})
	f.repeatRestore()
	expected, err := f.target.client.SetPeriod(t.Context(), "licensed", api.Period{Until: time.Unix(4e9, 0)})
	require.NoError(t, err)
	f.uploadPackage("licensed")
	f.mirror("0 failed")
	flags := f.target.startInterceptingProxy(t, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/licensed/availability") {
			request.URL.RawQuery = "unknown"
		}
	})
	f.run(f.target, 1, "failed\tlicensed", append([]string{"import", exportURL, "--replace"}, flags...)...)
	f.repeatRestore("--replace")
	actual, err := f.target.client.GetAvailability(t.Context(), "licensed")
	require.NoError(t, err)
	require.Equal(t, expected.Period, actual.Period)
}

func testFailedDeleteIsCompleted(t *testing.T, f *exportFixture) {
	f.upload("film", generateClip(1), client.UploadOptions{})
	f.repeatRestore()
	f.source.requireSuccess(t, "delete", "film")
	f.mirror("0 failed")
	flags := f.target.startInterceptingProxy(t, func(request *http.Request) {
		if request.Method == http.MethodDelete {
			request.URL.RawQuery = "unknown"
		}
	})
	f.run(f.target, 1, "failed\tfilm", append([]string{"import", exportURL}, flags...)...)
	f.repeatRestore()
	f.requireAbsentVideos("film")
	f.target.requireSuccess(t, "undelete", "film")
	f.repeatRestore()
	require.Equal(t, "film: available\n", f.target.requireSuccess(t, "availability", "film"))
}

func testEachTakedownAppliesOnce(t *testing.T, f *exportFixture) {
	f.uploadPackage("package")
	for range 2 {
		f.source.requireSuccess(t, "withdraw", "package")
		f.source.requireSuccess(t, "files", "hide", "package", "--pattern=poster.jpg")
		f.repeatRestore()
		require.Equal(t, "package: withdrawn\n", f.target.requireSuccess(t, "availability", "package"))
		require.Len(t, f.getHides(f.target, "package"), 1)
		for _, cluster := range []*fixture{f.source, f.target} {
			cluster.requireSuccess(t, "publish", "package")
			cluster.requireSuccess(t, "files", "publish", "package", "--pattern=poster.jpg")
		}
	}
	f.source.requireSuccess(t, "withdraw", "package")
	f.repeatRestore()
	f.target.requireSuccess(t, "publish", "package")
	f.source.requireSuccess(t, "files", "hide", "package", "--pattern=stills")
	f.repeatRestore()
	require.Equal(t, "package: available\n", f.target.requireSuccess(t, "availability", "package"))
	require.Len(t, f.getHides(f.target, "package"), 1)
}

// pauseNextRequest closes hasArrived at the next request with method and pathSuffix, which then waits until mayContinue is closed.
func (f *exportFixture) pauseNextRequest(method, pathSuffix string) (hasArrived, mayContinue chan struct{}) {
	hasArrived, mayContinue = make(chan struct{}), make(chan struct{})
	f.beforeRequest.Store(new(func(request *http.Request) {
		if request.Method == method && strings.HasSuffix(request.URL.Path, pathSuffix) {
			f.beforeRequest.Store(nil)
			close(hasArrived)
			<-mayContinue
		}
	}))
	return hasArrived, mayContinue
}

func TestDelayedWriteOfAFormerExporterIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	f.upload("film", generateClip(1), client.UploadOptions{})
	f.mirror("1 copied")
	f.upload("film", generateClip(2), client.UploadOptions{})
	content := generateClip(3)
	_, err := f.target.client.Upload(t.Context(), "film", bytes.NewReader(content), int64(len(content)), client.UploadOptions{})
	require.NoError(t, err)

	isWriting, mayWrite := f.pauseNextRequest(http.MethodPut, "/film.json")
	var formerExporter sync.WaitGroup
	formerExporter.Go(func() {
		result := f.source.runCommand(t, nil, "mirror", "--follow", "--to="+exportURL, "--endpoint="+f.endpoint)
		assert.Contains(t, result.stderr, "another cluster has taken over the export")
	})
	<-isWriting
	result := f.target.runCommand(t, nil, "mirror", "--take-over", "--to="+exportURL, "--endpoint="+f.endpoint)
	isChecking, mayCheck := f.pauseNextRequest(http.MethodGet, "/vodstore-export.json")
	close(mayWrite)
	<-isChecking
	t.Run("before the former exporter has read the owner again", func(t *testing.T) {
		for _, arguments := range [][]string{{"mirror", "verify", "--to=" + exportURL}, {"import", exportURL, "--dry-run", "--replace"}} {
			result := f.target.runCommand(t, nil, append(arguments, "--endpoint="+f.endpoint)...)
			require.Equal(t, 1, result.exitCode, arguments)
			require.Contains(t, result.stderr, "film: a former owner")
		}
	})
	close(mayCheck)
	formerExporter.Wait()
	require.Zero(t, result.exitCode, result.stderr)

	f.run(f.target, 1, "film: a former owner", "mirror", "verify", "--to="+exportURL)
	f.run(f.target, 0, "1 copied", "mirror", "--to="+exportURL)
	f.run(f.target, 0, "1 verified", "mirror", "verify", "--to="+exportURL)
	f.run(f.target, 0, "1 unchanged", "import", exportURL)
}

func TestTakeOverAdoptsTheRecordsOfTheFormerOwner(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	for index, id := range []string{"expired", "deleted", "restored"} {
		f.upload(id, generateClip(byte(index)), client.UploadOptions{})
	}
	f.mirror("3 copied")
	f.source.requireSuccess(t, "delete", "expired")
	f.mirror("1 deleted", "--retention=0s")
	f.source.requireSuccess(t, "delete", "deleted")
	f.mirror("1 deleted")
	f.run(f.target, 0, "1 copied", "import", exportURL)
	f.upload("absent", generateClip(3), client.UploadOptions{})
	f.mirror("1 copied")

	f.run(f.target, 0, "1 omitted", "mirror", "--take-over", "--to="+exportURL)
	f.run(f.target, 0, "2 verified", "mirror", "verify", "--to="+exportURL)
}

func TestExpiryAbortsTheUploadsOfAKilledExport(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	f.upload("film", generateClip(1), client.UploadOptions{})
	f.mirror("1 copied")
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodPost, f.endpoint+"/archive/"+f.listKeys("videos/film/")[0]+"?uploads", nil, nil).status)
	f.source.requireSuccess(t, "delete", "film")
	f.mirror("1 deleted", "--retention=0s")
	require.NotContains(t, string(sendRequest(t, http.MethodGet, f.endpoint+"/archive?uploads", nil, nil).body), "video.mp4")
}
