package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func writeFiles(t *testing.T, files map[string][]byte) (directory string) {
	directory = t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return directory
}

func (f *fixture) testVideoCommands(t *testing.T) {
	clip := media.GenerateDemo()
	directory := writeFiles(t, map[string][]byte{"cli file.mp4": clip})
	path, outputPath := filepath.Join(directory, "cli file.mp4"), filepath.Join(directory, "output")
	require.Contains(t, f.requireSuccess(t, "upload", path), "uploaded cli-file")
	require.Contains(t, f.requireSuccess(t, "upload", "cli-file", path), "skipped cli-file")
	record := decodeJSON[api.Video](t, f.requireSuccess(t, "upload", "--json", "cli-resumable", "--resumable-bytes=1KiB", path))
	require.EqualValues(t, len(clip), record.Size)
	require.Zero(t, f.runCommand(t, clip, "upload", "cli-stdin", "-").exitCode)
	require.Len(t, decodeJSON[api.VideoList](t, f.requireSuccess(t, "list", "cli-", "--json")).Videos, 3)
	require.Contains(t, f.runCommand(t, nil, "list", "cli-", "--limit=2").stderr, "--after cli-resumable")
	outputs := []string{"-", "/dev/stdout"}
	if _, err := os.Stat("/dev/fd/1"); err == nil {
		outputs = append(outputs, "/dev/fd/1")
	}
	for _, output := range outputs {
		require.Equal(t, string(clip), f.requireSuccess(t, "download", "cli-stdin", output))
	}
	require.Contains(t, f.runCommand(t, nil, "upload", "--segment-bytes=1,5MB", path).stderr, `invalid size "1,5MB"`)

	partialPath := fmt.Sprintf("%s.%.8s.part", outputPath, record.SHA256)
	require.NoError(t, os.WriteFile(partialPath, []byte("corrupt"), 0o600))
	require.Contains(t, f.runCommand(t, nil, "download", "cli-file", outputPath).stderr, "SHA-256 mismatch")
	require.NoFileExists(t, outputPath)
	require.NoError(t, os.WriteFile(partialPath, clip[:1000], 0o600))
	f.requireSuccess(t, "download", "cli-file", outputPath)
	require.Equal(t, clip, readFile(t, outputPath))
	require.NoFileExists(t, partialPath)
	require.Contains(t, f.runCommand(t, nil, "download", "cli-file", outputPath).stderr, "--force")

	synthetic := decodeJSON[api.Video](t, f.requireSuccess(t, "upload", "--json", "cli-resumable", "--segment-bytes=100kB", path))
	require.Equal(t, (len(clip)+99_999)/100_000, synthetic.SegmentCount)

	require.Contains(t, f.requireSuccess(t, "info", "cli-file"), "PROBABILITY")
	require.Contains(t, f.requireSuccess(t, "verify"), "cli-stdin: 12 of 12 fragments healthy")
	require.Equal(t, 50, decodeJSON[api.Premiere](t, f.requireSuccess(t, "premiere", "cli-file", "--viewers=50", "--in=24h", "--json")).ExpectedViewers)
	require.Contains(t, f.requireSuccess(t, "premieres"), "cli-file")
	countsPath := filepath.Join(t.TempDir(), "views.csv")
	require.NoError(t, os.WriteFile(countsPath, []byte("Video ID;Plays\ncli-file;1.200\n"), 0o600))
	require.Contains(t, f.requireSuccess(t, "view-counts", countsPath, "--period=720h", "--bitrate-shares=1.5=20,5=80"), "1200 views of 1 videos")
	f.requireSuccess(t, "premiere", "cli-file", "--cancel")
	require.NotContains(t, f.requireSuccess(t, "premieres"), "cli-file")
	deletion := f.runCommand(t, nil, "delete", "cli-file", "cli-unknown", "cli-stdin")
	require.Equal(t, 1, deletion.exitCode)
	require.Contains(t, deletion.stderr, "cli-unknown")
	require.Len(t, decodeJSON[api.VideoList](t, f.requireSuccess(t, "list", "cli-", "--json")).Videos, 1)
}

func (f *fixture) testDirectoryUpload(t *testing.T) {
	clip := media.GenerateDemo()
	directory := writeFiles(t, map[string][]byte{
		"one.mp4": clip, "season 2/two.MOV": clip, "broken.mp4": []byte("not a video"), "notes.txt": {1}, ".hidden/three.mp4": clip,
		"ladder/index.m3u8": []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"),
	})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ladder/0.ts"), []byte(strings.Repeat("G"+strings.Repeat("\xff", 187), 10)), 0o600))
	first := f.runCommand(t, nil, "upload", "--prefix=bulk-", directory)
	require.Equal(t, 1, first.exitCode)
	require.Contains(t, first.stderr, "3 uploaded, 0 already stored, 1 failed")
	require.Contains(t, first.stderr, "ignored notes.txt")
	for _, id := range []string{"bulk-one", "bulk-season-2-two", "bulk-ladder"} {
		require.Contains(t, first.stdout, "uploaded "+id+":")
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "broken.mp4"), clip, 0o600))
	require.Contains(t, f.runCommand(t, nil, "upload", "--prefix=bulk-", directory).stderr, "1 uploaded, 3 already stored, 0 failed")
	require.Contains(t, f.requireSuccess(t, "upload", "--prefix=bulk-", directory+"/ladder/."), "skipped bulk-ladder")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "one.mkv"), clip, 0o600))
	require.Contains(t, f.runCommand(t, nil, "upload", directory).stderr, `would both be stored as "one"`)

	directory = writeFiles(t, map[string][]byte{"Фильм 1.mp4": clip, "Сериал 1.mp4": clip, "a – b.mp4": clip, "🎬.mp4": clip})
	require.Regexp(t, `^uploaded [0-9a-f]{8}:`, f.requireSuccess(t, "upload", filepath.Join(directory, "🎬.mp4")))
	for _, name := range []string{"Фильм 1.mp4", "Сериал 1.mp4"} {
		require.Regexp(t, `^uploaded 1-[0-9a-f]{8}:`, f.requireSuccess(t, "upload", filepath.Join(directory, name)))
	}
	require.Contains(t, f.requireSuccess(t, "upload", filepath.Join(directory, "a – b.mp4")), "uploaded a-b:")
	require.Contains(t, f.runCommand(t, nil, "upload", filepath.Join(directory, "Фильм 1.mp4"), filepath.Join(directory, "a – b.mp4")).stderr, "is also a file")
}

