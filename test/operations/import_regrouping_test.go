package operations_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestImportOmitsDeletedVideoInNewTitle(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	formatMaster := func(variants ...string) []byte {
		master := "#EXTM3U\n"
		for _, variant := range variants {
			master += "#EXT-X-STREAM-INF:BANDWIDTH=1000\n" + variant + ".m3u8\n"
		}
		return []byte(master)
	}
	// requireOmission also imports without the receipts.
	requireOmission := func(bucket *importFixture, expectedText string, flags ...string) {
		require.Contains(bucket.t, bucket.runImport(0, expectedText, flags...).stderr, "1 omitted")
		bucket.workDirectory = bucket.t.TempDir()
		require.Contains(bucket.t, bucket.runImport(0, expectedText, flags...).stderr, "1 omitted")
	}
	for name, test := range map[string]func(*importFixture){
		"master": func(bucket *importFixture) {
			bucket.putEpisode("show", "ep1")
			bucket.putEpisode("show", "ep2")
			bucket.runImport(0, "2 uploaded")
			f.requireSuccess(bucket.t, "delete", "master-show-ep1")
			bucket.putObject("library/show/master.m3u8", formatMaster("ep1", "ep2"))
			requireOmission(bucket, "0 uploaded")
		},
		"playlist": func(bucket *importFixture) {
			bucket.putObject("library/show/film.mp4", generateClip(0))
			bucket.runImport(0, "1 uploaded", "--keep-extension")
			f.requireSuccess(bucket.t, "delete", "playlist-show-film.mp4")
			bucket.putObject("library/show/index.m3u8", []byte(formatMediaPlaylist("", "film.mp4")))
			requireOmission(bucket, "0 uploaded", "--keep-extension")
		},
		"replacement": func(bucket *importFixture) {
			bucket.putEpisode("show", "ep1")
			bucket.putEpisode("show", "ep2")
			bucket.putObject("library/show/master.m3u8", formatMaster("ep2"))
			bucket.runImport(0, "2 uploaded")
			f.requireSuccess(bucket.t, "delete", "replacement-show-ep1")
			bucket.putObject("library/show/master.m3u8", formatMaster("ep1", "ep2"))
			bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed; 1 omitted", "--replace")
			bucket.runImport(0, "1 replaced", "--replace", "--reimport")
			bucket.putObject("library/show/ep1.ts", []byte("corrected"))
			bucket.runImport(0, "1 replaced", "--replace")
		},
		"first-directory": func(bucket *importFixture) {
			bucket.putObject("library/film.mp4", generateClip(0))
			bucket.runImport(0, "1 uploaded", "--parts")
			f.requireSuccess(bucket.t, "delete", "first-directory-library")
			bucket.putObject("library/other/main.mp4", generateClip(1))
			bucket.runImport(0, "1 uploaded, 0 already stored", "--parts")
			requireOmission(bucket, "0 uploaded", "--parts")
		},
		"last-directory": func(bucket *importFixture) {
			bucket.putObject("library/film.mp4", generateClip(0))
			bucket.putObject("library/other/main.mp4", generateClip(1))
			bucket.runImport(0, "2 uploaded", "--parts")
			f.requireSuccess(bucket.t, "delete", "last-directory-film")
			require.Equal(bucket.t, http.StatusNoContent, sendRequest(bucket.t, http.MethodDelete, bucket.endpoint+"/media/library/other/main.mp4", nil, nil).status)
			requireOmission(bucket, "0 uploaded", "--parts")
		},
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(f.startBucket(t, name+"-", nil)) })
	}
}
