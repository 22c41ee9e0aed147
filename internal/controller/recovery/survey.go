package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// sampledMarkerCount is the number of each node's markers whose records are searched for further nodes.
const sampledMarkerCount = 1000

// nodeSurvey is what one session of a storage node knows about its markers and about the other nodes.
type nodeSurvey struct {
	session         uint64
	snapshotID      uint64
	markerCount     int
	isPartial       bool
	isDamaged       bool
	roster          cluster.Roster
	lastIncarnation uint64
	// mayHaveOutdatedRoster is control.MarkerList.MayHaveOutdatedRoster.
	mayHaveOutdatedRoster bool
	reservedIncarnations  map[uint64]uint64 // see control.MarkerList
	// isHome has the nodes in the records of a sample of its copies. v0.5.0 stored no roster.
	isHome map[video.NodeID]bool
}

func surveyNode(ctx context.Context, nodes nodeSet, id video.NodeID) (*nodeSurvey, error) {
	request := control.ListMarkersRequest{SnapshotID: rand.Uint64()}
	summary, err := callNode(ctx, nodes, id, control.ListMarkers, &request)
	if err != nil {
		return nil, err
	}
	survey := &nodeSurvey{
		snapshotID: request.SnapshotID, markerCount: summary.TotalCount, isPartial: summary.IsPartial, isDamaged: summary.IsDamaged,
		roster: summary.Roster, lastIncarnation: summary.LastIncarnation, mayHaveOutdatedRoster: summary.MayHaveOutdatedRoster, isHome: map[video.NodeID]bool{},
		reservedIncarnations: summary.ReservedIncarnations,
	}
	request.PartitionCount = 1 + summary.TotalCount/sampledMarkerCount
	sample, err := callNode(ctx, nodes, id, control.ListMarkers, &request)
	if err != nil {
		return nil, err
	}
	for index := range sample.Stored {
		if record, err := catalog.DecodeMarkerRecord(&sample.Stored[index]); err == nil {
			for _, home := range record.Homes {
				survey.isHome[home.Node] = true
			}
		}
	}
	return survey, nil
}

func selectFullyReadNodes(surveys map[video.NodeID]*nodeSurvey) map[video.NodeID]bool {
	isRead := map[video.NodeID]bool{}
	for id, survey := range surveys {
		if !survey.isPartial {
			isRead[id] = true
		}
	}
	return isRead
}

func findLastIncarnation(surveys map[video.NodeID]*nodeSurvey) (last uint64) {
	for _, survey := range surveys {
		last = max(last, survey.lastIncarnation, survey.roster.GetRebuiltIncarnation(), survey.roster.ReservedIncarnation, survey.roster.DiscardedLogs.GetLastIncarnation())
	}
	return last
}

// isReservedByAnotherCatalog reports whether a client has used incarnation in a history other than ownHistories.
func isReservedByAnotherCatalog(surveys map[video.NodeID]*nodeSurvey, incarnation uint64, ownHistories []uint64) bool {
	for _, survey := range surveys {
		for history, reserved := range survey.reservedIncarnations {
			if reserved == incarnation && !slices.Contains(ownHistories, history) {
				return true
			}
		}
	}
	return false
}

// coverage compares the nodes whose markers can be read with those that may hold markers.
type coverage struct {
	// surveys are those of the nodes whose logs count.
	surveys  map[video.NodeID]*nodeSurvey
	retired  cluster.RetiredNodes
	expected map[video.NodeID]string
	unread   map[video.NodeID]string
	// answeredCount counts the readable nodes from before the loss, and emptiedCount those with a new disk or a damaged log.
	answeredCount, emptiedCount int
	// retiring has the lost nodes whose logs are not read at all. One that only lacks a disk stays a member.
	lost, retiring []video.NodeID
	// isRemoved has the lost nodes that a roster of v0.7.0 or earlier no longer lists. Only an outdated one made the rebuild wait for them.
	isRemoved map[video.NodeID]bool
	// lastNodeID is the highest ID that a roster has listed, or 0 without any.
	lastNodeID video.NodeID
	// rosterLimit is the highest Limit of any roster.
	rosterLimit video.NodeID
	// retention is the longest of any roster.
	retention time.Duration
	// discardedLogs are those of earlier rebuilds.
	discardedLogs cluster.DiscardedLogs
	// rebuiltIncarnation and reservedIncarnation are the highest of any roster.
	rebuiltIncarnation, reservedIncarnation uint64
	// hasEarlierRelease means that a node has run v0.6.0 since its last roster, and so may have dropped a higher one.
	hasEarlierRelease bool
}

// findRetiredNodes returns those in the rosters, and those of stored that no later rebuild has made members again.
func findRetiredNodes(stored cluster.RetiredNodes, surveys map[video.NodeID]*nodeSurvey) cluster.RetiredNodes {
	var latest cluster.Roster
	for _, survey := range surveys {
		latest.AddRetired(survey.roster.Retired, survey.roster.GetRebuiltIncarnation())
	}
	retired := cluster.RetiredNodes{}
	maps.Copy(retired, stored)
	for _, survey := range surveys {
		if incarnation := survey.roster.GetRebuiltIncarnation(); incarnation == latest.GetRebuiltIncarnation() {
			maps.DeleteFunc(retired, func(id video.NodeID, node cluster.RetiredNode) bool {
				return node.Incarnation < incarnation && survey.roster.Names[id] != ""
			})
		}
	}
	maps.Copy(retired, latest.Retired)
	return retired
}

