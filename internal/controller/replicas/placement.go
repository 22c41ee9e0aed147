package replicas

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// choiceCount random nodes are compared for each replica.
	choiceCount = 16
	// maxPullsPerNode leaves most of a node's pull slots to repairs and crowds.
	maxPullsPerNode = 6
	// A node gets up to maxPendingPerNode while few others have room. That is half of its pull slots.
	maxPendingPerNode = 16
)

// nodeChooser is the input of one placement decision.
type nodeChooser struct {
	view       *health.View
	capacities capacityTable
	// used includes pending, the replicas that are being created.
	used, pending *usageTable
	random        *rand.Rand
}

// chooseNode returns the node for a new replica, or 0. It balances the bytes that belong in a cache over the caches'
// sizes, and the load of the others over the disks' speeds. Each replicaClass is balanced by itself, so an error
// in the estimate of a whole class, such as the videos without views, overloads no disk.
func (c nodeChooser) chooseNode(placement *video.Placement, target video.Copy, added replicaUsage) (best video.NodeID) {
	var bestCosts [3]float64
	comparedCount := 0
	for server := range drawServers(c.view.Registered, c.random) {
		if c.capacities[server.ID].getSpeed() == 0 || c.pending.nodes[server.ID].count >= maxPendingPerNode ||
			!canReceive(server, placement, target, added.bytes+c.pending.nodes[server.ID].bytes) {
			continue
		}
		used, speed := c.used.nodes[server.ID].add(added.nodeUsage, 1), c.capacities[server.ID].getSpeed()
		classLoad := c.used.classLoads[nodeClass{server.ID, added.class}] + added.diskLoad
		costs := [3]float64{float64(c.pending.nodes[server.ID].count / maxPullsPerNode), classLoad / (speed * c.capacities[server.ID].classWeights[added.class.density]), used.diskLoad / speed}
		if cacheBytes := c.capacities[server.ID].resources[cacheSpace].current; added.resource == cacheSpace || added.cacheBytes > 0 && cacheBytes == 0 {
			costs[1] = float64(used.cacheBytes) / cacheBytes
		} else if added.isHeavy {
			costs[1] = 0
		}
		if best == 0 || slices.Compare(costs[:], bestCosts[:]) < 0 {
			best, bestCosts = server.ID, costs
		}
		if comparedCount++; comparedCount == choiceCount {
			break
		}
	}
	return best
}

// drawServers yields the servers in random order. It is a Fisher-Yates shuffle that stores only the
// swapped indexes, so its cost depends on the number drawn.
func drawServers(servers []*health.Server, random *rand.Rand) iter.Seq[*health.Server] {
	return func(yield func(*health.Server) bool) {
		swapped := map[int]*health.Server{}
		for last := len(servers) - 1; last >= 0; last-- {
			index := random.IntN(last + 1)
			if !yield(cmp.Or(swapped[index], servers[index])) {
				return
			}
			swapped[index] = cmp.Or(swapped[last], servers[last])
		}
	}
}

// canReceive reports whether the node has room for byteCount bytes, and no replica that target should be an alternative to.
func canReceive(server *health.Server, placement *video.Placement, target video.Copy, byteCount int64) bool {
	return acceptsReplica(server, byteCount) && !slices.ContainsFunc(placement.Extras, func(extra video.Copy) bool {
		return extra.Node == server.ID && isAlternative(extra, target)
	})
}

// isAlternative reports whether reads choose between two replicas. Of the same kind, one with other objects replaces the other.
func isAlternative(first, second video.Copy) bool {
	if first.IsAlternate() == second.IsAlternate() {
		return first.Objects == second.Objects
	}
	for covered := range first.Objects.Ranges() {
		for other := range second.Objects.Ranges() {
			if covered.CountShared(other) > 0 {
				return true
			}
		}
	}
	return false
}
