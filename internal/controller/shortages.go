package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	// minReportedStallRatio is above what the errors of inferred deadlines cause.
	minReportedStallRatio = 0.01
	maxLimitingNodes      = 20
)

// explainShortage sets the limiting resource of status, and returns the condition that names it. There
// is none unless starts fail or viewers stall.
func (w *playbackWindow) explainShortage(status *api.PlaybackStatus, view *health.View, now time.Time) []api.Condition {
	counts, gateways, saturatedGateways := w.sumShortages(now)
	busyServers, isStalling := listBusyServers(view), status.StallRatio >= minReportedStallRatio
	symptom := "starts are refused"
	switch {
	case len(counts) > 0:
		status.LimitingResource = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b api.Resource) int { return cmp.Compare(counts[a], counts[b]) })
		if isStalling {
			symptom = "viewers stall and starts are refused"
		}
	case !isStalling:
		return nil
	case len(saturatedGateways) > 0:
		symptom, status.LimitingResource, gateways[api.ResourceGatewayCPU] = "viewers stall", api.ResourceGatewayCPU, saturatedGateways
	default:
		symptom, status.LimitingResource = "viewers stall", model.ExplainLateness(len(busyServers), len(view.Registered))
	}
	switch status.LimitingResource {
	case api.ResourceServers:
		status.LimitingNodes = busyServers
	case api.ResourceGatewayCPU, api.ResourceDescriptors, api.ResourceMetadata, api.ResourceNetwork:
		status.LimitingNodes = slices.Compact(slices.Sorted(slices.Values(gateways[status.LimitingResource])))
	}
	status.LimitingNodes = status.LimitingNodes[:min(len(status.LimitingNodes), maxLimitingNodes)]
	return []api.Condition{{Level: api.HealthWarning, Message: symptom + ": " + status.LimitingResource.Describe(), Nodes: status.LimitingNodes}}
}

// sumShortages returns the recently failed starts and their gateways by resource, and the gateways that lacked CPU time.
func (w *playbackWindow) sumShortages(now time.Time) (counts map[api.Resource]int, gateways map[api.Resource][]string, saturatedGateways []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropExpired(now)
	counts, gateways = map[api.Resource]int{}, map[api.Resource][]string{}
	for _, report := range w.reports {
		for resource, count := range report.Shortages {
			counts[resource], gateways[resource] = counts[resource]+count, append(gateways[resource], report.gateway)
		}
		if report.IsSaturated {
			saturatedGateways = append(saturatedGateways, report.gateway)
		}
	}
	return counts, gateways, saturatedGateways
}

// listBusyServers returns the storage nodes that are down, saturated or have a saturated disk.
func listBusyServers(view *health.View) (names []string) {
	isSaturated := func(disk model.DiskLoad) bool { return disk.Utilization > model.SaturatedUtilization || disk.IsStuck }
	for _, server := range view.Registered {
		if server.Mode != cluster.ModeDrained && (!server.IsUp() || server.Status.Utilization > model.SaturatedUtilization || slices.ContainsFunc(server.Status.Queues, isSaturated)) {
			names = append(names, server.Name)
		}
	}
	return names
}