func (f *fixture) testCommandErrors(t *testing.T) {
	for expectedError, arguments := range map[string][]string{
		"no cluster is running in elsewhere": {"list", "--dir=elsewhere"},
		"--gateway needs --token":            {"list", "--gateway=http://127.0.0.1:1"},
		"HTTP 401":                           {"list", "--token=wrong"},
		"HTTP 404":                           {"info", "unknown"},
		"invalid video ID":                   {"download", "../x"},
		"no such file":                       {"upload", "id", "missing.mp4"},
		"needs an ID":                        {"upload", "-"},
		"HTTP 422":                           {"upload", "empty", "-"},
		"invalid metadata address":           {"init", "--credentials=new", "--metadata=a=host:port"},
		"both listen on host:7101":           {"init", "--credentials=new", "--metadata=a=host:7100,b=host:7101"},
		"--expected-videos is -5":            {"init", "--credentials=new", "--metadata=a=host:7100", "--expected-videos=-5"},
		"contains no .m3u8 or .mpd playlist": {"upload", "id", "."},
	} {
		result := f.runCommand(t, nil, arguments...)
		assert.NotZero(t, result.exitCode, arguments)
		assert.Contains(t, result.stderr, expectedError)
	}
}

func (f *fixture) testNodeCommands(t *testing.T) {
	require.Len(t, decodeJSON[api.NodeList](t, f.requireSuccess(t, "node", "list", "--json")).Nodes, len(f.cluster.Processes))
	require.Contains(t, f.requireSuccess(t, "status"), "13 of 13 nodes up")
	f.requireSuccess(t, "node", "inject", "storage-0", "--channels=0")
	require.Contains(t, f.runCommand(t, nil, "node", "remove", "storage-0").stderr, "HTTP 409")
	require.Equal(t, "storage-0: draining\n", f.requireSuccess(t, "node", "drain", "storage-0"))
	require.Equal(t, "storage-0: active\n", f.requireSuccess(t, "node", "undrain", "storage-0"))
}

func (f *fixture) testRotation(t *testing.T) {
	waitForStatus := func(expectedStatus int, path, token string) {
		t.Helper()
		for _, gateway := range f.cluster.Gateways {
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				require.Equal(t, expectedStatus, sendRequest(t, http.MethodGet, gateway+path, http.Header{"Authorization": {"Bearer " + token}}, nil).status)
			}, waitTimeout, pollInterval)
		}
	}
	record, _ := f.uploadSynthetic(t, "rotation")
	require.Contains(t, f.runCommand(t, nil, "credentials", "rotate", "token", "retire").stderr, "cannot retire")
	f.requireSuccess(t, "credentials", "rotate", "signing-key", "add")
	f.requireSuccess(t, "credentials", "rotate", "signing-key", "promote")
	newToken := strings.TrimSpace(f.requireSuccess(t, "credentials", "rotate", "token", "add"))
	waitForStatus(http.StatusOK, "/v1/videos", newToken)
	waitForStatus(http.StatusOK, "/v1/videos", f.cluster.Token)
	waitForStatus(http.StatusOK, record.PlaybackPath, "")

	f.requireSuccess(t, "credentials", "rotate", "token", "promote")
	f.requireSuccess(t, "credentials", "rotate", "token", "retire")
	f.requireSuccess(t, "credentials", "rotate", "signing-key", "retire")
	waitForStatus(http.StatusUnauthorized, "/v1/videos", f.cluster.Token)
	waitForStatus(http.StatusForbidden, record.PlaybackPath, "")

	certificatePath := filepath.Join(f.cluster.CredentialsDirectory, "node.crt")
	oldCertificate := readFile(t, certificatePath)
	f.requireSuccess(t, "credentials", "renew")
	require.NotEqual(t, oldCertificate, readFile(t, certificatePath))
	f.cluster.Terminate("gateway-0")
	require.NoError(t, f.cluster.Restart("gateway-0"))
	waitForStatus(http.StatusOK, decodeJSON[api.Video](t, f.requireSuccess(t, "info", "rotation", "--json")).PlaybackPath, "")
}

func TestVersionAndCompletion(t *testing.T) {
	t.Parallel()
	executable := testcluster.BuildExecutable(t)
	version, err := exec.Command(executable, "--version").Output()
	require.NoError(t, err)
	require.Regexp(t, `^vodstore \S+ \(go`, string(version))
	completion := exec.Command(executable)
	completion.Env = []string{"COMP_LINE=vodstore node und"}
	candidates, err := completion.Output()
	require.NoError(t, err)
	require.Equal(t, "undrain\n", string(candidates))
}
