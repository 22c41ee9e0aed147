package cluster_test

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func (h harness) signalNodes(t *testing.T, signal syscall.Signal, names ...string) {
	for _, name := range names {
		require.NoError(t, h.Signal(name, signal))
	}
}

func (h harness) waitForStatus(t *testing.T, path string, expected int) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) { h.get(t, path).requireStatus(t, expected) }, waitTimeout, pollInterval)
}

func (h harness) requirePlayback(t *testing.T, record api.Video, expected []byte) {
	t.Helper()
	require.Equal(t, expected, h.readSegments(t, h.startStream(t, record)), record.ID)
}

// waitUntilMembersHaveApplied exceeds the interval in which a member confirms that it has all commits.
func (h harness) waitUntilMembersHaveApplied() { time.Sleep(1500 * time.Millisecond) }

func TestStartsContinueWithoutAMetadataMajority(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 14, Gateways: 2})
	members, restarted, content := h.ListNames(cluster.RoleMetadata), h.selectGateway(1), generateContent(1, 2*segmentBytes)
	warm, cold, deleted := h.upload(t, "warm", content), h.upload(t, "cold", content), h.upload(t, "deleted", content)
	replaced, unread := h.upload(t, "replaced", generateContent(2, 100)), h.upload(t, "unread", content)
	h.upload(t, "replaced", content)
	h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	linked := h.upload(t, "linked", content)
	h.get(t, "/v1/videos/linked/link").requireStatus(t, http.StatusOK)
	runningPaths := restarted.startStream(t, warm)
	h.requirePlayback(t, warm, content)
	h.waitUntilMembersHaveApplied()
	for _, name := range append([]string{"storage-0", "storage-1", "gateway-1"}, members[1:]...) {
		h.Kill(name)
	}
	require.NoError(t, h.Restart("gateway-1"))
	restarted.waitForStatus(t, "/readyz", http.StatusOK)

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		restarted.readSegments(t, runningPaths)
		require.Positive(t, restarted.readCounter(t, "demand_entries_total"), "the gateway answers the controller's polls")
	}, waitTimeout, pollInterval)
	for _, gateway := range []harness{h, restarted} {
		gateway.requirePlayback(t, cold, content)
		gateway.requirePlayback(t, replaced, content)
		require.Equal(t, content, gateway.readSegments(t, runningPaths))
		gateway.get(t, deleted.PlaybackPath).requireStatus(t, http.StatusNotFound)
		gateway.requirePlayback(t, decodeBody[api.Video](t, gateway.get(t, "/v1/videos/cold").requireStatus(t, http.StatusOK)), content)
		// A call that has waited for its timeout does not name this cause.
		gateway.put(t, "new", content).requireProblem(t, http.StatusServiceUnavailable, "the majority is down or cut off")
		gateway.send(t, http.MethodDelete, "/v1/videos/cold", nil).requireProblem(t, http.StatusServiceUnavailable, "the majority is down or cut off")
	}

	h.Kill(members[0])
	h.requirePlayback(t, warm, content)
	h.requirePlayback(t, linked, content)
	restarted.requirePlayback(t, cold, content)
	h.get(t, unread.PlaybackPath).requireProblem(t, http.StatusServiceUnavailable, "no member answers")
	for _, name := range []string{"storage-2", "storage-3", "storage-4"} {
		h.Kill(name)
	}
	h.get(t, warm.PlaybackPath).requireProblem(t, http.StatusServiceUnavailable, "no quorum")

	for _, name := range members {
		require.NoError(t, h.Restart(name))
	}
	restarted.waitForStatus(t, "/v1/videos/unread", http.StatusOK)
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.Equal(t, api.NodeUp, h.listNodeStates(t)["gateway-1"]) }, waitTimeout, pollInterval)
}

