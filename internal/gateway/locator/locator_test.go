package locator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const pausedNode, partialCopyID = 3, 99

// fleet has the same copies of every version. The gateway's registry lacks its nodes above knownCount.
type fleet struct {
	nodes                 []cluster.Node
	knownCount            int
	copies                []video.Copy
	addedNodes            sync.Map
	queryCount, readCount atomic.Int32 // of LocateCopies, and of the registry
}

func newLocator(f *fleet, nodeCount int) *Locator {
	for index := range nodeCount {
		f.nodes = append(f.nodes, cluster.Node{ID: video.NodeID(index + 1), Role: cluster.RoleStorage})
	}
	return &Locator{
		SendQuery: f.sendQuery,
		ListNodes: func(context.Context) []cluster.Node { return f.nodes[:f.knownCount] },
		AddNodes: func(nodes []cluster.Node) {
			for _, node := range nodes {
				f.addedNodes.Store(node.ID, nil)
			}
		},
	}
}

func (f *fleet) sendQuery(ctx context.Context, node video.NodeID, body []byte) ([]byte, error) {
	if _, isAdded := f.addedNodes.Load(node); int(node) > f.knownCount && !isAdded {
		return nil, fmt.Errorf("node %d is not registered", node)
	} else if node == pausedNode {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	mux := control.QueryMux{}
	control.LocateCopies.HandleQuery(mux, func(_ context.Context, request *control.LocateRequest) (*control.LocatedCopies, error) {
		f.queryCount.Add(1)
		located := &control.LocatedCopies{NewNodeCount: len(f.nodes) - int(request.LastNodeID)}
		for _, stored := range slices.DeleteFunc(slices.Clone(f.copies), func(stored video.Copy) bool { return stored.Node != node }) {
			for _, version := range request.Versions {
				located.Keys = append(located.Keys, stored.Key(version))
			}
		}
		return located, nil
	})
	control.DescribeCopy.HandleQuery(mux, func(_ context.Context, key *video.CopyKey) (*control.CopyDescription, error) {
		return &control.CopyDescription{IsWhole: key.ID != partialCopyID}, nil
	})
	control.ListNewNodes.HandleQuery(mux, func(_ context.Context, request *control.NewNodesRequest) (*control.NewNodes, error) {
		f.readCount.Add(1)
		return &control.NewNodes{Nodes: f.nodes[request.LastNodeID:]}, nil
	})
	return mux.ServeQuery(body, func(video.NodeID) error { return nil })
}

func TestMovedCopiesAreFoundAlsoOnNewNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home, moved := video.Copy{Node: 1, Fragment: 0, ID: 1}, []video.Copy{{Node: 20, Fragment: 1, ID: 2}, {Node: 22, Fragment: 2, ID: 3}}
		f := &fleet{knownCount: 20, copies: append([]video.Copy{home, {Node: 19, Fragment: 3, ID: partialCopyID}}, moved...)}
		locator, placement := newLocator(f, 22), &video.Placement{}
		placement.Homes[0] = home
		for range 2 {
			require.ElementsMatch(t, moved, locator.LocateCopies(t.Context(), placement))
			time.Sleep(time.Minute)
		}
		require.EqualValues(t, 1, f.readCount.Load())
	})
}

func TestUnreadableVideosShareABoundedRateOfQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{knownCount: 1000, copies: []video.Copy{{Node: 700, ID: 1}}}
		locator, startedAt := newLocator(f, 1000), time.Now()
		var viewers sync.WaitGroup
		for index := range 50 {
			viewers.Go(func() {
				for range 3 {
					assert.Equal(t, f.copies, locator.LocateCopies(t.Context(), &video.Placement{Record: video.Record{Version: video.Version{byte(index)}}}))
				}
			})
		}
		viewers.Wait()
		require.Less(t, time.Since(startedAt), 10*time.Second)
		require.LessOrEqual(t, float64(f.queryCount.Load()), 1000+500*time.Since(startedAt).Seconds())
		time.Sleep(time.Minute)
	})
}
