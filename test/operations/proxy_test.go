package operations_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// startProxy runs nginx with deploy/nginx/vodstore.conf, changing only addresses and paths.
func (f *fixture) startProxy(t *testing.T) (origin string) {
	nginx := testcluster.RequireProgram(t, "nginx")
	directory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	site := strings.NewReplacer("127.0.0.1:8080", strings.TrimPrefix(f.cluster.Gateways[0], "http://"), "listen 8000", "listen "+address,
		"/var/cache/nginx-vodstore", "cache").Replace(string(readFile(t, getSourcePath("deploy/nginx/vodstore.conf"))))
	currentUser, err := user.Current()
	require.NoError(t, err)
	configuration := "daemon off; pid nginx.pid; user " + currentUser.Username + "; events {} http { access_log off;\n"
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		configuration += module + "_temp_path " + module + ";\n"
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration+site+"}\n"), 0o600))
	command := exec.Command(nginx, "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) })
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, "http://"+address+"/watch", nil, nil).status)
	}, waitTimeout, pollInterval)
	return "http://" + address
}

func (f *fixture) testCachingProxy(t *testing.T) {
	origin := f.startProxy(t)
	get := func(path string, header http.Header) httpResult {
		return sendRequest(t, http.MethodGet, origin+path, header, nil)
	}
	startStream := func(playbackPath string) []client.Segment {
		presentation, err := client.LoadPresentation(t.Context(), playbackPath, func(_ context.Context, path string) ([]byte, string, error) {
			return get(path, nil).body, path, nil
		})
		require.NoError(t, err)
		return presentation.Tracks[0].Segments
	}
	record, data := f.uploadSynthetic(t, "proxied")
	firstViewer, secondViewer := startStream(record.PlaybackPath), startStream(record.PlaybackPath)
	require.NotEqual(t, firstViewer[1].Path, secondViewer[1].Path, "each start reaches the gateway")
	for index, request := range []string{firstViewer[1].Path + "?CMCD=dl%3D4000", secondViewer[1].Path + "?CMCD=su"} {
		response := get(request, nil)
		require.Equal(t, []string{"MISS", "HIT"}[index], response.header.Get("X-Cache"))
		require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
		require.Equal(t, data[segmentBytes:2*segmentBytes], response.body)
	}
	require.Equal(t, data[segmentBytes+5:segmentBytes+10], get(secondViewer[1].Path, http.Header{"Range": {"bytes=5-9"}}).body)
	require.Equal(t, data[:segmentBytes], get(secondViewer[0].Path, nil).body)

	parts := strings.Split(firstViewer[1].Path, "/") // "", "play", ID, version, token, resource...
	parts[4] = "wrong"
	require.Equal(t, http.StatusForbidden, get(strings.Join(parts, "/"), nil).status, "a cached segment needs a valid token")
	require.Equal(t, http.StatusNotFound, get("/v1/videos", nil).status)

	replacement, _ := f.uploadSynthetic(t, "proxied")
	require.Equal(t, "MISS", get(startStream(replacement.PlaybackPath)[1].Path, nil).header.Get("X-Cache"), "a new version has new keys")
}
