package cluster_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestAPI(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{
		StorageNodes: 12,
		Gateways:     2,
		CacheBytes:   1 << 20,
		ExtraFlags:   map[cluster.Role][]string{cluster.RoleGateway: {"--max-upload-bytes", "4MB"}},
	})
	other := h.selectGateway(1)
	content := generateContent(1, 20*segmentBytes+123)
	record := h.upload(t, "pilot", content)

	t.Run("record describes the upload", func(t *testing.T) {
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(content)), record.SHA256)
		require.EqualValues(t, len(content), record.Size)
		require.Equal(t, 21, record.SegmentCount)
		var homes []string
		for _, servers := range record.Fragments {
			homes = append(homes, servers[0])
		}
		require.ElementsMatch(t, h.ListNames(cluster.RoleStorage), homes)
		other.requireContent(t, record, content)
	})

	t.Run("sizes around the fragment and spool boundaries", func(t *testing.T) {
		for _, size := range []int{1, 7, 8, 9, segmentBytes, segmentBytes + 1, 256 << 10, 256<<10 + 1, 4_000_000} {
			sized := generateContent(2, size)
			other.requireContent(t, h.upload(t, "sized", sized), sized)
		}
	})

	t.Run("ranges and conditions", func(t *testing.T) {
		source := "/v1/videos/pilot/source"
		require.Equal(t, content[9_995:30_006], h.get(t, source, "Range", "bytes=9995-30005").requireStatus(t, http.StatusPartialContent).body)
		require.Equal(t, content[len(content)-5:], h.get(t, source, "Range", "bytes=-5").body)
		h.get(t, source, "Range", "bytes=999999-").requireProblem(t, http.StatusRequestedRangeNotSatisfiable, "bytes=999999-")
		h.get(t, source, "If-Match", `"other"`).requireProblem(t, http.StatusPreconditionFailed, "If-Match")
		for _, ignored := range []string{"items=0-3", "bytes=-0", "bytes=0-1,5-6"} {
			require.Equal(t, content, h.get(t, source, "Range", ignored).requireStatus(t, http.StatusOK).body, ignored)
		}

		segment := h.startStream(t, record)[1]
		require.Equal(t, content[segmentBytes+2:segmentBytes+6], h.get(t, segment, "Range", "bytes=2-5").requireStatus(t, http.StatusPartialContent).body)
		head := h.send(t, http.MethodHead, segment, nil).requireStatus(t, http.StatusOK)
		require.Equal(t, fmt.Sprint(segmentBytes), head.header.Get("Content-Length"))
		require.Equal(t, "*", head.header.Get("Access-Control-Allow-Origin"))
		h.get(t, segment, "If-None-Match", head.header.Get("Etag")).requireStatus(t, http.StatusNotModified)
		require.Equal(t, "no-store", h.get(t, segment, "If-Match", `"other"`).requireStatus(t, http.StatusPreconditionFailed).header.Get("Cache-Control"))
		preflight := h.send(t, http.MethodOptions, segment, nil, "Origin", "https://player.example", "Access-Control-Request-Method", "GET", "Access-Control-Request-Headers", "cmcd-request")
		require.Equal(t, "cmcd-request", preflight.header.Get("Access-Control-Allow-Headers"))
	})

	t.Run("partial writes change nothing", func(t *testing.T) {
		for name, value := range map[string]string{"Content-Range": "bytes 0-9/100", "Upload-Concat": "partial", "Upload-Offset": "10"} {
			h.send(t, http.MethodPut, "/v1/videos/pilot?segment_bytes=5", content[:10], name, value).requireProblem(t, http.StatusBadRequest, name)
			h.send(t, http.MethodDelete, "/v1/videos/pilot", nil, name, value).requireProblem(t, http.StatusBadRequest, name)
		}
		other.requireContent(t, record, content)
	})

	t.Run("a stream keeps its version through an overwrite", func(t *testing.T) {
		first, second := generateContent(3, 5*segmentBytes), generateContent(4, 3*segmentBytes)
		original := h.upload(t, "replaced", first)
		segments := h.startStream(t, original)
		require.NotEqual(t, original.Version, h.upload(t, "replaced", second).Version)
		require.Equal(t, first, other.readSegments(t, segments))
		other.requireContent(t, original, second)
	})

	t.Run("delete is visible on every gateway", func(t *testing.T) {
		deleted := h.upload(t, "deleted", content)
		other.requireContent(t, deleted, content)
		h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
		for _, target := range []string{"/v1/videos/deleted", "/v1/videos/deleted/source", deleted.PlaybackPath} {
			other.get(t, target).requireProblem(t, http.StatusNotFound, "deleted")
		}
	})

	t.Run("list pages in ID order", func(t *testing.T) {
		for _, id := range []string{"list.c", "list.a", "list.b"} {
			h.upload(t, id, content[:10])
		}
		page := decodeBody[api.VideoList](t, other.get(t, "/v1/videos?after=list.a&limit=2")).Videos
		require.Equal(t, []string{"list.b", "list.c"}, []string{page[0].ID, page[1].ID})
		require.Len(t, page, 2)
		require.Len(t, decodeBody[api.VideoList](t, h.get(t, "/v1/videos?prefix=list.&limit=1000000")).Videos, 3)
		require.JSONEq(t, `{"videos": []}`, string(h.get(t, "/v1/videos?prefix=none").body))
	})

	t.Run("bad uploads name the cause and stay invisible", func(t *testing.T) {
		h.put(t, "bad", nil).requireProblem(t, http.StatusUnprocessableEntity, "empty")
		h.send(t, http.MethodPut, "/v1/videos/bad", nil).requireProblem(t, http.StatusUnprocessableEntity, "empty")
		h.send(t, http.MethodPut, "/v1/videos/bad", content).requireProblem(t, http.StatusUnsupportedMediaType, "ffmpeg")
		h.send(t, http.MethodPut, "/v1/videos/bad?segment_bytes=0", content).requireProblem(t, http.StatusBadRequest, "segment_bytes")
		h.send(t, http.MethodPut, "/v1/videos/bad", make([]byte, 4_000_001), "Expect", "100-continue").requireProblem(t, http.StatusRequestEntityTooLarge, "4000000")
		h.get(t, "/v1/videos/bad").requireStatus(t, http.StatusNotFound)
	})

	t.Run("bad requests", func(t *testing.T) {
		for _, id := range []string{"", ".", "..", "../a", "a/b", "-a", "a%20b", "a%2Fb", strings.Repeat("a", 129)} {
			h.put(t, id, content).requireProblem(t, http.StatusBadRequest, "invalid video ID")
		}
		h.get(t, "/v1/videos", "Authorization", "").requireProblem(t, http.StatusUnauthorized, "token")
		h.get(t, "/v1/videos", "Authorization", "Bearer "+h.Token+"x").requireProblem(t, http.StatusUnauthorized, "token")
		h.get(t, "/v1/unknown").requireProblem(t, http.StatusNotFound, "/v1/unknown")
		h.send(t, http.MethodPost, "/v1/videos/pilot", nil).requireProblem(t, http.StatusMethodNotAllowed, "POST")
		h.get(t, "/v1/videos?limit=-1").requireProblem(t, http.StatusBadRequest, "limit")
		h.send(t, http.MethodPut, "/v1/videos/pilot/premiere", []byte(`{"expected_viewers": 5}`)).requireProblem(t, http.StatusBadRequest, "starts_at")
		h.get(t, "/v1/videos?prefix=100%").requireProblem(t, http.StatusBadRequest, "query string")
		past := []byte(`{"starts_at": "2020-01-31T20:00:00Z", "ramp_seconds": 600, "expected_viewers": 5}`)
		h.send(t, http.MethodPut, "/v1/videos/pilot/premiere", past).requireProblem(t, http.StatusBadRequest, "2020-01-31T20:10:00Z, expected a time after")
		for _, trailer := range []string{"x", "}", ` {"channels": 2}`} {
			h.send(t, http.MethodPut, "/v1/nodes/storage-0/injection", []byte(`{"channels": 1}`+trailer)).requireProblem(t, http.StatusBadRequest, "after top-level value")
		}
		h.send(t, http.MethodPut, "/v1/nodes/storage-0/injection", []byte(`{"channels": 1}`)).requireProblem(t, http.StatusForbidden, "--allow-injection")
		h.send(t, http.MethodPost, "/v1/nodes/storage-99/drain", nil).requireProblem(t, http.StatusNotFound, "storage-99")
		h.send(t, http.MethodDelete, "/v1/nodes/storage-0", nil).requireProblem(t, http.StatusConflict, "drain")
		h.send(t, http.MethodDelete, "/v1/nodes/metadata-0", nil).requireProblem(t, http.StatusBadRequest, "metadata member")
		for _, running := range []string{"gateway-1", "controller-0"} {
			h.send(t, http.MethodDelete, "/v1/nodes/"+running, nil).requireProblem(t, http.StatusConflict, "stop it")
		}
	})

	t.Run("every change of a signed path is refused", func(t *testing.T) {
		for _, signed := range []string{record.PlaybackPath, h.startStream(t, record)[0]} {
			for index := len("/play/"); index < len(signed); index++ {
				replacement := "b"
				if signed[index] == 'b' {
					replacement = "c"
				}
				h.get(t, signed[:index]+replacement+signed[index+1:]).requireProblem(t, http.StatusForbidden, "signature")
			}
		}
	})

	t.Run("nodes of every role are listed", func(t *testing.T) {
		nodes := decodeBody[api.NodeList](t, h.get(t, "/v1/nodes")).Nodes
		require.Len(t, nodes, len(h.Processes))
		for _, node := range nodes {
			require.EqualValues(t, h.GetProcess(node.Name).Role, node.Role)
			require.Equal(t, api.NodeUp, node.State, node.Name)
		}
	})
}
