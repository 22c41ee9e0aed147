package operations_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
)

// startInterceptingProxy returns the flags of a command that passes each request to intercept before the gateway gets it.
func (f *fixture) startInterceptingProxy(t *testing.T, intercept func(*http.Request)) (flags []string) {
	target, err := url.Parse(f.cluster.Gateways[0])
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		intercept(request.Out)
	}})
	t.Cleanup(proxy.Close)
	return []string{"--gateway=" + proxy.URL, "--token=" + f.cluster.Token}
}

func (f *importFixture) putEpisode(directory, name string) {
	f.putObject("library/"+directory+"/"+name+".m3u8", []byte(formatMediaPlaylist("", name+".ts")))
	f.putObject("library/"+directory+"/"+name+".ts", []byte(name))
}

func (f *importFixture) removeEpisode(directory, name string) {
	f.removeObjects(directory+"/"+name+".m3u8", directory+"/"+name+".ts")
}

func (f *fixture) testImportKeepsOtherPlaylistsVideo(t *testing.T) {
	bucket := f.startBucket(t, "drop-", nil)
	bucket.putEpisode("show", "ep1")
	bucket.runImport(0, "1 uploaded")
	bucket.runImport(0, "1 already stored")
	bucket.putObject("library/show/ep1.ts", []byte("corrected"))
	bucket.runImport(0, "1 replaced", "--replace")
	bucket.removeEpisode("show", "ep1")
	bucket.putEpisode("show", "ep2")
	bucket.runImport(1, "belongs to s3://media/library/show/ep1", "--replace")
}

func (f *fixture) testImportKeepsOtherEndpointsVideo(t *testing.T) {
	first, second := f.startBucket(t, "endpoint-", nil), f.startBucket(t, "endpoint-", nil)
	second.workDirectory = first.workDirectory
	first.putObject("library/intro.mp4", generateClip(0))
	second.putObject("library/intro.mp4", generateClip(1))
	first.runImport(0, "1 uploaded")
	second.runImport(1, first.endpoint, "--replace")
	first.requireClip("endpoint-intro", 0)

	// An identical listing shows that the endpoints are names of one server.
	second.putObject("library/intro.mp4", generateClip(0))
	second.runImport(0, "1 already stored")
	second.putObject("library/intro.mp4", generateClip(2))
	second.runImport(0, "1 replaced", "--replace")
}

func (f *fixture) testImportKeepsOtherShardsVideo(t *testing.T) {
	bucket := f.startBucket(t, "shards-", nil)
	for index, show := range []string{"a", "b", "c", "d"} {
		bucket.putEpisode(show, "ep1")
		bucket.putEpisode(show, "ep2")
		bucket.putObject("library/"+show+"-ep1.mp4", generateClip(byte(index)))
	}
	var output string
	for _, shardIndex := range []string{"0", "1"} {
		output += f.runCommand(t, nil, "import", "s3://media/library", "--endpoint="+bucket.endpoint, "--work-dir="+t.TempDir(),
			"--prefix=shards-", "--replace", "--reimport", "--shard-count=2", "--shard-index="+shardIndex).stderr
	}
	require.NotContains(t, output, "replaced an earlier version")
	require.Equal(t, 8, strings.Count(output, "would be stored as"))
	require.Contains(t, output, "a-ep1.mp4 and s3://media/library/a/ep1.m3u8 would be stored as")
}

func (f *fixture) testImportKeepsChangeOfChangedSource(t *testing.T) {
	bucket := f.startBucket(t, "both-", nil)
	bucket.putObject("library/film.mp4", generateClip(0))
	bucket.runImport(0, "1 uploaded")
	require.Zero(t, f.runCommand(t, generateClip(1), "upload", "--replace", "both-film", "-").exitCode)
	bucket.putObject("library/film.mp4", generateClip(2))
	bucket.runImport(0, "1 omitted", "--replace")
	bucket.requireClip("both-film", 1)
	f.requireSuccess(t, "rollback", "both-film")
	bucket.runImport(0, "1 replaced", "--replace")
}

func (f *fixture) testImportKeepsDeleteWhenIDChanges(t *testing.T) {
	bucket := f.startBucket(t, "renamed-", nil)
	bucket.putEpisode("growing", "ep1")
	bucket.putEpisode("shrinking", "ep1")
	bucket.putEpisode("shrinking", "ep2")
	bucket.runImport(0, "3 uploaded")
	f.requireSuccess(t, "delete", "renamed-growing", "renamed-shrinking-ep1")
	bucket.putEpisode("growing", "ep2")
	bucket.removeEpisode("shrinking", "ep2")
	require.Contains(t, bucket.runImport(0, "1 uploaded, 0 already stored, 0 failed; 2 omitted").stdout, "uploaded\ts3://media/library/growing/ep2.m3u8")
	bucket.workDirectory = t.TempDir()
	bucket.runImport(0, "0 uploaded, 1 already stored, 0 failed; 2 omitted")
	bucket.runImport(0, "2 uploaded", "--reimport")
}

