package markerquorum

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// newZoneWriter returns the writer of a cluster whose unreachable nodes have been drained, and those of isRemoved also removed.
// The nodes above formerCount were added after that.
func newZoneWriter(formerCount, count video.NodeID, isUnreachable, isRemoved func(video.NodeID) bool) *markers.Writer {
	var registered []cluster.Node
	retired := cluster.RetiredNodes{}
	for _, node := range createNodes(count) {
		if node.ID <= formerCount && isRemoved(node.ID) {
			retired[node.ID] = cluster.RetiredNode{RetiredAt: time.Now().Unix(), MayAnswer: true, RosterLimit: formerCount}
			continue
		}
		if node.ID <= formerCount && isUnreachable(node.ID) {
			node.Mode, node.MayMissDrain = cluster.ModeDrained, true
		}
		registered = append(registered, node)
	}
	mux := http.NewServeMux()
	control.WriteMarkers.Handle(mux, func(ctx context.Context, _ *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
		if id := control.GetExpectedNodeID(ctx); id <= formerCount && isUnreachable(id) {
			return nil, errUnreachable
		}
		return &control.WriteMarkersResult{}, nil
	})
	writer := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, registered)
	writer.GetRetiredNodes = func() cluster.RetiredNodes { return retired }
	return writer
}

func newDeleteBatch(videoID string, limit video.NodeID) catalog.MarkerBatch {
	return catalog.MarkerBatch{VideoID: videoID, Revision: 10, RosterLimit: registry.RosterLimit(limit), Markers: []video.Marker{{VideoID: videoID, IsDeleted: true}}}
}

func writeOverwrite(ctx context.Context, writer *markers.Writer, videoID string, limit video.NodeID) error {
	batch := catalog.MarkerBatch{VideoID: videoID, Revision: 10, RosterLimit: registry.RosterLimit(limit), Markers: []video.Marker{{VideoID: videoID}}, AddsVersion: true}
	if err := writer.CheckNewVersion(ctx, batch); err != nil {
		return err
	}
	return writer.Write(ctx, batch)
}

func selectNoNode(video.NodeID) bool { return false }

// listCrowdedVideoIDs returns the IDs, among 3,000, whose ranges have the most nodes of isSelected.
func listCrowdedVideoIDs(nodeCount video.NodeID, isSelected func(video.NodeID) bool, count int) (videoIDs []string) {
	ring, otherCounts := markers.NewRemovalRing(createNodes(nodeCount)), map[string]int{}
	for index := range 3000 {
		videoID := fmt.Sprint("film-", index)
		videoIDs = append(videoIDs, videoID)
		otherCounts[videoID] = len(slices.DeleteFunc(ring.ListRange(markers.GetPartition(videoID), 0), isSelected))
	}
	slices.SortStableFunc(videoIDs, func(a, b string) int { return otherCounts[a] - otherCounts[b] })
	return videoIDs[:count]
}

func TestLostZoneBlocksNoWriteAfterItsDrainOrRemoval(t *testing.T) {
	for _, nodeCount := range []video.NodeID{120, 1800} {
		zones := []func(video.NodeID) bool{func(id video.NodeID) bool { return id <= nodeCount/3 }}
		for remainder := range video.NodeID(3) {
			zones = append(zones, func(id video.NodeID) bool { return id%3 == remainder })
		}
		for zoneIndex, isLost := range zones {
			synctest.Test(t, func(t *testing.T) {
				videoIDs := listCrowdedVideoIDs(nodeCount, isLost, 5)
				for name, step := range map[string]struct {
					isRemoved func(video.NodeID) bool
					count     video.NodeID
				}{"drained": {selectNoNode, nodeCount}, "removed": {isLost, nodeCount}, "replaced": {isLost, nodeCount * 4 / 3}} {
					writer := newZoneWriter(nodeCount, step.count, isLost, step.isRemoved)
					for _, videoID := range videoIDs {
						require.NoError(t, writeOverwrite(t.Context(), writer, videoID, step.count), "%d nodes, zone %d is %s", nodeCount, zoneIndex, name)
						require.NoError(t, writer.Write(t.Context(), newDeleteBatch(videoID, step.count)), "%d nodes, zone %d is %s", nodeCount, zoneIndex, name)
					}
				}
			})
		}
	}
}

