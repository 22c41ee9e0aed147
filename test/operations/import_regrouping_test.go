package operations_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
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
	// requireOmission also imports without the receipts, when only a name relates the title to deletedID.
	requireOmission := func(bucket *importFixture, deletedID string, flags ...string) {
		require.Contains(bucket.t, bucket.runImport(0, "0 uploaded", flags...).stderr, "1 omitted")
		bucket.workDirectory = bucket.t.TempDir()
		stderr := bucket.runImport(1, "0 uploaded", flags...).stderr
		require.Contains(bucket.t, stderr, "1 failed")
		require.Contains(bucket.t, stderr, strconv.Quote(deletedID))
	}
	for name, test := range map[string]func(*importFixture){
		"master": func(bucket *importFixture) {
			bucket.putEpisode("show", "ep1")
			bucket.putEpisode("show", "ep2")
			bucket.runImport(0, "2 uploaded")
			f.requireSuccess(bucket.t, "delete", "master-show-ep1")
			bucket.putObject("library/show/master.m3u8", formatMaster("ep1", "ep2"))
			requireOmission(bucket, "master-show-ep1")
		},
		"playlist": func(bucket *importFixture) {
			bucket.putObject("library/show/film.mp4", generateClip(0))
			bucket.runImport(0, "1 uploaded", "--keep-extension")
			f.requireSuccess(bucket.t, "delete", "playlist-show-film.mp4")
			bucket.putObject("library/show/index.m3u8", []byte(formatMediaPlaylist("", "film.mp4")))
			requireOmission(bucket, "playlist-show-film.mp4", "--keep-extension")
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
		"unrelated": func(bucket *importFixture) {
			require.Zero(bucket.t, f.runCommand(bucket.t, generateClip(0), "upload", "unrelated-rocky", "-").exitCode)
			f.requireSuccess(bucket.t, "delete", "unrelated-rocky")
			for _, directory := range []string{"rocky-2", "rocky_720p", "rockyard"} {
				bucket.putEpisode(directory, "index")
			}
			bucket.runImport(1, `"unrelated-rocky"`, "--dry-run")
			bucket.runImport(1, "1 uploaded, 0 already stored, 2 failed")
			mappingPath := filepath.Join(bucket.t.TempDir(), "mapping.csv")
			require.NoError(bucket.t, os.WriteFile(mappingPath, []byte("key,id\nrocky-2/,unrelated-rocky-2\n"), 0o600))
			f.requireSuccess(bucket.t, "import", "s3://media/library", "--endpoint="+bucket.endpoint, "--work-dir="+bucket.workDirectory, "--mapping="+mappingPath)
			bucket.runImport(0, "0 uploaded, 2 already stored, 0 failed", "--exclude=rocky_720p")
			bucket.putObject("library/rocky-2/index.ts", []byte("corrected"))
			bucket.runImport(0, "1 replaced", "--exclude=rocky_720p", "--replace")
		},
		"first-directory": func(bucket *importFixture) {
			bucket.putObject("library/film.mp4", generateClip(0))
			bucket.runImport(0, "1 uploaded", "--parts")
			f.requireSuccess(bucket.t, "delete", "first-directory-library")
			bucket.putObject("library/other/main.mp4", generateClip(1))
			bucket.runImport(0, "1 uploaded, 0 already stored", "--parts")
			requireOmission(bucket, "first-directory-library", "--parts")
		},
		"last-directory": func(bucket *importFixture) {
			bucket.putObject("library/film.mp4", generateClip(0))
			bucket.putObject("library/other/main.mp4", generateClip(1))
			bucket.runImport(0, "2 uploaded", "--parts")
			f.requireSuccess(bucket.t, "delete", "last-directory-film")
			require.Equal(bucket.t, http.StatusNoContent, sendRequest(bucket.t, http.MethodDelete, bucket.endpoint+"/media/library/other/main.mp4", nil, nil).status)
			requireOmission(bucket, "last-directory-film", "--parts")
		},
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(f.startBucket(t, name+"-", nil)) })
	}
}
