package operations_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestImportKeepsTakedownsAndWholeVideos(t *testing.T) {
	testcluster.SetParentParallel(t)
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	for name, test := range map[string]func(*importFixture){
		"sharded": testShardsKeepDeletesOfEditedIDs, "transfer": testWithdrawalDuringTransfer, "undeleted": testImportSkipsUndeletedVideo,
		"mixed": testImportKeepsVideoDuringOverwrite, "grown": testPackageReplacesItsRendition, "copied": testImportWithOtherPrefixCopiesAvailableVideo,
		"entry": testImportCorrectsEntry, "interpreted": testUploadCorrectsInterpretation,
		"playlist": testImportKeepsVideoAfterPlaylistOverwrite, "licensed": testImportBesideVideosWithPeriod, "exchanged": testImportKeepsVideoAfterExchangeOfRendition,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(f.startBucket(t, name+"-", nil)) })
	}
	takedowns := map[string][]string{"delete": {"delete"}, "withdraw": {"withdraw"}, "period": {"availability", "--until=2200-01-01T00:00:00Z"}}
	for takedownName, takedown := range takedowns {
		for name, prepare := range regroupings {
			t.Run(takedownName+"-"+name, func(t *testing.T) {
				t.Parallel()
				bucket := f.startBucket(t, takedownName+"-"+name+"-", nil)
				id, regroup := prepare(bucket)
				f.requireSuccess(t, append([]string{takedown[0], bucket.idPrefix + id}, takedown[1:]...)...)
				flags := regroup()
				for range 2 {
					require.Regexp(t, `; \d+ omitted`, bucket.runImport(0, "0 uploaded", flags...).stderr)
					bucket.workDirectory = t.TempDir()
				}
			})
		}
	}
}

// A regrouping imports video id. regroup then gives its files another ID, with the returned flags.
var regroupings = map[string]func(*importFixture) (id string, regroup func() (flags []string)){
	"master": func(bucket *importFixture) (string, func() []string) {
		bucket.putEpisode("film/a", "index")
		bucket.runImport(0, "1 uploaded")
		return "film-a", func() []string {
			bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf("a/index")))
			return nil
		}
	},
	"renamed": func(bucket *importFixture) (string, func() []string) {
		bucket.putEpisode("show", "other")
		bucket.putEpisode("show/a", "index")
		bucket.putObject("library/show/ep1.m3u8", []byte(formatMultivariantOf("a/index")))
		bucket.runImport(0, "2 uploaded")
		return "show-ep1", func() []string {
			bucket.removeObjects("show/ep1.m3u8")
			bucket.putObject("library/show/pilot.m3u8", []byte(formatMultivariantOf("a/index")))
			return nil
		}
	},
	"renditions": func(bucket *importFixture) (string, func() []string) {
		bucket.putEpisode("film/a", "index")
		bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf("a/index")))
		bucket.runImport(0, "1 uploaded")
		return "film", func() []string { bucket.removeObjects("film/master.m3u8"); return nil }
	},
	"unrelated": func(bucket *importFixture) (string, func() []string) {
		bucket.putEpisode("show", "promotion")
		bucket.putEpisode("show/film/hls", "a")
		bucket.putObject("library/show/film/hls/master.m3u8", []byte(formatMultivariantOf("a")))
		bucket.runImport(0, "2 uploaded")
		return "show-film", func() []string { bucket.removeEpisode("show", "promotion"); return nil }
	},
	"parts": func(bucket *importFixture) (string, func() []string) {
		bucket.putObject("library/film/main.mp4", generateClip(0))
		bucket.runImport(0, "1 uploaded")
		return "film-main", func() []string { return []string{"--parts"} }
	},
	"files": func(bucket *importFixture) (string, func() []string) {
		bucket.putObject("library/film/main.mp4", generateClip(0))
		bucket.runImport(0, "1 uploaded", "--parts")
		return "film", func() []string { return nil }
	},
	"prefix": func(bucket *importFixture) (string, func() []string) {
		bucket.putObject("library/film.mp4", generateClip(0))
		bucket.runImport(0, "1 uploaded")
		return "film", func() []string { bucket.idPrefix += "old-"; return nil }
	},
	"source": func(bucket *importFixture) (string, func() []string) {
		bucket.putEpisode("show/film", "index")
		bucket.requireSuccess(bucket.t, "import", "s3://media/library/show", "--endpoint="+bucket.endpoint, "--work-dir="+bucket.workDirectory, "--prefix="+bucket.idPrefix)
		return "film", func() []string { return nil }
	},
	"from-mapping": func(bucket *importFixture) (string, func() []string) {
		bucket.putObject("library/raw", generateClip(0))
		bucket.requireSuccess(bucket.t, "import", "s3://media/library", "--endpoint="+bucket.endpoint, "--work-dir="+bucket.workDirectory, bucket.writeMapping("raw", "pilot"))
		return "pilot", func() []string { return nil }
	},
	"to-mapping": func(bucket *importFixture) (string, func() []string) {
		bucket.putEpisode("film", "index")
		bucket.runImport(0, "1 uploaded")
		return "film", func() []string {
			flag := bucket.writeMapping("film/index.m3u8", "pilot")
			bucket.idPrefix = ""
			return []string{flag}
		}
	},
}

