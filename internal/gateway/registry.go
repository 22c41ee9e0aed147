package gateway

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/adminapi"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// With fewer than minSpareUploadServers, an upload may depend on a node that was just undrained.
	minSpareUploadServers = video.TotalFragments
)

func (g *gateway) setNodes(nodes []cluster.Node) {
	g.reader.SetNodes(nodes)
	g.markers.SetNodes(nodes)
	g.forwarder.SetNodes(nodes)
	g.outage.prover.SetNodes(nodes, g.markers.GetRetiredNodes())
	g.registry.Set(nodes)
}

// listUploadServers is weighUploadServers with every acknowledged undrain in force, if servers are scarce.
func (g *gateway) listUploadServers() []ingest.Server {
	servers, usableCount := g.weighUploadServers(), 0
	for _, server := range servers {
		if server.Weight > 0 {
			usableCount++
		}
	}
	if usableCount >= video.TotalFragments+minSpareUploadServers {
		return servers
	}
	if g.registry.Load().LeavingCount > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), adminapi.ProbeTimeout)
		defer cancel()
		g.nodeWatcher.Refresh(ctx)
	}
	return g.weighUploadServers()
}

// maxPlanAge is the age from which a plan no longer shows that a node is still down.
const maxPlanAge = 3 * time.Second

// weighUploadServers weighs the active storage nodes by the plan. Without one they are equal.
func (g *gateway) weighUploadServers() []ingest.Server {
	plan := g.plan.Load()
	isPlanStale := plan != nil && time.Since(*g.planTime.Load()) > maxPlanAge
	var servers []ingest.Server
	for _, registered := range g.registry.Load().Nodes {
		if registered.Role != cluster.RoleStorage || registered.Mode != cluster.ModeActive {
			continue
		}
		weight, isSuspected := 1.0, g.reader.GetServerState(registered.ID).Suspected
		if isSuspected || (plan != nil && int(registered.ID) >= len(plan.Servers)) {
			weight = 0
		} else if plan != nil {
			weight = plan.Servers[registered.ID].UploadWeight
		}
		servers = append(servers, ingest.Server{
			Candidate: optimizer.Candidate{Node: registered.ID, Zone: registered.Zone, Weight: weight},
			Address:   registered.Address, MayHaveReturned: weight == 0 && isPlanStale && !isSuspected,
		})
	}
	return servers
}
