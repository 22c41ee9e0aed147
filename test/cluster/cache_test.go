package cluster_test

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
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// encodeClip returns an MP4 file with video and audio.
func encodeClip(t *testing.T) []byte {
	file := filepath.Join(t.TempDir(), "clip.mp4")
	arguments := "-v error -f lavfi -i testsrc2=s=320x180:r=10:d=64 -f lavfi -i sine=d=64 -c:v libx264 -preset ultrafast -g 10 -b:v 200k -b:a 16k " + file
	output, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	source, err := os.ReadFile(file)
	require.NoError(t, err)
	return source
}

func TestAudioIsReadOnceWithAFullCache(t *testing.T) {
	t.Parallel()
	source := encodeClip(t)
	const cacheBytes = 40 * segmentBytes
	h := startHarness(t, localcluster.Config{StorageNodes: 12, CacheBytes: cacheBytes})
	popular := h.upload(t, "popular", generateContent(1, cacheBytes))
	for range 5 {
		h.readSegments(t, h.startStream(t, popular))
	}
	videoPaths := h.startStream(t, decodeBody[api.Video](t, h.send(t, http.MethodPut, "/v1/videos/clip", source).requireStatus(t, http.StatusCreated)))
	var audioPaths []string
	for _, videoPath := range videoPaths {
		audioPaths = append(audioPaths, strings.Replace(videoPath, "/0/", "/1/", 1))
	}
	previous, half := h.sumCounter(t, "cache_misses_total"), len(videoPaths)/2
	h.readSegments(t, videoPaths[:half])
	pinnedAudio := h.readSegments(t, audioPaths[:half])
	for index := half; index < len(videoPaths); index++ {
		h.readSegments(t, []string{audioPaths[index], videoPaths[index]})
	}
	require.Equal(t, previous+len(videoPaths), h.sumCounter(t, "cache_misses_total"))
	h.readSegments(t, h.startStream(t, popular))
	require.Equal(t, pinnedAudio, h.readSegments(t, audioPaths[:half]))
}

func TestSmallRangeReadsOnlyItsFragments(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Policy: "static"})
	content := generateContent(1, segmentBytes-3)
	record := h.upload(t, "pilot", content)
	segmentPath := h.startStream(t, record)[0]
	requireRange := func(offset, length int) {
		require.Equal(t, content[offset:][:length], h.get(t, segmentPath, "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)).body)
	}
	requireRange(10, 100)
	requireRange(segmentBytes/video.DataFragments-50, 100)
	requireRange(len(content)-100, 100)
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.Equal(t, 4, h.countFragmentReads(t)) }, waitTimeout, pollInterval)

	file := h.findFragmentFile(t, record, 0)
	stored, err := os.ReadFile(file)
	require.NoError(t, err)
	stored[strings.Index(string(stored), string(content[10:110]))] ^= 1
	require.NoError(t, os.WriteFile(file, stored, 0o600))
	requireRange(10, 100)
}
