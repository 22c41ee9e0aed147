package s3_test

import (
	"archive/tar"
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/gateway/restapi"
)

// buildArchive returns a small file that can be played.
func buildArchive(t *testing.T) []byte {
	files := fstest.MapFS{}
	for name, content := range buildPackage("", 1) {
		files[name] = &fstest.MapFile{Data: content}
	}
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(files))
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

// A view is read in several steps, and a commit is written in several. Gateway 1 is paused between them, while gateway 0 writes.
func TestPausedGateway(t *testing.T) {
	h := startHarness(t, 12)
	first, err := client.New(client.Config{Gateways: h.Gateways[:1], Token: h.Token})
	require.NoError(t, err)
	runDuringPause := func(t *testing.T, action func()) {
		require.NoError(t, h.Signal("gateway-1", syscall.SIGSTOP))
		defer func() { require.NoError(t, h.Signal("gateway-1", syscall.SIGCONT)) }()
		action()
	}
	stagePackage := func(t *testing.T, id string) (prefix string) {
		prefix = "vod/" + id + "/"
		var group sync.WaitGroup
		for key, content := range buildPackage(prefix, 1) {
			group.Go(func() { assert.NoError(t, putObject(t, h.endpoints[0], key, content)) })
		}
		group.Wait()
		return prefix
	}
	hasVideo := func(t *testing.T, id string) bool {
		_, err := first.GetVideo(t.Context(), id)
		require.True(t, err == nil || client.HasStatus(err, http.StatusNotFound), err)
		return err == nil
	}
	putInBackground := func(t *testing.T, key string, content []byte) <-chan error {
		result := make(chan error, 1)
		go func() { result <- putObject(t, h.endpoints[1], key, content) }()
		return result
	}

	t.Run("ReadsDuringTheFirstCommit", func(t *testing.T) {
		for round := range 4 {
			prefix := stagePackage(t, fmt.Sprint("read-", round))
			var isDone atomic.Bool
			var readCount atomic.Int64
			var readers sync.WaitGroup
			for range 16 {
				readers.Go(func() {
					for ; !isDone.Load(); readCount.Add(1) {
						_, err := readObject(t, h.endpoints[1], prefix+"empty", minio.GetObjectOptions{})
						assert.NotEqual(t, "NoSuchKey", minio.ToErrorResponse(err).Code)
					}
				})
			}
			require.Eventually(t, func() bool { return readCount.Load() > 50 }, waitTimeout, time.Millisecond)
			runDuringPause(t, func() {
				isDone.Store(true)
				require.NoError(t, putObject(t, h.endpoints[0], prefix+"_COMMIT", nil))
			})
			readers.Wait()
		}
	})

	t.Run("DeleteBeforeTheEndOfACommit", func(t *testing.T) {
		for round := range 4 {
			id := fmt.Sprint("delete-", round)
			prefix := stagePackage(t, id)
			result := putInBackground(t, prefix+"_COMMIT", nil)
			require.Eventually(t, func() bool { return hasVideo(t, id) }, waitTimeout, time.Millisecond)
			runDuringPause(t, func() {
				var remaining map[string][]byte
				if round%2 == 0 {
					require.NoError(t, first.DeleteVideo(t.Context(), id))
				} else {
					h.removeObject(t, prefix+"master.m3u8")
					remaining = buildPackage(prefix, 1)
					delete(remaining, prefix+"master.m3u8")
				}
				requireObjects(t, h.endpoints[0], prefix, remaining)
			})
			require.NoError(t, <-result)
			requireCode(t, "NoSuchKey", putObject(t, h.endpoints[1], prefix+"_COMMIT", nil))
		}
	})

	t.Run("CommitThatPrecedesItsObjects", func(t *testing.T) {
		connection, err := net.Dial("tcp", strings.TrimPrefix(h.S3Endpoints[1], "http://"))
		require.NoError(t, err)
		defer connection.Close()
		runDuringPause(t, func() {
			_, err := fmt.Fprintf(connection, "PUT /media/vod/abandoned/_COMMIT HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n", h.Token)
			require.NoError(t, err)
			time.Sleep(restapi.MinRequestPause + time.Second)
			stagePackage(t, "abandoned")
		})
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.False(t, hasVideo(t, "abandoned"), statusLine)
	})

	t.Run("CommitsThatFollowAPause", func(t *testing.T) {
		var prefixes []string
		runDuringPause(t, func() {
			time.Sleep(restapi.MinRequestPause + time.Second)
			prefixes = []string{stagePackage(t, "resumed-0"), stagePackage(t, "resumed-1")}
		})
		require.NoError(t, putObject(t, h.endpoints[1], prefixes[0]+"_COMMIT", nil))
		status, body := sendRequest(t, http.MethodPost, h.Gateways[1]+"/v1/buckets/media/commit", h.Token, fmt.Appendf(nil, `{"prefix": %q}`, prefixes[1]))
		require.Equal(t, http.StatusOK, status, body)
	})

	// The delete of the staged part finds the committed one, and logs its deletion after that one's. Its token cannot delete the video.
	t.Run("InterruptedDeleteOfATitle", func(t *testing.T) {
		const prefix = "vod/interrupted/"
		token, _ := h.addUploadToken(t, "uploader")
		require.NoError(t, putObject(t, h.endpoints[0], prefix+"committed.mp4", media.GenerateDemo()))
		h.commitPrefix(t, prefix)
		require.NoError(t, putObject(t, h.endpoints[0], prefix+"staged.mp4", []byte("part")))
		uploader := h.connect(t, 1, token)
		require.Eventually(t, func() bool {
			_, err := uploader.StatObject(t.Context(), bucket, prefix+"staged.mp4", minio.StatObjectOptions{})
			return err == nil
		}, waitTimeout, pollInterval)
		h.Kill("storage-0")
		result := make(chan error, 1)
		go func() {
			result <- uploader.RemoveObject(t.Context(), bucket, prefix+"staged.mp4", minio.RemoveObjectOptions{})
		}()
		time.Sleep(2 * time.Second)
		runDuringPause(t, func() {
			require.NoError(t, h.Restart("storage-0"))
			h.removeObject(t, prefix+"committed.mp4")
		})
		requireCode(t, "AccessDenied", <-result)
		hasKeys := len(listObjects(t, h.endpoints[0], prefix)) > 0
		require.Equal(t, hasKeys, hasVideo(t, "interrupted"), "whether the video exists, as a key does")
	})

	t.Run("PutAndDeleteDuringAPut", func(t *testing.T) {
		const roundCount = 16
		content := buildArchive(t)
		startedAt := time.Now()
		require.NoError(t, putObject(t, h.endpoints[1], "files/timing.mp4", content))
		duration := min(time.Since(startedAt), time.Second)
		for round := range roundCount {
			id := fmt.Sprint("file-", round)
			key := "files/" + id + ".mp4"
			result := putInBackground(t, key, content)
			time.Sleep(duration * time.Duration(round) / roundCount)
			runDuringPause(t, func() {
				require.NoError(t, putObject(t, h.endpoints[0], key, content))
				require.NoError(t, h.endpoints[0].RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{}))
			})
			if <-result == nil {
				require.Equal(t, hasVideo(t, id), len(listObjects(t, h.endpoints[0], key)) == 1, "whether %s exists, as its video does", key)
			}
		}
	})
}

