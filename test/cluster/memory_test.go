package cluster_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// readAllocatedBytes returns the sum of the gateway's allocations. A buffer that it reuses counts once.
func (h harness) readAllocatedBytes(t *testing.T) float64 {
	match := regexp.MustCompile(`\ngo_memstats_alloc_bytes_total (\S+)`).FindSubmatch(h.get(t, "/metrics").body)
	require.NotNil(t, match)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

func TestSmallRangesOfADeadServerWaitForTheMemoryOfTheirSegments(t *testing.T) {
	t.Parallel()
	// Reads get 48 MiB, which is three of these segments.
	const memoryBytes, largeSegmentBytes, segmentCount = 128 << 20, 16 << 20, 8
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2, MemoryBytes: memoryBytes, Policy: "static", AllowInjection: true, StorageCacheBytes: new(int64(0))})
	content := generateContent(1, segmentCount*largeSegmentBytes)
	uploaded := h.selectGateway(1).send(t, http.MethodPut, fmt.Sprint("/v1/videos/large?segment_bytes=", largeSegmentBytes), content)
	record := decodeBody[api.Video](t, uploaded.requireStatus(t, http.StatusCreated))
	h.Kill("gateway-1") // The remaining gateway has no free buffers from the upload.
	paths := h.startStream(t, record)
	for _, homes := range record.Fragments {
		h.send(t, http.MethodPut, "/v1/nodes/"+homes[0]+"/injection", []byte(`{"channels": 32, "shift_ms": 200}`)).requireStatus(t, http.StatusOK)
	}
	h.Kill(record.Fragments[1][0])

	previousBytes := h.readAllocatedBytes(t)
	var group sync.WaitGroup
	for index, segmentPath := range paths {
		group.Go(func() {
			offset := largeSegmentBytes/video.DataFragments - 50*(index%2) // Every second range begins in fragment 0.
			received := h.get(t, segmentPath, "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+99))
			assert.Equal(t, content[index*largeSegmentBytes+offset:][:100], received.body)
		})
	}
	group.Wait()
	require.Less(t, h.readAllocatedBytes(t)-previousBytes, 1.5*memoryBytes)
}
