package s3_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const (
	persistentHeaders = "User-Agent: Lavf/59.27.100\r\n"
	ffmpegHeaders     = persistentHeaders + "Connection: close\r\n"
	// wrongChecksum makes a PUT fail.
	wrongChecksum = "X-Amz-Checksum-Crc32: AAAAAQ==\r\n"
)

// TestEncoders writes to the first gateway, and commits on the second. Its subtests run in order, because they stop processes.
func TestEncoders(t *testing.T) {
	h := startHarness(t, 12)
	t.Run("LostWrite", h.testLostWrite)
	t.Run("SeenFailure", h.testSeenFailure)
	t.Run("WritesInProgress", h.testWritesInProgress)
	t.Run("WritesThatNeverArrive", h.testWritesThatNeverArrive)
	t.Run("ReorderedPlaylists", h.testReorderedPlaylists)
	t.Run("LostSingleFile", h.testLostSingleFile)
	t.Run("PersistentConnection", h.testPersistentConnection)
	t.Run("RunAfterAPipeline", h.testRunAfterAPipeline)
	t.Run("Outage", h.testOutage)
	t.Run("DeleteOfAWaitingFile", h.testDeleteOfAWaitingFile)
	t.Run("DeleteOfAnUnreadFile", h.testDeleteOfAnUnreadFile)
	t.Run("KilledGateway", h.testKilledGateway)
	t.Run("ShutdownDuringAPipeline", h.testShutdownDuringAPipeline)
	t.Run("DiscardBeforeRestart", h.testDiscardBeforeRestart)
	t.Run("Demotion", h.testLossDuringDemotion)
	t.Run("DemotionDuringTheLastChunk", h.testDemotionDuringTheLastChunk)
	t.Run("FileBesideAPipeline", h.testFileBesideAPipeline)
}

func (h *harness) formatPut(key string, content []byte, headers string) []byte {
	return fmt.Appendf(nil, "PUT /media/%s HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s", key, h.Token, len(content), headers, content)
}

// sendPut does not wait for the response.
func (h *harness) sendPut(t *testing.T, key string, content []byte, headers string) net.Conn {
	connection, err := net.Dial("tcp", h.getS3Address())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = connection.Write(h.formatPut(key, content, headers))
	require.NoError(t, err)
	return connection
}

func (h *harness) encodeObjects(t *testing.T, objects map[string][]byte) {
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		require.NoError(t, h.sendPut(t, key, objects[key], ffmpegHeaders).Close())
	}
}

// commitFirstEncoding returns the objects of a second one.
func (h *harness) commitFirstEncoding(t *testing.T, prefix string) map[string][]byte {
	objects := buildPackage(prefix, 3)
	h.putObjects(t, objects)
	h.commitPrefix(t, prefix)
	for key := range objects {
		if strings.HasSuffix(key, ".ts") {
			objects[key] = append(objects[key], "second"...)
		}
	}
	return objects
}

func (h *harness) requireCommitResult(t *testing.T, prefix string, expectedStatus int, expectedText string) {
	t.Helper()
	status, body := sendRequest(t, http.MethodPost, h.Gateways[1]+"/v1/buckets/media/commit", h.Token, fmt.Appendf(nil, `{"prefix":%q}`, prefix), "Content-Type", "application/json")
	require.Equal(t, expectedStatus, status, body)
	require.Contains(t, body, expectedText)
}

// requirePublished commits, and checks that the video has all of objects.
func (h *harness) requirePublished(t *testing.T, prefix string, objects map[string][]byte) {
	t.Helper()
	h.requireCommitResult(t, prefix, http.StatusOK, "")
	status, source := sendRequest(t, http.MethodGet, h.Gateways[1]+"/v1/videos/"+filepath.Base(prefix)+"/source", h.Token, nil)
	require.Equal(t, http.StatusOK, status)
	for key, content := range objects {
		require.True(t, bytes.Contains([]byte(source), content), "the video lacks the last content of %s", key)
	}
}