func (f *importFixture) writeMapping(key, id string) (flag string) {
	directory := writeFiles(f.t, map[string][]byte{"titles.csv": fmt.Appendf(nil, "key,id\n%s,%s%s\n", key, f.idPrefix, id)})
	return "--mapping=" + filepath.Join(directory, "titles.csv")
}

func testImportWithOtherPrefixCopiesAvailableVideo(bucket *importFixture) {
	otherServer := bucket.startBucket(bucket.t, "copied-other-", nil)
	otherServer.workDirectory = bucket.workDirectory
	otherServer.putObject("library/film.mp4", generateClip(1))
	otherServer.runImport(0, "1 uploaded")
	bucket.requireSuccess(bucket.t, "delete", "copied-other-film")
	bucket.putObject("library/film.mp4", generateClip(0))
	bucket.putEpisode("show", "index")
	bucket.runImport(0, "2 uploaded")
	bucket.idPrefix += "second-"
	bucket.runImport(0, "2 uploaded")
}

func testShardsKeepDeletesOfEditedIDs(bucket *importFixture) {
	deletion := []string{"delete"}
	for index := range 8 {
		bucket.putObject(fmt.Sprintf("library/%df3a.mp4", index), generateClip(byte(index)))
		deletion = append(deletion, fmt.Sprintf("sharded-episode-%df3a", index))
	}
	plan, workDirectories := editPlan(bucket.derivePlan(), ".mp4", `"id":"sharded-`, `"id":"sharded-episode-`), []string{bucket.t.TempDir(), bucket.t.TempDir(), bucket.t.TempDir()}
	runWorkers := func(run func(flags []string)) {
		for index, directory := range workDirectories {
			bucket.workDirectory = directory
			run(append(bucket.hideOrigins(), "--shard-count=3", fmt.Sprint("--shard-index=", index)))
		}
	}
	runWorkers(func(flags []string) { bucket.applyPlan(0, "0 failed", plan, flags...) })
	bucket.requireSuccess(bucket.t, deletion...)
	runWorkers(func(flags []string) { bucket.runImport(0, "0 uploaded", flags...) })
}

func testWithdrawalDuringTransfer(bucket *importFixture) {
	id, regroup := regroupings["master"](bucket)
	regroup()
	bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed; 1 omitted", bucket.startInterceptingProxy(bucket.t, func(request *http.Request) {
		if request.Method == http.MethodPut && request.URL.Path == "/v1/videos/transfer-film" {
			_, err := bucket.client.WithdrawVideo(bucket.t.Context(), bucket.idPrefix+id)
			assert.NoError(bucket.t, err)
		}
	})...)
	require.Equal(bucket.t, []string{id}, bucket.listIDs())
}

