package operations_test

import (
	"archive/tar"
	"bytes"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// exportFixture has a source cluster, the bucket of its export, and a cluster for the restore.
type exportFixture struct {
	t              *testing.T
	source, target *fixture
	backend        *s3mem.Backend
	endpoint       string
	// refusedName, if set, is the end of the keys that cannot be written.
	refusedName atomic.Value
	// beforeRequest, if set, precedes each request to the bucket.
	beforeRequest atomic.Pointer[func(*http.Request)]
}

func startExportFixture(t *testing.T) *exportFixture {
	config := localcluster.Config{StorageNodes: 12, Gateways: 1}
	f := &exportFixture{t: t, source: startFixture(t, config), target: startFixture(t, config), backend: s3mem.New()}
	require.NoError(t, f.backend.CreateBucket("archive"))
	handler := gofakes3.New(f.backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if call := f.beforeRequest.Load(); call != nil {
			(*call)(request)
		}
		if name, _ := f.refusedName.Load().(string); name != "" && request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, name) {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	f.endpoint = server.URL
	return f
}

// run adds the S3 flags to a command.
func (f *exportFixture) run(cluster *fixture, expectedExitCode int, expectedText string, arguments ...string) {
	f.t.Helper()
	result := cluster.runCommand(f.t, nil, append(arguments, "--endpoint="+f.endpoint)...)
	require.Equal(f.t, expectedExitCode, result.exitCode, result.stdout+result.stderr)
	require.Contains(f.t, result.stdout+result.stderr, expectedText)
}

func (f *exportFixture) mirror(expectedText string, flags ...string) {
	f.t.Helper()
	f.run(f.source, 0, expectedText, append([]string{"mirror", "--to=s3://archive/site", "--work-dir=" + filepath.Join(f.t.TempDir(), "absent")}, flags...)...)
}

func (f *exportFixture) listKeys(prefix string) (keys []string) {
	list, err := f.backend.ListBucket("archive", &gofakes3.Prefix{HasPrefix: true, Prefix: "site/" + prefix}, gofakes3.ListBucketPage{})
	require.NoError(f.t, err)
	for _, object := range list.Contents {
		keys = append(keys, object.Key)
	}
	return keys
}

func (f *exportFixture) upload(id string, content []byte, options client.UploadOptions) {
	_, err := f.source.client.Upload(f.t.Context(), id, bytes.NewReader(content), int64(len(content)), options)
	require.NoError(f.t, err)
}

// buildIrregularArchive has what the command line's archives lack: a directory, times and an owner.
func buildIrregularArchive(t *testing.T) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "./stills/"}))
	for _, file := range [][2]string{
		{"./one.m3u8", formatMediaPlaylist("", "one.ts")}, {"./one.ts", "one"}, {"./two.m3u8", formatMediaPlaylist("", "two.ts")}, {"./two.ts", "two"},
		{"./poster.jpg", "poster"}, {"./stills/é [1]+.jpg", "public"}, {"./stills/secret.jpg", "hidden"}, {"./empty.txt", ""},
	} {
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: file[0], Size: int64(len(file[1])), ModTime: time.Unix(1e9, 0), Uname: "editor"}))
		_, err := writer.Write([]byte(file[1]))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func (f *exportFixture) requireSameSettings(ids ...string) {
	f.t.Helper()
	for _, id := range ids {
		expected, err := f.source.client.GetSettings(f.t.Context(), id)
		require.NoError(f.t, err)
		actual, err := f.target.client.GetSettings(f.t.Context(), id)
		require.NoError(f.t, err)
		actual.Version = expected.Version
		require.Equal(f.t, expected, actual)
	}
}