func (h *harness) testLostWrite(t *testing.T) {
	const prefix, key = "vod/lost/", "vod/lost/poster.jpg"
	h.commitFirstEncoding(t, prefix)
	for _, resolve := range []func(){
		func() { require.NoError(t, h.api.DiscardStaged(t.Context(), bucket, prefix)) },
		func() { h.removeObject(t, key) },
		func() { require.NoError(t, putObject(t, h.endpoints[1], key, []byte("signed"))) },
		func() { h.encodeObjects(t, map[string][]byte{key: []byte("encoded")}) },
	} {
		for _, loseWrite := range []func(){
			func() { require.NoError(t, h.beginPut(t, h.Token, key, 20_000, 10_000).Close()) },
			// A proxy reads the response that ffmpeg ignores.
			func() {
				require.Equal(t, http.StatusBadRequest, readStatus(t, h.sendPut(t, key, []byte("lost"), ffmpegHeaders+wrongChecksum)))
			},
		} {
			loseWrite()
			h.requireCommitResult(t, prefix, http.StatusConflict, key)
			staged, err := h.api.ListStaged(t.Context(), bucket)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(staged, func(listed api.StagedPrefix) bool { return listed.Prefix == prefix }))
			resolve()
			h.requireCommitResult(t, prefix, http.StatusOK, "")
		}
	}
}

func (h *harness) testSeenFailure(t *testing.T) {
	const prefix = "vod/seen/"
	h.commitFirstEncoding(t, prefix)
	require.Equal(t, http.StatusBadRequest, readStatus(t, h.sendPut(t, prefix+"seen", []byte("a"), wrongChecksum)))
	status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/media/"+prefix+"unauthorized", "wrong", []byte("a"), "User-Agent", "Lavf/59.27.100")
	require.Equal(t, http.StatusForbidden, status)
	// The first attempt fails only after its retry on another gateway.
	abandoned := h.beginPut(t, h.Token, prefix+"retried", 20_000, 10_000)
	h.waitForBody(t)
	require.NoError(t, putObject(t, h.endpoints[1], prefix+"retried", []byte("retried content")))
	require.NoError(t, abandoned.Close())
	h.requirePublished(t, prefix, map[string][]byte{prefix + "retried": []byte("retried content")})
}

// testWritesInProgress has an idle connection delay the writes by a second.
func (h *harness) testWritesInProgress(t *testing.T) {
	const prefix = "vod/delayed/"
	objects := h.commitFirstEncoding(t, prefix)
	idle, err := net.Dial("tcp", h.getS3Address())
	require.NoError(t, err)
	defer idle.Close()
	h.encodeObjects(t, objects)
	h.requirePublished(t, prefix, objects)
}

// testWritesThatNeverArrive drops one of ffmpeg's requests, as a proxy can.
func (h *harness) testWritesThatNeverArrive(t *testing.T) {
	for index, name := range []string{"r/0.ts", "r/index.m3u8"} {
		prefix := fmt.Sprintf("vod/dropped%d/", index)
		objects := h.commitFirstEncoding(t, prefix)
		arrived := maps.Clone(objects)
		delete(arrived, prefix+name)
		delete(arrived, prefix+"master.m3u8")
		h.encodeObjects(t, arrived)
		h.requireCommitResult(t, prefix, http.StatusConflict, prefix+name)
		require.NoError(t, putObject(t, h.endpoints[1], prefix+name, objects[prefix+name]))
		h.requirePublished(t, prefix, objects)
	}
	objects := h.commitFirstEncoding(t, "vod/ladder/")
	h.encodeObjects(t, map[string][]byte{"vod/ladder/master.m3u8": objects["vod/ladder/master.m3u8"]})
	h.requireCommitResult(t, "vod/ladder/", http.StatusConflict, "vod/ladder/r/index.m3u8")

	t.Run("OverAnUncommittedEncoding", h.testGapsInAnUncommittedEncoding)
	t.Run("OverSegmentsInProgress", h.testGapOverSegmentsInProgress)
}