// A pause beyond the timeout of a commit leaves it unconfirmed. Storing its pack again would undo the writes that have followed it.
func TestUnconfirmedPutIsNotAppliedTwice(t *testing.T) {
	const writerCount, pauseDuration = 12, 16 * time.Second
	h := startHarness(t, 12)
	formatKey := func(writer int) string { return fmt.Sprintf("vod/%d/a", writer) }
	var isDone atomic.Bool
	var writers sync.WaitGroup
	var sentCounts [writerCount]atomic.Int64
	for writer := range writerCount {
		writers.Go(func() {
			for !isDone.Load() {
				err := putObject(t, h.endpoints[1], formatKey(writer), fmt.Append(nil, sentCounts[writer].Add(1)))
				assert.True(t, err == nil || minio.ToErrorResponse(err).StatusCode == http.StatusServiceUnavailable, err)
			}
		})
	}
	var visibleKeys []string // Their PUT has taken effect, and is unanswered.
	for startedAt := time.Now(); len(visibleKeys) == 0 && time.Since(startedAt) < waitTimeout; {
		require.NoError(t, h.Signal("gateway-1", syscall.SIGCONT))
		time.Sleep(pollInterval + rand.N(pollInterval))
		require.NoError(t, h.Signal("gateway-1", syscall.SIGSTOP))
		for writer := range writerCount {
			if content, _ := readObject(t, h.endpoints[0], formatKey(writer), minio.GetObjectOptions{}); string(content) == fmt.Sprint(sentCounts[writer].Load()) {
				visibleKeys = append(visibleKeys, formatKey(writer))
			}
		}
	}
	isDone.Store(true)
	assert.NotEmpty(t, visibleKeys, "no pause has met a PUT between its commit and its response")
	time.Sleep(pauseDuration)
	for _, key := range visibleKeys {
		assert.NoError(t, putObject(t, h.endpoints[0], key, []byte("later")))
	}
	require.NoError(t, h.Signal("gateway-1", syscall.SIGCONT))
	writers.Wait()
	for _, key := range visibleKeys {
		content, err := readObject(t, h.endpoints[0], key, minio.GetObjectOptions{})
		require.NoError(t, err)
		assert.Equal(t, "later", string(content), key)
	}
}
