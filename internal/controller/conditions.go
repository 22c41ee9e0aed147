package controller

import (
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/audit"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// assessHealth returns the conditions that the leader knows of, and sets the limiting resource of status.Playback.
// Gateways add the metadata members' conditions.
func (l *leader) assessHealth(status *api.Status, view *health.View, report *audit.Report) api.Health {
	var conditions control.ConditionList
	durability := status.Durability
	critical, warning := api.Condition{Level: api.HealthCritical, VideosAtRisk: true}, api.Condition{VideosAtRisk: true}
	unreadable, noRedundancyCount := critical, durability.ByMissingFragments[video.ParityFragments]
	unreadable.Videos = durability.UnreadableVideoIDs
	conditions.Add(durability.UnreadableVideos, "video cannot be played", "videos cannot be played", unreadable)
	conditions.Add(noRedundancyCount, "video stops playing with one more failure", "videos stop playing with one more failure", critical)
	conditions = append(conditions, l.playback.explainShortage(&status.Playback, view, time.Now())...)
	conditions.AddNodeStates(markFullDisks(l.describeNodes(view, report), view))
	conditions = append(conditions, l.peers.listUploadConditions()...)
	conditions.AddNodes(listBlockedDrains(view, report), "drain cannot finish", "drains cannot finish")
	if names := listStoppedDrainedNodes(view); len(names) > markers.MaxUnreadNodes {
		conditions.AddNodes(names, "", "drained nodes are down, and count as failed for takedowns: run vodstore node remove")
	}
	conditions.AddNodes(l.clocks.listSkewedNodes(), "node has a wrong clock", "nodes have a wrong clock")
	conditions.AddNodes(l.peers.listGatewaysWithSecretsError(), "gateway cannot reload its secrets", "gateways cannot reload their secrets")
	conditions.Add(durability.DegradedVideos-durability.UnreadableVideos-noRedundancyCount, "video lacks fragments", "videos lack fragments", warning)
	conditions.Add(durability.ZoneExcessVideos, "video depends on one zone", "videos depend on one zone", warning)
	if status.Rebuild != nil {
		conditions = append(conditions, describeRebuild(status.Rebuild))
	} else if status.Garbage.DeletionSuspended {
		conditions = append(conditions, api.Condition{Level: api.HealthWarning, Message: "the restored catalog is being compared with the storage nodes"})
	}
	conditions = append(conditions, l.undecodableKeys.listConditions()...)
	if l.catalog.IsDisconnected() {
		conditions = append(conditions, l.describeDisconnection(view))
	}
	return control.NewHealth(conditions)
}

// describeDisconnection is critical with as many impaired nodes as a video can lose, since their videos cannot be counted.
func (l *leader) describeDisconnection(view *health.View) api.Condition {
	condition := api.Condition{Level: api.HealthWarning, Message: "the leading controller cannot write to the catalog, so nothing is repaired", Nodes: []string{l.name}}
	impairedCount := 0
	for _, server := range view.Registered {
		if diskCount, _ := view.CountUnavailableDisks(server); server.Mode != cluster.ModeDrained && (diskCount > 0 || !server.IsAvailable()) {
			impairedCount++
		}
	}
	if impairedCount >= video.ParityFragments {
		condition.Level = api.HealthCritical
	}
	return condition
}

func listStoppedDrainedNodes(view *health.View) (names []string) {
	for _, server := range view.Registered {
		if server.Mode == cluster.ModeDrained && !server.IsUnlisted && !server.IsAvailable() {
			names = append(names, server.Name)
		}
	}
	return names
}

func listBlockedDrains(view *health.View, report *audit.Report) (names []string) {
	for _, server := range view.Registered {
		if server.Mode != cluster.ModeDraining {
			continue
		}
		if _, isBlocked := describeDrain(view, report.Drains[server.ID]); isBlocked {
			names = append(names, server.Name)
		}
	}
	return names
}
