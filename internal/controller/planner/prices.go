package planner

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// pricedUtilization is the least peak utilization for which prices are computed. Prices for a
	// lighter load would send all reads to the fastest servers and leave no margin for drift.
	pricedUtilization = 0.85
	// burstMargin is the read rate over the committed rate from which prices account for the excess.
	burstMargin = 1.1
	// priceBudget limits the flows visited by one solve, and so a step's CPU time.
	priceBudget        = 900_000
	maxPriceIterations = 20
)

// planServers returns each server's price, the load that results from the prices, and its upload weight.
func (p *Planner) planServers(balance *optimizer.Balance) []model.ServerPlan {
	flows, peakUtilization := p.flows, balance.GetPeakUtilization()
	if excess := p.videos.readRate - burstMargin*sum(balance.Loads)/video.DataFragments; excess > 0 {
		// Admission may ignore reads that fill buffers, but the prices must spread them too.
		flows = p.listFlows(make([]optimizer.Flow, 0, len(flows)), excess/p.videos.readRate)
		peakUtilization = p.computeBalance(optimizer.ThinFlows(flows, maxBalancedFlows)).GetPeakUtilization()
	}
	prices := optimizer.ComputeProportionalPrices(p.fleet.servers)
	if p.policy.Prices {
		priced, scale := flows, 1.0
		if peakUtilization == 0 {
			priced = nil
		} else if peakUtilization < pricedUtilization {
			scale = pricedUtilization / peakUtilization
		}
		prices = p.solver.Solve(p.fleet.servers, priced, scale, min(max(priceBudget/max(len(flows), 1), 2), maxPriceIterations))
	}
	p.weights = optimizer.ComputeWeights(p.fleet.servers, prices)
	loads := optimizer.ComputeLoads(flows, p.weights)
	uploadWeights := p.fleet.computeUploadWeights(p.policy.Placement)
	plans := make([]model.ServerPlan, len(p.fleet.servers))
	for node, server := range p.fleet.servers {
		plans[node] = model.ServerPlan{
			Up: server.Up, Service: server.Service, Price: prices[node], Load: loads[node], UploadWeight: uploadWeights[node],
		}
	}
	return plans
}
