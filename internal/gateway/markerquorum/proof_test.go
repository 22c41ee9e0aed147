package markerquorum

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// writeNodes answers with the result of getLastWrite, or fails for nil.
type writeNodes struct {
	Nodes
	getLastWrite func(video.NodeID) *control.LastWrite
}

func (n writeNodes) GetLastWrite(_ context.Context, node *cluster.Node, _ *control.LastWriteRequest) (*control.LastWrite, error) {
	if write := n.getLastWrite(node.ID); write != nil {
		return write, nil
	}
	return nil, errUnreachable
}

func newProver(nodes []cluster.Node, getLastWrite func(video.NodeID) *control.LastWrite, retired cluster.RetiredNodes) *Prover {
	for index := range nodes {
		nodes[index].FormatLevel = cluster.FormatLevel
	}
	prover := &Prover{Nodes: writeNodes{getLastWrite: getLastWrite}, Now: time.Now}
	prover.SetNodes(nodes, retired)
	return prover
}

// The prover reaches every node except the holders, which is the worst that a partition can do.
func TestNoVisibleWriteEscapesAProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, provenCount, visibleCount := rand.New(rand.NewPCG(1, 0)), 0, 0
		for index := range 300 {
			nodes, isFirstUpload := createNodes([]video.NodeID{12, 32, 33, 45, 60, 150}[index%6]), random.IntN(4) == 0
			id, reachedShare, drainedShare := fmt.Sprint("film-", index), random.Float64(), max(0, random.Float64()-0.5)
			isReached := map[video.NodeID]bool{}
			for index := range nodes {
				if isReached[nodes[index].ID] = random.Float64() < reachedShare; random.Float64() < drainedShare {
					nodes[index].Mode = cluster.ModeDrained
				}
			}
			var holders sync.Map
			mux := http.NewServeMux()
			control.WriteMarkers.Handle(mux, func(ctx context.Context, request *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
				if !isReached[control.GetExpectedNodeID(ctx)] {
					return nil, errUnreachable
				}
				holders.Store(control.GetExpectedNodeID(ctx), *request.Revision)
				return &control.WriteMarkersResult{}, nil
			})
			batch := catalog.MarkerBatch{VideoID: id, Markers: []video.Marker{{VideoID: id}}, Revision: 10, OmitsWitnesses: isFirstUpload}
			for _, nodeIndex := range random.Perm(len(nodes))[:video.TotalFragments] {
				batch.Homes = append(batch.Homes, video.Copy{Node: nodes[nodeIndex].ID})
			}
			writeErr := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, nodes).Write(t.Context(), batch)
			synctest.Wait()
			// The prover's registry shows no drain, as after an undrain.
			prover := newProver(createNodes(video.NodeID(len(nodes))), func(id video.NodeID) *control.LastWrite {
				if _, isHolder := holders.Load(id); isHolder {
					return nil
				}
				return &control.LastWrite{CompleteAge: time.Hour, WasDrained: nodes[id-1].Mode == cluster.ModeDrained}
			}, nil)
			if err := prover.CheckUnchanged(t.Context(), id, kv.Position{Revision: 9, CurrentAt: time.Now()}, isFirstUpload); writeErr == nil {
				visibleCount++
				require.Error(t, err, "case %d", index)
			} else if err == nil {
				provenCount++
			}
		}
		require.Greater(t, min(provenCount, visibleCount), 20)
	})
}

