package operations_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func (f *importFixture) derivePlan(flags ...string) string {
	f.t.Helper()
	return f.requireSuccess(f.t, append([]string{"import", "plan", "s3://media/library", "--endpoint=" + f.endpoint, "--work-dir=" + f.workDirectory, "--prefix=" + f.idPrefix}, flags...)...)
}

func (f *importFixture) applyPlan(expectedExitCode int, expectedText, plan string, flags ...string) commandResult {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "plan.jsonl")
	require.NoError(f.t, os.WriteFile(path, []byte(plan), 0o600))
	result := f.runCommand(f.t, nil, append([]string{"import", "apply", path, "--endpoint=" + f.endpoint, "--work-dir=" + f.workDirectory}, flags...)...)
	require.Equal(f.t, expectedExitCode, result.exitCode, result.stderr)
	require.Contains(f.t, result.stderr, expectedText)
	return result
}

// hideOrigins returns the flags of an import that neither writes nor finds an origin.
func (f *importFixture) hideOrigins() (flags []string) {
	return f.startInterceptingProxy(f.t, func(request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, "/v1/origins", "/v1/unknown", 1)
	})
}

// listIDs omits the fixture's prefix.
func (f *importFixture) listIDs() (ids []string) {
	for record, err := range f.client.ListVideos(f.t.Context(), client.ListOptions{Prefix: f.idPrefix}) {
		require.NoError(f.t, err)
		ids = append(ids, strings.TrimPrefix(record.ID, f.idPrefix))
	}
	return ids
}

// editPlan applies the pairs of old and new text to the lines that contain selector.
func editPlan(plan, selector string, replacements ...string) (result string) {
	for line := range strings.Lines(plan) {
		if strings.Contains(line, selector) {
			line = strings.NewReplacer(replacements...).Replace(line)
		}
		result += line
	}
	return result
}

func TestImportPlans(t *testing.T) {
	testcluster.SetParentParallel(t)
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	for name, test := range map[string]func(*importFixture){
		"edited": testEditedPlan, "stale": testStalePlan, "sharded": testShardedPlan, "equal": testEqualKeysWithOneID, "written": testImportDuringWrite,
		"completed": testImportCompletesPackage, "kept": testTitleKeepsItsID, "waiting": testTakedownDuringTransfer, "origins": testOriginPages,
		"upgraded": testImportAddsMissingOrigins, "merged": testTakedownOfSupersededVideo,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(f.startBucket(t, name+"-", nil)) })
	}
}

func testEditedPlan(bucket *importFixture) {
	for index, name := range []string{"a.mp4", "a.mov", "film/main.mp4", "draft.mp4"} {
		bucket.putObject("library/"+name, generateClip(byte(index)))
	}
	predicted := bucket.runImport(1, "s3://media/library/a.mov and s3://media/library/a.mp4", "--dry-run").stdout
	plan := editPlan(bucket.derivePlan(), `"name":"a.m`, `"review"`, `"import"`)
	bucket.applyPlan(1, "nothing was stored", plan)
	require.Empty(bucket.t, bucket.listIDs())

	plan = editPlan(plan, `"name":"a.mov"`, `"id":"edited-a"`, `"id":"edited-second"`)
	plan = editPlan(plan, "film/main.mp4", `"edited-film-main"`, `"edited-film"`)
	bucket.applyPlan(0, "3 uploaded, 0 already stored, 0 failed; 1 ignored", editPlan(plan, "draft.mp4", `"import"`, `"ignore"`))
	require.Equal(bucket.t, []string{"a", "film", "second"}, bucket.listIDs())
	bucket.requireClip("edited-second", 1)
	require.Equal(bucket.t, 2, strings.Count(predicted, "failed\t"))

	// Later imports keep the edited IDs, and their deletes.
	bucket.requireSuccess(bucket.t, "delete", "edited-second", "edited-film")
	bucket.runImport(0, "1 uploaded, 1 already stored, 0 failed; 2 omitted")
	bucket.applyPlan(0, "1 uploaded, 2 already stored, 0 failed; 1 omitted", editPlan(bucket.derivePlan(), "film/main.mp4", `"import"`, `"reimport"`))
	require.Equal(bucket.t, []string{"a", "draft", "film"}, bucket.listIDs())
}

