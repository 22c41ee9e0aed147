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

func (f *fixture) testImport(t *testing.T) {
	clock := gofakes3.FixedTimeSource(time.Now().Add(-time.Hour))
	bucket := gofakes3.New(s3mem.New(s3mem.WithTimeSource(clock)), gofakes3.WithAutoBucket(true)).Server()
	var downloadCount atomic.Int32
	var isRepaired, wasCorruptedOnce atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := path.Base(request.URL.Path)
		if request.URL.Query().Get("prefix") == "library/locked/" && !isRepaired.Load() {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		if request.Method == http.MethodGet && name != "media" {
			downloadCount.Add(1)
			if (name == "corrupt.mp4" && !isRepaired.Load()) || (name == "one.mp4" && !wasCorruptedOnce.Swap(true)) {
				writer = corruptingWriter{writer}
			}
		}
		bucket.ServeHTTP(writer, request)
	}))
	defer server.Close()
	putObject := func(key string, content []byte) {
		require.Equal(t, http.StatusOK, sendRequest(t, http.MethodPut, server.URL+(&url.URL{Path: "/media/" + key}).EscapedPath(), nil, content).status)
	}
	packaged := map[string][]byte{"index.m3u8": []byte(formatMediaPlaylist("", "a/0.ts")), "a/0.ts": {1}, "a.txt": {2}, ".hidden": {3}}
	for name, content := range packaged {
		putObject("library/season 2/ladder/"+name, content)
	}
	for index, key := range []string{"library/one.mp4", "library/season 2/two #2.MOV", "library/corrupt.mp4", "library/locked/three.mp4", "library/notes.txt", "library-old/four.mp4"} {
		putObject(key, generateClip(byte(index)))
	}
	workDirectory := t.TempDir()
	runImport := func(expectedExitCode int, expectedText string, flags ...string) commandResult {
		t.Helper()
		downloadCount.Store(0)
		result := f.runCommand(t, nil, append([]string{"import", "s3://media/library", "--endpoint=" + server.URL, "--prefix=s3-", "--work-dir=" + workDirectory}, flags...)...)
		require.Equal(t, expectedExitCode, result.exitCode, result.stderr)
		require.Contains(t, result.stderr, expectedText)
		return result
	}

	first := runImport(1, "3 uploaded, 0 already stored, 2 failed")
	require.Contains(t, first.stderr, "MD5 digest")
	require.ElementsMatch(t, []string{
		"uploaded\ts3://media/library/one.mp4\ts3-one\n", "uploaded\ts3://media/library/season 2/two #2.MOV\ts3-season-2-two-2\n",
		"uploaded\ts3://media/library/season 2/ladder/\ts3-season-2-ladder\n",
		"failed\ts3://media/library/corrupt.mp4\ts3-corrupt\n", "failed\ts3://media/library/locked/\t\n",
	}, slices.Collect(strings.Lines(first.stdout)))
	require.True(t, bytes.Equal(generateClip(0), []byte(f.requireSuccess(t, "download", "s3-one", "-"))))
	require.Contains(t, f.requireSuccess(t, "upload", "s3-season-2-ladder", writeFiles(t, packaged)), "already stored")

	isRepaired.Store(true)
	runImport(0, "2 uploaded, 3 already stored, 0 failed")
	require.EqualValues(t, 2, downloadCount.Load(), "a repeated import downloads only the missing titles")
	firstShard, secondShard := runImport(0, "0 uploaded", "--shard-count=2").stdout, runImport(0, "0 uploaded", "--shard-count=2", "--shard-index=1").stdout
	require.NotEmpty(t, min(firstShard, secondShard))
	require.ElementsMatch(t, strings.Split(runImport(0, "5 already stored").stdout, "\n"), strings.Split(firstShard+secondShard, "\n"))
	f.requireSuccess(t, "delete", "s3-corrupt")
	runImport(0, "1 uploaded, 4 already stored")

	putObject("library/corrupt.mov", generateClip(10)) // It has the ID and the size of corrupt.mp4.
	clock.Advance(2 * time.Hour)
	putObject("library/one.mp4", generateClip(11))
	runImport(1, "0 uploaded, 4 already stored, 2 failed")
	runImport(1, "1 uploaded, 4 already stored, 1 failed; 1 replaced", "--replace")
	require.True(t, bytes.Equal(generateClip(11), []byte(f.requireSuccess(t, "download", "s3-one", "-"))))
	staged, err := filepath.Glob(filepath.Join(workDirectory, "*/staging/*"))
	require.NoError(t, err)
	require.Empty(t, staged)
	require.Contains(t, f.runCommand(t, nil, "import", "s3://media/absent", "--endpoint="+server.URL).stderr, "contains no videos")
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
