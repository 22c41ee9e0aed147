package operations_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
)

// The edited version has revision 0, as it has after a hide if v0.6.0 made the edit or a rebuild has restored it.
func (f *fixture) testSkippedUploadKeepsCopiedPatterns(t *testing.T) {
	const subtitles = "WEBVTT\n\n00:00.000 --> 00:01.000\nHello\n"
	files := map[string][]byte{"a.mp4": media.GenerateDemo(), "a.jpg": {1}, "b.jpg": {2}}
	f.requireSuccess(t, "upload", "--parts", "unedited", writeFiles(t, files))
	f.requireSuccess(t, "upload", "--parts", "unedited", "--public=a.jpg", writeFiles(t, files))
	require.Equal(t, []string{"a.jpg"}, f.listPublicPaths(t, "unedited"))

	f.requireSuccess(t, "upload", "--parts", "copied", "--public=b.jpg", writeFiles(t, files))
	require.Equal(t, http.StatusOK, f.callAPI(t, http.MethodPut, "/v1/videos/copied/tracks/en.vtt", subtitles).status)
	files["en.vtt"] = []byte(subtitles)
	require.Contains(t, f.requireSuccess(t, "upload", "--parts", "copied", "--public=a.jpg", writeFiles(t, files)), "skipped")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "copied"))
}

func (f *fixture) testSkippedUploadKeepsHideAfterRollback(t *testing.T) {
	directory := writeFiles(t, buildEncryptedPackage("a.jpg"))
	for id, hideFile := range map[string]func(id string){
		"after-hide": func(id string) { f.requireSuccess(t, "files", "hide", id, "--pattern=a.jpg") },
		"after-put": func(id string) {
			require.NoError(t, f.client.SetPublicFiles(t.Context(), id, nil, client.Precondition{}))
		},
	} {
		f.requireSuccess(t, "upload", id, directory)
		f.putEncryptedPackage(t, id+"?public=a.jpg", "a.jpg", "b.jpg")
		hideFile(id)
		f.requireSuccess(t, "rollback", id)
		require.Contains(t, f.requireSuccess(t, "upload", id, directory, "--public=a.jpg"), "skipped")
		require.Empty(t, f.listPublicPaths(t, id), id)
	}
}

func (f *fixture) testRollbackKeepsWithdrawalOfKey(t *testing.T) {
	for id, query := range map[string]string{"selected-key": "?public=content.key", "unselected-key": ""} {
		f.putEncryptedPackage(t, id+"?public=content.key", "a.jpg")
		f.putEncryptedPackage(t, id+query, "a.jpg")
		require.NoError(t, f.client.SetPublicFiles(t.Context(), id, []string{"*"}, client.Precondition{}))
		f.requireSuccess(t, "rollback", id)
		require.Equal(t, http.StatusNotFound, f.callAPI(t, http.MethodGet, "/v1/videos/"+id+"/link?type=file&file=content.key", "").status, id)
	}
}

func (f *fixture) testImportOfChangedSourceKeepsHide(t *testing.T) {
	bucket := f.startBucket(t, "changed-", nil)
	bucket.putEpisode("show", "ep1")
	bucket.putObject("library/show/a.jpg", []byte{1})
	bucket.putObject("library/show/b.jpg", []byte{2})
	bucket.runImport(0, "1 uploaded")
	bucket.putObject("library/show/ep1.ts", []byte("second"))
	bucket.runImport(0, "1 replaced", "--replace", "--public=*.jpg")
	f.requireSuccess(t, "files", "hide", "changed-show", "--pattern=a.jpg")
	bucket.putObject("library/show/ep1.ts", []byte("third"))
	bucket.runImport(0, "1 replaced", "--replace", "--public=*.jpg")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "changed-show"))
}

func (f *fixture) testLongListingCanBeSaved(t *testing.T) {
	var paths, hidden []string
	for index := range 6000 {
		if paths = append(paths, fmt.Sprintf("stills/%090d/%090d.jpg", 0, index)); index%10 == 0 {
			hidden = append(hidden, paths[index])
		}
	}
	f.putEncryptedPackage(t, "scattered?public=stills", paths...)
	_, err := f.client.HideFiles(t.Context(), "scattered", hidden)
	require.NoError(t, err)
	files, err := f.client.GetPublicFiles(t.Context(), "scattered")
	require.NoError(t, err)
	require.NoError(t, f.client.SetPublicFiles(t.Context(), "scattered", files.Patterns, client.Precondition{}))
	require.Len(t, f.listPublicPaths(t, "scattered"), len(paths)-len(hidden))

	// Neither the public nor the hidden paths fit a list now.
	_, err = f.client.HideFiles(t.Context(), "scattered", []string{"stills/*/*[02468].jpg"})
	require.NoError(t, err)
	require.Len(t, f.listPublicPaths(t, "scattered"), len(paths)/2)
	files, err = f.client.GetPublicFiles(t.Context(), "scattered")
	require.NoError(t, err)
	require.NoError(t, f.client.SetPublicFiles(t.Context(), "scattered", files.Patterns, client.Precondition{}))
	require.Len(t, f.listPublicPaths(t, "scattered"), len(paths)/2)
}
