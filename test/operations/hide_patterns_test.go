package operations_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func (f *fixture) testHideOfUnmatchedPathFails(t *testing.T) {
	hidePaths := func(paths ...string) commandResult {
		var list string
		for _, path := range paths {
			list += "unmatched\t" + path + "\n"
		}
		return f.runCommand(t, []byte(list), "files", "hide", "--from=-")
	}
	f.putEncryptedPackage(t, "unmatched?public=*", "notes.txt")
	require.Equal(t, 1, hidePaths("note.txt").exitCode)
	require.Zero(t, hidePaths("notes.txt").exitCode)
	f.putEncryptedPackage(t, "unmatched?public=*", "cafe\u0301.jpg", "poster.jpg", "still[1].jpg")
	_, err := f.client.PurgeVersions(t.Context(), "unmatched", client.Precondition{})
	require.NoError(t, err)
	require.Zero(t, hidePaths("notes.txt").exitCode, "a repeated hide of a purged version's file")
	for _, path := range []string{"poster.jpeg", "cover.jpg", "0.ts", "content.key"} {
		require.Contains(t, hidePaths(path).stderr, path)
		require.Equal(t, 1, hidePaths(path).exitCode)
	}
	response := f.callAPI(t, http.MethodPost, "/v1/videos/unmatched/hidden-files", `{"patterns": ["poster.jpg", "cover.jpg"]}`)
	require.Equal(t, http.StatusUnprocessableEntity, response.status)
	require.Equal(t, []string{"cover.jpg"}, decodeJSON[api.Problem](t, string(response.body)).Unmatched)
	require.Len(t, f.listPublicPaths(t, "unmatched"), 3)

	require.Equal(t, 1, hidePaths("caf\u00e9.jpg", "cover.jpg").exitCode)
	f.requireSuccess(t, "files", "hide", "unmatched", "--pattern=still[1].jpg")
	require.Equal(t, []string{"poster.jpg"}, f.listPublicPaths(t, "unmatched"))

	require.Equal(t, 1, f.runCommand(t, nil, "files", "publish", "unmatched", "--pattern=cover.jpg").exitCode)

	f.putEncryptedPackage(t, "unmatched-other?public=*&public=content.key", "a.jpg")
	require.Contains(t, f.runCommand(t, nil, "files", "hide", "unmatched-other", "--pattern=*.key").stderr, `streams can still fetch ["content.key"]`)
	require.Contains(t, f.putEncryptedPackage(t, "unmatched-other?public=*", "a.jpg").Warnings,
		`1 files, such as "content.key", were hidden in this video before, but a playlist references them, so every stream can fetch them`)
	require.Equal(t, 1, f.runCommand(t, nil, "files", "hide", "--prefix=unmatched", "--pattern=postr.jpg").exitCode)
	f.requireSuccess(t, "files", "hide", "--prefix=unmatched", "--pattern=poster.jpg")
	require.Empty(t, f.listPublicPaths(t, "unmatched"))
}

func (f *fixture) testHideOutlastsUploadsAndDeletes(t *testing.T) {
	f.putEncryptedPackage(t, "outlasting?public=*", "a.jpg", "b.jpg")
	f.requireSuccess(t, "files", "hide", "outlasting", "--pattern=a.jpg")
	require.Equal(t, "outlasting\ta.jpg\t0\n", f.requireSuccess(t, "files", "list", "--hidden-patterns", "outlasting"))
	require.NoError(t, f.client.DeleteVideo(t.Context(), "outlasting"))
	record := f.putEncryptedPackage(t, "outlasting?public=*", "a.jpg", "b.jpg")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "outlasting"))
	require.Contains(t, record.Warnings, `1 files, such as "a.jpg", are selected as public, but were hidden in this video before, so they stay hidden until they are published`)
	require.Equal(t, http.StatusNotFound, f.callAPI(t, http.MethodGet, "/v1/videos/outlasting/link?type=file&file=a.jpg", "").status)

	f.putEncryptedPackage(t, "outlasting", "a.jpg", "b.jpg", "c.jpg")
	f.requireSuccess(t, "files", "publish", "outlasting", "--pattern=a.jpg")
	require.Equal(t, []string{"a.jpg"}, f.listPublicPaths(t, "outlasting"))
	f.requireSuccess(t, "rollback", "outlasting")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "outlasting"), "the publish was of another version's file")
	f.putEncryptedPackage(t, "outlasting?public=*", "a.jpg")
	require.Equal(t, []string{"a.jpg"}, f.listPublicPaths(t, "outlasting"))
}

func (f *fixture) testUploadWarnsOnlyOfUnpublishedFiles(t *testing.T) {
	directory := writeFiles(t, buildEncryptedPackage("a.jpg", "b.jpg"))
	require.NotContains(t, f.runCommand(t, nil, "upload", "all-public", directory, "--public=*.jpg").stderr, "marked public")
	require.Contains(t, f.runCommand(t, nil, "upload", "one-public", directory, "--public=a.jpg").stderr, `1 files, such as "b.jpg", are stored but`)
}

func (f *fixture) testImportKeepsHideOfRestoredFile(t *testing.T) {
	for prefix, isHiddenFirst := range map[string]bool{"hidden-first-": true, "removed-first-": false} {
		bucket := f.startBucket(t, prefix, nil)
		bucket.putEpisode("show", "ep1")
		bucket.putObject("library/show/a.jpg", []byte{1})
		bucket.putObject("library/show/b.jpg", []byte{2})
		bucket.runImport(0, "1 uploaded", "--public=*.jpg")
		if isHiddenFirst {
			f.requireSuccess(t, "files", "hide", prefix+"show", "--pattern=a.jpg")
		}
		require.Equal(t, http.StatusNoContent, sendRequest(t, http.MethodDelete, bucket.endpoint+"/media/library/show/a.jpg", nil, nil).status)
		bucket.runImport(0, "1 replaced", "--replace", "--public=*.jpg")
		if !isHiddenFirst {
			f.requireSuccess(t, "files", "hide", prefix+"show", "--pattern=a.jpg")
		}
		bucket.putObject("library/show/a.jpg", []byte{3})
		bucket.runImport(0, "1 replaced", "--replace", "--public=*.jpg")
		require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, prefix+"show"))
	}
}
