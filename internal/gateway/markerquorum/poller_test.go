package markerquorum

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

type removalNodes struct {
	Nodes
	listRemovals func(video.NodeID) (*control.RemovalList, error)
}

func (n removalNodes) ListRemovals(_ context.Context, node *cluster.Node, _ *control.ListRemovalsRequest) (*control.RemovalList, error) {
	return n.listRemovals(node.ID)
}

// startPoller returns a poller of the storage nodes 1 to 20.
func startPoller(t *testing.T, removals *Removals, listRemovals func(video.NodeID) (*control.RemovalList, error)) *markerPoller {
	poller := newMarkerPoller(removalNodes{listRemovals: listRemovals}, removals)
	for id := range video.NodeID(20) {
		poller.updateNodes([]cluster.Node{{ID: id + 1, Role: cluster.RoleStorage, Mode: cluster.ModeActive, Address: "storage"}}, time.Time{})
	}
	return poller
}

// pollNodes is one round of Removals.Poll for all partitions.
func (p *markerPoller) pollNodes(ctx context.Context, catalogPolledAt time.Time) {
	isNeeded := map[int]bool{}
	for partition := range markers.PartitionCount {
		isNeeded[partition] = true
	}
	p.selectNodes(isNeeded)
	for range p.startCalls(ctx, catalogPolledAt, len(p.nodes)) {
		p.recordAnswer(<-p.answers)
	}
	p.updatePollTimes(catalogPolledAt)
}

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request.WithContext(context.Background()))
	return recorder.Result(), nil
}

func TestMarkerQuorumIntersectsEveryWrite(t *testing.T) {
	errDown := errors.New("injected failure")
	for name, example := range map[string]struct {
		affectedCount video.NodeID
		list          *control.RemovalList
		err           error
		mode          cluster.Mode
		hasQuorum     bool
	}{
		"4 nodes are down":         {affectedCount: 4, err: errDown, hasQuorum: true},
		"5 nodes are down":         {affectedCount: 5, err: errDown},
		"8 drained nodes are down": {affectedCount: 8, err: errDown, mode: cluster.ModeDrained}, // They may have been undrained.
		"8 drained nodes are up":   {affectedCount: 8, list: &control.RemovalList{CompleteAge: time.Hour, IsDrained: true}, mode: cluster.ModeDrained, hasQuorum: true},
		"5 nodes have restarted":   {affectedCount: 5, list: &control.RemovalList{CompleteAge: time.Second}},
		"5 nodes have joined":      {affectedCount: 5, list: &control.RemovalList{CompleteAge: time.Hour, NewNodeCount: 5}},
	} {
		t.Run(name, func(t *testing.T) {
			poller := startPoller(t, &Removals{}, func(id video.NodeID) (*control.RemovalList, error) {
				if id <= example.affectedCount {
					return example.list, example.err
				}
				return &control.RemovalList{CompleteAge: time.Hour}, nil
			})
			for id := range example.affectedCount {
				poller.nodes[id+1].Mode = example.mode
			}
			catalogPolledAt := time.Now().Add(-time.Minute)
			poller.clearRemovals()
			poller.updateNodes(nil, catalogPolledAt) // A lost catalog lists no nodes.
			poller.pollNodes(t.Context(), catalogPolledAt)
			for partition := range markers.PartitionCount {
				require.Equal(t, example.hasQuorum, !poller.removals.GetPollTime(partition).IsZero())
			}
		})
	}
}
