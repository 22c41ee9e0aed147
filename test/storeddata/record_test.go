package storeddata_test

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var (
	recordedName      = flag.String("record", "", "name of the archive in testdata that TestRecordRelease writes")
	releaseExecutable = flag.String("executable", "", "vodstore binary that writes the data")
	convertExecutable = flag.String("convert-executable", "", "later binary that then opens the data and converts its packages")
	hasMarkers        = flag.Bool("markers", true, "whether the release writes markers, as those from v0.5.0 do")
)

// TestRecordRelease adds a release to testdata:
//
//	go test ./test/storeddata -run RecordRelease -record v0.7.0 -executable /path/to/vodstore
func TestRecordRelease(t *testing.T) {
	if *recordedName == "" {
		t.Skip("-record is not set")
	}
	directory := t.TempDir()
	release := startRelease(t, *releaseExecutable, directory)
	files := createMediaFiles(t)
	for id, content := range files {
		status, response := release.sendRequest(http.MethodPut, "/v1/videos/"+id, content)
		t.Logf("upload of %s: %d %.200s", id, status, response) // Early releases refuse some formats.
	}
	for index, id := range []string{"synthetic", "replaced", "replaced", "deleted"} {
		release.uploadSynthetic(id, index)
	}
	release.deleteVideo("deleted")
	if *convertExecutable != "" {
		release.kill()
		release = startRelease(t, *convertExecutable, directory)
		require.Contains(t, release.runCommand("convert"), "2 converted, 0 failed")
	}
	expected := expectation{HasMarkers: *hasMarkers}
	status, _ := release.sendRequest(http.MethodGet, "/v1/videos/package/public-files", nil)
	if expected.HasPublicFiles = status == http.StatusOK; expected.HasPublicFiles {
		release.publishAndHide("package")
	}
	release.createReplicas()

	backUp := func() {
		release.runCommand("catalog", "backup", "--credentials", release.cluster.CredentialsDirectory, filepath.Join(directory, backupFile))
	}
	backUp()
	release.uploadSynthetic("replaced", 5)
	release.uploadSynthetic("after-backup", 6)
	if expected.HasPublicFiles {
		release.publishAndHide("package-2")
	}
	if !expected.HasMarkers {
		backUp()
	}
	time.Sleep(20 * time.Second) // The deleted video's files are collected.
	expected.Responses = release.readResponses(expected.HasPublicFiles)
	release.kill()
	text, err := json.MarshalIndent(expected, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectationFile), text, 0o600))
	writeArchive(t, directory, filepath.Join("testdata", *recordedName+archiveSuffix))
}

// runningRelease is a cluster that the release's own `vodstore up` has created.
type runningRelease struct {
	gatewayClient
	up      *exec.Cmd
	cluster *localcluster.Cluster
}

func startRelease(t *testing.T, executable, directory string) *runningRelease {
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "cluster.json")))
	r := &runningRelease{up: exec.CommandContext(t.Context(), executable, "up", "--dir", directory, "--allow-injection",
		"--storage-nodes", strconv.Itoa(storageNodeCount), "--base-port", strconv.Itoa(testcluster.ReservePorts(t)))}
	r.up.Env = append(os.Environ(), "VODSTORE_EXTRA_COPY_FRACTION=0.5")
	r.up.Cancel = func() error { return r.up.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, r.up.Start())
	require.Eventually(t, func() bool {
		r.cluster, _ = localcluster.Load(directory)
		return r.cluster != nil
	}, 3*time.Minute, 100*time.Millisecond)
	r.gatewayClient = gatewayClient{t: t, url: r.cluster.Gateways[0], token: r.cluster.Token}
	return r
}

func (r *runningRelease) kill() {
	for _, process := range r.cluster.Processes {
		require.NoError(r.t, syscall.Kill(process.PID, syscall.SIGKILL))
	}
	require.NoError(r.t, r.up.Cancel())
	_ = r.up.Wait() // It may report the killed nodes.
}

func (r *runningRelease) runCommand(arguments ...string) string {
	command := exec.Command(r.up.Path, arguments...)
	command.Env = append(os.Environ(), "VODSTORE_GATEWAY="+r.url, "VODSTORE_TOKEN="+r.token)
	output, err := command.CombinedOutput()
	require.NoError(r.t, err, "%s", output)
	return string(output)
}

func (r *runningRelease) requireSuccess(method, target string, body []byte) {
	status, response := r.sendRequest(method, target, body)
	require.Less(r.t, status, http.StatusMultipleChoices, "%s %s: %s", method, target, response)
}

