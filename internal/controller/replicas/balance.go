package replicas

import (
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// Replicas move to a node with under 1/imbalanceFactor of its share, and from one with over imbalanceFactor times its share.
	imbalanceFactor = 1.25
	// A replica moves only with minRelativeDensity times its node's mean load for each byte, so that few bytes are copied.
	minRelativeDensity = 0.99
	// capacityTimeConstant is that of capacity.smoothed.
	capacityTimeConstant = 10 * time.Minute
)

// resource is what a replica takes from its node. Each one is balanced by itself.
type resource int

const (
	diskTime resource = iota
	flashSpace
	resourceCount
)

func (n nodeUsage) getAmount(kind resource) float64 {
	if kind == flashSpace {
		return float64(n.flashBytes)
	}
	return n.diskLoad
}

// getResource requires the usage of a single replica.
func (n nodeUsage) getResource() resource {
	if n.flashBytes > 0 {
		return flashSpace
	}
	return diskTime
}

// capacity is a node's speed or the size of its flash. A move must be right by both values, so a short fault causes none.
type capacity struct{ current, smoothed float64 }

func (c capacity) getLowerBound() float64 { return min(c.current, c.smoothed) }
func (c capacity) getUpperBound() float64 { return max(c.current, c.smoothed) }

// capacityTable is immutable. A node that is down or leaving has a current capacity of 0.
type capacityTable map[video.NodeID][resourceCount]capacity

// addSample returns a new table, in which the smoothed values have moved towards the view's by weight.
func (t capacityTable) addSample(view *health.View, typicalDisk model.Disk, weight float64) capacityTable {
	next := make(capacityTable, len(view.Registered))
	for _, server := range view.Registered {
		capacities, isKnown := t[server.ID]
		var current [resourceCount]float64
		if server.IsUp() && !server.IsLeaving() {
			current = [resourceCount]float64{estimateSpeed(server, typicalDisk), float64(server.Status.FlashBytes)}
		} else if !isKnown {
			continue
		}
		if !isKnown {
			capacities[diskTime].smoothed, capacities[flashSpace].smoothed = float64(countDisks(server)), current[flashSpace]
		}
		for kind, previous := range capacities {
			capacities[kind] = capacity{current[kind], previous.smoothed + weight*(current[kind]-previous.smoothed)}
		}
		next[server.ID] = capacities
	}
	return next
}

// improvesBalance reports whether moving one replica lowers the sum of amount²/capacity over the nodes,
// for all capacities within their bounds. Every move does, so moves cannot cycle.
func (t capacityTable) improvesBalance(used *usageTable, source, target video.NodeID, moved nodeUsage) bool {
	kind := moved.getResource()
	half := moved.getAmount(kind) / 2
	return (used.nodes[source].getAmount(kind)-half)*t[target][kind].getLowerBound() > (used.nodes[target].getAmount(kind)+half)*t[source][kind].getUpperBound()
}

// imbalance compares each node's use of one resource with its share, which is meanLevel times its capacity.
type imbalance struct {
	meanLevel float64
	// belowShare includes underloaded.
	belowShare, underloaded []video.NodeID
	isOverloaded            map[video.NodeID]bool
}

func (t capacityTable) findImbalance(view *health.View, used *usageTable, kind resource) imbalance {
	var totalAmount, totalCapacity float64
	for _, server := range view.Registered {
		if t[server.ID][diskTime].current > 0 {
			totalAmount, totalCapacity = totalAmount+used.nodes[server.ID].getAmount(kind), totalCapacity+t[server.ID][kind].current
		}
	}
	if totalCapacity == 0 {
		return imbalance{}
	}
	found := imbalance{meanLevel: totalAmount / totalCapacity, isOverloaded: map[video.NodeID]bool{}}
	for _, server := range view.Registered {
		amount, bounds := used.nodes[server.ID].getAmount(kind), t[server.ID][kind]
		if t[server.ID][diskTime].current > 0 && amount > imbalanceFactor*found.meanLevel*bounds.getUpperBound() {
			found.isOverloaded[server.ID] = true
		}
		if share := found.meanLevel * bounds.getLowerBound(); amount < share && acceptsReplica(server, 0) {
			if found.belowShare = append(found.belowShare, server.ID); imbalanceFactor*amount < share {
				found.underloaded = append(found.underloaded, server.ID)
			}
		}
	}
	return found
}

// move replaces a replica by an equal one on the node target.
type move struct {
	reference video.Reference
	stored    video.Copy
	target    video.NodeID
}

// movePlanner selects the moves of one scan.
type movePlanner struct {
	view       *health.View
	capacities capacityTable
	// used is the usage after moves, and imbalances describe that before them.
	used       usageTable
	imbalances [resourceCount]imbalance
	moves      []move
	// receivedBytes sums moves by their target.
	receivedBytes map[video.NodeID]int64
	// attemptCount rotates the targets.
	attemptCount int
}

// newMovePlanner takes ownership of used.
func newMovePlanner(view *health.View, capacities capacityTable, used usageTable) *movePlanner {
	p := &movePlanner{view: view, capacities: capacities, used: used, receivedBytes: map[video.NodeID]int64{}}
	for kind := range resourceCount {
		p.imbalances[kind] = capacities.findImbalance(view, &used, kind)
	}
	return p
}

func (p *movePlanner) countUnbalancedNodes() (count int) {
	for _, found := range p.imbalances {
		count += len(found.underloaded) + len(found.isOverloaded)
	}
	return count
}

// considerReplica plans a move from a node above its share to one below, of which one was out of balance.
func (p *movePlanner) considerReplica(placement *video.Placement, stored video.Copy, moved nodeUsage) {
	kind, source := moved.getResource(), p.used.nodes[stored.Node]
	found, amount := &p.imbalances[kind], moved.getAmount(kind)
	isDense := kind == flashSpace || amount*float64(source.bytes-source.flashBytes) >= minRelativeDensity*source.diskLoad*float64(moved.bytes)
	if !isDense || len(p.moves) == maxPassMoves || !p.view.Get(stored.Node).IsUp() || source.getAmount(kind) <= found.meanLevel*p.capacities[stored.Node][kind].getUpperBound() {
		return
	}
	targets, maxLevel := found.underloaded, found.meanLevel
	if found.isOverloaded[stored.Node] { // Its hottest replicas may exceed what any one node lacks.
		targets, maxLevel = found.belowShare, imbalanceFactor*found.meanLevel
	}
	for range min(len(targets), choiceCount) {
		target := targets[p.attemptCount%len(targets)]
		p.attemptCount++
		if p.used.nodes[target].getAmount(kind)+amount <= maxLevel*p.capacities[target][kind].getLowerBound() &&
			p.capacities.improvesBalance(&p.used, stored.Node, target, moved) && canReceive(p.view.Get(target), placement, stored.Objects, p.receivedBytes[target]+moved.bytes) {
			p.used.addUsage(stored.Node, moved, -1)
			p.used.addUsage(target, moved, 1)
			p.receivedBytes[target] += moved.bytes
			p.moves = append(p.moves, move{getTaskReference(&placement.Record), stored, target})
			return
		}
	}
}
