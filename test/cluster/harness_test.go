// Package cluster_test checks the HTTP API and the basic fault tolerance of a multi-process cluster.
package cluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	segmentBytes = 10_000
	waitTimeout  = 90 * time.Second
	pollInterval = 100 * time.Millisecond
)

var httpClient = &http.Client{Timeout: waitTimeout}

// harness talks plain HTTP, without the retries of the Go client.
type harness struct {
	*testcluster.Cluster
	gateway string
}

type response struct {
	status int
	header http.Header
	body   []byte
}

func startHarness(t *testing.T, config localcluster.Config) harness {
	started := testcluster.Start(t, config)
	return harness{Cluster: started, gateway: started.Gateways[0]}
}

func (h harness) selectGateway(index int) harness {
	h.gateway = h.Gateways[index]
	return h
}

// send makes one request with the token. headers are pairs of name and value.
func (h harness) send(t require.TestingT, method, target string, body []byte, headers ...string) response {
	request, err := http.NewRequest(method, h.gateway+target, bytes.NewReader(body))
	require.NoError(t, err)
	if strings.HasPrefix(target, "/v1/") {
		request.Header.Set("Authorization", "Bearer "+h.Token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	received, err := httpClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{status: received.StatusCode, header: received.Header, body: content}
}

func (h harness) get(t require.TestingT, target string, headers ...string) response {
	return h.send(t, http.MethodGet, target, nil, headers...)
}

func (r response) requireStatus(t require.TestingT, expected int) response {
	require.Equal(t, expected, r.status, "%.300s", r.body)
	return r
}

func (r response) requireProblem(t require.TestingT, expectedStatus int, expectedCause string) {
	require.Equal(t, api.ProblemContentType, r.requireStatus(t, expectedStatus).header.Get("Content-Type"))
	require.Contains(t, decodeBody[api.Problem](t, r).Detail, expectedCause)
}

func decodeBody[T any](t require.TestingT, received response) T {
	var value T
	require.NoError(t, json.Unmarshal(received.body, &value), "%.300s", received.body)
	return value
}

func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func (h harness) put(t require.TestingT, id string, content []byte) response {
	return h.send(t, http.MethodPut, fmt.Sprintf("/v1/videos/%s?segment_bytes=%d", id, segmentBytes), content)
}

func (h harness) upload(t require.TestingT, id string, content []byte) api.Video {
	return decodeBody[api.Video](t, h.put(t, id, content).requireStatus(t, http.StatusCreated))
}

func (h harness) listNodeStates(t require.TestingT) map[string]api.NodeState {
	states := map[string]api.NodeState{}
	for _, node := range decodeBody[api.NodeList](t, h.get(t, "/v1/nodes").requireStatus(t, http.StatusOK)).Nodes {
		states[node.Name] = node.State
	}
	return states
}

// listURIs returns the paths of the URI lines of the playlist at playlistPath.
func (h harness) listURIs(t require.TestingT, playlistPath string) []string {
	var paths []string
	for line := range strings.FieldsSeq(string(h.get(t, playlistPath).requireStatus(t, http.StatusOK).body)) {
		if !strings.HasPrefix(line, "#") {
			paths = append(paths, path.Join(path.Dir(playlistPath), line))
		}
	}
	return paths
}

// startStream returns the segment paths of a new stream.
func (h harness) startStream(t require.TestingT, record api.Video) []string {
	return h.listURIs(t, h.listURIs(t, record.PlaybackPath)[0])
}

func (h harness) readSegments(t require.TestingT, paths []string) []byte {
	var content []byte
	for _, segmentPath := range paths {
		content = append(content, h.get(t, segmentPath).requireStatus(t, http.StatusOK).body...)
	}
	return content
}

// requireContent checks both playback and the source download.
func (h harness) requireContent(t require.TestingT, record api.Video, expected []byte) {
	require.True(t, bytes.Equal(expected, h.readSegments(t, h.startStream(t, record))), "played bytes of %s differ", record.ID)
	source := h.get(t, "/v1/videos/"+record.ID+"/source").requireStatus(t, http.StatusOK)
	require.True(t, bytes.Equal(expected, source.body), "source bytes of %s differ", record.ID)
}

// findFragmentFile returns the file of one fragment of record on its home server.
func (h harness) findFragmentFile(t *testing.T, record api.Video, fragment int) string {
	var found string
	require.NoError(t, filepath.WalkDir(h.GetProcess(record.Fragments[fragment][0]).DataDirectory, func(file string, _ fs.DirEntry, err error) error {
		if strings.Contains(file, record.Version) {
			found = file
		}
		return err
	}))
	require.NotEmpty(t, found)
	return found
}

func (h harness) readCounter(t require.TestingT, name string) int {
	match := regexp.MustCompile(`\nvodstore_gateway_` + name + ` (\S+)`).FindSubmatch(h.get(t, "/metrics").body)
	require.NotNil(t, match, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return int(value)
}

// sumCounter adds up a counter of all gateways.
func (h harness) sumCounter(t require.TestingT, name string) (sum int) {
	for index := range h.Gateways {
		sum += h.selectGateway(index).readCounter(t, name)
	}
	return sum
}