func testStalePlan(bucket *importFixture) {
	for index, name := range []string{"changed", "deleted", "same"} {
		bucket.putObject("library/"+name+".mp4", generateClip(byte(index)))
	}
	plan := bucket.derivePlan()
	bucket.putObject("library/changed.mp4", generateClip(3))
	bucket.putObject("library/later.mp4", generateClip(4))
	require.Zero(bucket.t, bucket.runCommand(bucket.t, generateClip(1), "upload", "stale-deleted", "-").exitCode)
	bucket.requireSuccess(bucket.t, "delete", "stale-deleted")
	require.Contains(bucket.t, bucket.applyPlan(1, "1 uploaded, 0 already stored, 1 failed; 1 omitted", plan).stderr, "the object has changed")
	require.Equal(bucket.t, []string{"same"}, bucket.listIDs())

	bucket.putEpisode("show", "ep1")
	plan = bucket.derivePlan()
	bucket.putEpisode("show", "ep2")
	bucket.applyPlan(0, "4 uploaded", editPlan(bucket.derivePlan(), "later.mp4", `"stale-later"`, `"stale-renamed"`))
	bucket.requireSuccess(bucket.t, "delete", "stale-show-ep1", "stale-renamed")
	bucket.applyPlan(0, "0 uploaded, 2 already stored, 0 failed; 3 omitted", plan)

	bucket.putEpisode("merged", "main")
	plan = bucket.derivePlan("--exclude=show")
	bucket.putEpisode("merged", "other")
	bucket.putObject("library/merged/film.m3u8", []byte(formatMultivariantOf("main")))
	bucket.runImport(0, "2 uploaded")
	bucket.requireSuccess(bucket.t, "delete", "stale-merged-film")
	bucket.applyPlan(0, `"merged/main.m3u8" is a file of video "stale-merged-film"`, plan)
}

func testShardedPlan(bucket *importFixture) {
	for _, show := range []string{"a", "b", "c", "d"} {
		bucket.putEpisode(show, "ep1")
		bucket.putEpisode(show, "ep2")
		bucket.putObject("library/"+show+"/extra.mp4", generateClip(0))
	}
	plan := bucket.derivePlan()
	for _, index := range []string{"0", "1"} {
		flags := []string{"--shard-count=2", "--shard-index=" + index, "--dry-run"}
		derived := strings.Split(bucket.runImport(0, "dry run", flags...).stdout, "\n")
		result := bucket.runCommand(bucket.t, []byte(plan), append([]string{"import", "apply", "-", "--endpoint=" + bucket.endpoint, "--work-dir=" + bucket.workDirectory}, flags...)...)
		require.Greater(bucket.t, len(derived), 1)
		require.ElementsMatch(bucket.t, derived, strings.Split(result.stdout, "\n"), result.stderr)
	}
}

func testEqualKeysWithOneID(bucket *importFixture) {
	for name, content := range map[string][]byte{"copy.mp4": generateClip(0), "copy.mov": generateClip(0), "film.mkv": {1}, "film.mp4": generateClip(1)} {
		bucket.putObject("library/"+name, content)
	}
	predicted := bucket.runImport(1, "1 new and 0 to compare", "--dry-run").stdout
	actual := bucket.runImport(1, "1 uploaded, 0 already stored, 2 failed; 1 ignored").stdout
	require.ElementsMatch(bucket.t, strings.Split(strings.ReplaceAll(predicted, "new\t", "uploaded\t"), "\n"), strings.Split(actual, "\n"))
}

