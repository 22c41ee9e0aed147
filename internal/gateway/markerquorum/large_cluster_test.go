package markerquorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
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
	poller := startPoller(t, &Removals{}, func(id video.NodeID) (*control.RemovalList, error) {
		if !isReachable(id) {
			return nil, errUnreachable
		}
		return &control.RemovalList{CompleteAge: time.Hour}, nil
	})
	poller.updateNodes(nodes, time.Time{})
	poller.pollNodes(t.Context(), time.Now().Add(-time.Minute))
	return func(videoID string) bool { return !poller.removals.GetPollTime(markers.GetPartition(videoID)).IsZero() }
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
		for _, divisor := range []video.NodeID{2, 3, 6, 9, 20} {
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

// listSuccessors returns the IDs of nodes in the order of the ring, from the first witness of videoID on.
func listSuccessors(nodes []cluster.Node, videoID string) (ids []video.NodeID) {
	start := markers.GetPosition(markers.NewRing(nodes).ListWitnesses(videoID)[0])
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	slices.SortFunc(ids, func(a, b video.NodeID) int {
		return cmp.Compare(markers.GetPosition(a)-start, markers.GetPosition(b)-start)
	})
	return ids
}

func TestEvidenceSurvivesAdjacentDeadNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := createNodes(72)
		dead := listSuccessors(nodes, "film")[:16]
		require.True(t, pollReachableNodes(t, nodes, func(id video.NodeID) bool { return !slices.Contains(dead, id) })("film"))
	})
}

// The reader reaches only the first nodes after the video's ID, and the writer only the others.
func TestRemovalAndEvidenceExcludeEachOtherAfterChangesOfTheRegistry(t *testing.T) {
	const nodeCount, changedCount = 100, 40
	for _, change := range []cluster.Mode{cluster.ModeActive, cluster.ModeDraining, cluster.ModeDrained, "rebuild", "unreported", "undrained", "removed"} {
		t.Run(string(change), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ids, registered := listSuccessors(createNodes(nodeCount), "film"), createNodes(nodeCount)
				readerNodes, retired := createNodes(nodeCount), cluster.RetiredNodes{}
				for _, id := range ids[:changedCount] {
					if registered[id-1].Mode = change; change == "unreported" {
						registered[id-1].Mode = cluster.ModeDrained
					} else if change == "undrained" {
						registered[id-1].Mode, readerNodes[id-1].Mode = cluster.ModeActive, cluster.ModeDrained
					} else if change == "removed" {
						retired[id] = cluster.RetiredNode{RetiredAt: time.Now().Add(-markers.RegistryLease).Unix(), MayAnswer: true}
					}
				}
				batch := catalog.MarkerBatch{VideoID: "film", Markers: []video.Marker{{VideoID: "film", IsDeleted: true}}}
				switch change {
				case "rebuild":
					batch.Incarnation = new(uint64(1))
				case "undrained": // The reader reaches these last.
					ids = slices.Concat(ids[changedCount:], ids[:changedCount])
				}
				registered = slices.DeleteFunc(registered, func(node cluster.Node) bool { return node.Mode == "rebuild" || node.Mode == "removed" })
				for readCount := 0; readCount <= nodeCount; readCount += 5 {
					isRead := func(id video.NodeID) bool { return slices.Contains(ids[:readCount], id) }
					poller := startPoller(t, &Removals{}, func(id video.NodeID) (*control.RemovalList, error) {
						if !isRead(id) {
							return nil, errUnreachable
						}
						return &control.RemovalList{CompleteAge: time.Hour, IsDrained: change == cluster.ModeDrained && slices.Contains(ids[:changedCount], id)}, nil
					})
					poller.updateNodes(readerNodes, time.Time{})
					poller.pollNodes(t.Context(), time.Now().Add(-time.Minute))
					hasEvidence := !poller.removals.GetPollTime(markers.GetPartition("film")).IsZero()

					mux := http.NewServeMux()
					control.WriteMarkers.Handle(mux, func(ctx context.Context, request *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
						if isRead(control.GetExpectedNodeID(ctx)) {
							return nil, errUnreachable
						} else if request.NeedsRosterLimit {
							return &control.WriteMarkersResult{RosterLimit: new(video.NodeID(nodeCount)), RosterNodes: ids}, nil
						}
						return &control.WriteMarkersResult{}, nil
					})
					writer := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, registered)
					writer.GetRetiredNodes = func() cluster.RetiredNodes { return retired }
					if err := writer.Write(t.Context(), batch); hasEvidence {
						require.ErrorIs(t, err, catalog.ErrTooFewMarkers, "readCount=%d", readCount)
					} else if readCount <= 25 && change != "rebuild" && change != "removed" {
						require.NoError(t, err, "readCount=%d", readCount)
					}
					require.True(t, hasEvidence || readCount < nodeCount)
				}
			})
		})
	}
}

func TestRemovalAndEvidenceExcludeEachOtherAfterAnUndrainInASmallCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readerNodes := createNodes(20)
		readerNodes[0].Mode = cluster.ModeDrained
		require.NoError(t, writeRemoval(t, "film", createNodes(20), func(id video.NodeID) bool { return id <= 5 }))
		require.False(t, pollReachableNodes(t, readerNodes, func(id video.NodeID) bool { return id > 5 })("film"))
		require.True(t, pollReachableNodes(t, readerNodes, func(id video.NodeID) bool { return id == 1 || id > 5 })("film"))
	})
}