func testImportSkipsUndeletedVideo(bucket *importFixture) {
	bucket.putObject("library/film.mp4", generateClip(0))
	bucket.runImport(0, "1 uploaded")
	bucket.requireSuccess(bucket.t, "delete", "undeleted-film")
	bucket.workDirectory = bucket.t.TempDir()
	bucket.runImport(0, "1 omitted")
	bucket.requireSuccess(bucket.t, "undelete", "undeleted-film")
	bucket.runImport(0, "1 already stored")
	bucket.putObject("library/film.mp4", generateClip(1))
	bucket.runImport(0, "1 replaced", "--replace")
}

func testImportKeepsVideoDuringOverwrite(bucket *importFixture) {
	putSegments := func(content string, names ...string) {
		bucket.clock.Advance(time.Minute)
		for _, name := range names {
			bucket.putObject("library/film/"+name, []byte(content))
		}
	}
	bucket.putObject("library/film/a.m3u8", []byte(formatMediaPlaylist("", strings.Join([]string{"a0.ts", "a1.ts"}, "\n#EXTINF:4,\n"))))
	bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf("a")))
	putSegments("first", "a0.ts", "a1.ts", "stale.ts")
	bucket.runImport(0, "1 uploaded")
	putSegments("second", "a0.ts")
	bucket.runImport(1, `"film/a0.ts" was overwritten after its import, but "film/a1.ts" was not`, "--replace")
	bucket.runImport(1, "0 uploaded", "--replace", "--reimport")
	putSegments("second", "a1.ts")
	bucket.runImport(0, "1 replaced", "--replace")

	putSegments("corrected", "a1.ts")
	bucket.runImport(0, "1 replaced", "--replace", "--complete=film")
	putSegments("added", "b.ts")
	bucket.putEpisode("film", "b")
	bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf("a", "b")))
	bucket.runImport(0, "1 replaced", "--replace")
}

func testImportKeepsVideoAfterPlaylistOverwrite(bucket *importFixture) {
	putRendition := func(directory, segmentName string) {
		bucket.clock.Advance(time.Minute)
		bucket.putObject("library/film/"+directory+"/index.m3u8", []byte(formatMediaPlaylist("", segmentName)))
		bucket.putObject("library/film/"+directory+"/"+segmentName, []byte(segmentName))
	}
	putRendition("a", "first.ts")
	putRendition("b", "first.ts")
	bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf("a/index", "b/index")))
	bucket.runImport(0, "1 uploaded")
	putRendition("a", "second.ts")
	bucket.runImport(1, `"film/a/index.m3u8" was overwritten after its import, but "film/b/first.ts" was not`, "--replace")
	putRendition("b", "second.ts")
	bucket.runImport(0, "1 replaced", "--replace")

	bucket.clock.Advance(time.Minute)
	bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf("b/index", "a/index")))
	bucket.runImport(0, "1 replaced", "--replace")
	bucket.clock.Advance(time.Minute)
	bucket.putObject("library/film/a/index.m3u8", []byte(formatMediaPlaylist("", "second.ts")+"# third\n"))
	bucket.runImport(1, `"film/a/index.m3u8" was overwritten after its import`, "--replace")
}

func testImportKeepsVideoAfterExchangeOfRendition(bucket *importFixture) {
	putLadder := func(added string, renditions ...string) {
		bucket.clock.Advance(time.Minute)
		bucket.putEpisode("film", added)
		bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf(append(renditions, added)...)))
	}
	bucket.putEpisode("film", "a")
	putLadder("b", "a")
	bucket.runImport(0, "1 uploaded")
	putLadder("c", "a", "b")
	bucket.runImport(0, "1 replaced", "--replace")
	bucket.removeEpisode("film", "a")
	putLadder("d", "b", "c")
	bucket.runImport(1, `"film/d.ts" has replaced other files after its import, but "film/b.ts" has remained`, "--replace")
	bucket.runImport(0, "1 replaced", "--replace", "--complete=film")
}