func testImportDuringWrite(bucket *importFixture) {
	bucket.putEpisode("episode", "audio")
	bucket.runImport(1, `"episode/audio.m3u8", which is named like a rendition`)
	bucket.putObject("library/episode/master.m3u8", []byte(formatMultivariantOf("video", "audio")))
	bucket.runImport(1, "which is missing")
	require.Empty(bucket.t, bucket.listIDs())
	bucket.putEpisode("episode", "video")
	bucket.runImport(0, "1 uploaded")

	bucket.putEpisode("podcast", "audio")
	bucket.runImport(0, "1 uploaded", "--complete=podcast")
	bucket.runImport(0, "2 already stored")
	bucket.workDirectory = bucket.t.TempDir()
	bucket.runImport(0, "2 already stored")
}

// Renditions without telling names are stored. Their package then replaces the video, or names the stray ones.
func testImportCompletesPackage(bucket *importFixture) {
	bucket.putEpisode("flat", "a")
	bucket.putEpisode("nested/a", "index")
	bucket.runImport(0, "2 uploaded")
	bucket.putEpisode("flat", "b")
	bucket.putObject("library/flat/master.m3u8", []byte(formatMultivariantOf("a", "b")))
	bucket.putObject("library/nested/master.m3u8", []byte(formatMultivariantOf("a/index")))
	workDirectory := bucket.workDirectory
	bucket.workDirectory = bucket.t.TempDir()
	require.Contains(bucket.t, bucket.derivePlan(), `"supersedes":{"completed-nested-a":`)
	bucket.workDirectory = workDirectory
	report := bucket.runImport(0, "2 uploaded, 0 already stored, 0 failed; 1 replaced an earlier version; 1 superseded", "--replace").stdout
	require.Contains(bucket.t, report, "superseded\ts3://media/library/nested/\tcompleted-nested-a\n")
	require.Contains(bucket.t, bucket.requireSuccess(bucket.t, "download", "completed-flat", "-"), "b.ts")
	bucket.requireSuccess(bucket.t, "delete", "completed-nested-a")
	bucket.runImport(0, "2 already stored")

	// The reverse, a package that loses its multivariant playlist, needs a review.
	bucket.removeObjects("flat/master.m3u8")
	bucket.runImport(1, `"flat/b.m3u8" is already stored in video "completed-flat"`, "--replace")
	require.Equal(bucket.t, []string{"flat", "nested"}, bucket.listIDs())
}

func testTakedownOfSupersededVideo(bucket *importFixture) {
	for _, directory := range []string{"deleted", "hidden"} {
		bucket.putEpisode(directory+"/a", "index")
		bucket.putObject("library/"+directory+"/a/poster.jpg", []byte{1})
	}
	bucket.runImport(0, "2 uploaded", "--public=a", "--public=*.jpg")
	for _, directory := range []string{"deleted", "hidden"} {
		bucket.putObject("library/"+directory+"/master.m3u8", []byte(formatMultivariantOf("a/index")))
	}
	bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed; 2 omitted", append(bucket.startInterceptingProxy(bucket.t, func(request *http.Request) {
		switch request.Method + " " + request.URL.Path {
		case "PUT /v1/videos/merged-deleted":
			assert.NoError(bucket.t, bucket.client.DeleteVideo(bucket.t.Context(), "merged-deleted-a"))
		case "PUT /v1/videos/merged-hidden":
			assert.Zero(bucket.t, bucket.runCommand(bucket.t, nil, "files", "hide", "merged-hidden-a", "--pattern=poster.jpg").exitCode)
		}
	}), "--public=a", "--public=*.jpg")...)
	require.Equal(bucket.t, []string{"hidden-a"}, bucket.listIDs())
}

