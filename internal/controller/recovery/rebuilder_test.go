package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestRebuildToleratesFourNodesThatAreUpButListNoMarkers(t *testing.T) {
	ctx, store := t.Context(), catalogtest.Open(t, catalogtest.StartCredentials(t, 1))
	var backup bytes.Buffer
	_, err := store.WriteBackup(ctx, "cluster", &backup)
	require.NoError(t, err)
	_, err = store.RestoreBackup(ctx, "cluster", &backup)
	require.NoError(t, err)
	leadership, err := store.Campaign(ctx, cluster.Node{Name: "controller-0"})
	require.NoError(t, err)
	rebuilder := &Rebuilder{
		Catalog: leadership, Logger: slog.New(slog.DiscardHandler),
		Fleet: health.NewFleet(time.Hour, &pause.Clock{MaxTickGap: health.MaxTickGap}, leadership.Fence, nil, nil),
	}

	var failingCount atomic.Int32
	var nodes []cluster.Node
	for index := range int32(video.TotalFragments) {
		mux := http.NewServeMux()
		control.ListMarkers.Handle(mux, func(context.Context, *control.ListMarkersRequest) (*control.MarkerList, error) {
			if index < failingCount.Load() {
				return nil, errors.New("marker log has timed out")
			}
			return &control.MarkerList{}, nil
		})
		server := httptest.NewTLSServer(mux)
		t.Cleanup(server.Close)
		rebuilder.Client = server.Client()
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("storage-", index), Role: cluster.RoleStorage, ID: video.NodeID(index + 1), Address: server.Listener.Addr().String()})
	}
	for _, polled := range rebuilder.Fleet.SetNodes(ctx, nodes) {
		rebuilder.Fleet.RecordPoll(polled, health.PollResult{})
	}

	for _, count := range []int{video.ParityFragments + 1, video.ParityFragments, 0} {
		failingCount.Store(int32(count))
		err := rebuilder.advanceRebuild(ctx, nodes, registrationDelay)
		require.Equal(t, count > 0, err != nil, "%d failing nodes: %v", count, err)
		state, err := store.GetRebuildState(ctx)
		require.NoError(t, err)
		require.Equal(t, count > video.ParityFragments, state.IsIncomplete, "%d failing nodes", count)
		require.Len(t, state.AppliedNodes, video.TotalFragments-count)
		require.Equal(t, count > 0, rebuilder.IsPending(ctx), "deletion resumes only after every node's markers")
	}
}
