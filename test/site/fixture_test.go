// Package site_test runs two clusters, and `vodstore mirror` between them.
package site_test

import (
	"archive/tar"
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const waitTimeout, pollInterval = 90 * time.Second, 100 * time.Millisecond

// site is a cluster. A mirror reaches its target through link.
type site struct {
	*testcluster.Cluster
	t      *testing.T
	client *client.Client
	link   *link
}

// startSites returns two clusters with one signing key, and with different numbers of shards.
func startSites(t *testing.T, config localcluster.Config) (first, second *site) {
	var signingKeys []byte
	config.StorageNodes, config.PrepareProcess = cmp.Or(config.StorageNodes, 12), func(process *localcluster.Process) (err error) {
		if process.Role != cluster.RoleGateway {
			return nil
		}
		path := filepath.Join(process.Arguments[slices.Index(process.Arguments, "--credentials")+1], credentials.SigningKeysFile)
		if signingKeys == nil {
			signingKeys, err = os.ReadFile(path)
			return err
		}
		return os.WriteFile(path, signingKeys, 0o600)
	}
	startSite := func(shardCount int) *site {
		config.ShardCount = shardCount
		started := testcluster.Start(t, config)
		connection, err := started.NewClient()
		require.NoError(t, err)
		return &site{started, t, connection, startLink(t, started.Gateways)}
	}
	return startSite(2), startSite(1)
}

func (s *site) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), s.Config.Executable, arguments...)
	command.Env = append(os.Environ(), "VODSTORE_GATEWAY="+strings.Join(s.Gateways, ","), "VODSTORE_TOKEN="+s.Token)
	return command
}

func (s *site) runCommand(arguments ...string) (string, error) {
	output, err := s.newCommand(arguments...).CombinedOutput()
	return string(output), err
}

func (s *site) requireCommand(arguments ...string) string {
	s.t.Helper()
	output, err := s.runCommand(arguments...)
	require.NoError(s.t, err, output)
	return output
}

func (s *site) listMirrorArguments(flags ...string) []string {
	return append([]string{"mirror", "--to", strings.Join(s.link.urls, ","), "--to-token", s.Token}, flags...)
}

// mirrorProcess is a running `vodstore mirror --follow`.
type mirrorProcess struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

func (s *site) startMirror(target *site, flags ...string) *mirrorProcess {
	log, err := os.CreateTemp(s.Directory, "mirror-*.log")
	require.NoError(s.t, err)
	defer log.Close()
	process := &mirrorProcess{s.newCommand(target.listMirrorArguments(append(flags, "--follow")...)...), log.Name(), make(chan struct{})}
	process.command.Stdout, process.command.Stderr = log, log
	require.NoError(s.t, process.command.Start())
	go func() {
		_ = process.command.Wait() // The tests kill it.
		close(process.exited)
	}()
	s.t.Cleanup(func() {
		if process.kill(); s.t.Failed() {
			output := process.readOutput()
			s.t.Logf("the output of a mirror ends with:\n%s", output[max(0, len(output)-2000):])
		}
	})
	return process
}

func (p *mirrorProcess) kill() {
	_ = p.command.Process.Kill() // It may have exited.
	<-p.exited
}

func (p *mirrorProcess) readOutput() string {
	output, _ := os.ReadFile(p.logPath)
	return string(output)
}

func (s *site) waitUntil(check func(*assert.CollectT)) {
	s.t.Helper()
	require.EventuallyWithT(s.t, check, waitTimeout, pollInterval)
}

// getPath returns the status 0 without a response.
func (s *site) getPath(path string) (status int, body []byte) {
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get(s.Gateways[0] + path)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

func (s *site) getStatus(path string) int {
	status, _ := s.getPath(path)
	return status
}

func (s *site) waitForStatus(path string, expected int) {
	s.t.Helper()
	s.waitUntil(func(t *assert.CollectT) { require.Equal(t, expected, s.getStatus(path), path) })
}

func (s *site) startStream(playlistPath string) []string {
	paths, err := s.listStreamPaths(playlistPath)
	require.NoError(s.t, err)
	return paths
}

// listStreamPaths returns the paths of all playlists and segments of a new stream.
func (s *site) listStreamPaths(playlistPath string) (paths []string, _ error) {
	status, playlist := s.getPath(playlistPath)
	if status != http.StatusOK {
		return nil, fmt.Errorf("%s has status %d, expected 200: %s", playlistPath, status, playlist)
	}
	for line := range strings.Lines(string(playlist)) {
		if _, rest, hasURI := strings.Cut(line, `URI="`); hasURI {
			line, _, _ = strings.Cut(rest, `"`)
		}
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		path := (&url.URL{Path: playlistPath}).ResolveReference(must(url.Parse(line))).String()
		if paths = append(paths, path); strings.HasSuffix(path, ".m3u8") {
			nested, err := s.listStreamPaths(path)
			if err != nil {
				return nil, err
			}
			paths = append(paths, nested...)
		}
	}
	return paths, nil
}

func (s *site) getLink(id string, options client.LinkOptions) string {
	link, err := s.client.GetLink(s.t.Context(), id, options)
	require.NoError(s.t, err)
	return link.Path
}

func (s *site) upload(id string, content []byte, options client.UploadOptions) *api.Video {
	s.t.Helper()
	record, err := s.client.Upload(s.t.Context(), id, bytes.NewReader(content), int64(len(content)), options)
	require.NoError(s.t, err)
	return record
}

// uploadPackage stores new content whose pictures a.jpg and b.jpg are public.
func (s *site) uploadPackage(id string) *api.Video {
	s.t.Helper()
	return s.upload(id, buildPackage(), client.UploadOptions{PublicPatterns: []string{"*.jpg"}})
}

const packagePlaylist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"

func buildPackage() []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for name, content := range map[string]string{
		"index.m3u8": packagePlaylist, "0.ts": rand.Text(), "a.jpg": rand.Text(), "b.jpg": rand.Text(),
	} {
		_ = writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}) // A buffer accepts every write.
		_, _ = writer.Write([]byte(content))
	}
	_ = writer.Close()
	return archive.Bytes()
}

func generateBytes(count int) []byte {
	content := make([]byte, count)
	_, _ = rand.Read(content)
	return content
}

// listSettings returns all that a client can tell about the site's videos.
func (s *site) listSettings(t require.TestingT) map[string]*api.VideoSettings {
	settings := map[string]*api.VideoSettings{}
	for listed, err := range s.client.ListVideos(s.t.Context(), client.ListOptions{}) {
		require.NoError(t, err)
		settings[listed.ID], err = s.client.GetSettings(s.t.Context(), listed.ID)
		require.NoError(t, err)
	}
	return settings
}

func (s *site) waitUntilEqual(other *site) {
	s.t.Helper()
	s.waitUntil(func(t *assert.CollectT) { require.Equal(t, s.listSettings(t), other.listSettings(t)) })
}

func (s *site) getSite() *api.Site {
	state, err := s.client.GetSite(s.t.Context(), true)
	require.NoError(s.t, err)
	return state
}

// must fails by a panic, so that it can take the results of a call.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *site) killAll() {
	for _, process := range s.Processes {
		s.Kill(process.Name)
	}
}