// measureCoverage expects the nodes in any roster, and those in the registry or in records that are newer than all rosters, except retired.
func measureCoverage(state *registry.RebuildState, registered []cluster.Node, retired cluster.RetiredNodes, surveys map[video.NodeID]*nodeSurvey) *coverage {
	surveys = maps.Clone(surveys)
	maps.DeleteFunc(surveys, func(id video.NodeID, _ *nodeSurvey) bool {
		return retired.Contains(id) || slices.Contains(state.RetiringNodes, id)
	})
	roster, others := cluster.Roster{Names: map[video.NodeID]string{}}, map[video.NodeID]string{}
	for _, survey := range surveys {
		roster.Add(survey.roster)
		for id := range survey.isHome {
			others[id] = ""
		}
	}
	for _, node := range registered {
		others[node.ID] = node.Name
	}
	result := &coverage{
		surveys: surveys, retired: retired, reservedIncarnation: roster.ReservedIncarnation, retention: roster.Retention,
		expected: maps.Clone(roster.Names), unread: map[video.NodeID]string{}, lost: state.LostNodes, lastNodeID: roster.LastNodeID,
		rosterLimit: roster.Limit, discardedLogs: state.DiscardedLogs.Merge(roster.DiscardedLogs), rebuiltIncarnation: roster.GetRebuiltIncarnation(),
	}
	for _, survey := range surveys {
		result.hasEarlierRelease = result.hasEarlierRelease || survey.mayHaveOutdatedRoster
	}
	for id, name := range others {
		if id > roster.LastNodeID || surveys[id] != nil {
			result.expected[id] = cmp.Or(name, fmt.Sprint("node-", id))
		}
	}
	maps.DeleteFunc(result.expected, func(id video.NodeID, _ string) bool { return retired.Contains(id) })
	for id, name := range result.expected {
		survey := surveys[id]
		if survey == nil || survey.isPartial {
			result.unread[id] = name
		} else if survey.isDamaged || roster.Names[id] != "" && survey.roster.IsOfNewDisk() {
			result.emptiedCount++
		}
		if survey != nil && id <= state.LastNodeID {
			result.answeredCount++
		}
	}
	for _, id := range state.LostNodes {
		if surveys[id] == nil && result.unread[id] != "" {
			result.retiring = append(result.retiring, id)
		}
		for _, survey := range surveys {
			if surveys[id] == nil && id <= survey.roster.LastNodeID && survey.roster.Names[id] == "" {
				setEntry(&result.isRemoved, id, true)
			}
		}
	}
	return result
}

// isSufficient reports whether the readable nodes have a marker of every acknowledged write, or of
// every one that can still be recovered.
func (c *coverage) isSufficient() bool {
	isRemainder := len(c.retired) > 0 && c.emptiedCount == 0 && c.isExhaustive() // of a fleet that has lost the other nodes earlier
	if c.answeredCount < video.DataFragments && len(c.lost) == 0 && !isRemainder {
		return false // These few may not know of the others.
	}
	for id := range c.unread {
		if !slices.Contains(c.lost, id) {
			return len(c.unread)+c.emptiedCount <= markers.MaxUnreadNodes
		}
	}
	return true
}

// isExhaustive reports whether a roster proves that no further node exists.
func (c *coverage) isExhaustive() bool { return len(c.unread) == 0 && c.lastNodeID > 0 }

// intersectsEveryQuorum reports whether one of any MaxUnreadNodes+1 nodes is readable and has kept its disks.
func (c *coverage) intersectsEveryQuorum() bool {
	return c.answeredCount >= video.DataFragments && len(c.unread)+c.emptiedCount <= markers.MaxUnreadNodes
}

// listDiscardedLogs returns what later rebuilds must ignore of one partition, apart from the logs of the nodes that this one retires.
func (c *coverage) listDiscardedLogs(incarnation uint64, partition, partitionCount int) (logs cluster.DiscardedLogs) {
	addNodes := func(first, last video.NodeID) {
		logs = append(logs, cluster.DiscardedLog{
			FirstNode: first, LastNode: last, Incarnation: incarnation, FirstPartition: partition, LastPartition: partition, PartitionCount: partitionCount,
		})
	}
	for id := range c.unread {
		if !slices.Contains(c.retiring, id) {
			addNodes(id, id)
		}
	}
	if c.rosterLimit == 0 || !c.intersectsEveryQuorum() {
		return logs
	}
	// Nodes may exist that no roster lists. Under a limit they have counted toward no quorum.
	first := c.lastNodeID + 1
	for _, id := range slices.Sorted(maps.Keys(c.expected)) {
		if id > first {
			addNodes(first, id-1)
		}
		first = max(first, id+1)
	}
	addNodes(first, math.MaxUint32)
	return logs
}
