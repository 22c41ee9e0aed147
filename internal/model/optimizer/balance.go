package optimizer

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// Balance is the assignment of reads to copies that minimizes the highest utilization, then the
// second highest, and so on. It is the limit of what any read scheduler can do with a placement.
type Balance struct {
	Flows      []Flow
	Capacities []float64 // by server; 0 excludes it
	Loads      []float64 // by server
	// Levels[i] is the highest utilization among the servers that Flows[i] has to use.
	Levels []float64
	// reads holds the reads per second of each copy; those of Flows[i] start at offsets[i].
	reads   []float64
	offsets []int
}

// NewBalance balances flows in at most maxPasses passes of block coordinate descent on
// sum(load^2/capacity). Each step water-fills one flow over its servers.
func NewBalance(capacities []float64, flows []Flow, maxPasses int) *Balance {
	b := &Balance{Flows: flows, Capacities: capacities, Loads: make([]float64, len(capacities)), Levels: make([]float64, len(flows))}
	b.allocateReads()
	b.descend(maxPasses)
	return b
}

func (b *Balance) allocateReads() {
	b.offsets = make([]int, len(b.Flows)+1)
	for i := range b.Flows {
		b.offsets[i+1] = b.offsets[i] + video.TotalFragments + len(b.Flows[i].Extras)
	}
	b.reads = make([]float64, b.offsets[len(b.Flows)])
}

// ExcludeServers returns the balance of the same flows without the given servers.
func (b *Balance) ExcludeServers(excluded []video.NodeID, maxPasses int) *Balance {
	reduced := &Balance{
		Flows: b.Flows, Capacities: slices.Clone(b.Capacities), Loads: slices.Clone(b.Loads),
		Levels: slices.Clone(b.Levels), reads: slices.Clone(b.reads), offsets: b.offsets,
	}
	for _, node := range excluded {
		reduced.Capacities[node] = 0
	}
	reduced.descend(maxPasses)
	return reduced
}

// GetUtilization returns a server's load over its capacity, or 0 if it is excluded.
func (b *Balance) GetUtilization(node video.NodeID) float64 {
	if b.Capacities[node] == 0 {
		return 0
	}
	return max(0, b.Loads[node]) / b.Capacities[node]
}

// GetPeakUtilization returns the highest utilization of any server.
func (b *Balance) GetPeakUtilization() float64 {
	var peak float64
	for node := range b.Loads {
		peak = max(peak, b.GetUtilization(video.NodeID(node)))
	}
	return peak
}

// GetReads returns the reads per second of each copy of Flows[index], in the order of ListNodes.
func (b *Balance) GetReads(index int) []float64 { return b.reads[b.offsets[index]:b.offsets[index+1]] }

func (b *Balance) descend(maxPasses int) {
	const tolerance = 0.001 // of a server's load
	var filler waterFiller
	previous := make([]float64, len(b.Loads))
	for range maxPasses {
		copy(previous, b.Loads)
		for i := range b.Flows {
			b.Levels[i] = filler.fill(&b.Flows[i], b.GetReads(i), b.Loads, b.Capacities)
		}
		if slices.EqualFunc(previous, b.Loads, func(x, y float64) bool { return math.Abs(x-y) <= tolerance*y+1e-9 }) {
			return
		}
	}
}

// waterFiller holds the scratch memory of fill.
type waterFiller struct {
	nodes  []video.NodeID
	events []slopeChange
}

// slopeChange is a utilization at which the reads that a flow can place grow at a different rate.
type slopeChange struct {
	level, change float64
}

// fill reassigns one flow's reads to raise its least utilized servers to a common level, which it
// returns. No fragment can supply more than the flow's rate.
func (w *waterFiller) fill(flow *Flow, reads, loads, capacities []float64) float64 {
	w.nodes = flow.ListNodes(w.nodes[:0])
	for i, node := range w.nodes {
		loads[node] -= reads[i]
		reads[i] = 0
	}
	// limits[f] is the level at which the copies of fragment f supply the flow's whole rate.
	var limits PerFragment
	for fragment, home := range flow.Homes {
		if len(flow.Extras) == 0 {
			limits[fragment] = (loads[home] + flow.Rate) / capacities[home]
			continue
		}
		w.events = w.events[:0]
		for i, node := range w.nodes {
			if flow.GetFragment(i) == fragment && capacities[node] > 0 {
				w.addEvent(loads[node]/capacities[node], capacities[node])
			}
		}
		limits[fragment] = w.findLevel(flow.Rate)
	}
	w.events = w.events[:0]
	for i, node := range w.nodes {
		if start, limit := loads[node]/capacities[node], limits[flow.GetFragment(i)]; capacities[node] > 0 && start < limit {
			w.addEvent(start, capacities[node])
			w.addEvent(limit, -capacities[node])
		}
	}
	level := w.findLevel(video.DataFragments * flow.Rate)
	for i, node := range w.nodes {
		if capacities[node] > 0 {
			reads[i] = max(0, min(level, limits[flow.GetFragment(i)])*capacities[node]-loads[node])
			loads[node] += reads[i]
		}
	}
	return level
}

// addEvent inserts an event in the order of levels.
func (w *waterFiller) addEvent(level, change float64) {
	index := len(w.events)
	w.events = append(w.events, slopeChange{})
	for ; index > 0 && w.events[index-1].level > level; index-- {
		w.events[index] = w.events[index-1]
	}
	w.events[index] = slopeChange{level, change}
}

// findLevel returns the lowest level at which the events supply amount, or the level from which
// their supply is constant if they never do.
func (w *waterFiller) findLevel(amount float64) float64 {
	var level, slope float64
	open := 0
	for _, event := range w.events {
		if open > 0 {
			supplied := slope * (event.level - level)
			if supplied >= amount*(1-1e-9) {
				break
			}
			amount -= supplied
		}
		level, slope = event.level, slope+event.change
		if event.change > 0 {
			open++
		} else {
			open--
		}
	}
	if open == 0 {
		return level
	}
	return level + amount/slope
}

// ComputeMaxRate returns the highest object rate that a video can be read at if fragment f can
// supply supplies[f] reads per second. With reservePause it does without the largest supply.
// It sorts supplies.
func ComputeMaxRate(supplies []float64, reservePause bool) float64 {
	slices.Sort(supplies)
	usable := supplies
	if reservePause {
		usable = usable[:len(usable)-1]
	}
	// If the k largest supplies are read for every object, the others provide 8-k fragments.
	rate, sum := math.Inf(1), 0.0
	for i, supply := range usable {
		sum += max(0, supply)
		if needed := video.DataFragments - (len(usable) - 1 - i); needed > 0 {
			rate = min(rate, sum/float64(needed))
		}
	}
	return rate
}