func TestRemovedNodesOfARestoredBackupCountTowardNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, isReachable := createNodes(60), func(id video.NodeID) bool { return id > 40 }
		for index := range 40 {
			nodes[index].Mode, nodes[index].IsUnlisted = cluster.ModeDrained, true
		}
		require.NoError(t, writeRemoval(t, "film", nodes, isReachable))
		require.True(t, pollReachableNodes(t, nodes, isReachable)("film"))
	})
}

func TestRemovedNodesBlockRemovalsOnlyWhileAGatewayMayCountThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, retiredAt := http.NewServeMux(), time.Now().Unix()
		control.WriteMarkers.Handle(mux, func(context.Context, *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
			return &control.WriteMarkersResult{}, nil
		})
		removeVideo := func(mayAnswer bool) error {
			nodes, retired := createNodes(52), cluster.RetiredNodes{}
			for _, node := range nodes[12:] {
				retired[node.ID] = cluster.RetiredNode{RetiredAt: retiredAt, MayAnswer: mayAnswer}
			}
			writer := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, nodes[:12])
			writer.GetRetiredNodes = func() cluster.RetiredNodes { return retired }
			return writer.Write(t.Context(), catalog.MarkerBatch{VideoID: "film", Markers: []video.Marker{{VideoID: "film", IsDeleted: true}}})
		}
		require.NoError(t, removeVideo(false))
		require.ErrorIs(t, removeVideo(true), catalog.ErrTooFewInRange)
		time.Sleep(markers.RetirementDelay)
		require.NoError(t, removeVideo(true))
	})
}

func TestQuorumsGiveEvidenceOnlyWithinTheRegistryLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hasEvidence := func(outageDuration time.Duration, deadCount video.NodeID) bool {
			poller := startPoller(t, &Removals{}, func(id video.NodeID) (*control.RemovalList, error) {
				if id <= deadCount {
					return nil, errUnreachable
				}
				return &control.RemovalList{CompleteAge: 2 * outageDuration}, nil
			})
			poller.updateNodes(createNodes(100), time.Time{})
			poller.pollNodes(t.Context(), time.Now().Add(-outageDuration))
			return !poller.removals.GetPollTime(0).IsZero()
		}
		require.True(t, hasEvidence(markers.RegistryLease, 10))
		require.False(t, hasEvidence(markers.RegistryLease+time.Second, 10))
		require.False(t, hasEvidence(markers.RegistryLease+time.Second, 0))
	})
}

// The gateway is cut off with the nodes above survivorCount, which a rebuild has declared lost and replaced.
func TestRemovalAndEvidenceExcludeEachOtherAfterRunningNodesAreDeclaredLost(t *testing.T) {
	const nodeCount, replacementCount = 16, 12
	for survivorCount := range video.NodeID(7) {
		synctest.Test(t, func(t *testing.T) {
			cutOffAt, retired, nodes := time.Now(), cluster.RetiredNodes{}, createNodes(nodeCount+replacementCount)
			for _, node := range nodes[survivorCount:nodeCount] {
				retired[node.ID] = cluster.RetiredNode{RetiredAt: cutOffAt.Unix(), IsLost: true, MayAnswer: true, MayFormQuorum: survivorCount <= markers.MaxUnreadNodes}
			}
			mux := http.NewServeMux()
			control.WriteMarkers.Handle(mux, func(context.Context, *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
				return &control.WriteMarkersResult{}, nil
			})
			writer := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, slices.Delete(nodes, int(survivorCount), nodeCount))
			writer.GetRetiredNodes = func() cluster.RetiredNodes { return retired }
			for _, age := range []time.Duration{time.Minute, markers.RegistryLease, markers.RetirementDelay, 10 * markers.RetirementDelay} {
				time.Sleep(age - time.Since(cutOffAt))
				poller := newMarkerPoller(removalNodes{listRemovals: func(id video.NodeID) (*control.RemovalList, error) {
					if id <= survivorCount {
						return nil, errUnreachable
					}
					return &control.RemovalList{CompleteAge: 2 * age}, nil
				}}, &Removals{})
				poller.updateNodes(createNodes(nodeCount), cutOffAt)
				poller.pollNodes(t.Context(), cutOffAt)
				hasEvidence := !poller.removals.GetPollTime(markers.GetPartition("film")).IsZero()
				for _, takedown := range []video.Marker{{IsDeleted: true}, {Availability: &video.Availability{}}, {DenyList: &video.DenyList{}}, {PatternChange: &video.PatternChange{Order: 2}}, {Hiding: &video.Hiding{}}} {
					err := writer.Write(t.Context(), catalog.MarkerBatch{VideoID: "film", Revision: 10, Markers: []video.Marker{takedown}})
					require.Equal(t, hasEvidence, err != nil, "survivorCount=%d age=%s marker=%+v: %v", survivorCount, age, takedown, err)
				}
			}
		})
	}
}