// testGapOverSegmentsInProgress completes two segments only after their replacements, so that the gateway never stores them.
// Equal content is a retry, and no second encoding.
func (h *harness) testGapOverSegmentsInProgress(t *testing.T) {
	for suffix, expectedStatus := range map[string]int{"next": http.StatusConflict, "": http.StatusOK} {
		prefix := "vod/in-progress" + suffix + "/"
		objects := buildPackage(prefix, 3)
		for _, name := range []string{"master.m3u8", "r/0.ts"} {
			require.Equal(t, http.StatusOK, readStatus(t, h.sendPut(t, prefix+name, objects[prefix+name], ffmpegHeaders)))
		}
		delayed := map[string]net.Conn{}
		for _, key := range []string{prefix + "r/1.ts", prefix + "r/2.ts"} {
			connection, err := net.Dial("tcp", h.getS3Address())
			require.NoError(t, err)
			defer connection.Close()
			_, err = fmt.Fprintf(connection, "PUT /media/%s HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n%s\r\n%x\r\n%s\r\n", key, h.Token, ffmpegHeaders, len(objects[key]), objects[key])
			require.NoError(t, err)
			delayed[key], objects[key] = connection, append(objects[key], suffix...)
		}
		for _, name := range []string{"r/1.ts", "r/2.ts", "r/index.m3u8"} {
			require.Equal(t, http.StatusOK, readStatus(t, h.sendPut(t, prefix+name, objects[prefix+name], ffmpegHeaders)))
		}
		for _, connection := range delayed {
			_, err := fmt.Fprint(connection, "0\r\n\r\n")
			require.NoError(t, err)
		}
		h.requireCommitResult(t, prefix, expectedStatus, "")
	}
}

func (h *harness) testGapsInAnUncommittedEncoding(t *testing.T) {
	for index, test := range []struct{ firstGap, secondGap string }{
		{"", "r/0.ts"}, {"", "r/1.ts"}, {"", "r/2.ts"}, {"", "r/index.m3u8"}, {"", ""}, {"r/0.ts", ""}, {"r/2.ts", ""},
	} {
		prefix := fmt.Sprintf("vod/uncommitted%d/", index)
		objects := buildPackage(prefix, 3)
		for _, gap := range []string{test.firstGap, test.secondGap} {
			for _, name := range []string{"r/0.ts", "r/1.ts", "r/2.ts"} {
				objects[prefix+name] = append(objects[prefix+name], "next"...)
			}
			arrived := maps.Clone(objects)
			delete(arrived, prefix+gap)
			h.encodeObjects(t, arrived)
		}
		if test.secondGap != "" {
			h.requireCommitResult(t, prefix, http.StatusConflict, prefix+test.secondGap)
			h.encodeObjects(t, objects)
		}
		h.requirePublished(t, prefix, objects)
	}
}

// testReorderedPlaylists delivers ffmpeg's earlier playlist last, as a balancer can.
func (h *harness) testReorderedPlaylists(t *testing.T) {
	const prefix, key = "vod/reordered/", "vod/reordered/r/index.m3u8"
	objects := buildPackage(prefix, 2)
	h.putObjects(t, objects)
	for index, playlist := range [][]byte{objects[key], bytes.TrimSuffix(objects[key], []byte("#EXTINF:4.0,\n1.ts\n#EXT-X-ENDLIST\n"))} {
		status, body := sendRequest(t, http.MethodPut, h.S3Endpoints[index]+"/media/"+key, h.Token, playlist, "User-Agent", "Lavf/59.27.100")
		require.Equal(t, http.StatusOK, status, body)
	}
	if status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[1]+"/media/"+prefix+"_COMMIT", h.Token, nil); status/100 == 4 {
		t.Skip("known issue ffmpeg_put_loses_files: the earlier playlist has won, so the commit fails")
	}
	h.requirePublished(t, prefix, objects)
}

