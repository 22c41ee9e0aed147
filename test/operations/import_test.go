package operations_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
	"github.com/sovira/vodstore/internal/format/media"
)

// corruptingWriter changes the first byte of each write.
type corruptingWriter struct{ http.ResponseWriter }

func (w corruptingWriter) Write(data []byte) (int, error) {
	return w.ResponseWriter.Write(append([]byte{^data[0]}, data[1:]...))
}

// generateClip returns a playable file that differs for each seed.
func generateClip(seed byte) []byte {
	return slices.Concat(media.GenerateDemo(), []byte("\x00\x00\x00\x09free"), []byte{seed})
}

// importFixture is a bucket, and the work directory of its imports.
type importFixture struct {
	*fixture
	t                                 *testing.T
	endpoint, idPrefix, workDirectory string
	downloadCount                     atomic.Int32
	clock                             gofakes3.TimeSourceAdvancer
}

// startBucket serves objects whose LastModified precedes every upload. intercept may replace the writer, or return nil after responding.
func (f *fixture) startBucket(t *testing.T, idPrefix string, intercept func(http.ResponseWriter, *http.Request) http.ResponseWriter) *importFixture {
	bucket := &importFixture{fixture: f, t: t, idPrefix: idPrefix, workDirectory: t.TempDir(), clock: gofakes3.FixedTimeSource(time.Unix(1e9, 0))}
	handler := gofakes3.New(s3mem.New(s3mem.WithTimeSource(bucket.clock)), gofakes3.WithAutoBucket(true)).Server()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && path.Base(request.URL.Path) != "media" {
			bucket.downloadCount.Add(1)
		}
		if intercept != nil {
			writer = intercept(writer, request)
		}
		if writer != nil {
			handler.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	bucket.endpoint = server.URL
	return bucket
}

func (f *importFixture) putObject(key string, content []byte) {
	require.Equal(f.t, http.StatusOK, sendRequest(f.t, http.MethodPut, f.endpoint+(&url.URL{Path: "/media/" + key}).EscapedPath(), nil, content).status)
}

func (f *importFixture) removeObjects(names ...string) {
	for _, name := range names {
		require.Equal(f.t, http.StatusNoContent, sendRequest(f.t, http.MethodDelete, f.endpoint+"/media/library/"+name, nil, nil).status)
	}
}

func (f *importFixture) runImport(expectedExitCode int, expectedText string, flags ...string) commandResult {
	f.t.Helper()
	if f.downloadCount.Store(0); f.idPrefix != "" {
		flags = append(flags, "--prefix="+f.idPrefix)
	}
	result := f.runCommand(f.t, nil, append([]string{"import", "s3://media/library", "--endpoint=" + f.endpoint, "--work-dir=" + f.workDirectory}, flags...)...)
	require.Equal(f.t, expectedExitCode, result.exitCode, result.stderr)
	require.Contains(f.t, result.stderr, expectedText)
	return result
}

func (f *importFixture) requireClip(id string, seed byte) {
	f.t.Helper()
	require.True(f.t, bytes.Equal(generateClip(seed), []byte(f.requireSuccess(f.t, "download", id, "-"))), "video %s is not clip %d", id, seed)
}

func (f *fixture) testImport(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"Resumption": f.testImportResumption, "LaterChanges": f.testImportKeepsLaterChanges, "Replacement": f.testImportReplacement, "Titles": f.testImportTitles,
		"LostReceipts": f.testImportKeepsDeletesWithoutReceipts, "OtherPlaylist": f.testImportKeepsOtherPlaylistsVideo, "OtherEndpoint": f.testImportKeepsOtherEndpointsVideo,
		"OtherShard": f.testImportKeepsOtherShardsVideo, "ChangedSource": f.testImportKeepsChangeOfChangedSource,
		"ChangedID": f.testImportKeepsDeleteWhenIDChanges, "DeleteDuringTransfer": f.testImportKeepsDeleteDuringTransfer,
		"UnknownSource": f.testImportKeepsVideoWithoutReceipt, "OldReceipt": f.testOldReceiptAllowsNoReplacement,
		"DeletedMembers": f.testImportOmitsMembersOfDeletedPackage, "WithdrawnVariants": f.testImportOmitsVariantsOfWithdrawnPackage,
		"SourceNames": f.testSearchFindsSourceNames, "AmbiguousEntry": f.testUploadOfAmbiguousPackage,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

func (f *fixture) testImportResumption(t *testing.T) {
	var isRepaired, wasCorruptedOnce atomic.Bool
	bucket := f.startBucket(t, "s3-", func(writer http.ResponseWriter, request *http.Request) http.ResponseWriter {
		switch name := path.Base(request.URL.Path); {
		case request.Method != http.MethodGet || isRepaired.Load():
		case request.URL.Query().Get("prefix") == "library/locked/":
			writer.WriteHeader(http.StatusForbidden)
			return nil
		case name == "corrupt.mp4" || (name == "one.mp4" && !wasCorruptedOnce.Swap(true)):
			return corruptingWriter{writer}
		}
		return writer
	})
	putObject, runImport := bucket.putObject, bucket.runImport
	packaged := map[string][]byte{"index.m3u8": []byte(formatMediaPlaylist("", "a/0.ts")), "a/0.ts": {1}, "a.txt": {2}, ".hidden": {3}}
	for name, content := range packaged {
		putObject("library/season 2/ladder/"+name, content)
	}
	for index, key := range []string{"library/one.mp4", "library/season 2/two #2.MOV", "library/corrupt.mp4", "library/locked/three.mp4", "library/notes.txt", "library-old/four.mp4"} {
		putObject(key, generateClip(byte(index)))
	}
	first := runImport(1, "3 uploaded, 0 already stored, 2 failed")
	require.Contains(t, first.stderr, "MD5 digest")
	require.ElementsMatch(t, []string{
		"uploaded\ts3://media/library/one.mp4\ts3-one\n", "uploaded\ts3://media/library/season 2/two #2.MOV\ts3-season-2-two-2\n",
		"uploaded\ts3://media/library/season 2/ladder/\ts3-season-2-ladder\n",
		"failed\ts3://media/library/corrupt.mp4\ts3-corrupt\n", "failed\ts3://media/library/locked/\t\n",
		"ignored\ts3://media/library/notes.txt\t\n", "ignored\ts3://media/library/season 2/ladder/.hidden\t\n",
	}, slices.Collect(strings.Lines(first.stdout)))
	bucket.requireClip("s3-one", 0)
	require.Contains(t, f.requireSuccess(t, "upload", "s3-season-2-ladder", writeFiles(t, packaged)), "already stored")

	isRepaired.Store(true)
	runImport(0, "2 uploaded, 3 already stored, 0 failed")
	require.EqualValues(t, 2, bucket.downloadCount.Load(), "a repeated import downloads only the missing titles")
	firstShard, secondShard := runImport(0, "0 uploaded", "--shard-count=2").stdout, runImport(0, "0 uploaded", "--shard-count=2", "--shard-index=1").stdout
	require.NotEmpty(t, min(firstShard, secondShard))
	require.ElementsMatch(t, strings.Split(runImport(0, "5 already stored").stdout, "\n"), strings.Split(firstShard+secondShard, "\n"))
	staged, err := filepath.Glob(filepath.Join(bucket.workDirectory, "*/staging/*"))
	require.NoError(t, err)
	require.Empty(t, staged)
	require.Contains(t, f.runCommand(t, nil, "import", "s3://media/absent", "--endpoint="+bucket.endpoint).stderr, "contains no videos")
}

func (f *fixture) testImportKeepsLaterChanges(t *testing.T) {
	bucket := f.startBucket(t, "later-", nil)
	bucket.putObject("library/deleted.mp4", generateClip(0))
	bucket.putObject("library/edited.mp4", generateClip(1))
	bucket.runImport(0, "2 uploaded")
	f.requireSuccess(t, "delete", "later-deleted")
	require.Zero(t, f.runCommand(t, generateClip(2), "upload", "--replace", "later-edited", "-").exitCode)
	require.Contains(t, bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed; 2 omitted").stdout, "omitted\ts3://media/library/deleted.mp4\tlater-deleted\n")
	bucket.putObject("library/deleted.mp4", generateClip(3))
	for _, shardIndex := range []string{"0", "1"} {
		bucket.runImport(0, "0 uploaded", "--replace", "--shard-count=2", "--shard-index="+shardIndex)
	}
	require.Equal(t, 1, f.runCommand(t, nil, "info", "later-deleted").exitCode)
	bucket.runImport(1, "1 uploaded, 0 already stored, 1 failed", "--reimport")
	bucket.requireClip("later-deleted", 3)
	bucket.requireClip("later-edited", 2)
	bucket.runImport(0, "1 replaced", "--reimport", "--replace")
	bucket.requireClip("later-edited", 1)
}

// A kill between an upload and its receipt leaves the same state as a lost work directory.
func (f *fixture) testImportKeepsDeletesWithoutReceipts(t *testing.T) {
	bucket := f.startBucket(t, "lost-", nil)
	bucket.putObject("library/deleted.mp4", generateClip(0))
	bucket.runImport(0, "1 uploaded")
	for _, id := range []string{"lost-deleted", "lost-never-stored"} {
		require.NoError(t, f.client.DeleteVideo(t.Context(), id))
	}
	bucket.putObject("library/never-stored.mp4", generateClip(1))
	bucket.workDirectory = t.TempDir()
	for _, flags := range [][]string{{"--dry-run"}, nil, {"--replace"}} {
		require.Contains(t, bucket.runImport(0, "1 omitted", flags...).stdout, "omitted\ts3://media/library/deleted.mp4\tlost-deleted\n")
	}
	bucket.requireClip("lost-never-stored", 1)
	written, err := checkpoint.Open(bucket.workDirectory, "").List("lost-deleted")
	require.NoError(t, err)
	require.Len(t, written, 1, "a receipt outlasts the cluster's record of the delete")
	bucket.runImport(0, "1 uploaded", "--reimport")
	bucket.requireClip("lost-deleted", 0)
}

func (f *fixture) testImportReplacement(t *testing.T) {
	var isLocked atomic.Bool
	bucket := f.startBucket(t, "replace-", func(writer http.ResponseWriter, request *http.Request) http.ResponseWriter {
		if isLocked.Load() && request.URL.Query().Get("prefix") == "library/show/" {
			writer.WriteHeader(http.StatusForbidden)
			return nil
		}
		return writer
	})
	bucket.putObject("library/show/1.mp4", generateClip(0))
	bucket.putObject("library/film.mp4", generateClip(1))
	bucket.runImport(0, "2 uploaded")
	bucket.putObject("library/show-1.mp4", generateClip(2))
	bucket.putObject("library/film.mp4", generateClip(3))
	bucket.runImport(1, "0 uploaded, 1 already stored, 2 failed")
	result := bucket.runImport(1, "1 uploaded, 1 already stored, 1 failed; 1 replaced", "--replace")
	require.Contains(t, result.stderr, "belongs to s3://media/library/show/1.mp4")
	bucket.requireClip("replace-film", 3)

	bucket.workDirectory = t.TempDir()
	bucket.putObject("library/film.mp4", generateClip(4))
	isLocked.Store(true)
	bucket.runImport(1, "0 uploaded, 0 already stored, 3 failed", "--replace")
	bucket.runImport(1, "0 uploaded, 0 already stored, 3 failed", "--replace", "--reimport")
	isLocked.Store(false)
	bucket.runImport(1, "0 uploaded, 0 already stored, 3 failed", "--replace")
	bucket.runImport(1, "1 uploaded, 0 already stored, 2 failed; 1 replaced", "--replace", "--reimport")
	bucket.runImport(0, "0 uploaded, 2 already stored", "--exclude=show-1.mp4")
	bucket.runImport(1, "0 uploaded, 2 already stored, 1 failed", "--replace", "--reimport")
	bucket.requireClip("replace-film", 4)
	bucket.requireClip("replace-show-1", 0)
}

func (f *fixture) testImportTitles(t *testing.T) {
	bucket := f.startBucket(t, "titles-", nil)
	episodes := map[string][]byte{"ep1.m3u8": []byte(formatMediaPlaylist("", "1.ts")), "1.ts": {1}, "ep2.m3u8": []byte(formatMediaPlaylist("", "2.ts")), "2.ts": {2}}
	for name, content := range episodes {
		bucket.putObject("library/show/"+name, content)
	}
	for name, content := range map[string][]byte{"film/480p.mp4": generateClip(0), "film/en.vtt": []byte("WEBVTT\n"), "film/poster.jpg": {1}, "raw": generateClip(1)} {
		bucket.putObject("library/"+name, content)
	}
	planned := bucket.runImport(0, "dry run: 4 new", "--dry-run", "--parts").stdout
	require.EqualValues(t, 5, bucket.downloadCount.Load(), "a dry run reads the playlists, their first segments and the start of raw")
	require.Contains(t, planned, "new\ts3://media/library/show/ep2.m3u8\ttitles-show-ep2\nincluded\ts3://media/library/show/2.ts\ttitles-show-ep2\n")
	actual := bucket.runImport(0, "4 uploaded", "--parts").stdout
	require.ElementsMatch(t, strings.Split(strings.ReplaceAll(planned, "new\t", "uploaded\t"), "\n"), strings.Split(actual, "\n"))
	require.Regexp(t, `(?s)480p.mp4.*en.vtt`, f.requireSuccess(t, "tracks", "list", "titles-film"))
	bucket.requireClip("titles-raw", 1)

	directory := writeFiles(t, episodes)
	require.Contains(t, f.runCommand(t, nil, "upload", "--prefix=titles-show-", directory).stderr, "0 uploaded, 2 already stored")
	require.Contains(t, f.runCommand(t, nil, "upload", "titles-show", directory).stderr, "contains 2 titles")

	bucket.putObject("library/a.mp4", generateClip(2))
	bucket.putObject("library/a.mov", generateClip(3))
	bucket.runImport(1, "0 new and 0 to compare (0 B), 4 already stored, 2 failed", "--dry-run", "--parts")
	bucket.idPrefix = ""
	mapping := writeFiles(t, map[string][]byte{"titles.csv": []byte("key,id,part\nlibrary/raw,titles-mapped,main.mp4\ns3://media/library/film/en.vtt,titles-mapped,de.vtt\n")})
	bucket.runImport(0, "1 uploaded, 0 already stored, 0 failed; 5 ignored", "--mapping="+filepath.Join(mapping, "titles.csv"))
	require.Regexp(t, `(?s)de.vtt.*main.mp4`, f.requireSuccess(t, "tracks", "list", "titles-mapped"))
}

func (f *fixture) testBatchFailures(t *testing.T) {
	clip := media.GenerateDemo()
	directory := writeFiles(t, map[string][]byte{"same.mp4": clip, "same.mov": clip, "good.mp4": clip, strings.Repeat("n", 200) + ".mp4": clip, "dash/broken.mpd": {1}, "dash/1.mp4": clip})
	require.NoError(t, os.Symlink(writeFiles(t, map[string][]byte{"a.mp4": clip}), filepath.Join(directory, "linked-collection")))
	require.NoError(t, os.Symlink(writeFiles(t, map[string][]byte{"index.m3u8": []byte(formatMediaPlaylist("", "0.ts")), "0.ts": {1}}), filepath.Join(directory, "linked-package")))
	result := f.runCommand(t, nil, "upload", "--prefix=batch-", directory)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "3 uploaded, 0 already stored, 4 failed")
	require.Contains(t, result.stdout, "uploaded batch-linked-package:")
}