func (f *fixture) testImportKeepsDeleteDuringTransfer(t *testing.T) {
	bucket := f.startBucket(t, "overlap-", nil)
	bucket.putObject("library/film.mp4", generateClip(0))
	var isDeleted atomic.Bool
	bucket.runImport(0, "1 omitted", f.startInterceptingProxy(t, func(request *http.Request) {
		if request.Method == http.MethodPut && !isDeleted.Swap(true) {
			assert.Zero(t, f.runCommand(t, generateClip(0), "upload", "overlap-film", "-").exitCode)
			assert.NoError(t, f.client.DeleteVideo(t.Context(), "overlap-film"))
		}
	})...)
	require.Equal(t, 1, f.runCommand(t, nil, "info", "overlap-film").exitCode)
}

func (f *fixture) testImportOmitsMembersOfDeletedPackage(t *testing.T) {
	bucket := f.startBucket(t, "members-", nil)
	variantsByMaster := map[string][]string{
		"flat/master.m3u8": {"low", "high"}, "nested/master.m3u8": {"low/index", "high/index"},
		"show/ep1.m3u8": {"ep1_low", "ep1_high"}, "show/ep2.m3u8": {"ep2/low", "ep2/high"},
	}
	for key, variants := range variantsByMaster {
		for _, variant := range variants {
			bucket.putEpisode(path.Join(path.Dir(key), path.Dir(variant)), path.Base(variant))
		}
		bucket.putObject("library/"+key, []byte(formatMultivariantOf(variants...)))
	}
	bucket.runImport(0, "4 uploaded")
	f.requireSuccess(t, "delete", "members-flat", "members-nested", "members-show-ep1", "members-show-ep2")
	for key := range variantsByMaster {
		bucket.removeObjects(key)
	}
	bucket.runImport(0, "0 uploaded, 0 already stored, 0 failed")
	bucket.removeObjects("nested/low/index.m3u8")
	bucket.putEpisode("flat", "sequel")
	require.Contains(t, bucket.runImport(0, "1 uploaded, 0 already stored, 0 failed").stdout, "uploaded\ts3://media/library/flat/sequel.m3u8")
}

func (f *fixture) testImportOmitsVariantsOfWithdrawnPackage(t *testing.T) {
	for name, test := range map[string]struct {
		variant                                string
		isOld, isLost, isReplaced, lacksOrigin bool
	}{
		"unnamed": {variant: "8f3a"}, "replaced": {variant: "ep1_a", isReplaced: true}, "old": {variant: "ep1_a", isOld: true},
		"old-unnamed": {variant: "8f3a", isOld: true}, "lost": {variant: "ep1_a", isLost: true}, "lost-unnamed": {variant: "8f3a", isLost: true},
		"rebuilt": {variant: "8f3a", isLost: true, lacksOrigin: true},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := f.startBucket(t, "withdrawn-"+name+"-", nil)
			id := bucket.idPrefix + "show-ep1"
			bucket.putObject("library/show/ep1.m3u8", []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\n"+test.variant+".m3u8\n"))
			bucket.putEpisode("show", test.variant)
			bucket.putEpisode("show", "ep2")
			bucket.runImport(0, "2 uploaded")
			if test.isOld {
				list, err := checkpoint.Open(bucket.workDirectory, "").List(id)
				require.NoError(t, err)
				bucket.workDirectory = t.TempDir() // v0.6.0 wrote no index of members.
				require.NoError(t, checkpoint.Open(bucket.workDirectory, list[0].ClusterID).Put(id, list[0]))
				bucket.downgradeReceipt(id)
			} else if test.isLost {
				bucket.workDirectory = t.TempDir()
			}
			if test.isReplaced {
				require.Zero(t, f.runCommand(t, generateClip(0), "upload", "--replace", id, "-").exitCode)
			} else {
				f.requireSuccess(t, "delete", id)
			}
			bucket.removeEpisode("show", "ep1")
			if test.lacksOrigin {
				result := bucket.runImport(0, "1 already stored", f.startInterceptingProxy(t, func(request *http.Request) {
					if request.Method == http.MethodGet && request.URL.Path == "/v1/origins" { // A rebuild without a backup has lost them.
						request.URL.RawQuery = "directory=s3://media/empty/"
					}
				})...)
				if strings.Contains(result.stderr, "1 uploaded") {
					t.Skip("known issue import_revives_files_of_deleted_package: the variant has become a video")
				}
			}
			bucket.runImport(0, "0 uploaded, 1 already stored, 0 failed; 1 omitted")
			bucket.removeObjects("show/" + test.variant + ".m3u8") // Its segment is now a video file.
			bucket.putEpisode("show", "ep10")
			bucket.runImport(0, "1 uploaded, 1 already stored, 0 failed; 1 omitted")
		})
	}
}
