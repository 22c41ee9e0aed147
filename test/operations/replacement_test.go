package operations_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestWrites(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	t.Run("Preconditions", f.testPreconditions)
	t.Run("ConcurrentCreations", f.testConcurrentCreations)
	t.Run("ResumablePreconditions", f.testResumablePreconditions)
	t.Run("LostResponse", f.testLostResponse)
	t.Run("UploadCommandKeepsOtherContent", f.testUploadCommandKeepsOtherContent)
	t.Run("RollbackAndPurge", f.testRollbackAndPurge)
	t.Run("ConcurrentTrackEdits", f.testConcurrentTrackEdits)
	t.Run("TrackEditOfSeveralRanges", f.testTrackEditOfSeveralRanges)
	t.Run("UnreferencedFiles", f.testUnreferencedFiles) // It stops the metadata nodes.
}

// callAPI uses the second gateway, and f.client the first. headerPairs are names and values.
func (f *fixture) callAPI(t *testing.T, method, path, body string, headerPairs ...string) httpResult {
	header := http.Header{"Authorization": {"Bearer " + f.cluster.Token}, "Tus-Resumable": {"1.0.0"}}
	for pair := range slices.Chunk(headerPairs, 2) {
		header.Add(pair[0], pair[1])
	}
	return sendRequest(t, method, f.cluster.Gateways[1]+path, header, []byte(body))
}

func (f *fixture) putText(t *testing.T, id, text string, headerPairs ...string) httpResult {
	return f.callAPI(t, http.MethodPut, "/v1/videos/"+id+"?segment_bytes=1000", text, headerPairs...)
}

func decodeCreated(t *testing.T, result httpResult) api.Video {
	t.Helper()
	require.Equal(t, http.StatusCreated, result.status, "%s", result.body)
	return decodeJSON[api.Video](t, string(result.body))
}

func (f *fixture) requireSource(t *testing.T, id, expected string) {
	t.Helper()
	require.True(t, expected == string(f.callAPI(t, http.MethodGet, "/v1/videos/"+id+"/source", "").body), "source of %s differs", id)
}

func (f *fixture) testPreconditions(t *testing.T) {
	const id, path = "conditional", "/v1/videos/conditional"
	require.Equal(t, http.StatusPreconditionFailed, f.putText(t, id, "first", "If-Match", "*").status)
	first := decodeCreated(t, f.putText(t, id, "first", "If-None-Match", "*"))
	require.Nil(t, first.Replaced)
	tag := f.callAPI(t, http.MethodGet, path, "").header.Get("ETag")
	for expectedStatus, conditions := range map[int][][]string{
		http.StatusPreconditionFailed: {{"If-None-Match", "*"}, {"If-None-Match", "W/" + tag}, {"If-None-Match", `"a"`, "If-None-Match", tag}, {"If-Match", `"a"`}, {"If-Match", "W/" + tag}},
		http.StatusBadRequest:         {{"If-Match", first.Version}, {"If-Match", ""}},
	} {
		for _, condition := range conditions {
			require.Equal(t, expectedStatus, f.putText(t, id, "other", condition...).status, condition)
			require.Equal(t, expectedStatus, f.callAPI(t, http.MethodDelete, path, "", condition...).status, condition)
		}
	}
	f.requireSource(t, id, "first")

	second := f.putText(t, id, "second", "If-Match", `"a", `+tag)
	require.Equal(t, first.Version, decodeCreated(t, second).Replaced.Version)
	require.Equal(t, http.StatusNoContent, f.callAPI(t, http.MethodDelete, path, "", "If-Match", second.header.Get("ETag")).status)
	require.Equal(t, http.StatusNotFound, f.callAPI(t, http.MethodGet, path+"/versions", "").status)
}

func (f *fixture) testConcurrentCreations(t *testing.T) {
	statuses := make([]int, 8)
	var group sync.WaitGroup
	for index := range statuses {
		group.Go(func() {
			header := http.Header{"Authorization": {"Bearer " + f.cluster.Token}, "If-None-Match": {"*"}}
			statuses[index] = sendRequest(t, http.MethodPut, f.cluster.Gateways[index%2]+"/v1/videos/contended?segment_bytes=9", header, fmt.Append(nil, index)).status
		})
	}
	group.Wait()
	require.ElementsMatch(t, append(slices.Repeat([]int{http.StatusPreconditionFailed}, 7), http.StatusCreated), statuses)
	f.requireSource(t, "contended", fmt.Sprint(slices.Index(statuses, http.StatusCreated)))
}

func (f *fixture) testResumablePreconditions(t *testing.T) {
	const id = "resumable"
	create := func(headerPairs ...string) httpResult {
		metadata := "segment_bytes OQ==,id " + base64.StdEncoding.EncodeToString([]byte(id))
		return f.callAPI(t, http.MethodPost, "/v1/uploads/", "", append(headerPairs, "Upload-Length", "4", "Upload-Metadata", metadata)...)
	}
	finish := func(creation httpResult, headerPairs ...string) int {
		return f.callAPI(t, http.MethodPatch, creation.header.Get("Location"), "late", append(headerPairs, "Upload-Offset", "0", "Content-Type", "application/offset+octet-stream")...).status
	}
	overtaken := create("If-None-Match", "*")
	decodeCreated(t, f.putText(t, id, "stored"))
	require.Equal(t, http.StatusPreconditionFailed, finish(overtaken))
	require.Equal(t, http.StatusPreconditionFailed, create("If-None-Match", "*").status)
	require.Equal(t, http.StatusBadRequest, finish(create(), "If-None-Match", "*"))
	require.Equal(t, http.StatusBadRequest, create("Upload-Concat", "partial").status)
	f.requireSource(t, id, "stored")
}