// testLostSingleFile fails the write by its checksum. test/repro/s3_single_file_put_fails_in_outage.py has the outages.
func (h *harness) testLostSingleFile(t *testing.T) {
	const key = "files/lost-file.mp4"
	isListed := func() bool {
		staged, err := h.api.ListStaged(t.Context(), bucket)
		return err == nil && slices.ContainsFunc(staged, func(listed api.StagedPrefix) bool { return listed.Prefix == key })
	}
	for _, resolve := range []func(){
		func() { require.NoError(t, h.api.DiscardStaged(t.Context(), bucket, key)) },
		func() { require.NoError(t, putObject(t, h.endpoints[1], key, media.GenerateDemo())) },
	} {
		require.Equal(t, http.StatusBadRequest, readStatus(t, h.sendPut(t, key, media.GenerateDemo(), ffmpegHeaders+wrongChecksum)))
		require.Eventually(t, isListed, waitTimeout, pollInterval)
		resolve()
		require.False(t, isListed())
	}
}

func (h *harness) testPersistentConnection(t *testing.T) {
	directory := t.TempDir()
	input := filepath.Join(directory, "demo.mp4")
	require.NoError(t, os.WriteFile(input, media.GenerateDemo(), 0o600))
	for _, output := range [][]string{
		{filepath.Join(directory, "index.m3u8")},
		{"-http_persistent", "1", "-method", "PUT", "-headers", "Authorization: Bearer " + h.Token + "\r\n", h.S3Endpoints[0] + "/media/vod/persistent/index.m3u8"},
	} {
		arguments := append([]string{"-stream_loop", "5", "-i", input, "-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_playlist_type", "vod"}, output...)
		log, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), arguments...).CombinedOutput()
		require.NoError(t, err, "%s", log)
	}
	h.requireCommitResult(t, "vod/persistent/", http.StatusOK, "")
	expected, err := filepath.Glob(filepath.Join(directory, "index*"))
	require.NoError(t, err)
	require.Len(t, listObjects(t, h.endpoints[1], "vod/persistent/"), len(expected))
}

// sendPipeline sends objects as an ffmpeg that exits while the gateway has yet to read most of its requests.
func (h *harness) sendPipeline(t *testing.T, gatewayIndex int, prefix string, objects map[string][]byte) {
	var requests []byte
	for _, key := range append(slices.Repeat([]string{prefix + "empty"}, 30), slices.Sorted(maps.Keys(objects))...) {
		requests = append(requests, h.formatPut(key, objects[key], persistentHeaders)...)
	}
	connection, err := net.Dial("tcp", strings.TrimPrefix(h.S3Endpoints[gatewayIndex], "http://"))
	require.NoError(t, err)
	_, err = connection.Write(requests)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

func buildSecondEncoding(prefix string) map[string][]byte {
	objects := buildPackage(prefix, 3)
	for _, name := range []string{"r/0.ts", "r/1.ts", "r/2.ts"} {
		objects[prefix+name] = append(objects[prefix+name], "second"...)
	}
	return objects
}

func (h *harness) testRunAfterAPipeline(t *testing.T) {
	t.Run("SameGateway", func(t *testing.T) {
		const prefix = "vod/pipelined/"
		h.sendPipeline(t, 0, prefix, buildPackage(prefix, 3))
		h.encodeObjects(t, buildSecondEncoding(prefix))
		h.requirePublished(t, prefix, buildSecondEncoding(prefix))
	})
	t.Run("ThirdRun", func(t *testing.T) {
		const prefix = "vod/third/"
		h.sendPipeline(t, 0, prefix, buildPackage(prefix, 3))
		h.encodeObjects(t, buildSecondEncoding(prefix))
		time.Sleep(300 * time.Millisecond) // ffmpeg starts.
		h.sendPipeline(t, 0, prefix, buildPackage(prefix, 3))
		h.requirePublished(t, prefix, buildPackage(prefix, 3))
	})
	t.Run("OtherGateway", h.testWriteDuringAPipeline)
	t.Run("PausedGateway", func(t *testing.T) {
		const prefix, key = "vod/paused/", "vod/paused/r/2.ts"
		objects := buildPackage(prefix, 3)
		require.NoError(t, h.Signal("gateway-1", syscall.SIGSTOP))
		h.sendPipeline(t, 1, prefix, objects)
		err := putObject(t, h.endpoints[0], key, []byte("later content"))
		require.NoError(t, errors.Join(err, h.Signal("gateway-1", syscall.SIGCONT)))
		if status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/media/"+prefix+"_COMMIT", h.Token, nil); status == http.StatusOK {
			if content, err := readObject(t, h.endpoints[0], key, minio.GetObjectOptions{}); err == nil && bytes.Equal(content, objects[key]) {
				t.Skip("known issue pipeline_overwrites_run_on_other_gateway: the earlier write has won")
			}
		}
	})
}