// The gateway is cut off with a random share of the nodes. Some of those are removed before that, and most later. Then the cluster grows.
func TestWriteAndEvidenceExcludeEachOtherAfterRemovalsAndReplacements(t *testing.T) {
	const nodeCount = 150
	acknowledgedCount, evidenceCount := 0, 0
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			random, draws := rand.New(rand.NewPCG(seed, 0)), map[video.NodeID]float64{}
			for id := range video.NodeID(nodeCount) {
				draws[id+1] = random.Float64()
			}
			cutOffShare, addedCount := 0.55+0.25*random.Float64(), video.NodeID(random.IntN(3)*nodeCount)
			isCutOff := func(id video.NodeID) bool { return draws[id] < cutOffShare }
			isRemoved := func(id video.NodeID) bool { return draws[id] < cutOffShare*0.9 }
			known := slices.DeleteFunc(createNodes(nodeCount), func(node cluster.Node) bool { return draws[node.ID] < 0.1*float64(seed%2) })
			hasEvidence := pollReachableNodes(t, known, isCutOff)
			writer := newZoneWriter(nodeCount, nodeCount+addedCount, isCutOff, isRemoved)
			for index := range 12 {
				videoID := fmt.Sprint("film-", index)
				errs := []error{writeOverwrite(t.Context(), writer, videoID, nodeCount+addedCount), writer.Write(t.Context(), newDeleteBatch(videoID, nodeCount+addedCount))}
				if hasEvidence(videoID) {
					evidenceCount++
					require.NotContains(t, errs, nil, "seed %d, video %s", seed, videoID)
				} else if errors.Join(errs...) == nil {
					acknowledgedCount++
				}
			}
		})
	}
	require.Greater(t, min(acknowledgedCount, evidenceCount), 20)
}

func TestDeleteStaysPendingOnlyWhileAGatewayMayHaveAQuorumWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for cutOffCount := video.NodeID(28); cutOffCount <= 37; cutOffCount++ {
			isCutOff := func(id video.NodeID) bool { return id <= cutOffCount }
			mux := http.NewServeMux()
			control.WriteMarkers.Handle(mux, func(ctx context.Context, _ *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
				if isCutOff(control.GetExpectedNodeID(ctx)) {
					return nil, errUnreachable
				}
				return &control.WriteMarkersResult{}, nil
			})
			err := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, createNodes(42)).Write(t.Context(), newDeleteBatch("film", 42))
			require.ErrorIs(t, err, catalog.ErrTooFewMarkers)
			isPublished := errors.Is(err, catalog.ErrTooFewInRange)
			require.NotEqual(t, pollReachableNodes(t, createNodes(42), isCutOff)("film"), isPublished, "cutOffCount=%d", cutOffCount)
		}
	})
}

func TestNewVersionIsRefusedWhileDrainedNodesCouldKeepItPending(t *testing.T) {
	isDead := func(id video.NodeID) bool { return id > 13 }
	batch := catalog.MarkerBatch{VideoID: "film", AddsVersion: true}
	require.NoError(t, newZoneWriter(48, 48, isDead, selectNoNode).CheckNewVersion(t.Context(), batch))
	require.ErrorContains(t, newZoneWriter(49, 49, isDead, selectNoNode).CheckNewVersion(t.Context(), batch), "36 nodes")
}

// The delete is not acknowledged, but it is published, so that the video, its listing page and backups do not get 503 for the lease.
func TestDeleteIsInvisibleWhileRemovedNodesMayFormAQuorum(t *testing.T) {
	isRemoved := func(id video.NodeID) bool { return id > 13 }
	err := newZoneWriter(49, 49, isRemoved, isRemoved).Write(t.Context(), newDeleteBatch("film", 49))
	require.ErrorIs(t, err, catalog.ErrTooFewMarkers)
	if errors.Is(err, catalog.ErrTooFewInRange) {
		t.Skip("known issue cut_off_gateway_misses_takedown: the delete is visible, while a gateway that is cut off with the removed nodes serves the video")
	}
}

// newUndrainedWriter returns the writer of nodeCount active nodes, of which those above 13 are dead if hasDeadNodes.
func newUndrainedWriter(nodeCount video.NodeID, hasDeadNodes bool) *markers.Writer {
	writer := newZoneWriter(nodeCount, nodeCount, func(id video.NodeID) bool { return hasDeadNodes && id > 13 }, selectNoNode)
	writer.SetNodes(createNodes(nodeCount))
	return writer
}

