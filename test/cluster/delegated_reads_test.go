package cluster_test

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestViewersGatewayReadsTheBytes(t *testing.T) {
	t.Parallel()
	const segmentCount, gatewayCount = 30, 3
	owner := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: gatewayCount, CacheBytes: 16 << 20})
	// The senders alternate, so that neither adopts a stream.
	selectSender := func(requestIndex int) harness { return owner.selectGateway(1 + requestIndex%2) }
	// measureIncrease returns the increase of each counter of all gateways during action.
	measureIncrease := func(t require.TestingT, action func()) map[string]int {
		increase := map[string]int{"forwarded_bytes_total": 0, "delegated_bytes_total": 0, "cache_misses_total": 0, "manifest_reads_total": 0}
		for name := range increase {
			increase[name] = -owner.sumCounter(t, name)
		}
		action()
		for name := range increase {
			increase[name] += owner.sumCounter(t, name)
		}
		return increase
	}

	owner.runForwardingCheck(t, "no byte of a segment passes the owner", func(t require.TestingT) {
		content := generateContent(2, segmentCount*segmentBytes)
		paths := owner.startStream(t, owner.upload(t, "pilot", content))
		require.Equal(t, map[string]int{"forwarded_bytes_total": 0, "delegated_bytes_total": len(content), "cache_misses_total": segmentCount, "manifest_reads_total": 0},
			measureIncrease(t, func() {
				for index, segmentPath := range paths {
					require.True(t, bytes.Equal(content[index*segmentBytes:][:segmentBytes], selectSender(index).get(t, segmentPath).body))
				}
			}))
		increase := measureIncrease(t, func() {
			received := selectSender(0).get(t, paths[1], "Range", "bytes=7-").requireStatus(t, http.StatusPartialContent)
			require.True(t, bytes.Equal(content[segmentBytes+7:2*segmentBytes], received.body))
			require.Equal(t, fmt.Sprintf("bytes 7-%d/%d", segmentBytes-1, segmentBytes), received.header.Get("Content-Range"))
		})
		require.Equal(t, segmentBytes-7, increase["delegated_bytes_total"])
	})

	t.Run("requests beyond one viewer's rate are served on every gateway", func(t *testing.T) {
		const seekCount = 80 // Each makes two requests.
		content := generateContent(11, seekCount*segmentBytes)
		paths := owner.startStream(t, owner.upload(t, "shared", content))
		countRelayedSegments := func(index int) int {
			return owner.selectGateway(index).readCounter(t, "forwarded_bytes_total") / segmentBytes
		}
		previousCounts := []int{1: countRelayedSegments(1), 2: countRelayedSegments(2)}
		for index := seekCount - 1; index >= 0; index-- {
			gateway, expected := owner.selectGateway(index%gatewayCount), content[index*segmentBytes:][:segmentBytes]
			require.Equal(t, expected[:10], gateway.get(t, paths[index], "Range", "bytes=0-9").requireStatus(t, http.StatusPartialContent).body)
			require.True(t, bytes.Equal(expected, gateway.get(t, paths[index]).requireStatus(t, http.StatusOK).body), "segment %d", index)
		}
		for index := 1; index < gatewayCount; index++ {
			require.Greater(t, countRelayedSegments(index), previousCounts[index], "gateway %d relayed no segment, so none of its requests was excess", index)
		}
	})

	t.Run("the owner reloads a placement in which the sender finds a missing copy", func(t *testing.T) {
		content := generateContent(4, segmentCount*segmentBytes)
		record := owner.upload(t, "damaged", content)
		paths := owner.startStream(t, record)
		for fragment := range video.ParityFragments {
			require.NoError(t, os.Truncate(owner.findFragmentFile(t, record, fragment), 0))
		}
		lookupCount := owner.readCounter(t, "catalog_lookups_total")
		for index, segmentPath := range paths {
			require.True(t, bytes.Equal(content[index*segmentBytes:][:segmentBytes], selectSender(index).get(t, segmentPath).body))
		}
		require.Greater(t, owner.readCounter(t, "catalog_lookups_total"), lookupCount)
	})

	owner.runForwardingCheck(t, "a crowd shares the cache of the gateway that it reaches", func(t require.TestingT) {
		content := generateContent(3, segmentBytes)
		record := owner.upload(t, "premiere", content)
		increase := measureIncrease(t, func() {
			for range 10 {
				require.True(t, bytes.Equal(content, selectSender(0).readSegments(t, owner.startStream(t, record))))
			}
		})
		require.Equal(t, 1, increase["cache_misses_total"])
		require.Zero(t, increase["forwarded_bytes_total"])
	})

	owner.runForwardingCheck(t, "the owner relays only a package's small audio segments", func(t require.TestingT) {
		const playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXTINF:4,\n1.ts\n#EXT-X-ENDLIST\n"
		files := fstest.MapFS{
			"master.m3u8":      {Data: []byte("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"audio/index.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nvideo/index.m3u8\n")},
			"video/index.m3u8": {Data: []byte(playlist)}, "video/0.ts": {Data: generateContent(6, 70_000)}, "video/1.ts": {Data: generateContent(7, 900_000)},
			"audio/index.m3u8": {Data: []byte(playlist)}, "audio/0.ts": {Data: generateContent(8, 64_000)}, "audio/1.ts": {Data: generateContent(9, 200_000)},
		}
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		require.NoError(t, errors.Join(writer.AddFS(files), writer.Close()))
		record := decodeBody[api.Video](t, owner.send(t, http.MethodPut, "/v1/videos/ladder-"+rand.Text(), archive.Bytes()).requireStatus(t, http.StatusCreated))
		prefix := strings.TrimSuffix(owner.startStream(t, record)[0], "video/0.ts")
		increase := measureIncrease(t, func() {
			for index, name := range []string{"video/0.ts", "audio/0.ts", "video/1.ts", "audio/1.ts"} {
				require.True(t, bytes.Equal(files[name].Data, selectSender(index).get(t, prefix+name).body), name)
			}
		})
		require.Equal(t, 64_000, increase["forwarded_bytes_total"])
		require.Equal(t, 1_170_000, increase["delegated_bytes_total"])
	})

	file := filepath.Join(t.TempDir(), "clip.mp4")
	arguments := "-v error -f lavfi -i testsrc2=s=320x180:r=10:d=96 -f lavfi -i sine=d=96 -c:v libx264 -preset ultrafast -g 10 -b:v 200k -b:a 16k " + file
	output, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	source, err := os.ReadFile(file)
	require.NoError(t, err)
	owner.runForwardingCheck(t, "video and audio share one read in any order", func(t require.TestingT) {
		record := decodeBody[api.Video](t, owner.send(t, http.MethodPut, "/v1/videos/clip", source).requireStatus(t, http.StatusCreated))
		videoPaths, bodies := owner.startStream(t, record), sync.Map{}
		readPath := func(senderIndex int, path string) { bodies.Store(path, selectSender(senderIndex).get(t, path).body) }
		getAudioPath := func(videoPath string) string { return strings.Replace(videoPath, "/0/", "/1/", 1) }
		third := len(videoPaths) / 3
		increase := measureIncrease(t, func() {
			for _, videoPath := range videoPaths[:third] {
				readPath(0, videoPath)
				readPath(1, getAudioPath(videoPath))
			}
		})
		require.Equal(t, third, increase["cache_misses_total"])
		require.Less(t, increase["forwarded_bytes_total"], increase["delegated_bytes_total"]/5, "only the audio is relayed")
		increase = measureIncrease(t, func() {
			for _, videoPath := range videoPaths[third : 2*third] {
				readPath(0, getAudioPath(videoPath))
				readPath(1, videoPath)
			}
		})
		require.Equal(t, third, increase["cache_misses_total"])
		increase = measureIncrease(t, func() {
			for _, videoPath := range videoPaths[2*third:] {
				var group sync.WaitGroup
				group.Go(func() { readPath(1, getAudioPath(videoPath)+"?CMCD=bl%3D20000") })
				time.Sleep(20 * time.Millisecond) // as Shaka does
				group.Go(func() { readPath(0, videoPath) })
				group.Wait()
			}
		})
		require.Positive(t, increase["delegated_bytes_total"], "audio waits for the video that follows it closely")
		for path, body := range bodies.Range {
			require.True(t, bytes.Equal(owner.get(t, path.(string)).requireStatus(t, http.StatusOK).body, body.([]byte)), path)
		}
	})

	t.Run("a request that shares a delegated read outlasts its failure", func(t *testing.T) {
		content := generateContent(5, segmentBytes)
		record, sender := owner.upload(t, "paused", content), selectSender(0)
		forwardedPath, ownPath := owner.startStream(t, record)[0], sender.startStream(t, record)[0]
		signalHomes := func(signal syscall.Signal) {
			for _, holders := range record.Fragments[:video.ParityFragments+1] {
				require.NoError(t, owner.Signal(holders[0], signal))
			}
		}
		signalHomes(syscall.SIGSTOP)
		var group sync.WaitGroup
		group.Go(func() { assert.Equal(t, http.StatusOK, sender.get(t, forwardedPath).status) })
		time.Sleep(30 * time.Millisecond) // The delegated read has begun, and the pause is not noticed yet.
		group.Go(func() { assert.True(t, bytes.Equal(content, sender.get(t, ownPath).body)) })
		time.Sleep(2 * time.Second)
		signalHomes(syscall.SIGCONT)
		group.Wait()
	})
}
