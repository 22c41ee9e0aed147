package operations_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestImportOmitsDeletedVideoInNewTitle(t *testing.T) {
	testcluster.SetParentParallel(t)
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	formatMaster := func(variants ...string) []byte { return []byte(formatMultivariantOf(variants...)) }
	// requireOmission also imports without the receipts, and then without the origins, when only a name relates the title to deletedID.
	requireOmission := func(bucket *importFixture, deletedID string, flags ...string) {
		require.Contains(bucket.t, bucket.runImport(0, "0 uploaded", flags...).stderr, "1 omitted")
		bucket.workDirectory = bucket.t.TempDir()
		require.Contains(bucket.t, bucket.runImport(0, "0 uploaded", flags...).stderr, "1 omitted")
		stderr := bucket.runImport(1, "0 uploaded", append(bucket.hideOrigins(), flags...)...).stderr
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
			bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed; 1 omitted")
			bucket.workDirectory = bucket.t.TempDir()
			bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed; 1 omitted")
		},
		"segments": func(bucket *importFixture) {
			putPlaylist := func(name string, segments ...string) {
				for _, segment := range segments {
					bucket.putObject("library/show/"+segment, []byte(segment))
				}
				bucket.putObject("library/show/"+name, []byte(formatMediaPlaylist("", strings.Join(segments, "\n#EXTINF:4,\n"))))
			}
			putPlaylist("ep1.m3u8", "intro.ts", "a0.m4s", "a1.m4s", "a2.m4s")
			putPlaylist("ep2.m3u8", "intro.ts", "b0.m4s")
			bucket.runImport(0, "2 uploaded")
			f.requireSuccess(bucket.t, "delete", "segments-show-ep1")
			putPlaylist("ep3.m3u8", "intro.ts", "c0.m4s")
			putPlaylist("cut.m3u8", "a1.m4s", "a2.m4s")
			require.Contains(bucket.t, bucket.runImport(1, "1 uploaded, 1 already stored, 1 failed").stderr, `may be a file of video "segments-show-ep1"`)
			bucket.workDirectory = bucket.t.TempDir()
			bucket.runImport(1, "0 uploaded, 2 already stored, 1 failed")
		},
		"files": func(bucket *importFixture) {
			bucket.putObject("library/film/index.m3u8", []byte(formatMediaPlaylist("", "feature.mp4")))
			bucket.putObject("library/film/feature.mp4", generateClip(0))
			bucket.runImport(0, "1 uploaded", "--complete=film") // The clip has no audio.
			f.requireSuccess(bucket.t, "delete", "files-film")
			bucket.removeObjects("film/index.m3u8")
			requireOmission(bucket, "files-film")
		},
		"course": func(bucket *importFixture) {
			bucket.putObject("library/course/lesson1.m3u8", []byte(formatMediaPlaylist("", "lesson1.mp4")))
			bucket.putObject("library/course/lesson1.mp4", generateClip(1))
			bucket.runImport(0, "1 uploaded", "--complete=course")
			f.requireSuccess(bucket.t, "delete", "course-course")
			bucket.putObject("library/course/lesson2.mp4", generateClip(2))
			bucket.runImport(0, "1 uploaded, 0 already stored, 0 failed; 1 omitted")
			bucket.workDirectory = bucket.t.TempDir()
			bucket.putObject("library/course/lesson3.mp4", generateClip(3))
			bucket.runImport(0, "1 uploaded, 1 already stored, 0 failed; 1 omitted")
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
			for _, directory := range []string{"rocky", "rocky-2", "rockyard"} {
				bucket.putEpisode(directory+"/cut", "index")
			}
			bucket.runImport(1, `"unrelated-rocky"`, "--dry-run")
			bucket.runImport(1, "2 uploaded, 0 already stored, 1 failed")
			bucket.applyPlan(0, "1 uploaded, 2 already stored", strings.Replace(bucket.derivePlan(), `"review"`, `"import"`, 1))
			bucket.runImport(0, "0 uploaded, 3 already stored, 0 failed")
			bucket.putObject("library/rocky/cut/index.ts", []byte("corrected"))
			bucket.runImport(0, "1 replaced", "--replace")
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
			bucket.removeObjects("other/main.mp4")
			requireOmission(bucket, "last-directory-film", "--parts")
		},
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(f.startBucket(t, name+"-", nil)) })
	}
}
