package markerquorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// proofFormatLevel is that from which every write has a revision and reaches its range.
	proofFormatLevel = 5
	// undrainFormatLevel is that from which every writer observes markers.MaxDrainStateAge.
	undrainFormatLevel = 6
	proofTimeout       = time.Second
	// retirementMargin allows for the errors of the cluster's time, and for writers that have not seen a retirement yet.
	retirementMargin = 10 * time.Second
)

// ErrChanged means that a storage node knows of a write that the read lacks.
var ErrChanged = errors.New("a storage node knows of a later write or recovery")

// Prover shows that a stale read of a video is still current. It is safe for concurrent use.
//
// No reader sees a write before markers.Writer has stored it on 5 nodes and, unless it is a first upload,
// on its range. So a quorum of nodes, each of which remembers the time since the read, includes a holder.
type Prover struct {
	Nodes Nodes
	// Now returns the cluster's time.
	Now   func() time.Time
	table atomic.Pointer[nodeTable]
}

type nodeTable struct {
	members      []*cluster.Node
	byID         map[video.NodeID]*cluster.Node
	ring         markers.RemovalRing
	lastNodeID   video.NodeID
	formatLevel  uint8
	retired      cluster.RetiredNodes
	gatewayCount int
	// upgradedAt is when the last table below undrainFormatLevel was replaced, or zero.
	upgradedAt time.Time
}

// SetNodes replaces the registered and the retired nodes.
func (p *Prover) SetNodes(nodes []cluster.Node, retired cluster.RetiredNodes) {
	table := &nodeTable{
		byID: map[video.NodeID]*cluster.Node{}, ring: markers.NewRemovalRing(nodes), formatLevel: cluster.GetLowestFormatLevel(nodes), retired: retired,
	}
	for index := range nodes {
		node := &nodes[index]
		if table.lastNodeID = max(table.lastNodeID, node.ID); node.Role == cluster.RoleStorage && !markers.IsRemoved(node) {
			table.members, table.byID[node.ID] = append(table.members, node), node
		} else if node.Role == cluster.RoleGateway {
			table.gatewayCount++
		}
	}
	if previous := p.table.Load(); previous != nil {
		if table.upgradedAt = previous.upgradedAt; previous.formatLevel < undrainFormatLevel {
			table.upgradedAt = time.Now()
		}
	}
	p.table.Store(table)
}

// CanProve reports whether all nodes are of a release that supports CheckUnchanged.
func (p *Prover) CanProve() bool {
	table := p.table.Load()
	return table != nil && len(table.members) > 0 && table.formatLevel >= proofFormatLevel
}

// CountGateways returns the number of registered gateways. CanProve must have returned true.
func (p *Prover) CountGateways() int { return p.table.Load().gatewayCount }

// CheckUnchanged returns nil if no write of videoID after position was visible when the call began.
// isAbsent means that the read has found no current version, so that a first upload may have followed it.
func (p *Prover) CheckUnchanged(ctx context.Context, videoID string, position kv.Position, isAbsent bool) error {
	age := time.Since(position.CurrentAt)
	if !p.CanProve() {
		return errors.New("the gateway has read no registry in which all nodes are upgraded")
	} else if age > markers.RegistryLease {
		return fmt.Errorf("the read is %s old, expected at most %s", age.Round(time.Minute), markers.RegistryLease)
	}
	table := p.table.Load()
	count := newProofCount(table, videoID, isAbsent)
	count.acceptsUndrained = table.formatLevel >= undrainFormatLevel && !position.CurrentAt.Before(table.upgradedAt)
	if len(count.targets) == 0 {
		return errors.New("no quorum of a large cluster can rule out a first upload")
	}
	for _, node := range table.retired {
		if p.Now().Sub(time.Unix(node.RetiredAt, 0)) < age+retirementMargin {
			count.retiredCount++
		}
	}
	answers := p.callNodes(count.targets, &control.LastWriteRequest{VideoID: videoID, LastNodeID: table.lastNodeID})
	for range count.targets {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case answer := <-answers:
			if answer.write == nil {
				continue
			} else if answer.write.Commit.Compare(control.Commit{Incarnation: position.Incarnation, Revision: position.Revision}) > 0 {
				return ErrChanged
			} else if age := time.Since(position.CurrentAt); answer.write.CompleteAge >= age && count.addAnswer(answer, age) {
				return nil
			}
		}
	}
	return fmt.Errorf("%d of %d storage nodes answer for the last %s, which is no quorum", count.clusterCount, len(count.targets), age.Round(time.Second))
}

type writeAnswer struct {
	node  *cluster.Node
	write *control.LastWrite // nil after an error
}

// callNodes does not cancel the calls that a quorum leaves over, because that would cost a message each.
func (p *Prover) callNodes(nodes []*cluster.Node, request *control.LastWriteRequest) <-chan writeAnswer {
	answers := make(chan writeAnswer, len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), proofTimeout)
			defer cancel()
			write, _ := p.Nodes.GetLastWrite(ctx, node, request) // The quorum allows for failures.
			answers <- writeAnswer{node, write}
		}()
	}
	return answers
}

// proofCount counts the answers toward the quorums of the cluster and of the video's range.
type proofCount struct {
	targets     []*cluster.Node
	rangeIDs    []video.NodeID // empty if only the cluster's quorum suffices
	memberCount int
	// acceptsUndrained means that no writer of v0.8.0 has been registered since the read.
	acceptsUndrained bool
	// Each new node may have displaced a holder from the range, and each retired one may have been a holder.
	newNodeCount, retiredCount int
	clusterCount, rangeCount   int
}

func newProofCount(table *nodeTable, videoID string, isAbsent bool) *proofCount {
	count := &proofCount{rangeIDs: table.ring.ListRange(markers.GetPartition(videoID), 0), memberCount: len(table.members)}
	for _, id := range count.rangeIDs {
		count.targets = append(count.targets, table.byID[id])
	}
	if isAbsent {
		if count.rangeIDs = nil; len(count.targets) < len(table.members) {
			count.targets = nil // A call to every node for each request would be too costly.
		}
	} else if !canRangeReplaceCluster(count.targets) {
		count.targets = table.members
	}
	return count
}

// addAnswer reports whether a quorum has answered for a read of the given age.
func (c *proofCount) addAnswer(answer writeAnswer, age time.Duration) bool {
	mayBeOmitted := answer.write.WasDrained && (!c.acceptsUndrained || answer.write.UndrainAge <= age+markers.MaxDrainStateAge)
	c.newNodeCount = max(c.newNodeCount, answer.write.NewNodeCount)
	if c.clusterCount++; slices.Contains(c.rangeIDs, answer.node.ID) && !mayBeOmitted && answer.node.Mode != cluster.ModeDrained {
		c.rangeCount++
	}
	unknownCount := c.newNodeCount + c.retiredCount
	return c.clusterCount-unknownCount >= c.memberCount-markers.MaxUnreadNodes || c.rangeCount-unknownCount >= markers.MinReadNodes
}

// canRangeReplaceCluster reports whether a range has its quorum whenever the cluster does.
func canRangeReplaceCluster(nodes []*cluster.Node) bool {
	activeCount := 0
	for _, node := range nodes {
		if !node.IsLeaving() {
			activeCount++
		}
	}
	return activeCount >= markers.MinReadNodes+markers.MaxUnreadNodes
}
