package optimizer

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// Server is one storage node. Slices of servers are indexed by video.NodeID.
type Server struct {
	Service model.Service
	Up      bool
}

// GetCapacity returns the server's reads per second, which is 0 while it is down.
func (s Server) GetCapacity() float64 {
	if !s.Up {
		return 0
	}
	return s.Service.Rate()
}

// Flow is the requests for objects that have the same copies: a whole video, or a range of one.
type Flow struct {
	Rate   float64 // objects read per second
	Homes  [video.TotalFragments]video.NodeID
	Extras []video.Copy
	Owner  int // the caller's index of the video
}

// ListNodes returns the servers of the home copies, followed by those of the extra copies.
func (f *Flow) ListNodes(nodes []video.NodeID) []video.NodeID {
	nodes = append(nodes, f.Homes[:]...)
	for _, extra := range f.Extras {
		nodes = append(nodes, extra.Node)
	}
	return nodes
}

// GetFragment returns the fragment index of the copy at index in ListNodes.
func (f *Flow) GetFragment(index int) int {
	if index < video.TotalFragments {
		return index
	}
	return int(f.Extras[index-video.TotalFragments].Fragment)
}

// SumByFragment returns the sum of a per-server value over the copies of each fragment.
func (f *Flow) SumByFragment(values []float64) (sums PerFragment) {
	for fragment, node := range f.Homes {
		sums[fragment] = values[node]
	}
	for _, extra := range f.Extras {
		sums[extra.Fragment] += values[extra.Node]
	}
	return sums
}

// VisitProbabilities calls visit with each copy's index in ListNodes, server and read probability,
// given the weights of all servers.
func (f *Flow) VisitProbabilities(weights []float64, visit func(index int, node video.NodeID, probability float64)) {
	sums := f.SumByFragment(weights)
	probabilities := ComputeProbabilities(&sums, video.DataFragments)
	for fragment, node := range f.Homes {
		if weights[node] > 0 {
			visit(fragment, node, probabilities[fragment]*(weights[node]/sums[fragment]))
		}
	}
	for i, extra := range f.Extras {
		if weight := weights[extra.Node]; weight > 0 {
			visit(video.TotalFragments+i, extra.Node, probabilities[extra.Fragment]*(weight/sums[extra.Fragment]))
		}
	}
}

// ThinFlows returns at most about limit flows with the same total rate. Flows above the mean rate
// of the result are retained; of the others a systematic sample stands for all.
func ThinFlows(flows []Flow, limit int) []Flow {
	if len(flows) <= limit {
		return flows
	}
	var threshold, skipped float64
	for i := range flows {
		threshold += flows[i].Rate / float64(limit)
	}
	thinned := make([]Flow, 0, limit)
	for _, flow := range flows {
		if flow.Rate < threshold {
			if skipped += flow.Rate; skipped < threshold {
				continue
			}
			skipped -= threshold
			flow.Rate = threshold
		}
		thinned = append(thinned, flow)
	}
	return thinned
}
