// Package operations_test checks the CLI, the OpenAPI file, the files under deploy/ and the
// procedures of the operations guide against a real cluster.
package operations_test

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
	segmentBytes = 16 << 10
)

type fixture struct {
	cluster *testcluster.Cluster
	client  *client.Client
}

func startFixture(t *testing.T, config localcluster.Config) *fixture {
	cluster := testcluster.Start(t, config)
	connection, err := client.New(client.Config{Gateways: cluster.Gateways, Token: cluster.Token})
	require.NoError(t, err)
	return &fixture{cluster: cluster, client: connection}
}

func TestOperations(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 13, Gateways: 2, AllowInjection: true})
	t.Run("VideoCommands", f.testVideoCommands)
	t.Run("AvailabilityCommands", f.testAvailabilityCommands)
	t.Run("DirectoryUpload", f.testDirectoryUpload)
	t.Run("CommandErrors", f.testCommandErrors)
	t.Run("NodeCommands", f.testNodeCommands)
	t.Run("StreamReader", f.testStreamReader)
	t.Run("OpenAPI", f.testOpenAPI)
	t.Run("CachingProxy", f.testCachingProxy)
	t.Run("Monitoring", f.testMonitoring)
	t.Run("Rotation", f.testRotation) // It invalidates the cluster's token.
}

func (f *fixture) testStreamReader(t *testing.T) {
	record, data := f.uploadSynthetic(t, "streamed")
	stream, err := f.client.OpenStream(t.Context(), record.PlaybackPath, client.StreamOptions{Start: 5 * time.Second})
	require.NoError(t, err)
	defer stream.Close()
	for expected := range slices.Chunk(data[segmentBytes:], segmentBytes) {
		chunk, err := stream.Next(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, chunk.Data)
	}
	_, err = stream.Next(t.Context())
	require.ErrorIs(t, err, io.EOF)
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

// runCommand runs vodstore in a new directory, with the cluster as its local cluster.
func (f *fixture) runCommand(t *testing.T, stdin []byte, arguments ...string) commandResult {
	t.Helper()
	command := exec.CommandContext(t.Context(), f.cluster.Config.Executable, arguments...)
	command.Dir = t.TempDir()
	require.NoError(t, os.Symlink(f.cluster.Directory, filepath.Join(command.Dir, "vodstore-data")))
	var stdout, stderr bytes.Buffer
	command.Env, command.Stdin, command.Stdout, command.Stderr = []string{"HOME=" + command.Dir}, bytes.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		require.NoError(t, err)
	}
	return commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// requireSuccess returns the standard output of a command that must succeed.
func (f *fixture) requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	result := f.runCommand(t, nil, arguments...)
	require.Zero(t, result.exitCode, "%v: %s", arguments, result.stderr)
	return result.stdout
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

func (f *fixture) uploadSynthetic(t *testing.T, id string) (*api.Video, []byte) {
	data := make([]byte, 4*segmentBytes)
	_, _ = rand.NewChaCha8([32]byte{id[0]}).Read(data)
	record, err := f.client.Upload(t.Context(), id, bytes.NewReader(data), int64(len(data)), client.UploadOptions{SegmentBytes: segmentBytes})
	require.NoError(t, err)
	return record, data
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func getSourcePath(relativePath string) string {
	return filepath.Join(testcluster.GetModuleDirectory(), relativePath)
}

type httpResult struct {
	status int
	header http.Header
	body   []byte
}

func sendRequest(t require.TestingT, method, url string, header http.Header, body []byte) httpResult {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResult{response.StatusCode, response.Header, content}
}
