package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestStalledDownloadsBlockNoOtherTransfer(t *testing.T) {
	t.Parallel()
	// The downloads' memory suffices for one segment.
	h := startHarness(t, localcluster.Config{StorageNodes: 12, ExtraFlags: map[cluster.Role][]string{cluster.RoleGateway: {"--memory-bytes", "512MiB"}}})
	const largeSegmentBytes = 16 << 20
	content := generateContent(1, 4*largeSegmentBytes)
	h.send(t, http.MethodPut, fmt.Sprint("/v1/videos/large?segment_bytes=", largeSegmentBytes), content).requireStatus(t, http.StatusCreated)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, h.gateway+"/v1/videos/large/source", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+h.Token)
	var stalled []io.Reader
	for range 6 {
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		stalled = append(stalled, response.Body)
	}

	h.requireContent(t, h.upload(t, "small", content[:segmentBytes]), content[:segmentBytes])
	// A gateway that had waited for the write timeout of these downloads would have ended them.
	for _, body := range stalled[:2] {
		received, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, received), "a spilled download has other bytes")
	}
}

func TestDownloadsStayOutOfThePlaybackClass(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	content := generateContent(1, 20*segmentBytes)
	h.upload(t, "pilot", content)
	require.Equal(t, content, h.get(t, "/v1/videos/pilot/source").body)
	loaded, err := credentials.Load(h.CredentialsDirectory)
	require.NoError(t, err)
	client := control.NewHTTPClient(loaded.NewTLSConfig())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		activeClasses := ""
		for index := range video.TotalFragments {
			response, err := client.Get("https://" + h.GetProcess(fmt.Sprint("storage-", index)).Address + "/metrics")
			require.NoError(t, err)
			text, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			activeClasses += fmt.Sprintf("%s", regexp.MustCompile(`operations_total{class="\w+"} [1-9]`).FindAll(text, -1))
		}
		require.Contains(t, activeClasses, "download")
		require.NotContains(t, activeClasses, "foreground")
	}, waitTimeout, pollInterval)
}

func TestRangeReadsOnlyItsSegments(t *testing.T) {
	t.Parallel()
	// This policy has no hedges, so the count is exact.
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Policy: "static"})
	content := generateContent(1, 100*segmentBytes)
	h.upload(t, "pilot", content)
	const first, end = segmentBytes + 5, 41*segmentBytes - 5
	received := h.get(t, "/v1/videos/pilot/source", "Range", fmt.Sprintf("bytes=%d-%d", first, end-1))
	require.Equal(t, content[first:end], received.body)

	const expectedReads = 40 * video.DataFragments
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.GreaterOrEqual(t, h.countFragmentReads(t), expectedReads) }, waitTimeout, pollInterval)
	// Up to 12 more reads may be those of the manifest.
	require.LessOrEqual(t, h.countFragmentReads(t), expectedReads+video.TotalFragments)
}

func (h harness) countFragmentReads(t require.TestingT) (count int) {
	for _, node := range decodeBody[api.NodeList](t, h.get(t, "/v1/nodes")).Nodes {
		count += int(node.FragmentReads)
	}
	return count
}