func testTitleKeepsItsID(bucket *importFixture) {
	for _, directory := range []string{"growing", "shrinking"} {
		bucket.putEpisode(directory, "ep1")
		bucket.putObject("library/"+directory+"/ep1.txt", []byte("notes"))
	}
	bucket.putEpisode("covered", "ep1")
	bucket.putObject("library/covered/cover.jpg", []byte{1})
	bucket.putEpisode("shrinking", "ep2")
	bucket.runImport(0, "4 uploaded", "--public=*")
	for _, id := range []string{"kept-growing", "kept-shrinking-ep1"} {
		bucket.requireSuccess(bucket.t, "files", "hide", id, "--pattern=ep1.txt")
	}
	bucket.putEpisode("covered", "ep2")
	bucket.putEpisode("growing", "ep2")
	bucket.removeEpisode("shrinking", "ep2")
	bucket.runImport(0, "2 uploaded, 3 already stored, 0 failed", "--public=*")
	bucket.workDirectory = bucket.t.TempDir()
	bucket.runImport(0, "0 uploaded, 3 already stored, 0 failed", "--public=*", "--exclude=covered")
	require.Equal(bucket.t, []string{"covered", "covered-ep2", "growing", "growing-ep2", "shrinking-ep1", "shrinking-ep2"}, bucket.listIDs())
	for _, id := range []string{"kept-growing", "kept-shrinking-ep1"} {
		files, err := bucket.client.GetPublicFiles(bucket.t.Context(), id)
		require.NoError(bucket.t, err)
		require.False(bucket.t, files.Unreferenced[0].Public, id)
	}
}

func testTakedownDuringTransfer(bucket *importFixture) {
	bucket.putEpisode("show", "ep1")
	bucket.runImport(0, "1 uploaded")
	bucket.putEpisode("show", "ep2")
	bucket.putObject("library/show/ep1.ts", []byte("corrected"))
	var isDeleted atomic.Bool
	bucket.runImport(0, "1 uploaded, 0 already stored, 0 failed; 1 omitted", append(bucket.startInterceptingProxy(bucket.t, func(request *http.Request) {
		isFirstEpisode := slices.Contains([]string{"/v1/videos/waiting-show", "/v1/videos/waiting-show-ep1"}, request.URL.Path)
		if request.Method == http.MethodPut && isFirstEpisode && !isDeleted.Swap(true) {
			assert.NoError(bucket.t, bucket.client.DeleteVideo(bucket.t.Context(), "waiting-show"))
		}
	}), "--replace")...)
	require.Equal(bucket.t, []string{"show-ep2"}, bucket.listIDs())
}

func testImportAddsMissingOrigins(bucket *importFixture) {
	for _, name := range []string{"ep1", "ep2"} {
		bucket.putEpisode("show", "variant"+name)
		bucket.putObject("library/show/"+name+".m3u8", []byte(formatMultivariantOf("variant"+name)))
	}
	bucket.runImport(0, "2 uploaded", bucket.hideOrigins()...)
	bucket.requireSuccess(bucket.t, "delete", "upgraded-show-ep1")
	bucket.runImport(0, "1 already stored, 0 failed; 1 omitted")
	bucket.requireSuccess(bucket.t, "delete", "upgraded-show-ep2")
	bucket.removeObjects("show/ep1.m3u8", "show/ep2.m3u8")
	bucket.workDirectory = bucket.t.TempDir()
	bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed; 2 omitted")
}

func testOriginPages(bucket *importFixture) {
	var expected []api.Origin
	for index := range 201 {
		expected = append(expected, api.Origin{ID: "v" + string(rune('a'+index/26)) + string(rune('a'+index%26)), Directory: "s3://pages/", Entries: []string{"a"}, Files: []string{"a.m3u8"}})
		require.NoError(bucket.t, bucket.client.PutOrigin(bucket.t.Context(), expected[index]))
	}
	actual, err := bucket.client.ListOrigins(bucket.t.Context(), "s3://pages/")
	require.NoError(bucket.t, err)
	require.Equal(bucket.t, expected, actual)
	_, err = bucket.client.ListOrigins(bucket.t.Context(), "s3://pages")
	require.True(bucket.t, client.HasStatus(err, http.StatusBadRequest), "err=%v", err)
}