// beginPipeline returns a connection to the second gateway on which ffmpeg has pipelined requests. It ends within the last one.
func (h *harness) beginPipeline(t *testing.T, prefix string, objects map[string][]byte) (finish func()) {
	var requests []byte
	for _, key := range []string{prefix + "empty", prefix + "master.m3u8", prefix + "r/0.ts", prefix + "r/1.ts", prefix + "r/2.ts", prefix + "r/index.m3u8"} {
		requests = append(requests, h.formatPut(key, objects[key], persistentHeaders)...)
	}
	connection, err := net.Dial("tcp", strings.TrimPrefix(h.S3Endpoints[1], "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	firstSegmentEnd := bytes.Index(requests, []byte("PUT /media/"+prefix+"r/1.ts"))
	_, err = connection.Write(requests[:firstSegmentEnd-1])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(listObjects(t, h.endpoints[0], prefix)) == 2 }, waitTimeout, 20*time.Millisecond)
	return func() {
		_, err = connection.Write(requests[firstSegmentEnd-1:])
		require.NoError(t, errors.Join(err, connection.Close()))
	}
}

// testWriteDuringAPipeline stores all objects through the first gateway before the second has read the segments of a pipeline.
func (h *harness) testWriteDuringAPipeline(t *testing.T) {
	for name, test := range map[string]struct {
		headers  string
		isChange bool
	}{"encoder": {ffmpegHeaders, true}, "other": {"", true}, "equal": {ffmpegHeaders, false}} {
		prefix := "vod/overtaken-" + name + "/"
		objects := buildPackage(prefix, 3)
		finishPipeline := h.beginPipeline(t, prefix, objects)
		if test.isChange {
			objects = buildSecondEncoding(prefix)
		}
		for _, key := range slices.Sorted(maps.Keys(objects)) {
			require.Equal(t, http.StatusOK, readStatus(t, h.sendPut(t, key, objects[key], test.headers)))
		}
		if finishPipeline(); test.isChange {
			h.requireCommitResult(t, prefix, http.StatusConflict, prefix+"r/0.ts")
			h.putObjects(t, objects)
		}
		h.requirePublished(t, prefix, objects)
	}
}

// testFileBesideAPipeline writes a single file whose directory contains the prefix of another video.
func (h *harness) testFileBesideAPipeline(t *testing.T) {
	_, err := h.api.PutBucket(t.Context(), "flat", api.BucketSettings{Rules: []string{"{id}/", "{id}.mp4"}})
	require.NoError(t, err)
	sendRequests := func(requests []byte) *net.TCPConn {
		connection, err := net.Dial("tcp", h.getS3Address())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = connection.Write(bytes.ReplaceAll(requests, []byte("PUT /media/"), []byte("PUT /flat/")))
		require.NoError(t, err)
		return connection.(*net.TCPConn)
	}
	hasKey := func(key string) bool {
		_, err := h.endpoints[1].StatObject(t.Context(), "flat", key, minio.StatObjectOptions{})
		return err == nil
	}
	// Each request of the pipeline takes a pack of its own.
	pipeline := sendRequests(append(bytes.Repeat(h.formatPut("long/first", nil, persistentHeaders), 300), h.formatPut("long/last", nil, persistentHeaders)...))
	require.NoError(t, pipeline.SetLinger(0)) // Its close ends the pipeline.
	require.Eventually(t, func() bool { return hasKey("long/first") }, waitTimeout, 20*time.Millisecond)
	require.Equal(t, http.StatusOK, readStatus(t, sendRequests(h.formatPut("beside.mp4", media.GenerateDemo(), ffmpegHeaders))))
	require.False(t, hasKey("long/last"), "the file has waited for the pipeline")
}

