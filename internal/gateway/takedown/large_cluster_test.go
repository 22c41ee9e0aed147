package takedown

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

var errUnreachable = errors.New("injected failure")

func createNodes(count video.NodeID) (nodes []cluster.Node) {
	for id := range count {
		nodes = append(nodes, cluster.Node{ID: id + 1, Role: cluster.RoleStorage, Mode: cluster.ModeActive, Address: "storage"})
	}
	return nodes
}

func pollReachableNodes(t *testing.T, nodes []cluster.Node, isReachable func(video.NodeID) bool) (hasQuorum func(videoID string) bool) {
	poller := startPoller(t, &markedRemovals{}, func(id video.NodeID) (*control.RemovalList, error) {
		if !isReachable(id) {
			return nil, errUnreachable
		}
		return &control.RemovalList{CompleteAge: time.Hour}, nil
	})
	poller.updateNodes(nodes, time.Time{})
	poller.pollNodes(t.Context(), time.Now().Add(-time.Minute))
	return func(videoID string) bool { return !poller.removals.getPollTime(markers.GetPartition(videoID)).IsZero() }
}

func writeRemoval(t *testing.T, videoID string, nodes []cluster.Node, isReachable func(video.NodeID) bool) error {
	mux := http.NewServeMux()
	control.WriteMarkers.Handle(mux, func(ctx context.Context, _ *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
		if !isReachable(control.GetExpectedNodeID(ctx)) {
			return nil, errUnreachable
		}
		return &control.WriteMarkersResult{}, nil
	})
	batch := catalog.MarkerBatch{VideoID: videoID, Markers: []video.Marker{{VideoID: videoID, IsDeleted: true}}}
	return markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, nodes).Write(t.Context(), batch)
}

func TestLargeClusterHasEvidenceWithDeadNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, isReachable := createNodes(1800), func(id video.NodeID) bool { return id%100 != 0 }
		hasQuorum := pollReachableNodes(t, nodes, isReachable)
		for index := range 5000 {
			require.True(t, hasQuorum(fmt.Sprint("film-", index)), index)
		}
		require.NoError(t, writeRemoval(t, "film", nodes, func(id video.NodeID) bool { return id%3 != 0 }))
	})
}

// The writer reaches exactly the nodes that the reader does not, and 8 nodes have left its ring since the cut.
func TestRemovalAndEvidenceExcludeEachOtherInANetworkPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, acknowledgedCount, quorumCount := createNodes(200), 0, 0
		for _, divisor := range []video.NodeID{3, 6, 9, 20} {
			hasQuorum := pollReachableNodes(t, nodes, func(id video.NodeID) bool { return id%divisor != 0 })
			for index := range 25 {
				videoID := fmt.Sprint("film-", index)
				if writeRemoval(t, videoID, nodes[8:], func(id video.NodeID) bool { return id%divisor == 0 }) == nil {
					acknowledgedCount++
					require.False(t, hasQuorum(videoID), "video %s, divisor %d", videoID, divisor)
				} else if hasQuorum(videoID) {
					quorumCount++
				}
			}
		}
		require.Positive(t, min(acknowledgedCount, quorumCount))
	})
}
