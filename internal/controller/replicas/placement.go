package replicas

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// choiceCount random nodes are compared for each replica.
	choiceCount = 16
	// maxPullsPerNode leaves most of a node's pull slots to repairs and crowds.
	maxPullsPerNode = 6
)

// nodeUsage sums the replicas of one node. Each counts either as flashBytes or as diskLoad.
type nodeUsage struct {
	count, bytes, flashBytes int64
	diskLoad                 float64
}

func (n nodeUsage) add(other nodeUsage, sign int64) nodeUsage {
	return nodeUsage{n.count + sign*other.count, n.bytes + sign*other.bytes, n.flashBytes + sign*other.flashBytes, n.diskLoad + float64(sign)*other.diskLoad}
}

func (r *ranking) convertUsage(estimate usage) nodeUsage {
	if estimate.flashScore >= r.flashThreshold {
		return nodeUsage{count: 1, bytes: estimate.bytes, flashBytes: estimate.bytes}
	}
	return nodeUsage{count: 1, bytes: estimate.bytes, diskLoad: estimate.load}
}

// usageTable holds the usage of each node and their total. The zero value is empty.
type usageTable struct {
	nodes map[video.NodeID]nodeUsage
	total nodeUsage
}

func (t *usageTable) addUsage(node video.NodeID, added nodeUsage, sign int64) {
	if t.nodes == nil {
		t.nodes = map[video.NodeID]nodeUsage{}
	}
	t.nodes[node], t.total = t.nodes[node].add(added, sign), t.total.add(added, sign)
}

// nodeChooser is the input of one placement decision.
type nodeChooser struct {
	view        *health.View
	typicalDisk model.Disk
	// used includes pending, the replicas that are being created.
	used, pending *usageTable
	random        *rand.Rand
}

// chooseNode returns the node for a new replica, or 0. It balances the bytes that belong on flash over
// the flash capacities, and the load of the others over the disks' speeds.
func (c nodeChooser) chooseNode(placement *video.Placement, target video.Copy, added nodeUsage) (best video.NodeID) {
	var bestCosts [3]float64
	comparedCount := 0
	for server := range drawServers(c.view.Registered, c.random) {
		if !canReceive(server, placement, target.Objects, added.bytes+c.pending.nodes[server.ID].bytes) {
			continue
		}
		used := c.used.nodes[server.ID].add(added, 1)
		costs := [3]float64{float64(c.pending.nodes[server.ID].count / maxPullsPerNode), 0, used.diskLoad / estimateSpeed(server, c.typicalDisk)}
		if added.flashBytes > 0 {
			costs[1] = float64(used.flashBytes) / float64(server.Status.FlashBytes)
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

// canReceive reports whether the node has room for byteCount bytes, and no replica of the same objects.
func canReceive(server *health.Server, placement *video.Placement, objects video.ObjectSet, byteCount int64) bool {
	return acceptsReplica(server, byteCount) && !slices.ContainsFunc(placement.Extras, func(extra video.Copy) bool { return extra.Node == server.ID && extra.Objects == objects })
}

// estimateSpeed returns the node's rate of typical windows, which transfer for three positioning times.
func estimateSpeed(server *health.Server, typicalDisk model.Disk) float64 {
	const transferFraction = 0.75
	getRatio := func(own, typical float64) float64 { return cmp.Or(own, typical, 1) / cmp.Or(typical, own, 1) }
	own := server.Status.Model
	return float64(countDisks(server)) / ((1-transferFraction)*getRatio(own.Positioning.Mean(), typicalDisk.Positioning.Mean()) +
		transferFraction*getRatio(own.SecondsPerByte, typicalDisk.SecondsPerByte))
}