func (r *runningRelease) uploadSynthetic(id string, index int) {
	r.requireSuccess(http.MethodPut, "/v1/videos/"+id+"?segment_bytes=8000", bytes.Repeat(fmt.Append(nil, id, index), 10_000))
}

func (r *runningRelease) deleteVideo(id string) {
	r.requireSuccess(http.MethodDelete, "/v1/videos/"+id, nil)
}

func (r *runningRelease) publishAndHide(id string) {
	r.requireSuccess(http.MethodPut, "/v1/videos/"+id+"/public-files", []byte(`{"patterns": ["*.jpg"]}`))
	r.runCommand("files", "hide", id, "--pattern", "hidden.jpg")
}

// createReplicas does nothing in a release without view counts.
func (r *runningRelease) createReplicas() {
	if exec.Command(r.up.Path, "view-counts", "--help").Run() != nil {
		return
	}
	setInjection := func(injection string) {
		for index := range storageNodeCount {
			r.requireSuccess(http.MethodPut, fmt.Sprintf("/v1/nodes/storage-%d/injection", index), []byte(injection))
		}
	}
	setInjection(`{"channels": 1, "shift_ms": 8, "exp_mean_ms": 4, "bytes_per_second": 2000000}`)
	r.requireSuccess(http.MethodPut, "/v1/view-counts", []byte(`{"period_seconds": 3600, "views": [{"id": "synthetic", "views": 100000}]}`))
	for deadline := time.Now().Add(3 * time.Minute); !slices.ContainsFunc(r.listVideos(), func(record api.Video) bool { return len(record.Replicas) > 0 }); {
		require.True(r.t, time.Now().Before(deadline), "no video has a read replica")
		r.readResponses(false)
		time.Sleep(time.Second)
	}
	setInjection(`{"channels": 0}`)
}

// createMediaFiles returns one small upload of each manifest format, by video ID.
func createMediaFiles(t *testing.T) map[string][]byte {
	directory := t.TempDir()
	runFFmpeg := func(arguments string) []byte {
		command := exec.Command(testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		content, err := os.ReadFile(filepath.Join(directory, command.Args[len(command.Args)-1]))
		require.NoError(t, err)
		return content
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "text.srt"), []byte("1\n00:00:01,000 --> 00:00:02,000\nHello\n"), 0o600))
	files := map[string][]byte{"mp4": runFFmpeg("-f lavfi -i color=size=64x36:rate=5 -f lavfi -i anullsrc=r=8000:cl=mono -t 9 -c:v libx264 -g 10 -c:a aac a.mp4")}
	files["mpegts"] = runFFmpeg("-i a.mp4 -c copy a.ts")
	files["matroska"] = runFFmpeg("-i a.mp4 -i text.srt -map 0 -map 0:a -map 1 -c copy -disposition:a:1 comment a.mkv")
	files["title"] = buildTar(t, fstest.MapFS{"low.mp4": {Data: files["mp4"]}, "high.mp4": {Data: runFFmpeg("-i a.mp4 -s 128x72 -g 10 -c:a copy b.mp4")}})

	ladder := fstest.MapFS{"master.m3u8": {Data: []byte("#EXTM3U\n")}}
	for _, name := range unreferencedPaths {
		ladder[name] = &fstest.MapFile{Data: []byte(name)}
	}
	for rendition := range 2 {
		ladder["master.m3u8"].Data = fmt.Appendf(ladder["master.m3u8"].Data, "#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"avc1\"\n%d.m3u8\n", rendition)
		playlist := []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n")
		for segment := range 3 {
			name := fmt.Sprintf("%d-%d.ts", rendition, segment)
			ladder[name], playlist = &fstest.MapFile{Data: bytes.Repeat([]byte(name), 500)}, fmt.Appendf(playlist, "#EXTINF:4,\n%s\n", name)
		}
		ladder[fmt.Sprintf("%d.m3u8", rendition)] = &fstest.MapFile{Data: append(playlist, "#EXT-X-ENDLIST\n"...)}
	}
	files["package"], files["package-2"] = buildTar(t, ladder), buildTar(t, ladder)
	return files
}

func buildTar(t *testing.T, files fs.FS) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(files))
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func writeArchive(t *testing.T, directory, path string) {
	for _, name := range []string{"logs", "lock", "cluster.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	for _, name := range []string{credentials.AuthorityFile, credentials.AuthorityKeyFile, credentials.CertificateFile, credentials.KeyFile, credentials.TokensFile, credentials.SigningKeysFile} {
		require.NoError(t, os.Remove(filepath.Join(directory, "credentials", name)))
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoder.EncodeAll(buildTar(t, os.DirFS(directory)), nil), 0o644))
}