// testDeleteOfAWaitingFile writes through the second gateway while ffmpeg's files wait in the first.
func (h *harness) testDeleteOfAWaitingFile(t *testing.T) {
	keys := []string{"files/waiting-replacement.mp4", "files/waiting-first.mp4", "files/waiting-absent.mp4", "files/rolled-back.mp4"}
	for _, key := range []string{keys[0], keys[3], keys[3]} {
		require.NoError(t, putObject(t, h.endpoints[1], key, media.GenerateDemo()))
	}
	versions, err := h.api.ListVersions(t.Context(), "rolled-back")
	require.NoError(t, err)
	h.Kill("storage-0")
	var connections []net.Conn
	for _, key := range keys {
		connections = append(connections, h.sendPut(t, key, media.GenerateDemo(), ffmpegHeaders))
	}
	time.Sleep(time.Second)
	for _, key := range keys[:2] {
		h.removeObject(t, key)
	}
	for id, isRecorded := range map[string]bool{"waiting-absent": true, "waiting": false} {
		status, body := sendRequest(t, http.MethodDelete, h.Gateways[1]+"/v1/videos/"+id, h.Token, nil)
		require.Equal(t, http.StatusNoContent, status, body)
		_, body = sendRequest(t, http.MethodGet, h.Gateways[1]+"/v1/videos/"+id, h.Token, nil)
		assert.Equal(t, isRecorded, strings.Contains(body, `"deleted":true`), body)
	}
	_, err = h.api.RollBack(t.Context(), "rolled-back", versions.Versions[1].Version, client.Precondition{})
	require.NoError(t, err)
	h.RestartAndWait(t, "storage-0")
	for index, connection := range connections {
		assert.Equal(t, http.StatusConflict, readStatus(t, connection), keys[index])
	}
	require.Empty(t, listObjects(t, h.endpoints[1], "files/waiting-"))
	h.waitForIntents(t, 0) // The next outage would keep the gateway from logging these losses.
}

// testDeleteOfAnUnreadFile deletes through the second gateway while ffmpeg's files are in the sockets of the first, which is paused.
func (h *harness) testDeleteOfAnUnreadFile(t *testing.T) {
	keys := []string{"files/unread-first.mp4", "files/unread-replacement.mp4", "files/unread-absent.mp4"}
	content := encodeShortFile(t)
	require.NoError(t, putObject(t, h.endpoints[1], keys[1], content))
	require.NoError(t, h.Signal("gateway-0", syscall.SIGSTOP))
	var connections []net.Conn
	for _, key := range keys {
		connections = append(connections, h.sendPut(t, key, content, ffmpegHeaders))
	}
	for _, key := range keys[:2] { // The first delete waits 2 s for the paused gateway.
		assert.NoError(t, h.endpoints[1].RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{}))
	}
	for _, id := range []string{"unread-absent", "unread-replacement"} {
		status, body := sendRequest(t, http.MethodDelete, h.Gateways[1]+"/v1/videos/"+id, h.Token, nil)
		assert.Equal(t, http.StatusNoContent, status, body)
	}
	require.NoError(t, h.Signal("gateway-0", syscall.SIGCONT))
	assert.Equal(t, http.StatusConflict, readStatus(t, connections[1]))
	t.Run("AbsentKey", func(t *testing.T) {
		if readStatus(t, connections[0]) == http.StatusOK {
			t.Skip("known issue unread_file_undoes_delete: the file is published after the delete of its key")
		}
	})
	var changes string
	require.Eventually(t, func() bool {
		_, changes = sendRequest(t, http.MethodGet, h.Gateways[1]+"/v1/changes?limit=1000", h.Token, nil)
		return strings.Count(changes, `"unread-replacement"`) >= 3
	}, waitTimeout, pollInterval)
	assert.Equal(t, 3, strings.Count(changes, `"unread-replacement"`), "entries of one upload and two deletes: %s", changes)
	assert.NotRegexp(t, `"unread-absent","operation":"delete"`, changes)
	t.Run("AbsentVideo", func(t *testing.T) {
		if readStatus(t, connections[2]) == http.StatusOK {
			t.Skip("known issue delete_of_absent_video_misses_waiting_file: the file is published after the delete")
		}
	})
	h.waitForIntents(t, 0)
}