func testImportBesideVideosWithPeriod(bucket *importFixture) {
	putPlaylist := func(name, segmentName string) {
		bucket.putObject("library/show/"+name+".m3u8", []byte(formatMediaPlaylist("", "intro.ts\n#EXTINF:4,\n"+segmentName)))
	}
	putEpisode := func(name string) {
		bucket.putObject("library/show/"+name+".ts", []byte("segment of "+name))
		putPlaylist(name, name+".ts")
	}
	bucket.putObject("library/show/intro.ts", []byte("intro"))
	putEpisode("one")
	putEpisode("two")
	bucket.runImport(0, "2 uploaded")
	bucket.requireSuccess(bucket.t, "upload", "licensed-news", filepath.Join(writeFiles(bucket.t, map[string][]byte{"news.mp4": generateClip(0)}), "news.mp4"))
	bucket.requireSuccess(bucket.t, "availability", "licensed-show-one", "licensed-show-two", "licensed-news", "--until=2200-01-01T00:00:00Z")
	putEpisode("three")
	bucket.putObject("library/news/monday.mp4", generateClip(1))
	bucket.putObject("library/news/tuesday.mp4", generateClip(2))
	bucket.runImport(0, "3 uploaded")

	bucket.removeObjects("show/one.m3u8")
	putPlaylist("renamed", "one.ts")
	bucket.runImport(1, `may be a file of video "licensed-show-one", which was limited to a period`)
}

func testPackageReplacesItsRendition(bucket *importFixture) {
	for _, directory := range []string{"changed", "same"} {
		bucket.putEpisode(directory, "mobile")
	}
	bucket.runImport(0, "2 uploaded")
	bucket.clock.Advance(time.Minute)
	bucket.putObject("library/changed/mobile.ts", []byte("other"))
	for _, directory := range []string{"changed", "same"} {
		bucket.putEpisode(directory, "desktop")
		bucket.putObject("library/"+directory+"/master.m3u8", []byte(formatMultivariantOf("mobile", "desktop")))
	}
	require.Contains(bucket.t, bucket.runImport(1, "1 uploaded, 0 already stored, 1 failed").stdout, "uploaded\ts3://media/library/same/")
}

func (f *importFixture) requirePlaylists(id string, expected ...string) {
	f.t.Helper()
	settings, err := f.client.GetSettings(f.t.Context(), id)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, settings.Playlists)
}

func testImportCorrectsEntry(bucket *importFixture) {
	bucket.putEpisode("film", "cinema")
	bucket.putEpisode("film", "edited")
	bucket.putObject("library/film/master.m3u8", []byte(formatMultivariantOf("cinema", "edited")))
	plan := bucket.derivePlan()
	selectEntry := func(name string) string {
		return editPlan(plan, "film", `"action":`, `"entry":"`+name+`.m3u8","action":`)
	}
	bucket.applyPlan(0, "1 uploaded", selectEntry("cinema"))
	bucket.applyPlan(1, "another entry", selectEntry("edited"))
	bucket.applyPlan(0, "1 replaced", selectEntry("edited"), "--replace")
	bucket.putObject("library/film/notes.txt", []byte("added"))
	bucket.runImport(0, "1 replaced", "--replace")
	bucket.requirePlaylists("entry-film", "edited.m3u8")
	bucket.workDirectory = bucket.t.TempDir()
	bucket.runImport(0, "1 already stored", "--replace")
}

func testUploadCorrectsInterpretation(f *importFixture) {
	directory := writeFiles(f.t, map[string][]byte{
		"interpreted-clip.mp4": generateClip(0), "film/master.m3u8": []byte(formatMultivariantOf("a")), "film/a.m3u8": []byte(formatMediaPlaylist("", "a.ts")), "film/a.ts": {1},
	})
	clipPath, packagePath := filepath.Join(directory, "interpreted-clip.mp4"), filepath.Join(directory, "film")
	f.requireSuccess(f.t, "upload", clipPath, "--segment-bytes=20000")
	require.Contains(f.t, f.runCommand(f.t, nil, "upload", clipPath).stderr, "pass --replace")
	require.Contains(f.t, f.requireSuccess(f.t, "upload", "interpreted-clip", clipPath), "replaced")
	f.requireSuccess(f.t, "upload", "interpreted-film", packagePath, "--entry=a.m3u8")
	f.requireSuccess(f.t, "upload", "interpreted-film", packagePath)
	f.requirePlaylists("interpreted-film", "a.m3u8", "master.m3u8")
	require.Contains(f.t, f.requireSuccess(f.t, "upload", "interpreted-film", packagePath), "already stored")
}