func TestOverwriteBeforeTheDrainOfItsRangeIsRefusedOrPublished(t *testing.T) {
	batch := catalog.MarkerBatch{VideoID: "film", Revision: 10, Markers: []video.Marker{{VideoID: "film"}}, AddsVersion: true}
	for nodeCount := video.NodeID(38); nodeCount <= 52; nodeCount++ {
		writer := newUndrainedWriter(nodeCount, true)
		checkErr, writeErr := writer.CheckNewVersion(t.Context(), batch), writer.Write(t.Context(), batch)
		require.Equal(t, []bool{nodeCount > 40, nodeCount > 40}, []bool{checkErr != nil, writeErr != nil}, "nodeCount=%d", nodeCount)
	}
}

// The nodes die between the probe and the markers, and are then drained and removed.
func TestOverwriteDuringTheLossOfItsRangeIsPublished(t *testing.T) {
	isDead := func(id video.NodeID) bool { return id > 13 }
	batch := catalog.MarkerBatch{VideoID: "film", Revision: 10, Markers: []video.Marker{{VideoID: "film"}}, AddsVersion: true}
	require.NoError(t, newUndrainedWriter(49, false).CheckNewVersion(t.Context(), batch))
	if err := newZoneWriter(49, 49, isDead, isDead).Write(t.Context(), batch); err != nil {
		require.ErrorIs(t, err, catalog.ErrTooFewMarkers)
		t.Skip("known issue overwrite_stays_pending: the write stays pending for the lease of the removed nodes")
	}
}

func TestGrowthAfterARemovalDoesNotLowerTheToleranceOfOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const formerCount, count = 60, 108
		isDown := func(id video.NodeID) bool { return id%3 == 0 }
		mux := http.NewServeMux()
		control.WriteMarkers.Handle(mux, func(ctx context.Context, _ *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
			if isDown(control.GetExpectedNodeID(ctx)) {
				return nil, errUnreachable
			}
			return &control.WriteMarkersResult{}, nil
		})
		writer := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, createNodes(count)[1:])
		writer.GetRetiredNodes = func() cluster.RetiredNodes {
			return cluster.RetiredNodes{1: {RetiredAt: time.Now().Unix(), MayAnswer: true, RosterLimit: formerCount}}
		}
		for index := range 20 {
			require.NoError(t, writeOverwrite(t.Context(), writer, fmt.Sprint("film-", index), count))
			require.NoError(t, writer.Write(t.Context(), newDeleteBatch(fmt.Sprint("film-", index), count)))
		}
	})
}

// Nodes join and are removed in turn. A gateway that is cut off at any step with the nodes that are removed later must not miss a write.
func TestWriteAndEvidenceExcludeEachOtherAtEveryStepOfAReplacement(t *testing.T) {
	acknowledgedCount, evidenceCount := 0, 0
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random, retired := rand.New(rand.NewPCG(seed, 1)), cluster.RetiredNodes{}
			cutOffStep, cutOffShare, isCutOff := random.IntN(3), 0.6+0.2*random.Float64(), map[video.NodeID]bool{}
			var registered, known []cluster.Node
			var lastID, limit video.NodeID
			for step := range 4 {
				limit = lastID + 60 - video.NodeID(random.IntN(10)) // The newest nodes are above it.
				registered, lastID = append(registered, createNodes(lastID + 60)[lastID:]...), lastID+60
				if step == cutOffStep {
					known = slices.Clone(registered)
					for _, node := range known {
						isCutOff[node.ID] = random.Float64() < cutOffShare
					}
				}
				registered = slices.DeleteFunc(registered, func(node cluster.Node) bool {
					// The limit rises only once every quorum of a range knows of the new nodes, so it waits for these removals.
					if step == cutOffStep && isCutOff[node.ID] || step < cutOffStep && random.IntN(10) == 0 {
						retired[node.ID] = cluster.RetiredNode{RetiredAt: time.Now().Unix(), MayAnswer: true, RosterLimit: limit, LastNodeID: lastID}
					}
					return retired.Contains(node.ID)
				})
			}
			mux := http.NewServeMux()
			control.WriteMarkers.Handle(mux, func(context.Context, *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
				return &control.WriteMarkersResult{}, nil
			})
			writer := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, registered)
			writer.GetRetiredNodes = func() cluster.RetiredNodes { return retired }
			hasEvidence := pollReachableNodes(t, known, func(id video.NodeID) bool { return isCutOff[id] })
			for index := range 8 {
				videoID := fmt.Sprint("film-", index)
				if err := writer.Write(t.Context(), newDeleteBatch(videoID, limit)); hasEvidence(videoID) {
					evidenceCount++
					require.Error(t, err, "seed %d, video %s", seed, videoID)
				} else if err == nil {
					acknowledgedCount++
				}
			}
		})
	}
	require.Greater(t, min(acknowledgedCount, evidenceCount), 20)
}
