package replicas

import (
	"cmp"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// Replicas move to a node with under 1/imbalanceFactor of its share, and from one with over imbalanceFactor times its share.
	imbalanceFactor = 1.25
	// capacityTimeConstant is that of capacity.smoothed.
	capacityTimeConstant = 10 * time.Minute
)

// resource is what a replica takes from its node. Each one is balanced by itself.
type resource int

const (
	diskTime resource = iota
	cacheSpace
	resourceCount
)

func (n nodeUsage) getAmount(kind resource) float64 {
	if kind == cacheSpace {
		return float64(n.cacheBytes)
	}
	return n.diskLoad
}

// capacity is a node's speed or the size of its cache. A move must be right by both values, so a short fault causes none.
type capacity struct{ current, smoothed float64 }

func (c capacity) getLowerBound() float64 { return min(c.current, c.smoothed) }
func (c capacity) getUpperBound() float64 { return max(c.current, c.smoothed) }

// nodeCapacity is what one node offers to replicas.
type nodeCapacity struct {
	resources [resourceCount]capacity
	// disk is its last credible model, or the zero value.
	disk model.Disk
	// classWeights are the factors of its speed for new replicas.
	classWeights [densityClassCount]float64
}

func (n nodeCapacity) getSpeed() float64 { return n.resources[diskTime].current }

// capacityTable is immutable. A node that is down or leaving has a current capacity of 0.
type capacityTable map[video.NodeID]nodeCapacity

// addSample returns a new table, in which the smoothed values have moved towards the view's by weight.
func (t capacityTable) addSample(view *health.View, fleet *fleetSummary, weight float64) capacityTable {
	next := make(capacityTable, len(view.Registered))
	var disks []model.Disk
	for _, server := range view.Registered {
		entry, isKnown := t[server.ID]
		if server.IsUp() && !server.IsLeaving() {
			entry.disk = fleet.selectCredibleModel(server, entry.disk)
		} else if !isKnown {
			continue
		}
		if !isKnown {
			entry.resources[diskTime].smoothed, entry.resources[cacheSpace].smoothed = float64(countDisks(server)), float64(fleet.getCacheBytes(server))
		}
		if next[server.ID] = entry; entry.disk.Positioning.IsMeasured() {
			disks = append(disks, entry.disk)
		}
	}
	typical := model.AverageDisks(disks)
	for _, server := range view.Registered {
		entry, isKnown := next[server.ID]
		if !isKnown {
			continue
		}
		var current [resourceCount]float64
		if server.IsUp() && !server.IsLeaving() {
			speed := estimateSpeed(entry.disk, typical, cmp.Or(fleet.transferFraction, defaultTransferFraction))
			current = [resourceCount]float64{float64(countDisks(server)) * speed, float64(fleet.getCacheBytes(server))}
		}
		for kind, previous := range entry.resources {
			entry.resources[kind] = capacity{current[kind], previous.smoothed + weight*(current[kind]-previous.smoothed)}
		}
		entry.classWeights = [densityClassCount]float64{1, 1}
		next[server.ID] = entry
	}
	return next
}

// improvesBalance reports whether moving one replica lowers the sum of amount²/capacity over the nodes,
// for all capacities within their bounds. Every move does, so moves cannot cycle.
func (t capacityTable) improvesBalance(used *usageTable, source, target video.NodeID, moved replicaUsage) bool {
	kind := moved.resource
	half := moved.getAmount(kind) / 2
	return (used.nodes[source].getAmount(kind)-half)*t[target].resources[kind].getLowerBound() > (used.nodes[target].getAmount(kind)+half)*t[source].resources[kind].getUpperBound()
}

// imbalance compares each node's use of one resource with its share, which is meanLevel times its capacity.
type imbalance struct {
	meanLevel float64
	// belowShare includes underloaded.
	belowShare, underloaded []video.NodeID
	isOverloaded            map[video.NodeID]bool
}

func (t capacityTable) findImbalance(view *health.View, used *usageTable, kind resource, isFilling map[video.NodeID]bool) imbalance {
	var totalAmount, totalCapacity float64
	for _, server := range view.Registered {
		if t[server.ID].getSpeed() > 0 {
			totalAmount, totalCapacity = totalAmount+used.nodes[server.ID].getAmount(kind), totalCapacity+t[server.ID].resources[kind].current
		}
	}
	if totalCapacity == 0 {
		return imbalance{}
	}
	found := imbalance{meanLevel: totalAmount / totalCapacity, isOverloaded: map[video.NodeID]bool{}}
	for _, server := range view.Registered {
		amount, bounds := used.nodes[server.ID].getAmount(kind), t[server.ID].resources[kind]
		if t[server.ID].getSpeed() > 0 && amount > imbalanceFactor*found.meanLevel*bounds.getUpperBound() {
			found.isOverloaded[server.ID] = true
		}
		if share := found.meanLevel * bounds.getLowerBound(); amount < share && acceptsReplica(server, 0) {
			if found.belowShare = append(found.belowShare, server.ID); imbalanceFactor*amount < share || isFilling[server.ID] {
				found.underloaded = append(found.underloaded, server.ID)
			}
		}
	}
	return found
}