// The only member that answers, and the gateway's own last reads, precede the writes.
func TestLaggingMemberStartsNothingOutdated(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	members, writer, content := h.ListNames(cluster.RoleMetadata), h.selectGateway(1), generateContent(1, segmentBytes)
	records := map[string]api.Video{}
	for _, id := range []string{"kept", "replaced", "deleted", "rolled-back"} {
		records[id] = writer.upload(t, id, content)
	}
	writer.upload(t, "rolled-back", generateContent(2, 100))
	for _, record := range records {
		h.startStream(t, record)
	}
	h.waitUntilMembersHaveApplied()
	h.signalNodes(t, syscall.SIGSTOP, members[0], "gateway-0")
	time.Sleep(time.Second) // Messages that have reached the member's sockets would let it catch up.
	writer.upload(t, "replaced", generateContent(3, 100))
	writer.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	writer.send(t, http.MethodPost, "/v1/videos/rolled-back/versions/"+records["rolled-back"].Version+"/rollback", nil).requireStatus(t, http.StatusOK)
	records["new"] = writer.upload(t, "new", content)
	expected := map[string]string{"replaced": "", "rolled-back": "", "new": "", "deleted": "none"}
	for _, id := range []string{"replaced", "rolled-back", "new"} {
		expected[id] = decodeBody[api.Video](t, writer.get(t, "/v1/videos/"+id)).Version
	}
	h.Kill(members[1])
	h.Kill(members[2])
	h.signalNodes(t, syscall.SIGCONT, "gateway-0")

	requireNothingOutdated := func() (refusedCount int) {
		h.waitForStatus(t, records["kept"].PlaybackPath, http.StatusOK)
		for id, version := range expected {
			switch start := h.get(t, records[id].PlaybackPath); {
			case start.status == http.StatusServiceUnavailable:
				refusedCount++
			case id == "deleted":
				start.requireStatus(t, http.StatusNotFound)
			default:
				require.True(t, strings.Contains(string(start.body), version), "video %s: status %d: %.300s", id, start.status, start.body)
			}
		}
		return refusedCount
	}
	require.Equal(t, len(expected), requireNothingOutdated(), "from the gateway's cache")
	h.signalNodes(t, syscall.SIGCONT, members[0])
	t.Logf("the member has missed the writes of %d videos", requireNothingOutdated())
}

func TestOnlyAGatewayWithAFaultOfItsOwnIsUnready(t *testing.T) {
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	slow, stop, stopped := h.selectGateway(1), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for isStopped := false; !isStopped; {
			assert.NoError(t, h.Signal("gateway-1", syscall.SIGSTOP))
			select {
			case <-stop:
				isStopped = true
			case <-time.After(900 * time.Millisecond):
			}
			assert.NoError(t, h.Signal("gateway-1", syscall.SIGCONT))
			time.Sleep(100 * time.Millisecond)
		}
	}()
	slow.waitForStatus(t, "/readyz", http.StatusServiceUnavailable)
	h.get(t, "/readyz").requireStatus(t, http.StatusOK)
	close(stop)
	<-stopped
	slow.waitForStatus(t, "/readyz", http.StatusOK)

	h.signalNodes(t, syscall.SIGSTOP, append(h.ListNames(cluster.RoleStorage), h.ListNames(cluster.RoleMetadata)...)...)
	defer h.signalNodes(t, syscall.SIGCONT, append(h.ListNames(cluster.RoleStorage), h.ListNames(cluster.RoleMetadata)...)...)
	require.Never(t, func() bool {
		return h.get(t, "/readyz").status != http.StatusOK && slow.get(t, "/readyz").status != http.StatusOK
	}, 6*time.Second, pollInterval)
}

// The gateway misses the move of one fragment, and then lacks metadata and four other homes.
func TestMoveLeavesAVideoReadableWithoutMetadata(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 13, Gateways: 2})
	informed, content := h.selectGateway(1), generateContent(1, 3*segmentBytes)
	record := informed.upload(t, "film", content)
	playlistPath, source := h.listURIs(t, record.PlaybackPath)[0], record.Fragments[0][0]
	paths := h.listURIs(t, playlistPath)
	h.signalNodes(t, syscall.SIGSTOP, "gateway-0")
	informed.send(t, http.MethodPost, "/v1/nodes/"+source+"/drain", nil).requireStatus(t, http.StatusAccepted)
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.Equal(t, api.NodeDrained, informed.listNodeStates(t)[source]) }, waitTimeout, pollInterval)
	for _, name := range slices.Concat(h.ListNames(cluster.RoleMetadata), h.ListNames(cluster.RoleController), []string{"gateway-1"}) {
		h.Kill(name)
	}
	for _, servers := range record.Fragments[1:5] {
		h.Kill(servers[0])
	}
	h.signalNodes(t, syscall.SIGCONT, "gateway-0")

	h.waitForStatus(t, playlistPath, http.StatusOK) // The gateway has ruled out a takedown.
	require.Equal(t, content, h.readSegments(t, paths))
	h.requirePlayback(t, record, content)
}
