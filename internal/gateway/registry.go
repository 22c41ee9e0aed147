package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	registryWaitTimeout = 5 * time.Second
	// With fewer than minSpareUploadServers, an upload may depend on a node that was just undrained.
	minSpareUploadServers = video.TotalFragments
)

// nodeSnapshot is an immutable snapshot of the registered nodes.
type nodeSnapshot struct {
	nodes        []cluster.Node
	storageNames map[video.NodeID]string
	leavingCount int // storage nodes that are draining or drained
}

func newNodeSnapshot(nodes []cluster.Node) *nodeSnapshot {
	snapshot := &nodeSnapshot{nodes: nodes, storageNames: map[video.NodeID]string{}}
	for _, registered := range nodes {
		if registered.Role == cluster.RoleStorage {
			snapshot.storageNames[registered.ID] = registered.Name
		}
		if registered.IsLeaving() {
			snapshot.leavingCount++
		}
	}
	return snapshot
}

func (r *nodeSnapshot) getStorageName(id video.NodeID) string {
	if name, found := r.storageNames[id]; found {
		return name
	}
	return fmt.Sprintf("#%d", id)
}

func (g *gateway) setNodes(nodes []cluster.Node) {
	g.reader.SetNodes(nodes)
	g.markers.SetNodes(nodes)
	g.forwarder.SetNodes(nodes)
	if previous := g.registry.Swap(newNodeSnapshot(nodes)); previous == nil {
		close(g.registryLoaded)
	}
}

// waitForRegistry delays the requests that arrive just after the process has started.
func (g *gateway) waitForRegistry(ctx context.Context) error {
	if g.registry.Load() != nil {
		return nil
	}
	select {
	case <-g.registryLoaded:
		return nil
	case <-ctx.Done():
	case <-time.After(registryWaitTimeout):
	}
	return api.NewProblem(http.StatusServiceUnavailable, "the gateway is starting and has not reached a majority of the metadata members")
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
	if g.registry.Load().leavingCount > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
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
	for _, registered := range g.registry.Load().nodes {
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
