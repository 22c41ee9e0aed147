package takedown

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// startPoller returns a poller of the storage nodes 1 to 20.
func startPoller(t *testing.T, removals *markedRemovals, listRemovals func(video.NodeID) (*control.RemovalList, error)) *markerPoller {
	mux := http.NewServeMux()
	control.ListRemovals.Handle(mux, func(ctx context.Context, _ *control.ListRemovalsRequest) (*control.RemovalList, error) {
		return listRemovals(control.GetExpectedNodeID(ctx))
	})
	poller := newMarkerPoller(&http.Client{Transport: handlerTransport{mux}}, removals)
	for id := range video.NodeID(20) {
		poller.updateNodes([]cluster.Node{{ID: id + 1, Role: cluster.RoleStorage, Mode: cluster.ModeActive, Address: "storage"}}, time.Time{})
	}
	return poller
}

// pollNodes is one round of PollMarkers for all partitions.
func (p *markerPoller) pollNodes(ctx context.Context, catalogPolledAt time.Time) {
	isNeeded := map[int]bool{}
	for partition := range markers.PartitionCount {
		isNeeded[partition] = true
	}
	p.selectNodes(catalogPolledAt, isNeeded)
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
			poller := startPoller(t, &markedRemovals{}, func(id video.NodeID) (*control.RemovalList, error) {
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
				require.Equal(t, example.hasQuorum, !poller.removals.getPollTime(partition).IsZero())
			}
		})
	}
}

func TestIncompleteCatalogIsNoEvidence(t *testing.T) {
	store, ctx := catalogtest.Start(t, 1), t.Context()
	purged, kept := video.Reference{ID: "film", Version: video.NewVersion()}, video.Reference{ID: "film", Version: video.NewVersion()}
	monitor := NewMonitor(store, slices.Values([]video.Reference{purged, kept}), func(video.Reference) {})
	monitor.shards[0].completeAt.Store(new(time.Now().Add(-time.Minute)))
	require.NoError(t, store.BeginIncarnation(ctx))
	monitor.pollShard(ctx, 0, 0)
	require.ErrorIs(t, monitor.CheckEvidence(ctx, kept, 8), kv.ErrUnavailable)

	poller := startPoller(t, &monitor.marked, func(id video.NodeID) (*control.RemovalList, error) {
		list := &control.RemovalList{CompleteAge: time.Hour}
		if id == 20 {
			list.Removals = []control.Removal{{Reference: purged}, {Reference: video.Reference{ID: "film"}, DeletionOrder: 7}}
		}
		return list, nil
	})
	poller.pollNodes(ctx, monitor.getOldestCatalogPoll())
	require.NoError(t, monitor.CheckEvidence(ctx, kept, 8))
	require.ErrorContains(t, monitor.CheckEvidence(ctx, kept, 7), "reports the removal")
	require.ErrorContains(t, monitor.CheckEvidence(ctx, purged, 8), "reports the removal")
	require.ErrorIs(t, monitor.CheckEvidence(ctx, purged, 8), kv.ErrNotFound)
}