func TestExportAndRestore(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	f.upload("film", generateClip(1), client.UploadOptions{Period: api.Period{From: time.Unix(4e9, 0)}})
	f.upload("synthetic", generateClip(2), client.UploadOptions{SegmentBytes: 1234})
	f.upload("package", buildIrregularArchive(t), client.UploadOptions{EntryPath: "two.m3u8", PublicPatterns: []string{"poster.jpg", "stills"}})
	f.upload("deleted", generateClip(3), client.UploadOptions{})
	f.source.requireSuccess(t, "files", "hide", "package", "--pattern=stills/sec*")

	f.refusedName.Store("/two.ts")
	f.run(f.source, 1, "3 copied, 1 failed", "mirror", "--to=s3://archive/site")
	require.Len(t, f.listKeys("records/"), 3, "a record follows its files")
	f.run(f.source, 1, "package: store s3://", "mirror", "status", "--to=s3://archive/site")
	f.refusedName.Store("")
	f.mirror("1 copied, 0 failed")
	f.run(f.source, 0, "has all changes until", "mirror", "status", "--to=s3://archive/site", "--max-lag=1h")
	filmKey := f.listKeys("videos/film/")[0]
	require.Equal(t, "video.mp4", path.Base(filmKey))
	require.Equal(t, generateClip(1), sendRequest(t, http.MethodGet, f.endpoint+"/archive/"+filmKey, nil, nil).body)
	require.Equal(t, "poster", string(sendRequest(t, http.MethodGet, f.endpoint+"/archive/"+path.Dir(f.listKeys("videos/package/")[0])+"/poster.jpg", nil, nil).body))

	f.source.requireSuccess(t, "withdraw", "package")
	f.source.requireSuccess(t, "delete", "deleted")
	f.upload("film", generateClip(4), client.UploadOptions{})
	f.mirror("1 copied, 1 deleted, 1 updated, 0 failed")
	f.mirror("unchanged, 0 failed", "--compare")
	require.Len(t, f.listKeys("videos/film/"), 2, "a replaced version is retained")
	f.run(f.source, 0, "3 verified, 0 failed", "mirror", "verify", "--to=s3://archive/site")

	f.run(f.target, 1, "contains no videos", "import", "s3://archive")
	f.testInterruptedRestore()
	f.run(f.target, 0, "1 omitted, 2 unchanged, 1 updated, 0 failed", "import", "s3://archive/site")
	f.requireSameSettings("film", "synthetic", "package")
	f.target.requireSuccess(t, "publish", "package")
	f.target.requireSuccess(t, "delete", "film")
	f.run(f.target, 0, "2 omitted, 2 unchanged, 0 failed", "import", "s3://archive/site")
	require.Equal(t, "package: available\n", f.target.requireSuccess(t, "availability", "package"))

	f.mirror("0 failed", "--retention=0s")
	require.Len(t, f.listKeys("videos/film/"), 1)
	require.Empty(t, append(append(f.listKeys("videos/deleted/"), f.listKeys("records/deleted")...), f.listKeys("expiry/")...))
	f.testFollow()

	f.run(f.target, 1, "is the export of cluster", "mirror", "--to=s3://archive/site")
	f.run(f.target, 0, "omitted\tfollowed\tthe cluster has neither", "mirror", "--to=s3://archive/site", "--take-over", "--retention=0s")
	damagedKey := f.listKeys("videos/followed/")[0]
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodPut, f.endpoint+"/archive/"+damagedKey, nil, generateClip(6)).status)
	f.run(f.target, 1, "failed\tfollowed\tthe export has an invalid object", "mirror", "verify", "--to=s3://archive/site")
	f.run(f.target, 1, "failed\tfollowed", "import", "s3://archive/site")
}

// testInterruptedRestore fails the restore between the upload of the withdrawn package and its withdrawal.
func (f *exportFixture) testInterruptedRestore() {
	flags := f.target.startInterceptingProxy(f.t, func(request *http.Request) {
		if request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, "/package/restrictions") {
			request.URL.RawQuery = "unknown"
		}
	})
	f.run(f.target, 1, "2 copied, 1 omitted, 1 failed", append([]string{"import", "s3://archive/site"}, flags...)...)
	record, err := f.target.client.GetVideo(f.t.Context(), "package")
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusForbidden, sendRequest(f.t, http.MethodGet, f.target.cluster.Gateways[0]+record.PlaybackPath, nil, nil).status)
}