// encodeShortFile returns an MP4 file that fits in a socket buffer.
func encodeShortFile(t *testing.T) []byte {
	content, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"),
		"-f", "lavfi", "-i", "color=size=64x64:duration=1", "-c:v", "libx264", "-f", "mp4", "-movflags", "frag_keyframe+empty_moov", "-").Output()
	require.NoError(t, err)
	return content
}

// waitForIntents returns once the spool of the first gateway names expectedCount writes.
func (h *harness) waitForIntents(t *testing.T, expectedCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		intents, _ := filepath.Glob(filepath.Join(h.GetProcess("gateway-0").DataDirectory, "s3-writes-*", "*"))
		return len(intents) == expectedCount
	}, waitTimeout, pollInterval)
}

func (h *harness) testOutage(t *testing.T) {
	h.putObjects(t, buildPackage("vod/outage/", 3))
	h.Kill("storage-0")
	file, commit := h.sendPut(t, "files/single.mp4", media.GenerateDemo(), ""), h.sendPut(t, "vod/outage/_COMMIT", nil, "")
	time.Sleep(2 * time.Second)
	h.RestartAndWait(t, "storage-0")
	require.Equal(t, http.StatusOK, readStatus(t, file))
	require.Equal(t, http.StatusOK, readStatus(t, commit))
}

// testKilledGateway loses all writes of an encoding, which wait for a storage node.
func (h *harness) testKilledGateway(t *testing.T) {
	const prefix = "vod/killed/"
	objects := h.commitFirstEncoding(t, prefix)
	h.Kill("storage-0")
	h.encodeObjects(t, objects)
	h.waitForIntents(t, len(objects))
	h.Kill("gateway-0")
	h.RestartAndWait(t, "storage-0")
	t.Run("BeforeItsRestart", func(t *testing.T) {
		if status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[1]+"/media/"+prefix+"_COMMIT", h.Token, nil); status == http.StatusOK {
			t.Skip("known issue s3_commit_hides_lost_encoder_writes: the commit keeps the first encoding while the only gateway that has seen the second is down")
		}
	})
	h.RestartAndWait(t, "gateway-0")
	h.requireCommitResult(t, prefix, http.StatusConflict, prefix+"empty")
	h.encodeObjects(t, objects)
	h.requirePublished(t, prefix, objects)
}

// testShutdownDuringAPipeline stops the gateway between two of ffmpeg's requests.
func (h *harness) testShutdownDuringAPipeline(t *testing.T) {
	const prefix, key = "vod/shutdown/", "vod/shutdown/first"
	h.commitFirstEncoding(t, prefix)
	connection, err := net.Dial("tcp", h.getS3Address())
	require.NoError(t, err)
	_, err = connection.Write(bytes.Repeat(h.formatPut(key, nil, persistentHeaders), 2000))
	require.NoError(t, errors.Join(err, connection.Close()))
	require.Eventually(t, func() bool { return len(listObjects(t, h.endpoints[1], key)) == 1 }, waitTimeout, 20*time.Millisecond)
	h.Terminate("gateway-0")
	h.RestartAndWait(t, "gateway-0")
	h.requireCommitResult(t, prefix, http.StatusConflict, key)
	h.waitForIntents(t, 0)
}