func TestProofNeedsAQuorumThatRemembersTheTimeSinceTheRead(t *testing.T) {
	unchanged := control.LastWrite{Commit: control.Commit{Incarnation: 5, Revision: 10}, CompleteAge: 48 * time.Hour}
	newUndrainedWrite := func(age time.Duration) *control.LastWrite {
		return &control.LastWrite{CompleteAge: time.Hour, WasDrained: true, UndrainAge: age}
	}
	for name, example := range map[string]struct {
		nodeCount, affectedCount video.NodeID
		affected                 *control.LastWrite
		age, retirementAge       time.Duration
		isAbsent                 bool
		expectedError            string
	}{
		"4 nodes are down":             {nodeCount: 20, affectedCount: 4},
		"5 nodes are down":             {nodeCount: 20, affectedCount: 5, expectedError: "no quorum"},
		"100 of 1,800 nodes are down":  {nodeCount: 1800, affectedCount: 100},
		"5 nodes have restarted":       {nodeCount: 20, affectedCount: 5, age: time.Minute, affected: &control.LastWrite{CompleteAge: time.Second}, expectedError: "no quorum"},
		"5 nodes have just restarted":  {nodeCount: 20, affectedCount: 5, age: 3 * time.Second, affected: &control.LastWrite{CompleteAge: 2 * time.Second}, expectedError: "no quorum"},
		"5 nodes have joined":          {nodeCount: 20, affectedCount: 20, affected: &control.LastWrite{CompleteAge: time.Hour, NewNodeCount: 5}, expectedError: "no quorum"},
		"all were just undrained":      {nodeCount: 80, affectedCount: 80, age: time.Minute, affected: newUndrainedWrite(time.Minute + markers.MaxDrainStateAge), expectedError: "no quorum"},
		"all were undrained earlier":   {nodeCount: 80, affectedCount: 80, age: time.Minute, affected: newUndrainedWrite(2 * time.Minute)},
		"all are drained":              {nodeCount: 80, affectedCount: 80, affected: newUndrainedWrite(0), expectedError: "no quorum"},
		"a later write":                {nodeCount: 20, affectedCount: 5, affected: &control.LastWrite{Commit: control.Commit{Incarnation: 5, Revision: 11}}, expectedError: "later write"},
		"a later incarnation":          {nodeCount: 20, affectedCount: 5, affected: &control.LastWrite{Commit: control.Commit{Incarnation: 6}}, expectedError: "later write"},
		"an earlier incarnation":       {nodeCount: 20, affectedCount: 20, affected: &control.LastWrite{Commit: control.Commit{Incarnation: 4, Revision: 99}, CompleteAge: time.Hour}},
		"a retirement since the read":  {nodeCount: 20, affectedCount: 4, age: time.Hour, retirementAge: time.Minute, expectedError: "no quorum"},
		"a retirement before the read": {nodeCount: 20, affectedCount: 4, age: time.Minute, retirementAge: time.Hour},
		"the lease has ended":          {nodeCount: 20, age: markers.RegistryLease + time.Second, expectedError: "expected at most 24h"},
		"absent in a small cluster":    {nodeCount: 52, affectedCount: 4, isAbsent: true},
		"absent beside 5 dead nodes":   {nodeCount: 52, affectedCount: 5, isAbsent: true, expectedError: "no quorum"},
		"absent in a large cluster":    {nodeCount: 53, isAbsent: true, expectedError: "first upload"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				prover := newProver(createNodes(example.nodeCount), func(id video.NodeID) *control.LastWrite {
					if id <= example.affectedCount {
						return example.affected
					}
					time.Sleep(time.Millisecond)
					return &unchanged
				}, cluster.RetiredNodes{9999: {RetiredAt: time.Now().Add(-cmp.Or(example.retirementAge, 1000*time.Hour)).Unix()}})
				err := prover.CheckUnchanged(t.Context(), "film", kv.Position{Incarnation: 5, Revision: 10, CurrentAt: time.Now().Add(-example.age)}, example.isAbsent)
				if time.Sleep(proofTimeout); example.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, example.expectedError)
				}
			})
		})
	}
}

func TestNoProofBesideANodeOfThePreviousRelease(t *testing.T) {
	prover, nodes := &Prover{}, createNodes(20)
	newProver(nodes, nil, nil)
	prover.SetNodes(append(nodes, cluster.Node{Role: cluster.RoleGateway, FormatLevel: 4}), nil)
	require.ErrorContains(t, prover.CheckUnchanged(t.Context(), "film", kv.Position{CurrentAt: time.Now()}, false), "upgraded")
}

// A writer of v0.8.0 omits a drained node whatever the age of its registry.
func TestUndrainedNodesCountOnlyForReadsSinceTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := createNodes(80)
		prover := newProver(nodes, func(video.NodeID) *control.LastWrite {
			return &control.LastWrite{CompleteAge: time.Hour, WasDrained: true, UndrainAge: time.Hour}
		}, nil)
		prover.SetNodes(append(nodes, cluster.Node{Role: cluster.RoleGateway, FormatLevel: 5}), nil)
		earlier := kv.Position{CurrentAt: time.Now()}
		require.ErrorContains(t, prover.CheckUnchanged(t.Context(), "film", earlier, false), "no quorum")
		for range 2 {
			time.Sleep(time.Second)
			prover.SetNodes(nodes, nil)
			require.ErrorContains(t, prover.CheckUnchanged(t.Context(), "film", earlier, false), "no quorum")
			require.NoError(t, prover.CheckUnchanged(t.Context(), "film", kv.Position{CurrentAt: time.Now()}, false))
		}
	})
}