func (f *exportFixture) testFollow() {
	cluster := f.source.cluster
	follower := exec.Command(cluster.Config.Executable, "mirror", "--follow", "--to=s3://archive/site", "--endpoint="+f.endpoint, "--gateway="+cluster.Gateways[0], "--token="+cluster.Token)
	follower.Env = []string{"HOME=" + f.t.TempDir()}
	require.NoError(f.t, follower.Start())
	defer follower.Wait()         //nolint:errcheck // It is killed.
	defer follower.Process.Kill() //nolint:errcheck // The assertion reports an early exit.
	f.upload("followed", generateClip(5), client.UploadOptions{})
	require.EventuallyWithT(f.t, func(t *assert.CollectT) { require.NotEmpty(t, f.listKeys("records/followed")) }, waitTimeout, pollInterval)
}

func TestTakedownsReachTheRecordsOfDeletedAndUncopiedVideos(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	f.upload("deleted", generateClip(1), client.UploadOptions{})
	f.upload("replaced", generateClip(2), client.UploadOptions{})
	tokenFlag := "--token=" + strings.TrimSpace(f.source.requireSuccess(t, "credentials", "token", "add", "exporter", "--scope=download"))
	f.uploadPackage("deleted-before")
	f.source.requireSuccess(t, "files", "hide", "deleted-before", "--pattern=stills")
	f.source.requireSuccess(t, "delete", "deleted-before")
	_, err := f.source.client.AddRestrictions(t.Context(), "only-hides", api.Restrictions{Hides: []api.HideEntry{{Pattern: "stills"}}})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Equal(collect, 0, f.source.runCommand(t, nil, "list", tokenFlag).exitCode)
	}, waitTimeout, pollInterval)
	f.mirror("2 copied", tokenFlag)
	f.upload("replaced", generateClip(3), client.UploadOptions{})
	f.source.requireSuccess(t, "withdraw", "deleted", "replaced")
	f.source.requireSuccess(t, "delete", "deleted")
	f.refusedName.Store("/video.mp4")
	f.run(f.source, 1, "1 deleted, 1 failed", "mirror", "--to=s3://archive/site")
	f.refusedName.Store("")
	f.run(f.source, 1, "replaced: store s3://", "mirror", "verify", "--to=s3://archive/site")
	f.run(f.target, 1, "it is missing or outdated in the export", "import", "s3://archive/site", "--reimport")
	require.Equal(t, "deleted: withdrawn\nreplaced: withdrawn\n", f.target.requireSuccess(t, "availability", "deleted")+f.target.requireSuccess(t, "availability", "replaced"))
	for _, id := range []string{"deleted-before", "only-hides"} {
		require.Equal(t, []api.HideEntry{{Pattern: "stills"}}, f.getHides(f.target, id), id)
	}
}

func TestExportKeepsOtherObjectsAndReportsMissingShards(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	f.upload("film", generateClip(1), client.UploadOptions{})
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodPut, f.endpoint+"/archive/site/state/texas.mp4", nil, []byte("x")).status)
	f.run(f.source, 1, `has objects such as "state/texas.mp4"`, "mirror", "--to=s3://archive/site")
	f.mirror("0 failed", "--take-over", "--shard-count=2")
	require.Contains(t, f.listKeys("state/"), "site/state/texas.mp4")

	f.run(f.source, 1, "shard 1-of-2 has no checkpoint", "mirror", "status", "--to=s3://archive/site")
	f.run(f.source, 1, "may lack videos", "mirror", "verify", "--to=s3://archive/site")
	f.run(f.target, 1, "may lack videos", "import", "s3://archive/site")
	f.mirror("0 failed", "--shard-count=2", "--shard-index=1")
	f.run(f.source, 0, "1-of-2", "mirror", "status", "--to=s3://archive/site", "--max-lag=1h")
	f.run(f.target, 0, "0 failed", "import", "s3://archive/site")

	f.mirror("0 failed", "--shard-count=3")
	f.run(f.source, 1, "may lack videos", "mirror", "verify", "--to=s3://archive/site")
}
