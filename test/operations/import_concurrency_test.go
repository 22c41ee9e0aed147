package operations_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestConcurrentImports(t *testing.T) {
	testcluster.SetParentParallel(t)
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	for name, test := range map[string]func(*importFixture){
		"receipt": testTakedownInConcurrentImport, "origin": testTakedownInImportWithAnotherWorkDirectory, "paused": testImportDuringPauseOfEncoder,
		"workers": testWorkersShareAPlan,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(f.startBucket(t, name+"-", nil)) })
	}
}

// runImportWithPause runs a plain import, whose first upload waits until duringUpload has returned.
func (f *importFixture) runImportWithPause(expectedText string, duringUpload func()) {
	isPaused, resume, done := make(chan struct{}, 1), make(chan struct{}), make(chan commandResult, 1)
	flags := f.startInterceptingProxy(f.t, func(request *http.Request) {
		if request.Method == http.MethodPut && request.URL.Path != "/v1/origins" {
			select {
			case isPaused <- struct{}{}:
			default:
			}
			<-resume
		}
	})
	flags = append(flags, "--endpoint="+f.endpoint, "--work-dir="+f.workDirectory, "--prefix="+f.idPrefix, "--parallel=1")
	go func() { done <- f.runCommand(f.t, nil, append([]string{"import", "s3://media/library"}, flags...)...) }()
	func() {
		defer close(resume)
		<-isPaused
		duringUpload()
	}()
	require.Contains(f.t, (<-done).stderr, expectedText)
}

// One file is in transfer during the takedowns, and the other only planned.
func testTakedownInConcurrentImport(bucket *importFixture) {
	bucket.putObject("library/a.mp4", generateClip(1))
	bucket.putObject("library/b.mp4", generateClip(2))
	plan := editPlan(bucket.derivePlan(), ".mp4", `"receipt-a"`, `"receipt-x"`, `"receipt-b"`, `"receipt-y"`)
	bucket.runImportWithPause("0 uploaded, 0 already stored, 0 failed; 2 omitted", func() {
		bucket.applyPlan(0, "2 uploaded", plan)
		bucket.requireSuccess(bucket.t, "delete", "receipt-x", "receipt-y")
	})
	require.Empty(bucket.t, bucket.listIDs())
}

func testTakedownInImportWithAnotherWorkDirectory(bucket *importFixture) {
	bucket.putEpisode("show", "main")
	bucket.runImportWithPause("0 uploaded, 0 already stored, 0 failed; 1 omitted", func() {
		bucket.putEpisode("show", "other")
		bucket.putObject("library/show/film.m3u8", []byte(formatMultivariantOf("main")))
		bucket.workDirectory = bucket.t.TempDir()
		bucket.applyPlan(0, "2 uploaded", bucket.derivePlan())
		bucket.requireSuccess(bucket.t, "delete", "origin-show-film")
	})
	require.Equal(bucket.t, []string{"show-other"}, bucket.listIDs())
}

// The objects are years old, so no timeout could tell the pause from the end.
func testImportDuringPauseOfEncoder(bucket *importFixture) {
	putRendition := func(directory, name string, segment []byte) {
		bucket.putEpisode(directory, name)
		bucket.putObject("library/"+directory+"/"+name+".ts", segment)
	}
	putRendition("episode", "english", []byte("ID3\x04\x00"))
	bucket.runImport(1, `"episode/english.m3u8", which has no video`)
	putRendition("episode", "picture", generateClip(0))
	bucket.runImport(1, `"episode/picture.m3u8", which has no audio; its other renditions may be ["episode/english.m3u8"]`)
	require.Empty(bucket.t, bucket.listIDs())
	bucket.putObject("library/episode/master.m3u8", []byte(formatMultivariantOf("picture", "english")))
	bucket.runImport(0, "1 uploaded")

	putRendition("silent", "index", generateClip(1))
	putRendition("podcast", "index", []byte("ID3\x04\x00"))
	bucket.runImport(1, "1 uploaded, 1 already stored, 1 failed", "--complete=silent")
	bucket.applyPlan(0, "1 uploaded", strings.ReplaceAll(bucket.derivePlan(), `"action":"review"`, `"action":"import"`))
	require.Equal(bucket.t, []string{"episode", "podcast", "silent"}, bucket.listIDs())
	bucket.runImport(0, "3 already stored")
	bucket.workDirectory = bucket.t.TempDir()
	bucket.runImport(0, "3 already stored")
}

// Every title is in the shards of two workers, as when their number changes while the earlier ones still run.
func testWorkersShareAPlan(bucket *importFixture) {
	const titleCount = 12
	for index := range titleCount {
		bucket.putObject(fmt.Sprintf("library/film%c.mp4", 'a'+index), generateClip(byte(index)))
	}
	plan := []byte(bucket.derivePlan())
	var results []chan commandResult
	for _, shardCount := range []int{2, 3} {
		for shardIndex := range shardCount {
			done := make(chan commandResult, 1)
			arguments := []string{
				"import", "apply", "-", "--endpoint=" + bucket.endpoint, "--work-dir=" + bucket.t.TempDir(), fmt.Sprint("--shard-count=", shardCount), fmt.Sprint("--shard-index=", shardIndex),
			}
			go func() { done <- bucket.runCommand(bucket.t, plan, arguments...) }()
			results = append(results, done)
		}
	}
	lineCount := 0
	for _, done := range results {
		result := <-done
		require.Contains(bucket.t, result.stderr, " 0 failed")
		lineCount += strings.Count(result.stdout, "\n")
	}
	require.Equal(bucket.t, 2*titleCount, lineCount)
	ids := bucket.listIDs()
	require.Len(bucket.t, ids, titleCount)
	for _, id := range ids {
		list, err := bucket.client.ListVersions(bucket.t.Context(), bucket.idPrefix+id)
		require.NoError(bucket.t, err)
		require.Len(bucket.t, list.Versions, 1, id)
	}
}