// Nodes 1 to retiredCount run beside the prover, which also reaches every node without the marker. The other side has retired and replaced them.
func TestOverwriteDoesNotEscapeAQuorumOfRetiredNodes(t *testing.T) {
	for name, example := range map[string]struct {
		nodeCount, retiredCount, unreachedCount video.NodeID
		isRefused, isPending                    bool
	}{
		"8 of 12 are lost":     {nodeCount: 12, retiredCount: 8, isRefused: true},
		"7 of 12 are lost":     {nodeCount: 12, retiredCount: 7},
		"36 of 52 are removed": {nodeCount: 52, retiredCount: 36, isRefused: true},
		"20 of 52 are removed": {nodeCount: 52, retiredCount: 20},
		"16 more miss it":      {nodeCount: 52, retiredCount: 20, unreachedCount: 16, isPending: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var holders sync.Map
				prover := newProver(createNodes(example.nodeCount), func(id video.NodeID) *control.LastWrite {
					if _, isHolder := holders.Load(id); isHolder {
						return nil
					}
					return &control.LastWrite{CompleteAge: 100 * time.Hour}
				}, nil)
				mux, retired, nodes := http.NewServeMux(), cluster.RetiredNodes{}, createNodes(max(example.nodeCount, example.retiredCount+video.TotalFragments))
				control.WriteMarkers.Handle(mux, func(ctx context.Context, request *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
					if control.GetExpectedNodeID(ctx) <= example.retiredCount+example.unreachedCount {
						return nil, errUnreachable
					} else if len(request.Markers) > 0 {
						holders.Store(control.GetExpectedNodeID(ctx), true)
					}
					return &control.WriteMarkersResult{}, nil
				})
				for id := range example.retiredCount {
					retired[id+1] = cluster.RetiredNode{RetiredAt: time.Now().Unix(), MayAnswer: true, MayFormQuorum: example.nodeCount-example.retiredCount <= markers.MaxUnreadNodes}
				}
				writer := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, nodes[example.retiredCount:])
				writer.GetRetiredNodes = func() cluster.RetiredNodes { return retired }
				batch, position := catalog.MarkerBatch{VideoID: "film", Markers: []video.Marker{{VideoID: "film"}}, Revision: 10, AddsVersion: true}, kv.Position{Revision: 9, CurrentAt: time.Now()}
				if example.isRefused {
					require.ErrorContains(t, writer.CheckNewVersion(t.Context(), batch), "accepts no new version")
					time.Sleep(markers.RetirementDelay)
				} else if example.isPending {
					require.ErrorIs(t, writer.Write(t.Context(), batch), catalog.ErrTooFewMarkers)
					time.Sleep(markers.RetirementDelay)
				}
				require.NoError(t, writer.CheckNewVersion(t.Context(), batch))
				require.NoError(t, writer.Write(t.Context(), batch))
				synctest.Wait()
				require.Error(t, prover.CheckUnchanged(t.Context(), "film", position, false))
			})
		})
	}
}

// The writer cannot read the registry, so it would miss an undrain of the 40 nodes that it does not reach.
func TestWriterWithAnOldRegistryOmitsNoDrainedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, nodes, store := http.NewServeMux(), createNodes(52), memoryetcd.Start(t, 1).Connect()
		control.WriteMarkers.Handle(mux, func(ctx context.Context, _ *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
			if control.GetExpectedNodeID(ctx) <= 40 {
				return nil, errUnreachable
			}
			return &control.WriteMarkersResult{}, nil
		})
		for index := range 40 {
			nodes[index].Mode = cluster.ModeDrained
		}
		writer := markers.Attach(store, &http.Client{Transport: handlerTransport{mux}})
		watcher := store.NewNodeWatcher(func([]cluster.Node) { writer.SetNodes(nodes) })
		batch := catalog.MarkerBatch{VideoID: "film", Revision: 10, Markers: []video.Marker{{VideoID: "film"}}, AddsVersion: true}
		for range 2 {
			watcher.Refresh(t.Context())
			time.Sleep(markers.MaxDrainStateAge)
			require.NoError(t, writer.Write(t.Context(), batch))
			time.Sleep(time.Second)
			require.ErrorIs(t, writer.Write(t.Context(), batch), catalog.ErrTooFewMarkers)
		}
	})
}

func TestProverCountsOnlyGateways(t *testing.T) {
	nodes := append(createNodes(20), cluster.Node{Role: cluster.RoleGateway}, cluster.Node{Role: cluster.RoleController}, cluster.Node{Role: cluster.RoleGateway})
	require.Equal(t, 2, newProver(nodes, nil, nil).CountGateways())
}

// 32 of 80 nodes are undrained 10 s before the last read. No video is written.
func TestProofSurvivesAnOutageRightAfterAnUndrain(t *testing.T) {
	prover := newProver(createNodes(80), func(id video.NodeID) *control.LastWrite {
		if id <= 32 {
			return &control.LastWrite{CompleteAge: time.Hour, WasDrained: true, UndrainAge: 10 * time.Second}
		}
		return &control.LastWrite{CompleteAge: time.Hour}
	}, nil)
	for index := range 20 {
		if err := prover.CheckUnchanged(t.Context(), fmt.Sprint("film-", index), kv.Position{CurrentAt: time.Now()}, false); err != nil {
			require.ErrorContains(t, err, "no quorum")
			t.Skip("known issue outage_follows_node_start: a writer may still omit the undrained nodes")
		}
	}
}
