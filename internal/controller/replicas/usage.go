package replicas

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// A popularity class spans a factor of 2 in views.
	popularityClassCount = 24
	// A replica is heavy from heavyDiskShare of a mean disk's load. Each class has too few of those to be balanced by itself.
	heavyDiskShare = 0.005
	// Reads follow whichever copy of a range has moved to an idle disk, so the alternates move late.
	alternateDensityFactor = 0.1
)

// nodeUsage sums replicas. Each of their ranges counts either as cacheBytes or as diskLoad.
type nodeUsage struct {
	count, bytes, cacheBytes int64
	diskLoad                 float64
}

func (n nodeUsage) add(other nodeUsage, sign int64) nodeUsage {
	return nodeUsage{n.count + sign*other.count, n.bytes + sign*other.bytes, n.cacheBytes + sign*other.cacheBytes, n.diskLoad + float64(sign)*other.diskLoad}
}

// replicaUsage is what one replica takes from its node.
type replicaUsage struct {
	nodeUsage
	// resource serves most of its reads.
	resource resource
	// density is the use of resource for each byte, as a load. A cached byte displaces one at the threshold.
	density float64
	// viewDensity is the disk time that one view needs for each of its bytes, and transferFraction the part of it that is transfer.
	viewDensity, transferFraction float64
	class                         replicaClass
	isHeavy                       bool
}

// replicaClass is a set of replicas whose load is balanced by itself.
type replicaClass struct {
	popularity int
	density    densityClass
}

// usageTable holds the usage of each node and their total. The zero value is empty.
type usageTable struct {
	nodes map[video.NodeID]nodeUsage
	total nodeUsage
	// classLoads divides each node's diskLoad.
	classLoads map[nodeClass]float64
}

type nodeClass struct {
	node  video.NodeID
	class replicaClass
}

func (t *usageTable) allocate() {
	if t.nodes == nil {
		t.nodes, t.classLoads = map[video.NodeID]nodeUsage{}, map[nodeClass]float64{}
	}
}

func (t *usageTable) addUsage(node video.NodeID, added replicaUsage, sign int64) {
	t.allocate()
	t.nodes[node], t.total = t.nodes[node].add(added.nodeUsage, sign), t.total.add(added.nodeUsage, sign)
	t.classLoads[nodeClass{node, added.class}] += float64(sign) * added.diskLoad
}

func (t *usageTable) addTable(added usageTable) {
	t.allocate()
	t.total = t.total.add(added.total, 1)
	for node, used := range added.nodes {
		t.nodes[node] = t.nodes[node].add(used, 1)
	}
	for class, load := range added.classLoads {
		t.classLoads[class] += load
	}
}

func (t *usageTable) clone() usageTable {
	return usageTable{maps.Clone(t.nodes), t.total, maps.Clone(t.classLoads)}
}

// storedRange is one range of a replica.
type storedRange struct {
	// start and end are its approximate offsets in the file, by the runs' mean segment sizes.
	start, end int64
	// load is the replica's share of the range's load.
	load float64
	// cacheScore is the load for each byte that memory or flash would save, or 0 without evidence for it.
	cacheScore float64
	// viewLoad is the whole range's load for one view.
	viewLoad, transferFraction float64
}

// listStoredRanges yields the ranges of a replica of the version, or of one that is about to be added to it.
func (v assessedVersion) listStoredRanges(stored video.Copy) iter.Seq[storedRange] {
	return func(yield func(storedRange) bool) {
		var offset, objectCount int64
		isAdded := !slices.Contains(v.Extras, stored)
		for _, part := range v.ranges {
			if !containsRange(stored, part.Objects) {
				continue
			}
			counts := countReplicas(v.Placement, part.Objects)
			if isAdded {
				counts.addReplica(stored)
			}
			// A mean size is rounded down, by less than a byte.
			objectCount += int64(part.Objects.Count)
			next := storedRange{start: offset, end: offset + part.Bytes + objectCount, load: v.views * part.CacheGain * float64(part.Bytes) / float64(counts.primary+counts.alternate)}
			next.viewLoad, next.transferFraction = part.CacheGain*float64(part.Bytes), part.TransferFraction
			if v.views >= minEvidenceViews {
				next.cacheScore = v.views * part.CacheGain / float64(max(counts.primary, 1))
			}
			if offset += part.Bytes; !yield(next) {
				return
			}
		}
	}
}

func (v assessedVersion) estimateUsage(ranked *ranking, stored video.Copy) replicaUsage {
	return v.visitUsage(ranked, stored, func(storedRange) {})
}

// visitUsage is estimateUsage, and visits the ranges that may be assigned to a cache.
func (v assessedVersion) visitUsage(ranked *ranking, stored video.Copy, visit func(storedRange)) replicaUsage {
	used := replicaUsage{nodeUsage: nodeUsage{count: 1, bytes: v.EstimateCopyBytes(stored)}}
	var cachedLoad, viewLoad, transferLoad float64
	for part := range v.listStoredRanges(stored) {
		viewLoad, transferLoad = viewLoad+part.viewLoad, transferLoad+part.transferFraction*part.viewLoad
		if part.cacheScore < ranked.cacheThreshold {
			used.diskLoad += part.load
		} else if !stored.IsAlternate() {
			used.cacheBytes, cachedLoad = used.cacheBytes+part.end-part.start, cachedLoad+part.load
		}
		if part.cacheScore > 0 && !stored.IsAlternate() {
			visit(part)
		}
	}
	if viewLoad > 0 {
		used.viewDensity, used.transferFraction = viewLoad/float64(used.bytes), transferLoad/viewLoad
	}
	used.class = replicaClass{min(max(math.Ilogb(v.views), 0), popularityClassCount-1), ranked.mix.classifyDensity(used.viewDensity)}
	used.isHeavy, used.density = used.diskLoad >= heavyDiskShare*ranked.diskLoad, used.diskLoad/float64(used.bytes)
	if stored.IsAlternate() {
		used.density *= alternateDensityFactor
	} else if cachedLoad > used.diskLoad {
		used.resource, used.density = cacheSpace, float64(used.cacheBytes)*ranked.cacheThreshold/float64(used.bytes)
	}
	return used
}