// lossyTransport loses the first response to a request that carries a video.
type lossyTransport struct{ hasLost bool }

func (l *lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || l.hasLost || request.Method != http.MethodPut {
		return response, err
	}
	l.hasLost = true
	return nil, errors.Join(errors.New("connection reset"), response.Body.Close())
}

func (f *fixture) testLostResponse(t *testing.T) {
	upload := func(text string, precondition client.Precondition) (*api.Video, error) {
		connection, err := client.New(client.Config{Gateways: f.cluster.Gateways, Token: f.cluster.Token, HTTPClient: &http.Client{Transport: &lossyTransport{}}})
		require.NoError(t, err)
		return connection.Upload(t.Context(), "lost", strings.NewReader(text), int64(len(text)), client.UploadOptions{SegmentBytes: 9, Precondition: precondition})
	}
	first, err := upload("first", client.Precondition{IfAbsent: true})
	require.NoError(t, err)
	second, err := upload("second", client.Precondition{IfVersion: first.Version})
	require.NoError(t, err)
	require.Equal(t, first.Version, second.Replaced.Version)
	_, err = upload("third", client.Precondition{IfVersion: first.Version})
	require.True(t, client.HasStatus(err, http.StatusPreconditionFailed), err)
}

func (f *fixture) testUploadCommandKeepsOtherContent(t *testing.T) {
	clip := media.GenerateDemo()
	other := append(bytes.Clone(clip), "\x00\x00\x00\x08free"...)
	first := writeFiles(t, map[string][]byte{"Episode 1.mp4": clip, "show-1/2.mp4": clip})
	second := writeFiles(t, map[string][]byte{"Episode 1.mp4": other, "show/1-2.mp4": other})
	otherPath := filepath.Join(second, "Episode 1.mp4")
	require.NotContains(t, f.requireSuccess(t, "upload", first), "replaced")
	for _, arguments := range [][]string{
		{second}, {otherPath}, {"--force", second}, {"--segment-bytes=1MB", second}, {"--resumable-bytes=1KiB", second},
		{"Episode-1", "-"}, {"--no-replace", "Episode-1", otherPath},
	} {
		result := f.runCommand(t, other, append([]string{"upload"}, arguments...)...)
		require.Equal(t, 1, result.exitCode, arguments)
		require.Contains(t, result.stderr, `"Episode-1" already exists and was kept: pass --replace`, arguments)
	}
	require.Contains(t, f.runCommand(t, nil, "upload", "--if-version", strings.Repeat("1", 32), "Episode-1", otherPath).stderr, "HTTP 412")
	f.requireSource(t, "Episode-1", string(clip))
	f.requireSource(t, "show-1-2", string(clip))

	require.Contains(t, f.runCommand(t, nil, "upload", "--force", first).stderr, "2 uploaded")
	require.Contains(t, f.runCommand(t, nil, "upload", "--replace", "--resumable-bytes=1KiB", second).stderr, "2 replaced")
	f.requireSource(t, "show-1-2", string(other))
	require.Contains(t, f.runCommand(t, clip, "upload", "--replace", "Episode-1", "-").stdout, "replaced Episode-1")
	require.Contains(t, f.requireSuccess(t, "upload", "Episode-1", otherPath), "replaced Episode-1")
}

func (f *fixture) testRollbackAndPurge(t *testing.T) {
	const id = "versioned"
	var versions []string
	for _, text := range []string{"first", "second", "third"} {
		versions = append(versions, decodeCreated(t, f.putText(t, id, text)).Version)
	}
	list := decodeJSON[api.VersionList](t, f.requireSuccess(t, "versions", id, "--json"))
	require.Len(t, list.Versions, 3)
	require.Equal(t, api.RetainedSpace{RetainedCount: 2, RetainedBytes: list.Versions[1].StoredBytes + list.Versions[2].StoredBytes}, list.RetainedSpace)
	require.Contains(t, decodeJSON[api.RetentionReport](t, f.requireSuccess(t, "versions", "--json")).Videos, api.RetainedVideo{VideoID: id, RetainedSpace: list.RetainedSpace})
	require.Contains(t, f.requireSuccess(t, "info", id), "2 retained")

	record, err := f.client.GetVideo(t.Context(), id)
	require.NoError(t, err)
	require.Contains(t, f.requireSuccess(t, "rollback", id), "vodstore rollback versioned "+versions[2])
	f.requireSource(t, id, "second")
	f.requireSuccess(t, "rollback", id, versions[0])
	require.Contains(t, f.runCommand(t, nil, "purge", id, versions[0]).stderr, "HTTP 409")
	require.Contains(t, f.runCommand(t, nil, "purge", id, "").stderr, "invalid version")
	require.Contains(t, f.requireSuccess(t, "purge", id, versions[1]), "1 purged")
	require.Contains(t, f.runCommand(t, nil, "rollback", id, versions[1]).stderr, "HTTP 404")
	require.Contains(t, f.requireSuccess(t, "purge", id), "1 purged")
	require.Contains(t, f.runCommand(t, nil, "rollback", id).stderr, "no retained version")

	stream, err := f.client.OpenStream(t.Context(), record.PlaybackPath, client.StreamOptions{})
	require.NoError(t, err, "a playback path survives a rollback")
	defer stream.Close()
	chunk, err := stream.Next(t.Context())
	require.NoError(t, err)
	require.Equal(t, "first", string(chunk.Data))
}