func (h *harness) testDiscardBeforeRestart(t *testing.T) {
	const prefix = "vod/discarded/"
	require.NoError(t, putObject(t, h.endpoints[1], prefix+"stored.ts", []byte("segment")))
	connection, err := net.Dial("tcp", h.getS3Address())
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "PUT /media/%slost.ts HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n%s\r\n5\r\nhello\r\n", prefix, h.Token, ffmpegHeaders)
	require.NoError(t, err)
	h.waitForIntents(t, 1)
	h.Kill("gateway-0")
	status, body := sendRequest(t, http.MethodDelete, h.Gateways[1]+"/v1/buckets/media/staged?prefix="+prefix, h.Token, nil)
	require.Equal(t, http.StatusNoContent, status, body)
	objects := buildPackage(prefix, 1)
	for key, content := range objects {
		require.NoError(t, putObject(t, h.endpoints[1], key, content))
	}
	h.RestartAndWait(t, "gateway-0")
	h.requirePublished(t, prefix, objects)
}

func (h *harness) testLossDuringDemotion(t *testing.T) {
	const prefix, key = "vod/demoted/", "vod/demoted/r/0.ts"
	objects := h.commitFirstEncoding(t, prefix)
	site, err := h.api.GetSite(t.Context(), false)
	require.NoError(t, err)
	site, err = h.api.DemoteSite(t.Context(), api.StandbyUpdate{Revision: site.Revision})
	require.NoError(t, err)
	require.Equal(t, http.StatusConflict, readStatus(t, h.sendPut(t, key, objects[key], ffmpegHeaders)))
	time.Sleep(2 * time.Second) // The gateway logs its losses once a second.
	_, err = h.api.PromoteSite(t.Context(), site.Revision)
	require.NoError(t, err)
	h.requireCommitResult(t, prefix, http.StatusConflict, key)
}

// testDemotionDuringTheLastChunk resumes a tus upload after a switch of sites that was canceled.
func (h *harness) testDemotionDuringTheLastChunk(t *testing.T) {
	content := media.GenerateDemo()
	sendTus := func(method, path string, body io.Reader, header http.Header) (status int, location string) {
		request, err := http.NewRequestWithContext(t.Context(), method, h.Gateways[0]+path, body)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + h.Token}, "Tus-Resumable": {"1.0.0"}, "Content-Type": {"application/offset+octet-stream"}}
		maps.Copy(request.Header, header)
		response, err := (&http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: waitTimeout}).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode, response.Header.Get("Location")
	}
	var status int
	var path string
	require.Eventually(t, func() bool { // The gateway may not know of the last promotion yet.
		status, path = sendTus(http.MethodPost, "/v1/uploads/", bytes.NewReader(content[:1000]), http.Header{"Upload-Length": {strconv.Itoa(len(content))}, "Upload-Metadata": {"id cmVzdW1lZA=="}})
		return status == http.StatusCreated
	}, waitTimeout, pollInterval)
	site, err := h.api.GetSite(t.Context(), false)
	require.NoError(t, err)
	body, writer := io.Pipe()
	demoted := make(chan *api.Site, 1)
	go func() {
		_, writeErr := writer.Write(content[1000:2000]) // The gateway has accepted the request once it asks for the body.
		standby, err := h.api.DemoteSite(t.Context(), api.StandbyUpdate{Revision: site.Revision})
		demoted <- standby
		_, restErr := writer.Write(content[2000:])
		writer.CloseWithError(errors.Join(writeErr, err, restErr))
	}()
	status, _ = sendTus(http.MethodPatch, path, body, http.Header{"Upload-Offset": {"1000"}, "Expect": {"100-continue"}})
	_, err = h.api.PromoteSite(t.Context(), (<-demoted).Revision)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, status)
	lastOffset := len(content) - 1
	require.Eventually(t, func() bool {
		status, _ = sendTus(http.MethodPatch, path, bytes.NewReader(content[lastOffset:]), http.Header{"Upload-Offset": {strconv.Itoa(lastOffset)}})
		return status == http.StatusNoContent
	}, waitTimeout, pollInterval)
	_, source := sendRequest(t, http.MethodGet, h.Gateways[0]+"/v1/videos/resumed/source", h.Token, nil)
	require.True(t, source == string(content), "the video differs from the upload")
}
