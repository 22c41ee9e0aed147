package cluster_test

import (
	"bytes"
	"net/http"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestTrickPlay(t *testing.T) {
	t.Parallel()
	// This policy has no hedges, so the counts are exact.
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2, Policy: "static"})
	record := decodeBody[api.Video](t, h.send(t, http.MethodPut, "/v1/videos/pilot", media.GenerateDemo()).requireStatus(t, http.StatusCreated))
	directory := path.Dir(h.listURIs(t, record.PlaybackPath)[0])
	picturePaths := h.listURIs(t, directory+"/keyframe-index.m3u8")
	require.Len(t, picturePaths, record.SegmentCount)

	segment := h.get(t, directory+"/1.m4s").body
	picture := h.get(t, picturePaths[1]).requireStatus(t, http.StatusOK)
	_, sample, _ := bytes.Cut(picture.body, []byte("mdat"))
	sampleOffset := bytes.Index(segment, []byte("mdat")) + 4
	require.Equal(t, segment[sampleOffset:][:len(sample)], sample)
	operationCount := h.sumCounter(t, "trick_play_disk_operations_total")
	require.InDelta(t, video.DataFragments*float64(sampleOffset+len(sample))/float64(len(segment))+0.5, operationCount, 0.5)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, video.DataFragments+operationCount, h.countFragmentReads(t), "the segment and the picture")
	}, waitTimeout, pollInterval)

	other := h.selectGateway(1)
	require.Equal(t, picture.body, other.get(t, picturePaths[1]).body)
	for _, gateway := range []harness{h, other} {
		require.Equal(t, picture.body[5:50], gateway.get(t, picturePaths[1], "Range", "bytes=5-49").requireStatus(t, http.StatusPartialContent).body)
		require.Equal(t, picture.header.Get("Content-Length"), gateway.send(t, http.MethodHead, picturePaths[1], nil).header.Get("Content-Length"))
		gateway.get(t, picturePaths[1], "If-None-Match", picture.header.Get("Etag")).requireStatus(t, http.StatusNotModified)
		gateway.get(t, picturePaths[1], "Range", "bytes=99999999-").requireStatus(t, http.StatusRequestedRangeNotSatisfiable)
	}
	for _, name := range []string{"keyframe-init.mp4", "keyframe-01.m4s", "keyframe-999.m4s", "keyframe-keyframe-1.m4s", "keyframe-1.m4s/"} {
		h.get(t, directory+"/"+name).requireStatus(t, http.StatusForbidden)
	}

	file := h.findFragmentFile(t, record, 0)
	stored, err := os.ReadFile(file)
	require.NoError(t, err)
	stored[bytes.Index(stored, segment[:sampleOffset])+sampleOffset+8] ^= 1
	require.NoError(t, os.WriteFile(file, stored, 0o600))
	require.Equal(t, picture.body, h.get(t, picturePaths[1]).body, "a damaged fragment is replaced")

	proxy := harness{h.Cluster, h.StartProxy(t)}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		cached := proxy.get(t, picturePaths[1])
		require.Equal(t, picture.body, cached.body)
		require.Equal(t, "HIT", cached.header.Get("X-Cache"))
	}, waitTimeout, pollInterval)
	h.send(t, http.MethodDelete, "/v1/videos/pilot", nil).requireStatus(t, http.StatusNoContent)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, gateway := range []harness{h, other, proxy} {
			for _, target := range []string{picturePaths[1], strings.Replace(picturePaths[1], "1.m4s", "index.m3u8", 1)} {
				require.Contains(t, []int{http.StatusForbidden, http.StatusNotFound}, gateway.get(t, target).status)
			}
		}
	}, 10*time.Second, pollInterval)
}

func TestAudioDuringTrickPlayReadsOnlyItsFragments(t *testing.T) {
	t.Parallel()
	source := encodeClip(t)
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Policy: "static"})
	record := decodeBody[api.Video](t, h.send(t, http.MethodPut, "/v1/videos/clip", source).requireStatus(t, http.StatusCreated))
	directory := path.Dir(path.Dir(h.startStream(t, record)[0]))
	h.get(t, directory+"/0/keyframe-0.m4s").requireStatus(t, http.StatusOK)
	previousCount := h.readCounter(t, "cache_misses_total")
	audioPaths := h.listURIs(t, directory+"/1/index.m3u8")
	audio := h.readSegments(t, audioPaths)
	missCount := h.readCounter(t, "cache_misses_total")
	require.Less(t, missCount-previousCount, 2*len(audioPaths))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, missCount, h.countFragmentReads(t), "each miss reads one fragment")
	}, waitTimeout, pollInterval)

	h.get(t, directory+"/0/0.m4s").requireStatus(t, http.StatusOK)
	require.Equal(t, audio, h.readSegments(t, audioPaths))
}
